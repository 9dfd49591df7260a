package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.SalvagedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 has rebuilt a store that was archived through position 1, and merged through position 3. */
class Version1GapTest {
    private static final long START_TIME_MS = 1_000;

    @Test
    void logThatContinuesTheHistoryFillsTheGap() throws IOException {
        MergedHistory additions = planAdditions(createPage(START_TIME_MS, 4));

        assertThat(additions.getUnconfirmedOperationsList()).isEmpty();
        assertThat(additions.getProvenPositionsList()).containsExactly(3L);
        SalvagedRange range = additions.getSalvagedRanges(0);
        assertThat(range.getLastPosition() - range.getAfterPosition()).isEqualTo(3);
        assertThat(range.getMergedPosition() - range.getAfterPosition()).isEqualTo(2);
    }

    @Test
    void logThatEndsInTheGapIsUnconfirmed() throws IOException {
        assertThat(planAdditions(createPage(START_TIME_MS, 2)).getUnconfirmedOperationsList())
                .hasSize(1);
    }

    @Test
    void logThatForkedBeforeTheGapIsUnconfirmed() throws IOException {
        assertThat(planAdditions(createPage(START_TIME_MS + 500, 3)).getUnconfirmedOperationsList())
                .hasSize(2);
    }

    @Test
    void logThatHasRecordedAfterARollbackIsUnconfirmed() throws IOException {
        LogPage.Builder page = createPage(START_TIME_MS, 3).setIsLatestBranch(true);

        assertThat(planAdditions(page).getUnconfirmedOperationsList()).hasSize(2);
    }

    @Test
    void operationThatDidNotFitTheListIsListedAfterTheStoresRestart() throws IOException {
        LogPage.Builder page = createPage(START_TIME_MS, 2);
        MergedBranches.Builder fullShard = createShard();
        fullShard.getMergedHistoryBuilder().addUnconfirmedOperationsBuilder().setSource("x".repeat(2 << 20));
        MergedHistory additions = planAdditions(page, fullShard);
        assertThat(additions.getUnconfirmedOperationsList()).isEmpty();

        MergedBranches.Builder restartedShard = createShard().setMergedHistory(additions);
        restartedShard
                .getRebuildsBuilder(0)
                .getRestartPointBuilder()
                .setPosition(100)
                .setTarget(RestartPoint.Target.TARGET_RUNNING_STORE);

        assertThat(planAdditions(page.setRestartPosition(100), restartedShard).getUnconfirmedOperationsList())
                .hasSize(1);
    }

    private static MergedBranches.Builder createShard() {
        MergedBranches.Builder shard = MergedBranches.newBuilder();
        shard.getSessionBuilder().setStore(1);
        shard.addRebuildsBuilder()
                .setStore(1)
                .setReportedPosition(3)
                .getRestartPointBuilder()
                .setArchivedPosition(1);
        return shard;
    }

    private static MergedHistory planAdditions(LogPage.Builder page) throws IOException {
        return planAdditions(page, createShard());
    }

    private static MergedHistory planAdditions(LogPage.Builder page, MergedBranches.Builder shard) throws IOException {
        Simulator simulator = new Simulator(1, 1);
        ArchiveStorage storage =
                new ArchiveStorage(simulator.getHost(NodeId.ofHub(1, 1)).start());
        simulator.await(storage.append(encodeCharges(START_TIME_MS, 1)));
        ArchivedHistory history = new ArchivedHistory(storage, storage.getExtents(1, 0, Long.MAX_VALUE));
        return new PagePlanner(page.build(), List.of(shard.build()), history)
                .createPlan(0, List.of())
                .commands()
                .getFirst()
                .getAdditions();
    }

    private static LogPage.Builder createPage(long startTimeMs, int lastPosition) {
        LogPage.Builder page = LogPage.newBuilder()
                .setBlock(encodeCharges(startTimeMs, lastPosition).getBytes());
        for (int position = 1; position <= lastPosition; position++) {
            page.addStampsBuilder()
                    .setPosition(position)
                    .setFingerprint(position)
                    .setRecordedAtMs(startTimeMs + position);
        }
        return page;
    }

    private static Block encodeCharges(long startTimeMs, int lastPosition) {
        BlockEncoder encoder = new BlockEncoder(1, 0);
        for (int position = 1; position <= lastPosition; position++) {
            TillRequest request =
                    new TillRequest(new Identity("t", position), new Operation.SupplierCharge("dairy", 9), null, null);
            encoder.add(new RecordedOperation(position, startTimeMs + position, Mode.CONNECTED, request, null));
        }
        return encoder.finish(lastPosition);
    }
}
