package com.valmere.escrow.bench.backlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreNode;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.ModeChange;
import com.valmere.escrow.store.wire.Progress;
import com.valmere.escrow.store.wire.StoreCommand;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogWriterTest {
    private static final List<NodeId> NODES = NodeId.ofStore(1, 1).getGroupMembers();
    private static final Traffic TRAFFIC = Traffic.createSynthetic(1, 1, 33, 50, 100, OperationMix.CHECKOUT);
    private static final BacklogPlan PLAN = new BacklogPlan(TRAFFIC, 3_000, List.of("planted"), 5);

    private static final Entry RECOVERY = createModeChange(0, SessionMode.SESSION_MODE_RECOVERY);
    private static final Entry PARTITION = createModeChange(1, SessionMode.SESSION_MODE_PARTITIONED);

    private final Simulator simulator = new Simulator(1, 1);

    @Test
    void replicasThatStoppedAtDifferentEntriesGetOneBacklogAndFormTheirGroup() throws IOException {
        Entry election = Entry.newBuilder().setTerm(2).build();
        Progress.Builder progress =
                Progress.newBuilder().addMergedPositions(0).addLedgerIndexes(0).addAllowanceIndexes(0);
        Entry laterProgress =
                createEntry(2, StoreCommand.newBuilder().setWallTimeMs(60_000).setProgress(progress));
        writeLog(NODES.get(0), 2, RECOVERY, createCatalog(), PARTITION);
        writeLog(NODES.get(1), 3, RECOVERY, createCatalog(), PARTITION, election);
        writeLog(NODES.get(2), 5, RECOVERY, createCatalog(), PARTITION, election, laterProgress);

        Backlog backlog = writeBacklog(NODES.get(0));

        assertThat(writeBacklog(NODES.get(1))).isEqualTo(backlog);
        assertThat(writeBacklog(NODES.get(2))).isEqualTo(backlog);
        assertThat(backlog.history().operationCount()).isEqualTo(PLAN.operationCount());
        assertThat(backlog.refusalCount())
                .as("redemptions, for lack of an allowance")
                .isPositive();
        List<StoreNode> nodes = NODES.stream()
                .map(node -> simulator.getHost(node).start())
                .map(context -> StoreNode.start(
                        context,
                        new RaftReplicaFactory(context, RaftSettings.STORE),
                        1,
                        GiftCardHasher.createInsecure()))
                .toList();
        simulator.runUntil(() -> nodes.stream().allMatch(StoreNode::isReady));
        assertThat(nodes)
                .extracting(node -> node.getState().getLog().getPosition())
                .containsOnly(backlog.history().lastPosition());
    }

    @Test
    void longBacklogHasItsPreparedFiles() throws IOException {
        NodeId node = NODES.getFirst();
        writeLog(node, 3, RECOVERY, createCatalog(), PARTITION);

        writeBacklog(node, new BacklogPlan(TRAFFIC, 70_000, PLAN.plantedSkus(), PLAN.plantedQuantity()));

        assertThat(simulator.getHost(node).getDisk().listAllPaths())
                .anyMatch(path -> path.startsWith("history-cache/"))
                .anyMatch(path -> path.startsWith("summary-cache/"));
    }

    @Test
    void storeThatIsNotPartitionedIsRefused() throws IOException {
        writeLog(NODES.getFirst(), 2, RECOVERY, createCatalog());

        assertThatThrownBy(() -> writeBacklog(NODES.getFirst())).hasMessageContaining("not partitioned");
    }

    private void writeLog(NodeId node, long commitIndex, Entry... entries) throws IOException {
        Disk disk = simulator.getHost(node).getDisk();
        RaftReplicaFactory.formatDisk(disk, node);
        try (RaftLog log = RaftLog.open(disk, 0)) {
            Arrays.stream(entries).forEach(log::appendEntry);
            log.setTermAndVote(log.getEntryTerm(log.getLastIndex()), 0);
            log.advanceCommitIndex(commitIndex);
            log.flush();
        }
    }

    private Backlog writeBacklog(NodeId node) throws IOException {
        return writeBacklog(node, PLAN);
    }

    private Backlog writeBacklog(NodeId node, BacklogPlan plan) throws IOException {
        try (OfflineReplica replica = new OfflineReplica(simulator.getHost(node).start())) {
            return simulator.await(new BacklogWriter(replica, plan, node.group()).writeBacklog());
        } finally {
            simulator.getHost(node).crash();
        }
    }

    private static Entry createCatalog() {
        CatalogPage.Builder page = CatalogPage.newBuilder().addSkus("planted").addSlices(PLAN.plantedQuantity());
        TRAFFIC.getProducts().forEach(product -> page.addSkus(product.sku()).addSlices(product.stock()));
        DirectiveBatch.Builder batch = DirectiveBatch.newBuilder()
                .setShard(1)
                .setEpoch(1)
                .addDirectives(Directive.newBuilder().setNumber(1).setCatalogPage(page));
        return createEntry(1, StoreCommand.newBuilder().setDirectives(batch));
    }

    private static Entry createModeChange(long epoch, SessionMode target) {
        return createEntry(
                1,
                StoreCommand.newBuilder()
                        .setModeChange(ModeChange.newBuilder()
                                .setShard(1)
                                .setEpoch(epoch)
                                .setTarget(target)));
    }

    private static Entry createEntry(int term, StoreCommand.Builder command) {
        return Entry.newBuilder()
                .setTerm(term)
                .addCommands(
                        command.setFormatVersion(FormatVersion.CURRENT).build().toByteString())
                .build();
    }
}
