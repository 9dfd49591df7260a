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
import com.valmere.escrow.store.StoreSettings;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The main class of a node process. Its arguments are the {@code node.json} of one node, or of each node of a {@link
 * SharedProcess}. It exits with 0 after SIGTERM or SIGINT, and with 1 if a node cannot start or halts.
 */
public final class NodeMain {
    private static volatile @Nullable SharedProcess sharedProcess;

    private NodeMain() {}

    public static void main(String[] arguments) {
        if (arguments.length == 0) {
            System.err.println("usage: NodeMain NODE_JSON...");
            System.exit(2);
        }
        haltOnUncaughtException();
        try {
            if (arguments.length == 1 || arguments[0].equals(IsolatedNode.CHILD_OPTION)) {
                runNode(NodeConfig.read(Path.of(arguments[arguments.length - 1])), arguments.length > 1);
            } else {
                runSharedProcess(Stream.of(arguments).map(Path::of).toList());
            }
        } catch (IOException e) {
            getLogger().error("cannot start: {}", e.getMessage());
            Runtime.getRuntime().halt(1);
        }
    }

    private static void runNode(NodeConfig config, boolean isChild) throws IOException {
        System.setProperty(JsonLogConfigurator.NODE_PROPERTY, config.id().toString());
        if (isChild) {
            IsolatedNode.watchParent();
        }
        StartupChecks.checkRuntime();
        if (config.id().role() == NodeId.Role.STORE) {
            HeapTrimmer.start(HeapTrimmer.CHECK_INTERVAL);
        } else {
            HeapGrowthLimiter.start();
        }
        addShutdownHook(startSupervisor(config)::prepareShutdown);
    }

    private static void runSharedProcess(List<Path> configFiles) throws IOException {
        System.setProperty(
                JsonLogConfigurator.NODE_PROPERTY,
                "hub-" + SharedProcess.parseNodeId(configFiles.getFirst()).replica());
        StartupChecks.checkRuntime();
        HeapGrowthLimiter.start();
        SharedProcess process = new SharedProcess(configFiles);
        sharedProcess = process;
        process.startNodes(NodeMain::halt);
        addShutdownHook(process::prepareShutdown);
    }

    static NodeSupervisor startSupervisor(NodeConfig config) throws IOException {
        NodeSupervisor supervisor = new NodeSupervisor(config, NodeMain::halt);
        supervisor.start();
        getLogger()
                .info(
                        "listening on {} for peers and on {} for HTTP",
                        config.peerListenAddress(),
                        config.httpListenAddress());
        return supervisor;
    }

    private static void addShutdownHook(Runnable shutdownTask) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            getLogger().info("shutting down");
            shutdownTask.run();
            getLogger().info("stopped");
            // Everything acknowledged is durable, so a stop needs no more cleanup than a crash.
            Runtime.getRuntime().halt(0);
        }));
    }

    /** Returns the number of nodes that run in this process, without those in child processes. */
    static int getNodeCount() {
        SharedProcess process = sharedProcess;
        return process == null ? 1 : process.getNodeCount();
    }

    public static NodeProcess startProcess(NodeConfig config) throws IOException {
        return startProcess(config, () -> {});
    }

    static NodeProcess startProcess(NodeConfig config, Runnable roleListener) throws IOException {
        return startProcess(
                config,
                config.id().role() == NodeId.Role.STORE ? RaftSettings.STORE : RaftSettings.SHARD,
                roleListener);
    }

    static NodeProcess startProcess(NodeConfig config, RaftSettings raftSettings, Runnable roleListener)
            throws IOException {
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
        process.start(context -> startNode(context, process, config, raftSettings, giftCardSecret), roleListener);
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
            case STORE ->
                StoreNode.start(
                        context,
                        replicaFactory,
                        config.region(),
                        new GiftCardHasher(giftCardSecret),
                        StoreSettings.DEFAULT.withStrictTills(config.hasStrictTills()));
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
            SharedProcess process = sharedProcess;
            if (process != null) {
                process.recordHalt(CurrentNode.findId());
            }
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** A static logger would configure logging before the node's id is known. */
    private static Logger getLogger() {
        return LoggerFactory.getLogger(NodeMain.class);
    }
}
