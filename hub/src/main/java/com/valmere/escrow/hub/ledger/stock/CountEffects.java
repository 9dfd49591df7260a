package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.RecentCount;

/**
 * What each count did to its stock record and to the balance. A disk may be salvaged at any later time, and then shows
 * that an operation explains a count's difference, so these are kept permanently.
 */
final class CountEffects {
    private final RecordTable<RecentCount> effects;

    CountEffects(RecordFile file) {
        effects = new RecordTable<>(file, "count-effects", RecentCount.parser());
    }

    /** Ignores a count that has no time, or has not changed the record. */
    void addEffect(RecentCount count) {
        if (count.getRecordedAtMs() != 0 && count.getRecordChange() != 0) {
            effects.put(
                    formatKey(count.getStore(), count.getItemIndex()),
                    count.toBuilder().clearStore().clearItemIndex().clearStock().build());
        }
    }

    /**
     * Sums the counts at or after {@code sinceMs} that {@code recordChange} reverses, and the replays that have already
     * revised them.
     */
    RecentCount sumReversedEffects(int store, int itemIndex, long sinceMs, long recordChange) {
        RecentCount.Builder total = RecentCount.newBuilder();
        for (RecentCount count : effects.listVersions(formatKey(store, itemIndex))) {
            if (count.getRecordedAtMs() >= sinceMs
                    && (count.getIsReplay() || Long.signum(count.getRecordChange()) == -Long.signum(recordChange))) {
                total.setRecordChange(Quantities.add(total.getRecordChange(), count.getRecordChange()))
                        .setBalanceChange(Quantities.add(total.getBalanceChange(), count.getBalanceChange()));
            }
        }
        return total.build();
    }

    private static String formatKey(int store, int itemIndex) {
        return store + "/" + itemIndex;
    }
}
