package com.valmere.escrow.localcluster;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.MoveFiles;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.Regions;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the configuration of a local cluster: a deployment, and the {@link LocalNetwork} in {@code network.json}. */
final class ClusterFiles {
    private static final int MAX_PORT = 65_535;

    private final DeploymentDirectory directory;
    private final Path networkFile;

    ClusterFiles(Path root) {
        directory = new DeploymentDirectory(root);
        networkFile = root.resolve("network.json");
    }

    boolean isLocalCluster() {
        return Files.exists(networkFile);
    }

    LocalNetwork readNetwork() throws IOException {
        return ConfigFiles.readJson(networkFile, LocalNetwork.class);
    }

    /** Writes network.json last, so that no node of a partly formatted cluster ever starts. */
    void createCluster(ChainSettings settings, LocalNetwork network, BackupSetting backup) throws IOException {
        if (directory.exists() || Files.exists(directory.root().resolve("data"))) {
            throw new CommandException(directory.root() + " has deployment.json or data, but no network.json: it"
                    + " belongs to 'escrow init' or to another program, or its creation was interrupted."
                    + " Choose another --dir, or delete this one.");
        }
        requirePortRange(settings.initialStoreCount(), settings, network);
        Stream<NodePlacement> hubNodes = IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                .boxed()
                .flatMap(hub -> IntStream.rangeClosed(1, settings.shardCount())
                        .mapToObj(shard -> network.placeNode(NodeId.ofHub(hub, shard), hub, settings.shardCount())));
        Stream<NodePlacement> storeNodes = IntStream.rangeClosed(1, settings.initialStoreCount())
                .boxed()
                .flatMap(store -> placeStore(store, Regions.getDefaultRegion(store), settings, network).stream());
        Deployment deployment =
                new Deployment(settings, Stream.concat(storeNodes, hubNodes).toList());
        directory.create(deployment, backup);
        new NodeProcesses(directory).formatNodes(deployment.nodes());
        ConfigFiles.writeJson(networkFile, network);
    }

    /** Moves the stopped nodes to other ports, or gives them other settings. Their data stays. */
    void reconfigureCluster(ChainSettings settings, LocalNetwork network) throws IOException {
        Deployment deployment = directory.readDeployment();
        deployment.getStores().forEach(store -> requirePortRange(store, settings, network));
        MoveFiles moves = new MoveFiles(directory);
        for (MovePlan plan : moves.listPlans()) {
            if (plan.state() != MovePlan.State.CANCELLED) {
                throw new CommandException(
                        "the move of " + plan.getNode()
                                + " is unfinished. Leave the options out, and finish or cancel it with 'escrow shard move' first.");
            }
        }
        directory.update(new Deployment(
                settings,
                deployment.nodes().stream()
                        .map(node -> LocalNetwork.relocateNode(
                                network.placeNode(node.id(), node.region(), settings.shardCount()),
                                node.advertisedHost()))
                        .toList()));
        // The moves name the earlier ports.
        moves.deleteTables(deployment.nodes());
        ConfigFiles.writeJson(networkFile, network);
    }

    void addStore(int store, int region) throws IOException {
        ChainSettings settings = directory.readDeployment().settings();
        LocalNetwork network = readNetwork();
        requirePortRange(store, settings, network);
        List<NodePlacement> nodes = placeStore(store, region, settings, network);
        directory.addStore(nodes);
        new NodeProcesses(directory).formatNodes(nodes);
    }

    private static List<NodePlacement> placeStore(int store, int region, ChainSettings settings, LocalNetwork network) {
        return NodeId.ofStore(store, 1).getGroupMembers().stream()
                .map(node -> network.placeNode(node, region, settings.shardCount()))
                .toList();
    }

    private static void requirePortRange(int lastStore, ChainSettings settings, LocalNetwork network) {
        int lastPort = network.basePort() + LocalNetwork.countPorts(lastStore, settings.shardCount()) - 1;
        if (lastPort > MAX_PORT) {
            throw new CommandException("store " + lastStore + " needs ports up to " + lastPort + ", above " + MAX_PORT
                    + ". Use a lower --base-port or lower store numbers.");
        }
    }
}
