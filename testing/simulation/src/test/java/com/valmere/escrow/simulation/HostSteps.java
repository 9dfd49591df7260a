package com.valmere.escrow.simulation;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.hub.ArchiveRefill;
import com.valmere.escrow.hub.RestoreMarker;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;

/** What {@code escrow host trust} and {@code escrow host promote} do to the disk of a stopped node. */
final class HostSteps {
    private HostSteps() {}

    static void trustDisk(Simulator simulator, NodeId node) throws IOException {
        RaftReplicaFactory.trustDisk(prepareDisk(simulator, node), node);
    }

    static void promoteDisk(Simulator simulator, NodeId node) throws IOException {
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

    private static Disk prepareDisk(Simulator simulator, NodeId node) throws IOException {
        SimulatedHost host = simulator.getHost(node);
        if (node.role() == NodeId.Role.HUB) {
            AllowanceReplica.deleteFiles(host.getDisk(), simulator.getShardCount());
            RestoreMarker.write(host.getDisk(), host.getWallTimeMs());
        }
        return host.getDisk();
    }
}
