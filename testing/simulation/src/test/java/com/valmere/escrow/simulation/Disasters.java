package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.DiskInventory.Backup;
import com.valmere.escrow.simulation.model.SurvivalModel;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults that destroy or roll back more disks than a group tolerates, each followed by the runbook's steps on the hosts. */
final class Disasters {
    /** The longest that a cut outlasts the start of its disaster. */
    static final long MAX_CUT_DURATION_MS = 16_000;

    private static final long MAX_BRANCH_DURATION_MS = 8_000;

    private static final long MAX_DOWNTIME_MS = 2_000;

    private enum Kind {
        LOSE_HUBS,
        LOSE_TWO_SHARD_DISKS,
        LOSE_TWO_STORE_DISKS,
        LOSE_STORE,
        ROLL_BACK_STORE,
        ROLL_BACK_NODE,
        FORK_STORE,
        FORK_ARCHIVE
    }

    private final SimulatedChain chain;
    private final SurvivalModel model;
    private final RandomGenerator random;
    private final DiskInventory disks;
    private final List<Map<NodeId, Backup>> backups = new ArrayList<>();
    private final HubDisasters hubs;
    private Damage damage = new Damage();

    Disasters(SimulatedChain chain, SurvivalModel model, DiskInventory disks, HubDisasters hubs) {
        this.hubs = hubs;
        this.chain = chain;
        this.model = model;
        this.random = chain.simulator.createRandom();
        this.disks = disks;
    }

    /** Returns the record to which later disasters are added. */
    Damage beginIncident() {
        damage = new Damage();
        return damage;
    }

    void backUpAllDisks() {
        disks.readArchives();
        backups.add(chain.cluster.getNodeIds().stream().collect(Collectors.toMap(node -> node, disks::createBackup)));
    }

    void runRandomDisaster() throws IOException {
        List<Kind> kinds = List.of(Kind.values());
        Kind kind = kinds.get(random.nextInt(kinds.size()));
        List<Integer> stores = chain.listOpenStores();
        NodeId node =
                NodeId.ofStore(stores.get(random.nextInt(stores.size())), 1 + random.nextInt(NodeId.REPLICA_COUNT));
        if (random.nextBoolean()) {
            cutStoreAroundDisaster(node);
        }
        disks.readArchives();
        switch (kind) {
            case LOSE_HUBS -> {
                damage.areHubsRestored = true;
                hubs.loseHubs(this::drawBackup);
            }
            case LOSE_TWO_SHARD_DISKS -> {
                if (awaitReadiness(chain.hubNodes)) {
                    damage.areHubsRestored = true;
                    hubs.loseOtherDisks(chain.hubNodes.get(random.nextInt(chain.hubNodes.size())));
                }
            }
            case LOSE_TWO_STORE_DISKS -> loseOtherDisks(node);
            case LOSE_STORE -> {
                maybeDetachDisk(node);
                loseStore(node.group());
            }
            case ROLL_BACK_STORE -> {
                maybeDetachDisk(node);
                rollBackStore(node.group());
            }
            case ROLL_BACK_NODE -> rollBackNode(node, drawBackup().get(node));
            case FORK_STORE -> forkStore(node);
            case FORK_ARCHIVE -> forkArchive(node);
        }
    }

    private void cutStoreAroundDisaster(NodeId node) {
        long leadTimeMs = random.nextBoolean() ? 0 : random.nextLong(MAX_BRANCH_DURATION_MS);
        long durationMs = leadTimeMs + random.nextLong(MAX_CUT_DURATION_MS);
        chain.trace("cut store " + node.group() + " for " + durationMs + " ms");
        chain.simulator.schedule(
                durationMs, chain.simulator.getNetwork().isolate(node.getGroupMembers()::contains)::heal);
        chain.simulator.runFor(leadTimeMs);
    }

    private void loseOtherDisks(NodeId survivor) throws IOException {
        if (awaitReadiness(survivor.getGroupMembers())) {
            chain.trace("lose the disks of both peers of " + survivor);
            disks.crashWithHealthyDisk(survivor);
            HostSteps.promoteDisk(chain.simulator, survivor);
            getPeers(survivor).forEach(disks::wipeDisk);
            restartAfterLoss(survivor.getGroupMembers());
        }
    }

    private boolean awaitReadiness(List<NodeId> nodes) {
        boolean areReady = chain.simulator.tryRunUntil(
                () -> nodes.stream().allMatch(chain.cluster::isReady), MAX_BRANCH_DURATION_MS);
        disks.readArchives();
        return areReady;
    }

    /** In one case of three, the disk that {@code node} is about to lose turns up before the repair. */
    private void maybeDetachDisk(NodeId node) {
        if (random.nextInt(3) == 0) {
            chain.trace("keep the disk of " + node);
            disks.detachDisk(node);
            damage.storesWithDetachedDisk.add(node.group());
        }
    }

    private void loseStore(int store) {
        chain.trace("lose all disks of store " + store);
        ApiClient.getStoreNodes(store).forEach(disks::wipeDisk);
        damage.lostStores.add(store);
        recordStoreLoss(store);
    }

