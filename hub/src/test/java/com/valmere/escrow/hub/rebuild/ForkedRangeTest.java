package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.EventStamp;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForkedRangeTest {
    @Test
    void assumesThatTheShardMergedPartsOfTwoHubsHistoriesAfterTwoRollbacks() throws IOException {
        RecordedOperation rolledBack = createOperation(2, 100);
        RecordedOperation first = createOperation(1, 200);
        RecordedOperation second = createOperation(3, 300);
        ForkedRange range = new ForkedRange(
                List.of(encodeBlock(first, createOperation(3, 400)), encodeBlock(rolledBack, second)), 0, 3);
        MergedRange merged = MergedRange.newBuilder()
                .setLastPosition(3)
                .setLastEvent(EventStamp.newBuilder().setRecordedAtMs(300))
                .build();

        assertThat(range.selectMergedBranch(merged, 0)).containsExactly(first, second);
    }

    private static RecordedOperation createOperation(long position, long timeMs) {
        TillRequest request =
                new TillRequest(new Identity("t", timeMs), new Operation.SupplierCharge("dairy", 1), null, null);
        return new RecordedOperation(position, timeMs, Mode.CONNECTED, request, null);
    }

    private static Block encodeBlock(RecordedOperation... operations) {
        BlockEncoder encoder = new BlockEncoder(1, 0);
        List.of(operations).forEach(encoder::add);
        return encoder.finish(3);
    }
}
