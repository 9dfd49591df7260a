package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;

/** Computes what a count removes from the slices. */
final class Counts {
    private Counts() {}

    /**
     * A slice falls as far as the stock record does, the exclusive part first. Only the shard raises a slice, so it may lack
     * an earlier count's increase, and stops at the counted quantity.
     */
    static void addReleases(
            StoreState state, Operation.Count count, Outcome.Builder outcome, LogRecord.Builder record) {
        for (Line line : count.lines()) {
            long key = line.itemKey();
            long decrease = state.getStockRecords().getStock(key) - line.quantity();
            long minSlice = state.isAtLeast(FormatVersion.V3) ? line.quantity() : 0;
            long released = Math.min(decrease, state.getSlices().getSlice(key) - minSlice);
            if (released > 0) {
                outcome.getReleaseBuilder().addKeys(key).addQuantities(released);
            }
            addStandbyRelease(state, record, key, released);
        }
    }

    /** Adds to {@code record} the part of {@code released} that exceeds the exclusive part. */
    static void addStandbyRelease(StoreState state, LogRecord.Builder record, long key, long released) {
        long releasedStandby = released - state.getSlices().getExclusive(key);
        if (releasedStandby > 0) {
            record.getStandbyChangesBuilder().addKeys(key).addQuantities(-releasedStandby);
        }
    }
}
