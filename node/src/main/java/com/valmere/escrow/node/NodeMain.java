package com.valmere.escrow.node;

import com.valmere.escrow.hub.HubNode;
import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.node.backup.Repositories;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.outbox.ApacheHttpSender;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.StoreNode;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The main class of a node process. Its one argument is the node's {@code node.json}. It exits with 0 after SIGTERM or
 * SIGINT, and with 1 if the node cannot start or halts.
 */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        if (arguments.length != 1) {
            System.err.println("usage: NodeMain NODE_JSON");
            System.exit(2);
        }
        haltOnUncaughtException();
        try {
            runNode(NodeConfig.read(Path.of(arguments[0])));
        } catch (IOException e) {
            getLogger().error("cannot start: {}", e.getMessage());
            Runtime.getRuntime().halt(1);
        }
    }

    private static void runNode(NodeConfig config) throws IOException {
        System.setProperty(JsonLogConfigurator.NODE_PROPERTY, config.id().toString());
        StartupChecks.checkRuntime();
        NodeProcess process = startProcess(config);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            getLogger().info("shutting down");
            process.prepareShutdown();
            getLogger().info("stopped");
            // Everything acknowledged is durable, so a stop needs no more cleanup than a crash.
            Runtime.getRuntime().halt(0);
        }));
        getLogger()
                .info(
                        "listening on {} for peers and on {} for HTTP",
                        config.peerListenAddress(),
                        config.httpListenAddress());
    }

    public static NodeProcess startProcess(NodeConfig config) throws IOException {
        return startProcess(config, config.id().role() == NodeId.Role.STORE ? RaftSettings.STORE : RaftSettings.SHARD);
    }

    static NodeProcess startProcess(NodeConfig config, RaftSettings raftSettings) throws IOException {
        byte[] giftCardSecret = ConfigFiles.readJson(Path.of(config.credentialsFile()), NodeCredentials.class)
                .giftCardSecret();
        if (ChainIdFile.isFromOtherChain(Path.of(config.dataDirectory()), giftCardSecret)) {
            throw new IOException("the data directory " + config.dataDirectory() + " is from another chain: its "
                    + ChainIdFile.FILE_NAME + " does not match " + config.credentialsFile()
                    + ". Install the right credentials, or move the directory away and replace the node.");
        }
        NodeProcess process = new NodeProcess(config, NodeMain::halt);
        if (config.id().role() == NodeId.Role.STORE) {
            ChainIdFile.writeIfAbsent(Path.of(config.dataDirectory()), giftCardSecret);
        }
        process.start(context -> startNode(context, process, config, raftSettings, giftCardSecret));
        return process;
    }

    private static Node startNode(
            NodeContext context,
            NodeProcess process,
            NodeConfig config,
            RaftSettings raftSettings,
            byte[] giftCardSecret) {
        RaftReplicaFactory replicaFactory =
                new RaftReplicaFactory(context, process.createNetworkContext(context), raftSettings);
        ChainSettings settings = config.settings();
        return switch (config.id().role()) {
            case STORE -> StoreNode.start(context, replicaFactory, config.region(), new GiftCardHasher(giftCardSecret));
            case HUB ->
                HubNode.start(
                        context,
                        process.createNetworkContext(context),
                        process.createArchiveContext(context),
                        process.createAvailabilityContext(context),
                        replicaFactory,
                        new HubSettings(
                                settings.initialStoreCount(),
                                settings.supplier(),
                                settings.webhook(),
                                new ApacheHttpSender(),
                                new BackupSettings(
                                        config.backup() == null
                                                ? null
                                                : config.backup().chainId(),
                                        config.backup(),
                                        new Repositories()),
                                process.getGiftCardKeys()),
                        process.openStatementEngine());
        };
    }

    public static void haltOnUncaughtException() {
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> halt(thread.getName() + " failed", cause));
    }

    private static void halt(String reason, Throwable cause) {
        try {
            getLogger().error("halting: {}", reason, cause);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** A static logger would configure logging before the node's id is known. */
    private static Logger getLogger() {
        return LoggerFactory.getLogger(NodeMain.class);
    }
}
