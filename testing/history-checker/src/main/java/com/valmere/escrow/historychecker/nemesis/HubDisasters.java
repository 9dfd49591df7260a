package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes the ledger lose its latest commits, and follows the runbook up to the resync. */
record HubDisasters(Runbooks runbooks, LocalChain chain, Deployment deployment) {
    /** Follows "Back up the hubs", and returns the copy of each node of hubs 1 and 2. */
    Map<Node, Path> backUpHubs() {
        Map<Node, Path> backup = new LinkedHashMap<>();
        for (int hub : List.of(1, 2)) {
            List<Node> nodes = deployment.listNodes(0).stream()
                    .filter(node -> node.getHub() == hub)
                    .toList();
            chain.runClusterCommand(
                    "stop " + String.join(" ", nodes.stream().map(Node::id).toList()));
            nodes.forEach(node -> backup.put(node, chain.copyDataDirectory(node)));
            chain.startNodes(nodes);
            runbooks.runHostCommand("wait", nodes);
        }
        return backup;
    }

    /** Destroys all three hubs, and follows step 1 of "Restore the hubs". */
    void restoreHubs(Map<Node, Path> backup) {
        chain.destroyNodes(deployment.listNodes(0));
        backup.forEach((node, copy) -> DiskFaults.replaceDirectory(copy, chain.getDataDirectory(node)));
        runbooks.runHostCommand("trust", List.copyOf(backup.keySet()));
        startHubs();
    }

    /** Destroys the other two disks of the survivor's shard while it lags, and follows "Recover from one surviving disk". */
    void promoteSurvivor(Node survivor) {
        List<Node> shard = deployment.listGroup(survivor);
        chain.killNodes(List.of(survivor));
        Tasks.sleepMs(5000);
        chain.destroyNodes(shard.stream().filter(node -> !node.equals(survivor)).toList());
        runbooks.runHostCommand("promote", List.of(survivor));
        List<Node> otherNodes = deployment.listNodes(0).stream()
                .filter(node -> !shard.contains(node))
                .toList();
        if (!otherNodes.isEmpty()) {
            chain.killNodes(otherNodes);
            runbooks.runHostCommand("trust", otherNodes);
        }
        startHubs();
    }

    private void startHubs() {
        chain.startNodes(deployment.listNodes(0));
        runbooks.waitUntilReady(deployment.listNodes(0));
        runbooks.auditBeforeRepair("the stores are ahead of the hubs");
    }
}
