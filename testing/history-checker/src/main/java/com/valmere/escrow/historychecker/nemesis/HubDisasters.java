package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.nio.file.Path;
import java.util.List;

/** Makes the ledger lose its disks, and follows "Restore the hubs". */
record HubDisasters(Runbooks runbooks, LocalChain chain, Deployment deployment) {
    private static final long OLD_DISK_DURATION_MS = 5000;

    /** Returns a copy of each hub node's disk, as by a virtual machine snapshot. */
    List<Path> takeSnapshots() {
        return chain.takeSnapshots(deployment.listNodes(0));
    }

    /** Destroys all three hubs. */
    void restoreHubs() {
        chain.destroyNodes(deployment.listNodes(0));
        runRestore("");
    }

    /** Runs all three hubs from {@code snapshots} for a while, in which they must acknowledge nothing. */
    void revertHubs(List<Path> snapshots) {
        List<Node> nodes = deployment.listNodes(0);
        chain.killNodes(nodes);
        for (int index = 0; index < nodes.size(); index++) {
            DiskFaults.revertDirectory(snapshots.get(index), chain.getDataDirectory(nodes.get(index)));
        }
        chain.startNodes(nodes);
        Tasks.sleepMs(OLD_DISK_DURATION_MS);
        chain.killNodes(nodes);
        runRestore("");
    }

    /** Destroys the other two disks of the survivor's shard while it lags. */
    void restoreShard(Node survivor) {
        chain.killNodes(List.of(survivor));
        Tasks.sleepMs(OLD_DISK_DURATION_MS);
        chain.destroyNodes(deployment.listGroup(survivor).stream()
                .filter(node -> !node.equals(survivor))
                .toList());
        runRestore(" --shard " + survivor.id().substring(survivor.id().lastIndexOf('-') + 1));
    }

    private void runRestore(String options) {
        runbooks.runCommand("cluster restore" + options, List.of());
        chain.trackNodes(deployment.listNodes(0));
        runbooks.waitUntilReady(deployment.listNodes(0));
    }
}
