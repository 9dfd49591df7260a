package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.protocol.Identity;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The order of counts and adjustments, with a wrong clock and with a long history. */
class CountStampTest {
    private final ModelChain chain = new ModelChain(2);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);

    @Test
    void aCountFromTheFutureDelaysNoLaterAdjustment() {
        long tea = chain.addDeliveredItem(10);
        long milk = chain.addDeliveredItem(0, 10);
        first.timeMs += Duration.ofDays(2).toMillis();
        Identity count = first.count(tea, 11);
        chain.runUntilConverged();
        chain.adjustStock(tea, 5, "tea");
        first.correctCount(tea, count, 13);
        chain.cutStore(second);
        chain.adjustStock(milk, 20, "milk");

        second.count(milk, 30);
        chain.healStore(second);

        assertThat(chain.getItem(milk).getBalance()).isEqualTo(30);
        assertThat(chain.getItem(tea).getBalance()).isEqualTo(18);
    }

    @Test
    void anAdjustmentReadsOnlyTheCountsThatFollowIt() {
        long key = chain.addDeliveredItem(10);
        long firstStampMs = first.timeMs;
        for (int index = 0; index < 20_000; index++) {
            first.count(key, 11 - index % 2);
            chain.exchangeMessages(first);
        }
        long lastStampMs = first.timeMs;
        first.count(key, 15);
        chain.runUntilConverged();

        assertThat(chain.adjustStockAt(key, 5, "first", firstStampMs).getDetail())
                .contains("more than 16384 counts");
        assertThat(chain.adjustStockAt(key, 5, "last", lastStampMs).getStatus())
                .isEqualTo(CommandResult.Status.STATUS_CREATED);

        assertThat(chain.getItem(key).getBalance()).isEqualTo(15);
    }
}
