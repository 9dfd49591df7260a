package com.valmere.escrow.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.BlockMerger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArchivedSizeTest {
    private static final int OPERATIONS_PER_SECOND = 33;
    private static final int DURATION_SECONDS = 1_500;
    private static final int TILL_COUNT = 20;

    @Test
    void historyThatArrivedASecondAtATimeTakesAtMost32BytesASale() throws IOException {
        OperationSource source = Traffic.createSynthetic(1, 1_800, 60_000, 400_000, 12_000_000, OperationMix.CHECKOUT)
                .createSource(1, 0);
        SplittableRandom random = new SplittableRandom(1);
        long[] sequences = new long[TILL_COUNT];
        List<Block> blocks = new ArrayList<>();
        long position = 0;
        long timeMs = 0;
        for (int second = 0; second < DURATION_SECONDS; second++) {
            BlockEncoder encoder = new BlockEncoder(1, position);
            for (int i = 0; i < OPERATIONS_PER_SECOND; i++) {
                timeMs += Math.round(random.nextExponential() * 1_000 / OPERATIONS_PER_SECOND);
                int till = random.nextInt(TILL_COUNT);
                TillRequest request = new TillRequest(
                        new Identity("till-" + till, ++sequences[till]), source.createOperation(timeMs), null, null);
                source.recordSuccess(request, null);
                encoder.add(new RecordedOperation(++position, timeMs, Mode.CONNECTED, request, null));
            }
            blocks.add(encoder.finish(position));
        }

        List<Block> compacted = BlockMerger.merge(blocks, 0, position);

        assertThat(compacted.stream()
                        .mapToLong(block -> block.getBytes().size())
                        .sum())
                .isLessThanOrEqualTo(32 * position);
    }
}
