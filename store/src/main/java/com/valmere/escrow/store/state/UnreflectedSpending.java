package com.valmere.escrow.store.state;

import com.valmere.escrow.store.wire.SpendingSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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

    // Each list is oldest first and is never modified, and each map is in the order of its lists' last watermarks.
    private final Long2ObjectLinkedOpenHashMap<List<Entry>> unmerged;
    private final Long2ObjectLinkedOpenHashMap<List<Entry>> merged;

    /** An older allowance table may not reflect spending that has been forgotten, so it grants no allowance. */
    private long minAllowanceIndex;

    /** A restored shard may lack spending that has been forgotten, so there is no allowance until it has merged this position. */
    private OptionalLong resetPosition;

    UnreflectedSpending(SpendingSnapshot snapshot) {
        this.unmerged = decodeEntries(snapshot.getUnmerged());
        this.merged = decodeEntries(snapshot.getMerged());
        this.minAllowanceIndex = snapshot.getMinAllowanceIndex();
        this.resetPosition =
                snapshot.hasResetPosition() ? OptionalLong.of(snapshot.getResetPosition()) : OptionalLong.empty();
    }

    /** Returns what is left of {@code allowance}, which a table at {@code allowanceIndex} gave. */
    public long getRemainingAllowance(long accountKey, long allowance, long allowanceIndex) {
        if (allowanceIndex < minAllowanceIndex || resetPosition.isPresent()) {
            return 0;
        }
        long remaining = allowance - getPoints(unmerged, accountKey);
        for (Entry entry : merged.getOrDefault(accountKey, List.of())) {
            remaining -= entry.watermark() > allowanceIndex ? entry.points() : 0;
        }
        return Math.max(0, remaining);
    }

    /** Returns whether {@link #markMerged} would change anything. */
    public boolean hasUnmergedThrough(long position) {
        return hasEntryThrough(unmerged, position) || isResetMerged(position);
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
        List<Entry> entries = unmerged.get(accountKey);
        if (entries != null) {
            Entry entry = entries.getFirst();
            unmerged.put(accountKey, List.of(new Entry(Math.max(0, entry.points() - points), entry.watermark())));
        }
    }

    /** Forgets the ledger indexes of a lost incarnation. {@code position} is the end of the log. */
    void beginIncarnation(long position) {
        merged.clear();
        minAllowanceIndex = 0;
        resetPosition = OptionalLong.of(position);
    }

    void markMerged(long position, long ledgerIndex) {
        while (hasEntryThrough(unmerged, position)) {
            long accountKey = unmerged.firstLongKey();
            addEntry(merged, accountKey, unmerged.removeFirst().getFirst().points(), ledgerIndex);
        }
    }

    /**
     * Like {@link #markMerged}, but an account's earlier merges keep their own ledger indexes, so that a table which
     * reflects them no longer counts them. It forgets those at or before {@code allowanceIndex}.
     */
    void markMergedSeparately(long position, long ledgerIndex, long allowanceIndex) {
        if (isResetMerged(position)) {
            resetPosition = OptionalLong.empty();
            minAllowanceIndex = ledgerIndex;
        }
        while (hasEntryThrough(unmerged, position)) {
            long accountKey = unmerged.firstLongKey();
            List<Entry> entries = new ArrayList<>();
            for (Entry entry : merged.getOrDefault(accountKey, List.of())) {
                if (entry.watermark() > allowanceIndex) {
                    entries.add(entry);
                } else {
                    minAllowanceIndex = Math.max(minAllowanceIndex, entry.watermark());
                }
            }
            entries.add(new Entry(unmerged.removeFirst().getFirst().points(), ledgerIndex));
            merged.putAndMoveToLast(accountKey, List.copyOf(entries));
        }
    }

    void forgetReflected(long allowanceIndex) {
        while (hasMergedThrough(allowanceIndex)) {
            minAllowanceIndex =
                    Math.max(minAllowanceIndex, merged.removeFirst().getLast().watermark());
        }
    }

    Supplier<SpendingSnapshot> captureSnapshot() {
        Long2ObjectLinkedOpenHashMap<List<Entry>> unmergedCopy = unmerged.clone();
        Long2ObjectLinkedOpenHashMap<List<Entry>> mergedCopy = merged.clone();
        SpendingSnapshot.Builder snapshot = SpendingSnapshot.newBuilder().setMinAllowanceIndex(minAllowanceIndex);
        resetPosition.ifPresent(snapshot::setResetPosition);
        return () -> snapshot.setUnmerged(encodeEntries(unmergedCopy))
                .setMerged(encodeEntries(mergedCopy))
                .build();
    }

    private boolean isResetMerged(long position) {
        return resetPosition.isPresent() && resetPosition.getAsLong() <= position;
    }

    private static long getPoints(Long2ObjectLinkedOpenHashMap<List<Entry>> entries, long accountKey) {
        return entries.getOrDefault(accountKey, List.of()).stream()
                .mapToLong(Entry::points)
                .sum();
    }

    private static boolean hasEntryThrough(Long2ObjectLinkedOpenHashMap<List<Entry>> entries, long watermark) {
        return !entries.isEmpty()
                && entries.get(entries.firstLongKey()).getLast().watermark() <= watermark;
    }

    private static void addEntry(
            Long2ObjectLinkedOpenHashMap<List<Entry>> entries, long accountKey, long points, long watermark) {
        entries.putAndMoveToLast(
                accountKey, List.of(new Entry(Math.addExact(getPoints(entries, accountKey), points), watermark)));
    }

    private static SpendingSnapshot.Entries.Builder encodeEntries(Long2ObjectLinkedOpenHashMap<List<Entry>> entries) {
        SpendingSnapshot.Entries.Builder encoded = SpendingSnapshot.Entries.newBuilder();
        entries.long2ObjectEntrySet()
                .fastForEach(account -> account.getValue()
                        .forEach(entry -> encoded.addKeys(account.getLongKey())
                                .addPoints(entry.points())
                                .addWatermarks(entry.watermark())));
        return encoded;
    }

    private static Long2ObjectLinkedOpenHashMap<List<Entry>> decodeEntries(SpendingSnapshot.Entries encoded) {
        Long2ObjectLinkedOpenHashMap<List<Entry>> entries = new Long2ObjectLinkedOpenHashMap<>();
        for (int i = 0; i < encoded.getKeysCount(); i++) {
            entries.computeIfAbsent(encoded.getKeys(i), _ -> new ArrayList<>(1))
                    .add(new Entry(encoded.getPoints(i), encoded.getWatermarks(i)));
        }
        return entries;
    }
}
