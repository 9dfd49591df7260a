package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;

/** Computes what the store's own operations remove from its slices. */
final class Releases {
    private Releases() {}

    /**
     * A slice falls as far as the stock record does, the exclusive part first. Only the shard raises a slice, so it may lack
     * an earlier count's increase, and stops at {@code newStock}. Call it before the record changes.
     */
    static void addStockRelease(
            StoreState state, Outcome.Builder outcome, LogRecord.Builder record, long key, long newStock) {
        long decrease = state.getStockRecords().getStock(key) - newStock;
        long minSlice = state.isAtLeast(FormatVersion.V3) ? Math.max(0, newStock) : 0;
        addRelease(
                state,
                outcome,
                record,
                key,
                Math.min(decrease, state.getSlices().getSlice(key) - minSlice));
    }

    /** A delivery has raised the slice, so its void takes those units back, even if the remaining record exceeds the slice. */
    static void addVoidRelease(
            StoreState state, Outcome.Builder outcome, LogRecord.Builder record, long key, long newStock) {
        long decrease = state.getStockRecords().getStock(key) - newStock;
        addRelease(
                state,
                outcome,
                record,
                key,
                Math.min(decrease, state.getSlices().getSlice(key)));
    }

    /** Logs the release of each of {@code slices} that is unchanged. A store that has been cut off meanwhile keeps its slice. */
    static void releaseGiftCards(StoreState state, KeyQuantities slices) {
        LogRecord.Builder record = LogRecord.newBuilder();
        for (int i = 0; i < slices.getKeysCount(); i++) {
            long key = slices.getKeys(i);
            if (state.getSessionOfKey(key).getMode() == Mode.CONNECTED
                    && state.getSlices().getSlice(key) == slices.getQuantities(i)) {
                record.getReleaseBuilder().addKeys(key).addQuantities(slices.getQuantities(i));
            }
        }
        if (record.hasRelease() && !state.isSuperseded()) {
            state.getAppender().appendRecord(record);
        }
    }

    private static void addRelease(
            StoreState state, Outcome.Builder outcome, LogRecord.Builder record, long key, long released) {
        if (released > 0) {
            outcome.getReleaseBuilder().addKeys(key).addQuantities(released);
        }
        addStandbyRelease(state, record, key, released);
    }

    /** Adds to {@code record} the part of {@code released} that exceeds the exclusive part. */
    static void addStandbyRelease(StoreState state, LogRecord.Builder record, long key, long released) {
        long releasedStandby = released - state.getSlices().getExclusive(key);
        if (releasedStandby > 0) {
            record.getStandbyChangesBuilder().addKeys(key).addQuantities(-releasedStandby);
        }
    }
}
