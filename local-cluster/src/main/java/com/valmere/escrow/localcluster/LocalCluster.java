package com.valmere.escrow.localcluster;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.NodeStatus;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.admin.migration.HubMigration;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chain on loopback: real node processes, and a proxy process on every wide-area link. All its files are in one
 * directory, and this object has no state of its own, so several threads and processes may use one cluster at once.
 */
public final class LocalCluster {
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);

    /** The time in which a superseded store adopts the restart point of a salvage that has already finished. */
    private static final Duration RESTART_POINT_TIMEOUT = Duration.ofSeconds(5);

    private final DeploymentDirectory directory;
    private final ClusterFiles files;
    private final NodeProcesses processes;
    private final LocalLinks links;

    private LocalCluster(Path root) throws IOException {
        directory = new DeploymentDirectory(root);
        files = new ClusterFiles(root);
        processes = new NodeProcesses(directory);
        links = new LocalLinks(root);
    }

    public static boolean isLocalCluster(Path root) {
        return new ClusterFiles(root).isLocalCluster();
    }

    /** Opens an existing cluster, running or not. */
    public static LocalCluster open(Path root) throws IOException {
        DeploymentClient.requireDeployment(new DeploymentDirectory(root));
        if (!isLocalCluster(root)) {
            throw new CommandException(root + " is not a local cluster. Manage its nodes with 'escrow host'.");
        }
        return new LocalCluster(root.toRealPath());
    }

    /** Creates a cluster, or gives the existing one these settings, which needs it stopped if they differ. */
    public static LocalCluster configure(Path root, ChainSettings settings, LocalNetwork network) throws IOException {
        return configure(root, settings, network, BackupSetting.LOCAL_DIRECTORY);
    }

    /** Like the other overload, with the {@code backup} of a new cluster. */
    public static LocalCluster configure(Path root, ChainSettings settings, LocalNetwork network, BackupSetting backup)
            throws IOException {
        LockFile.ofNodes(Files.createDirectories(root)).runLocked(() -> {
            if (isLocalCluster(root)) {
                open(root).reconfigure(settings, network);
            } else {
                new ClusterFiles(root).createCluster(settings, network, backup);
            }
            open(root).updateRoutes();
        });
        return open(root);
    }

    public DeploymentDirectory getDirectory() {
        return directory;
    }

    public LocalNetwork getNetwork() throws IOException {
        return files.readNetwork();
    }

    public LocalLinks getLinks() {
        return links;
    }

    public DeploymentClient openClient() throws IOException {
        return new DeploymentClient(directory);
    }

    /** Heals every cut, starts what does not run, and returns when every node is ready and every store connected. */
    public void startAll() throws IOException {
        List<NodePlacement> nodes = directory.readDeployment().nodes();
        links.healAll();
        startPlacements(nodes);
        waitUntilConnected(nodes);
    }

    /** Migrates the hubs of an earlier release, which must be stopped. Returns whether there were any. */
    public boolean migrateHubs(@Nullable Path oldLibraryDirectory) throws IOException {
        return LockFile.ofNodes(directory.root()).applyLocked(() -> {
            try (HubMigration migration =
                    new HubMigration(directory, directory.readDeployment().nodes(), oldLibraryDirectory)) {
                return !migration.migrateNodes(List.of()).isEmpty();
            }
        });
    }

    /**
     * Restores the stopped nodes of {@code shards} from the sealed repository, and starts them. What their data directories
     * still hold moves to {@code replaced/}.
     */
    public void restoreShards(List<Integer> shards, @Nullable Path oldLibraryDirectory) throws IOException {
        List<NodePlacement> nodes = directory.readDeployment().getNodes(NodeId.Role.HUB).stream()
                .filter(node -> shards.contains(node.id().group()))
                .toList();
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            // A paused node does not answer, so it counts as lost.
            processes.killNodes(nodes);
            Path replacedDirectory = directory.root().resolve("replaced", Long.toString(System.currentTimeMillis()));
            for (NodePlacement node : nodes) {
                Path dataDirectory = directory.getDataDirectory(node);
                if (Files.exists(dataDirectory)) {
                    Files.move(
                            dataDirectory,
                            Files.createDirectories(replacedDirectory)
                                    .resolve(node.id().toString()));
                }
            }
            processes.restoreNodes(nodes, oldLibraryDirectory);
            startPlacements(nodes);
        });
        waitUntilConnected(nodes);
    }

    /** Stops every process, and keeps the data. */
    public void stopAll() throws IOException {
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            processes.killStandbys(directory.readDeployment().getNodes(NodeId.Role.HUB));
            processes.stopNodes(directory.readDeployment().nodes());
            links.stopProxy();
        });
    }

    /** Ends every process with SIGKILL. */
    public void killAll() throws IOException {
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            processes.killStandbys(directory.readDeployment().getNodes(NodeId.Role.HUB));
            processes.killNodes(directory.readDeployment().nodes());
            links.stopProxy();
        });
    }

    /** Returns once the processes run, with or without a quorum. */
    public void startNodes(List<NodeId> nodes) throws IOException {
        startPlacements(getPlacements(nodes));
    }

    /** Sends SIGTERM, and returns once the processes have exited. */
    public void stopNodes(List<NodeId> nodes) throws IOException {
        processes.stopNodes(getPlacements(nodes));
    }

    /** Sends SIGKILL, and returns once the processes have exited. */
    public void killNodes(List<NodeId> nodes) throws IOException {
        processes.killNodes(getPlacements(nodes));
    }

    public void pauseNode(NodeId node) throws IOException {
        processes.sendSignal(directory.readDeployment().getNode(node), "STOP");
    }

    public void resumeNode(NodeId node) throws IOException {
        processes.sendSignal(directory.readDeployment().getNode(node), "CONT");
    }

    public List<NodeStatus> getStatuses(DeploymentClient client) {
        return processes.getStatuses(client.getDeployment().nodes(), client);
    }

    /** Adds the nodes of {@code store} if they are absent, starts them, and returns when the store is connected. */
    public void addStore(int store, int region) throws IOException {
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            if (!directory.readDeployment().getStores().contains(store)) {
                files.addStore(store, region);
            }
            updateRoutes();
        });
        List<NodePlacement> nodes = getPlacements(NodeId.ofStore(store, 1).getGroupMembers());
        startPlacements(nodes);
        waitUntilConnected(nodes);
    }

    private void reconfigure(ChainSettings settings, LocalNetwork network) throws IOException {
        Deployment deployment = directory.readDeployment();
        if (settings.equals(deployment.settings()) && network.equals(getNetwork())) {
            return;
        }
        if (!processes.listRunningNodes(deployment.nodes()).isEmpty()) {
            throw new CommandException("the cluster in " + directory.root() + " runs with other options. Run"
                    + " 'escrow cluster down --dir " + directory.root() + "' first, or leave the options out.");
        }
        links.stopProxy();
        files.reconfigureCluster(settings, network);
    }

    void updateRoutes() throws IOException {
        LocalNetwork network = getNetwork();
        links.setRoutes(network.getControlPort(), network.listRoutes(directory.readDeployment()));
    }

    private void startPlacements(List<NodePlacement> nodes) throws IOException {
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            links.startProxy();
            processes.startNodes(nodes);
        });
    }

    private List<NodePlacement> getPlacements(List<NodeId> nodes) throws IOException {
        Deployment deployment = directory.readDeployment();
        return nodes.stream().map(deployment::getNode).toList();
    }

    private void waitUntilConnected(List<NodePlacement> nodes) throws IOException {
        try (DeploymentClient client = openClient()) {
            for (NodePlacement node : nodes) {
                boolean isConnected = Polling.waitUntil(CONNECT_TIMEOUT, () -> {
                    if (client.isConnected(node)) {
                        return true;
                    }
                    processes.requireRunning(nodes);
                    requireNotSuperseded(client, node);
                    return false;
                });
                if (!isConnected) {
                    throw new CommandException(processes.describeFailure(
                            node, "is not ready and connected after " + CONNECT_TIMEOUT.toSeconds() + " s"));
                }
            }
        }
    }

    private void requireNotSuperseded(DeploymentClient client, NodePlacement node) {
        if (node.id().role() == NodeId.Role.STORE
                && !Polling.waitUntil(RESTART_POINT_TIMEOUT, () -> !client.isSuperseded(node))) {
            throw new CommandException("store " + node.id().group()
                    + " is superseded, so it cannot connect. All nodes are running. Run 'escrow store salvage --dir "
                    + directory.root() + "'.");
        }
    }
}
