package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = {
            "Creates or reopens a chain on loopback, and returns when every store is connected.",
            "Reopening heals all cuts, and keeps each option that is not given again.",
            "It migrates the stopped chain of an earlier release."
        },
        footer = {
            "  escrow cluster up --dir /tmp/chain",
            "  escrow cluster up --dir /tmp/wide --stores 12 --wan-rtt-ms 20"
        })
final class ClusterUpCommand extends BaseCommand {
    static final int DEFAULT_BASE_PORT = 7_100;

    @Mixin
    private DirectoryOption directory;

    @Mixin
    private ChainOptions chain = new ChainOptions(Long.MAX_VALUE);

    @Option(
            names = "--base-port",
            paramLabel = "P",
            converter = Converters.Port.class,
            description = "The first port. Each store and each shard uses 15. Default: " + DEFAULT_BASE_PORT + ".")
    private @Nullable Integer basePort;

    @Option(
            names = "--wan-rtt-ms",
            paramLabel = "MS",
            converter = Converters.NonNegativeNumber.class,
            description = "The round trip of every wide-area link. Default: 0.")
    private @Nullable Double wanRttMs;

    @Option(
            names = "--hub-rtt-ms",
            paramLabel = "MS",
            converter = Converters.NonNegativeNumber.class,
            description = "The round trip between hubs, if it differs from --wan-rtt-ms.")
    private @Nullable Double hubRttMs;

    @Option(
            names = "--store-proxies",
            negatable = true,
            description = "Proxy the links inside each store too, for 'cluster cut --node'. This slows sales.")
    private @Nullable Boolean hasStoreProxies;

    @Mixin
    private BackupOptions backupOptions;

    @Mixin
    private OldLibraryOption oldLibrary;

    @Override
    void execute() throws IOException {
        BackupSetting backup = backupOptions.findSetting();
        LocalCluster cluster = LocalCluster.isLocalCluster(directory.path)
                ? reopenCluster(backup)
                : LocalCluster.configure(
                        directory.path,
                        chain.createSettings(),
                        applyNetworkOptions(LocalNetwork.ofBasePort(DEFAULT_BASE_PORT)),
                        Objects.requireNonNullElse(backup, BackupSetting.LOCAL_DIRECTORY));
        cluster.startAll();

        Deployment deployment = directory.readDeployment();
        getOutput()
                .printf(
                        "The cluster is up. Stores: %d. Shards: %d. Nodes: %d.%n"
                                + "Console: %s/%nURLs and tokens: escrow cluster status --dir %s --json%n",
                        deployment.getStores().size(),
                        deployment.settings().shardCount(),
                        deployment.nodes().size(),
                        deployment.getNode(NodeId.ofHub(1, 1)).getUrl(),
                        directory.path);
    }

    private LocalCluster reopenCluster(@Nullable BackupSetting backup) throws IOException {
        Deployment deployment = directory.readDeployment();
        ChainSettings settings = deployment.settings();
        int storeCount = deployment.getStores().size();
        if (chain.storeCount != null
                && chain.storeCount != storeCount
                && chain.storeCount != settings.initialStoreCount()) {
            throw new CommandException(directory.path + " has " + storeCount + " stores, not " + chain.storeCount
                    + ". Leave --stores out, and use 'escrow store add' or 'escrow store retire'.");
        }
        if (chain.shardCount != null && chain.shardCount != settings.shardCount()) {
            throw new CommandException(directory.path + " has " + settings.shardCount() + " shards, not "
                    + chain.shardCount + ", and that never changes. Leave --shards out, or choose another --dir.");
        }
        if (directory.openCluster().migrateHubs(oldLibrary.path)) {
            getErrorOutput().println("Migrated the hubs' data. Earlier releases can no longer open it.");
        }
        applyBackupSetting(backup);
        return LocalCluster.configure(
                directory.path,
                chain.applyStrictTills(chain.applyReceivers(settings)),
                applyNetworkOptions(directory.openCluster().getNetwork()));
    }

    /** A cluster of an earlier release has no setting yet. Afterwards, only the running hubs can change it. */
    private void applyBackupSetting(@Nullable BackupSetting backup) throws IOException {
        DeploymentDirectory files = directory.getDirectory();
        BackupSetting saved = files.findBackupSetting().orElse(null);
        if (saved == null) {
            files.writeBackupSetting(Objects.requireNonNullElse(backup, BackupSetting.LOCAL_DIRECTORY));
        } else if (backup != null
                && !Objects.equals(backup.location(), saved.isDisabled() ? null : files.resolveLocation(saved))) {
            throw new CommandException(directory.path + " has another backup setting. Leave the backup options out, and"
                    + " then run 'escrow backup enable' or 'escrow backup disable'.");
        }
    }

    private LocalNetwork applyNetworkOptions(LocalNetwork network) {
        double newWanRttMs = Objects.requireNonNullElse(wanRttMs, network.wanRttMs());
        double defaultHubRttMs = newWanRttMs == network.wanRttMs() ? network.hubRttMs() : newWanRttMs;
        return new LocalNetwork(
                Objects.requireNonNullElse(basePort, network.basePort()),
                newWanRttMs,
                Objects.requireNonNullElse(hubRttMs, defaultHubRttMs),
                Objects.requireNonNullElse(hasStoreProxies, network.hasStoreProxies()));
    }
}
