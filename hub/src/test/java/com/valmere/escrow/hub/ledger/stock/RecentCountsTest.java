package com.valmere.escrow.hub.ledger.stock;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ItemCounts;
import com.valmere.escrow.hub.wire.MergedCount;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentCountsTest {
    /** Once the first gain reserves less, the second is surplus, and the loss no longer lowers the reserve. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000_000})
    void theReserveStaysWithinItsLimitIfALowerReservationLeavesSurplus(long unit) {
        for (long maxReserved = 0; maxReserved <= 8 * unit; maxReserved += unit) {
            ItemCounts.Builder counts = ItemCounts.newBuilder()
                    .addCounts(createGain(22 * unit, 6 * unit, 15 * unit).setBalance(-9 * unit))
                    .addCounts(createGain(10 * unit, 9 * unit, 3 * unit).setBalance(unit))
                    .addCounts(MergedCount.newBuilder()
                            .setLoss(unit)
                            .setRemoved(unit)
                            .setBalance(8 * unit));

            RecentCounts.assignReserve(counts, maxReserved);

            assertThat(CountReplay.ofCompensated(counts).reserved).isEqualTo(maxReserved);
        }
    }

    private static MergedCount.Builder createGain(long gain, long cleared, long created) {
        return MergedCount.newBuilder().setGain(gain).setCleared(cleared).setCreated(created);
    }
}
