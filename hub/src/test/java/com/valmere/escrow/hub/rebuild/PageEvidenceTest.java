package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Version 1 rebuilt the store at 1,000 ms, when the shard had merged 3 positions and the archive had none. */
class PageEvidenceTest {
    private static final MergedBranches SHARD = MergedBranches.newBuilder()
            .addRebuilds(StoreRebuild.newBuilder().setReportedPosition(3).setRecordedAtMs(1_000))
            .build();

    @Test
    void assumesThatTheShardMergedTheOperationsInAGapOfVersion1() throws IOException {
        assertThat(listAssumedPositions(100, 200, 300, 400)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void assumesNothingOfOperationsThatWereRecordedAfterTheRebuild() throws IOException {
        assertThat(listAssumedPositions(100, 1_001, 1_002)).containsExactly(1L);
    }

    /** Salvages a log that has one operation for each of {@code timesMs}. */
    private static List<Long> listAssumedPositions(long... timesMs) throws IOException {
        BlockEncoder encoder = new BlockEncoder(1, 0);
        for (int index = 0; index < timesMs.length; index++) {
            TillRequest request =
                    new TillRequest(new Identity("t", index + 1), new Operation.SupplierCharge("dairy", 1), null, null);
            encoder.add(new RecordedOperation(index + 1, timesMs[index], Mode.CONNECTED, request, null));
        }
        DecodedPage page = DecodedPage.decodePage(LogPage.newBuilder()
                .setBlock(encoder.finish(timesMs.length).getBytes())
                .build());
        ArchiveStorage storage = new ArchiveStorage(
                new Simulator(1, 1).getHost(NodeId.ofHub(1, 1)).start());
        MergedRange range = MergedRanges.listRanges(SHARD).getFirst();
        return new PageEvidence(
                        range,
                        MergedRanges.findEndTimeMs(SHARD, range),
                        page,
                        new PageComparison(page, storage, List.of()))
                .createRecord(new ArchivedHistory(storage, List.of()))
                .map(MergeRecord::getAssumed)
                .map(assumed -> assumed.getPositionsList())
                .orElse(List.of());
    }
}
