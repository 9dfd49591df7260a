package com.valmere.escrow.simulation;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.hub.ArchiveRefill;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.hub.backup.TrustMarker;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;

/** What {@code escrow host trust}, {@code promote} and {@code restore} do to the disks of stopped nodes. */
final class HostSteps {
    private HostSteps() {}

    static void trustDisk(Simulator simulator, NodeId node) throws IOException {
        writeTrustMarker(simulator, node, false);
        moveDisk(simulator, node);
    }

    /** Like {@link #trustDisk}, with {@code --moved}. */
    static void moveDisk(Simulator simulator, NodeId node) throws IOException {
        RaftReplicaFactory.trustDisk(prepareDisk(simulator, node), node);
    }

    /** Replaces every hub node with one that was restored from the cluster's repository, and starts it. */
    static void destroyAndRestoreHubs(Simulator simulator, SimulatedCluster cluster) throws IOException {
        destroyHubs(simulator, cluster);
        restoreHubs(simulator, cluster);
    }

    static void destroyHubs(Simulator simulator, SimulatedCluster cluster) {
        for (NodeId node : listHubNodes(cluster)) {
            simulator.getHost(node).losePower();
            simulator.getHost(node).wipeDisk();
        }
    }

    /** Also replaces nodes that still run. The repository must be up. */
    static void restoreHubs(Simulator simulator, SimulatedCluster cluster) throws IOException {
        listHubNodes(cluster).forEach(node -> simulator.getHost(node).crash());
        // The last messages of the lost nodes would show the restored ones that they are copies.
        simulator.runFor(1_000);
        SimulatedRepository repository =
                (SimulatedRepository) cluster.getHubSettings().backup().connector();
        for (int shard = 1; shard <= simulator.getShardCount(); shard++) {
            repository.restoreShard(shard, false);
        }
        listHubNodes(cluster).forEach(cluster::startNode);
    }

    static void promoteDisk(Simulator simulator, NodeId node) throws IOException {
        writeTrustMarker(simulator, node, true);
        RaftReplicaFactory.promoteDisk(prepareDisk(simulator, node), node);
        ArchiveRefill.deleteMarker(simulator.getHost(node).getDisk());
    }

    /** Leaves the disk of a stopped hub node as it is when its ledger replica has refilled, and its archive has not. */
    static void deleteArchive(Simulator simulator, NodeId node) throws IOException {
        deleteDirectory(simulator, node, "archive/");
    }

    static void deleteDirectory(Simulator simulator, NodeId node, String prefix) throws IOException {
        SimulatedDisk disk = simulator.getHost(node).getDisk();
        for (String path : disk.listAllPaths()) {
            if (path.startsWith(prefix)) {
                disk.delete(path);
            }
        }
    }

    private static List<NodeId> listHubNodes(SimulatedCluster cluster) {
        return cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB)
                .toList();
    }

    private static void writeTrustMarker(Simulator simulator, NodeId node, boolean isPromoted) throws IOException {
        if (node.role() == NodeId.Role.HUB) {
            TrustMarker.write(simulator.getHost(node).getDisk(), isPromoted);
        }
    }

    private static Disk prepareDisk(Simulator simulator, NodeId node) throws IOException {
        SimulatedHost host = simulator.getHost(node);
        if (node.role() == NodeId.Role.HUB) {
            AllowanceReplica.deleteFiles(host.getDisk(), simulator.getShardCount());
        }
        return host.getDisk();
    }
}
