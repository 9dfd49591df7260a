package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.TillRange;
import org.junit.jupiter.api.Test;

class RecentSequencesTest {
    @Test
    void keepsTheHighestSequenceOfEachOfTheLatestTills() {
        RecentSequences sequences = new RecentSequences();
        for (int till = 0; till < RecentSequences.MAX_TILL_COUNT; till++) {
            sequences.addSequence("till-" + till, 9);
        }

        sequences.addSequence("till-0", 3);
        sequences.addSequence("new", 1);

        assertThat(sequences.listTills())
                .hasSize(RecentSequences.MAX_TILL_COUNT)
                .noneMatch(range -> range.getTill().equals("till-1"))
                .contains(TillRange.newBuilder()
                        .setTill("till-0")
                        .setMaxSequence(9)
                        .build());
    }
}