    /** Restores either snapshots of the block devices, which no node can notice, or trusted copies of the files. */
    private void rollBackStore(int store) throws IOException {
        Map<NodeId, Backup> backup = drawBackup();
        boolean isFileCopy = random.nextInt(3) == 0;
        chain.trace("roll back store " + store + (isFileCopy ? " from file copies" : " below the file system"));
        for (NodeId node : ApiClient.getStoreNodes(store)) {
            disks.restoreBackup(
                    node, backup.get(node), isFileCopy ? SimulatedDisk::copy : SimulatedDisk::copyBlockDevice);
            if (isFileCopy) {
                HostSteps.trustDisk(chain.simulator, node);
            }
        }
        damage.lostStores.remove(store);
        restartAfterLoss(ApiClient.getStoreNodes(store));
    }

    private void rollBackNode(NodeId node, Backup backup) {
        chain.trace("roll back " + node);
        disks.restoreBackup(node, backup, SimulatedDisk::copyBlockDevice);
        recordStoreLoss(node.group());
        restartNodes(List.of(node));
    }

    /**
     * {@code node} commits with one peer, is rolled back, and commits other operations with the other peer. No running node has
     * seen the first branch then, which only the first peer's disk holds.
     */
    private void forkStore(NodeId node) {
        if (!awaitReadiness(node.getGroupMembers())) {
            return;
        }
        List<NodeId> peers = getPeers(node);
        chain.trace("fork the log of " + node + ", first with " + peers.getFirst());
        Runnable restartSecondPeer = chain.nodeFaults.crashNode(peers.getLast());
        Backup backup = disks.createBackup(node);
        chain.simulator.runFor(random.nextLong(MAX_BRANCH_DURATION_MS));
        Runnable restartFirstPeer = chain.nodeFaults.crashNode(peers.getFirst());
        disks.readArchives();
        rollBackNode(node, backup);
        restartSecondPeer.run();
        chain.simulator.runFor(random.nextLong(MAX_BRANCH_DURATION_MS));
        restartFirstPeer.run();
    }

    /**
     * The hub of {@code node}'s number misses one branch of the store's history, and is then the only one to archive
     * the next. The shards get the reports of one of the two.
     */
    private void forkArchive(NodeId node) throws IOException {
        boolean isFirstBranchReported = random.nextBoolean();
        chain.trace("fork the archive of store " + node.group() + " at hub " + node.replica()
                + ", isFirstBranchReported=" + isFirstBranchReported);
        SimulatedNetwork.Cut filter =
                restrictUploads(node.group(), hub -> hub != node.replica(), isFirstBranchReported);
        Map<NodeId, Backup> backup =
                node.getGroupMembers().stream().collect(Collectors.toMap(member -> member, disks::createBackup));
        chain.simulator.runFor(random.nextLong(MAX_BRANCH_DURATION_MS));
        disks.readArchives();
        filter.heal();
        filter = restrictUploads(node.group(), hub -> hub == node.replica(), !isFirstBranchReported);
        maybeDetachDisk(node);
        for (NodeId member : node.getGroupMembers()) {
            disks.restoreBackup(member, backup.get(member), SimulatedDisk::copyBlockDevice);
        }
        restartAfterLoss(node.getGroupMembers());
        chain.simulator.runFor(random.nextLong(MAX_CUT_DURATION_MS));
        filter.heal();
    }

    private SimulatedNetwork.Cut restrictUploads(int store, IntPredicate isArchivingHub, boolean allowsReports) {
        return chain.simulator.getNetwork().addFilter((sender, recipient, channel, _) -> {
            boolean hasStore = Stream.of(sender, recipient).anyMatch(end -> ChainFixture.isStore(end, store));
            boolean hasOtherHub = Stream.of(sender, recipient)
                    .anyMatch(end -> end.role() == NodeId.Role.HUB && !isArchivingHub.test(end.replica()));
            return !(hasOtherHub && (hasStore || channel == Channel.ARCHIVE))
                    && (allowsReports || !hasStore || channel != Channel.SESSION);
        });
    }

    private void restartAfterLoss(List<NodeId> nodes) {
        recordStoreLoss(nodes.getFirst().group());
        restartNodes(nodes);
    }

    private void restartNodes(List<NodeId> nodes) {
        restartNodes(chain, nodes, random.nextLong(MAX_DOWNTIME_MS));
    }

    static void restartNodes(SimulatedChain chain, List<NodeId> nodes, long downtimeMs) {
        // A delayed message from before the loss would show every restored node that it is a copy.
        nodes.forEach(chain.simulator.getNetwork()::resetConnections);
        chain.simulator.runFor(downtimeMs);
        nodes.forEach(chain.cluster::startNodeIfStopped);
    }

    private void recordStoreLoss(int store) {
        damage.affectedStores.add(store);
        model.recordRewind(store);
        disks.recordDiskLoss(store);
    }

    private Map<NodeId, Backup> drawBackup() {
        int index = random.nextInt(backups.size());
        chain.trace("use backup " + index);
        return backups.get(index);
    }

    private static List<NodeId> getPeers(NodeId node) {
        return node.getGroupMembers().stream()
                .filter(member -> !member.equals(node))
                .toList();
    }
}
