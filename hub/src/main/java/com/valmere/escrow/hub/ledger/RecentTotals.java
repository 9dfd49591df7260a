package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.wire.ReplicaTotals;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A shard's totals after each of its latest commands, by which replicas are compared at one index while commands continue. The
 * totals never decrease, so a command that had different effects leaves a lasting difference. Not replicated.
 */
final class RecentTotals {
    private static final int CAPACITY = 1 << 14;

    private final long[] ledgerIndexes = new long[CAPACITY];
    private final long[] mergedEntryCounts = new long[CAPACITY];
    private final long[] sliceChangeCounts = new long[CAPACITY];
    private final long[] keyCounts = new long[CAPACITY];

    RecentTotals() {
        Arrays.fill(ledgerIndexes, -1);
    }

    void addTotals(Shard shard) {
        int slot = getSlot(shard.clock.getLedgerIndex());
        ledgerIndexes[slot] = shard.clock.getLedgerIndex();
        mergedEntryCounts[slot] = shard.workCounts.get(WorkCounts.Kind.MERGED_ENTRY);
        sliceChangeCounts[slot] =
                shard.workCounts.get(WorkCounts.Kind.GRANT) + shard.workCounts.get(WorkCounts.Kind.RECALL);
        keyCounts[slot] = (long) shard.table.getItemCount() + shard.table.getBalanceCount();
    }

    @Nullable
    ReplicaTotals findTotals(long ledgerIndex) {
        int slot = getSlot(ledgerIndex);
        return ledgerIndexes[slot] != ledgerIndex
                ? null
                : ReplicaTotals.newBuilder()
                        .setLedgerIndex(ledgerIndex)
                        .setMergedEntryCount(mergedEntryCounts[slot])
                        .setSliceChangeCount(sliceChangeCounts[slot])
                        .setKeyCount(keyCounts[slot])
                        .build();
    }

    private static int getSlot(long ledgerIndex) {
        return Math.floorMod(ledgerIndex, CAPACITY);
    }
}
