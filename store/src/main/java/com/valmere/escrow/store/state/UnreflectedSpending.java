package com.valmere.escrow.store.state;

import com.valmere.escrow.store.wire.SpendingSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Supplier;

/**
 * The points of one shard's accounts that the store has redeemed and that an allowance table may not reflect yet.
 * They count against the roaming allowance; otherwise every flap of the link would renew it.
 *
 * <p>Spending is unmerged until the shard has merged its position, then merged at some ledger index, and reflected by
 * any allowance table that has reached that index.
 */
public final class UnreflectedSpending {
    /** @param watermark the last position if the spending is unmerged, and otherwise the ledger index of the merge */
    private record Entry(long points, long watermark) {}

    private final Long2ObjectLinkedOpenHashMap<Entry> unmerged;
    private final Long2ObjectLinkedOpenHashMap<Entry> merged;

    /** An older allowance table may not reflect spending that has been forgotten, so it grants no allowance. */
    private long minAllowanceIndex;

    UnreflectedSpending(SpendingSnapshot snapshot) {
        this.unmerged = decodeEntries(snapshot.getUnmerged());
        this.merged = decodeEntries(snapshot.getMerged());
        this.minAllowanceIndex = snapshot.getMinAllowanceIndex();
    }

    /** Returns what is left of {@code allowance}, which a table at {@code allowanceIndex} gave. */
    public long getRemainingAllowance(long accountKey, long allowance, long allowanceIndex) {
        if (allowanceIndex < minAllowanceIndex) {
            return 0;
        }
        long remaining = allowance - getPoints(unmerged, accountKey);
        Entry mergedEntry = merged.get(accountKey);
        if (mergedEntry != null && mergedEntry.watermark() > allowanceIndex) {
            remaining -= mergedEntry.points();
        }
        return Math.max(0, remaining);
    }

    /** Returns whether {@link #markMerged} would change anything. */
    public boolean hasUnmergedThrough(long position) {
        return hasEntryThrough(unmerged, position);
    }

    /** Returns whether {@link #forgetReflected} would change anything. */
    public boolean hasMergedThrough(long allowanceIndex) {
        return hasEntryThrough(merged, allowanceIndex);
    }

    void addSpending(long accountKey, long points, long position) {
        addEntry(unmerged, accountKey, points, position);
    }

    /** Takes back a voided redemption that is still unmerged. */
    void removeSpending(long accountKey, long points) {
        Entry entry = unmerged.get(accountKey);
        if (entry != null) {
            unmerged.put(accountKey, new Entry(Math.max(0, entry.points() - points), entry.watermark()));
        }
    }

    void markMerged(long position, long ledgerIndex) {
        while (hasUnmergedThrough(position)) {
            long accountKey = unmerged.firstLongKey();
            addEntry(merged, accountKey, unmerged.removeFirst().points(), ledgerIndex);
        }
    }

    void forgetReflected(long allowanceIndex) {
        while (hasMergedThrough(allowanceIndex)) {
            minAllowanceIndex = Math.max(minAllowanceIndex, merged.removeFirst().watermark());
        }
    }

    Supplier<SpendingSnapshot> captureSnapshot() {
        Long2ObjectLinkedOpenHashMap<Entry> unmergedCopy = unmerged.clone();
        Long2ObjectLinkedOpenHashMap<Entry> mergedCopy = merged.clone();
        SpendingSnapshot.Builder snapshot = SpendingSnapshot.newBuilder().setMinAllowanceIndex(minAllowanceIndex);
        return () -> snapshot.setUnmerged(encodeEntries(unmergedCopy))
                .setMerged(encodeEntries(mergedCopy))
                .build();
    }

    private static long getPoints(Long2ObjectLinkedOpenHashMap<Entry> entries, long accountKey) {
        Entry entry = entries.get(accountKey);
        return entry == null ? 0 : entry.points();
    }

    private static boolean hasEntryThrough(Long2ObjectLinkedOpenHashMap<Entry> entries, long watermark) {
        return !entries.isEmpty() && entries.get(entries.firstLongKey()).watermark() <= watermark;
    }

    private static void addEntry(
            Long2ObjectLinkedOpenHashMap<Entry> entries, long accountKey, long points, long watermark) {
        entries.putAndMoveToLast(
                accountKey, new Entry(Math.addExact(getPoints(entries, accountKey), points), watermark));
    }

    private static SpendingSnapshot.Entries.Builder encodeEntries(Long2ObjectLinkedOpenHashMap<Entry> entries) {
        SpendingSnapshot.Entries.Builder encoded = SpendingSnapshot.Entries.newBuilder();
        entries.long2ObjectEntrySet()
                .fastForEach(entry -> encoded.addKeys(entry.getLongKey())
                        .addPoints(entry.getValue().points())
                        .addWatermarks(entry.getValue().watermark()));
        return encoded;
    }

    private static Long2ObjectLinkedOpenHashMap<Entry> decodeEntries(SpendingSnapshot.Entries encoded) {
        Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
        for (int i = 0; i < encoded.getKeysCount(); i++) {
            entries.put(encoded.getKeys(i), new Entry(encoded.getPoints(i), encoded.getWatermarks(i)));
        }
        return entries;
    }
}
