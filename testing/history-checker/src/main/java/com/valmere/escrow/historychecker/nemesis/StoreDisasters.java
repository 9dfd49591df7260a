package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;

/**
 * Injects one fault that needs an operator into a store, and repairs it. Every acknowledged operation stays on some disk:
 * a node's, or a found disk that the repair names with {@code --from}.
 */
final class StoreDisasters {
    enum Disaster {
        /** Commit on A and B, stop both, revert B to a snapshot, commit on B and C, and start A. */
        ROLL_BACK_NODE,
        /** Revert all three nodes to snapshots. */
        ROLL_BACK_STORE,
        /** Replace all three data directories by old copies, and trust them. */
        RESTORE_STORE,
        /** Lose two disks, and promote the third, which has every commit. */
        PROMOTE_CURRENT_DISK,
        /** Lose two disks, and promote the third, which lags. One lost disk is found after the repair. */
        PROMOTE_LAGGING_DISK,
        REBUILD,
        REBUILD_THEN_FIND_DISK,
        RETIRE,
        RETIRE_LOST,
        RETIRE_LOST_THEN_FIND_DISK;

        boolean isRetirement() {
            return this == RETIRE || this == RETIRE_LOST || this == RETIRE_LOST_THEN_FIND_DISK;
        }
    }

    private final LocalChain chain;
    private final Runbooks runbooks;
    private final Disaster disaster;
    private final int store;
    private final List<Node> nodes;
    private final Random random;
    private final List<Path> foundDisks = new ArrayList<>();

    StoreDisasters(Runbooks runbooks, List<Node> storeNodes, Disaster disaster, long seed) {
        this.runbooks = runbooks;
        this.disaster = disaster;
        chain = runbooks.chain();
        store = storeNodes.getFirst().getStore();
        random = new Random(seed);
        nodes = new ArrayList<>(storeNodes);
        Collections.shuffle(nodes, random);
    }

    /** Returns with the store's link healed. Half of the disasters happen in a cut. */
    void injectDisaster() {
        switch (disaster) {
            case ROLL_BACK_NODE -> rollBackNode(nodes.get(0), nodes.get(1), nodes.get(2));
            case ROLL_BACK_STORE, RESTORE_STORE -> rollBackStore();
            case PROMOTE_CURRENT_DISK, PROMOTE_LAGGING_DISK -> loseTwoDisks();
            case REBUILD, REBUILD_THEN_FIND_DISK, RETIRE_LOST, RETIRE_LOST_THEN_FIND_DISK -> {
                cutLinkAtRandom();
                stopStoreAndKeepDisk();
                chain.destroyNodes(nodes);
                healLink();
            }
            case RETIRE -> waitForSales();
        }
    }

    void repairStore() {
        boolean isDiskFoundLater = disaster == Disaster.PROMOTE_LAGGING_DISK
                || disaster == Disaster.REBUILD_THEN_FIND_DISK
                || disaster == Disaster.RETIRE_LOST_THEN_FIND_DISK;
        List<Path> availableDisks = isDiskFoundLater ? List.of() : foundDisks;
        switch (disaster) {
            case REBUILD, REBUILD_THEN_FIND_DISK -> {
                runbooks.runCommand("store rebuild --store " + store, availableDisks);
                chain.trackNodes(nodes);
            }
            case RETIRE -> runbooks.runCommand("store retire --store " + store, availableDisks);
            case RETIRE_LOST, RETIRE_LOST_THEN_FIND_DISK ->
                runbooks.runCommand("store retire --lost --store " + store, availableDisks);
            default -> runbooks.salvageStores(availableDisks);
        }
        waitForSales();
        // Unless a disk is found only now, this repeats the salvage, which must change nothing.
        runbooks.salvageStores(foundDisks);
    }

    List<Path> listFoundDisks() {
        return List.copyOf(foundDisks);
    }

    private void rollBackNode(Node nodeA, Node nodeB, Node nodeC) {
        cutLinkAtRandom();
        chain.killNodes(List.of(nodeC));
        Path snapshot = chain.takeSnapshots(List.of(nodeB)).getFirst();
        waitForSales();
        chain.killNodes(List.of(nodeA, nodeB));
        DiskFaults.revertDirectory(snapshot, chain.getDataDirectory(nodeB));
        chain.startNodes(List.of(nodeB, nodeC));
        runbooks.waitUntilReady(List.of(nodeB, nodeC));
        waitForSales();
        startNodes(List.of(nodeA));
        healLink();
        runbooks.auditBeforeRepair("store " + store + " has forked");
    }

    private void rollBackStore() {
        List<Path> snapshots = chain.takeSnapshots(nodes);
        waitForSales();
        cutLinkAtRandom();
        stopStoreAndKeepDisk();
        boolean isRestore = disaster == Disaster.RESTORE_STORE;
        BiConsumer<Path, Path> rollback = isRestore ? DiskFaults::replaceDirectory : DiskFaults::revertDirectory;
        for (int index = 0; index < nodes.size(); index++) {
            rollback.accept(snapshots.get(index), chain.getDataDirectory(nodes.get(index)));
        }
        if (isRestore) {
            runbooks.runHostCommand("trust", nodes);
        }
        startNodes(nodes);
        healLink();
        runbooks.auditBeforeRepair("store " + store + " runs from an old copy");
    }

    private void loseTwoDisks() {
        List<Node> survivor = nodes.subList(2, 3);
        boolean isLagging = disaster == Disaster.PROMOTE_LAGGING_DISK;
        cutLinkAtRandom();
        if (isLagging) {
            stopStoreAndKeepDisk();
            chain.startNodes(survivor);
        } else {
            chain.killNodes(nodes.subList(0, 1));
            waitForSales();
        }
        chain.destroyNodes(nodes.subList(0, 2));
        runbooks.client()
                .recordWait(
                        survivor + " is not ready",
                        () -> !runbooks.client()
                                .sendGet(survivor.getFirst(), "/readyz")
                                .isSuccess());
        runbooks.auditBeforeRepair("store " + store + " has no quorum");
        chain.killNodes(survivor);
        runbooks.runHostCommand("promote", survivor);
        startNodes(nodes);
        healLink();
    }

    /** Stops the last node early, so that the first node's disk has every commit. */
    private void stopStoreAndKeepDisk() {
        chain.killNodes(List.of(nodes.getLast()));
        waitForSales();
        chain.killNodes(nodes);
        foundDisks.add(chain.copyDataDirectory(nodes.getFirst()));
    }

    private void startNodes(List<Node> stoppedNodes) {
        chain.startNodes(stoppedNodes);
        runbooks.waitUntilReady(nodes);
        waitForSales();
    }

    private void cutLinkAtRandom() {
        if (random.nextBoolean()) {
            chain.runClusterCommand("cut --stores " + store);
            waitForSales();
        }
    }

    private void healLink() {
        chain.runClusterCommand("heal --stores " + store);
    }

    private void waitForSales() {
        Tasks.sleepMs(random.nextInt(2000, 4000));
    }
}
