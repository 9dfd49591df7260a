package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.RecentCount;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** Evaluates the finds after one corrected count again, in the order of their merges. A difference is a new value less the old one. */
final class FindRevisions {
    /** By store: the difference of its record by the finds since its last count. */
    private final Int2LongMap recordDifferences = new Int2LongAVLTreeMap();
    /** By store: the difference of the part of its record that is below zero. */
    private final Int2LongMap negativeDifferences = new Int2LongOpenHashMap();

    /** By store: the part of {@link #recordDifferences} by finds that were evaluated after {@link #decidedAtMs}. */
    private final Int2LongMap laterDifferences = new Int2LongOpenHashMap();

    private final long decidedAtMs;

    private long totalNegativeDifference;

    FindRevisions() {
        this(0);
    }

    /** @param decidedAtMs when the lost ledger decided the correction */
    FindRevisions(long decidedAtMs) {
        this.decidedAtMs = decidedAtMs;
    }

    /** Returns the units of {@code find} that the ledger already included. */
    static long computeCancellation(LaterFind find) {
        long accounted = Quantities.add(Math.max(0, find.getPriorRecord()), Math.max(0, find.getUnusedUnlocated()));
        return Math.clamp(Math.min(accounted, find.getPriorBalance()), 0, find.getQuantity());
    }

    /** Updates the finds that follow {@code count}, and returns the difference that they make to the records and so to the balance. */
    long reviseFinds(RecentCount.Builder count, long balanceDifference, long unlocatedDifference) {
        long total = 0;
        for (int index = 0; index < count.getLaterFindsCount(); index++) {
            LaterFind original = count.getLaterFinds(index);
            int store = original.getStore();
            updateNegativeDifference(store, original.getPriorRecord());
            long removed = Math.max(0, original.getPriorUnappliedDecrease() - count.getUnappliedDecrease());
            LaterFind revised = original.toBuilder()
                    .setPriorUnappliedDecrease(original.getPriorUnappliedDecrease() - removed)
                    .setPriorRecord(Quantities.add(original.getPriorRecord(), recordDifferences.get(store)))
                    .setPriorBalance(Quantities.add(
                            original.getPriorBalance(), Quantities.add(balanceDifference - removed, total)))
                    .setUnusedUnlocated(Quantities.add(
                            original.getUnusedUnlocated(),
                            Quantities.add(unlocatedDifference - removed, totalNegativeDifference)))
                    .build();
            count.setLaterFinds(index, revised);
            long difference = computeCancellation(original) - computeCancellation(revised);
            recordDifferences.mergeLong(store, difference, Quantities::add);
            if (original.getDecidedAtMs() > decidedAtMs) {
                laterDifferences.mergeLong(store, difference, Quantities::add);
            }
            total = Quantities.add(total, difference);
            updateNegativeDifference(store, Quantities.add(original.getPriorRecord(), -computeCancellation(original)));
        }
        return total;
    }

    /** Call at a count of {@code store}, which sets its record. Returns the difference of the record before it. */
    long removeRecordDifference(int store) {
        totalNegativeDifference -= negativeDifferences.remove(store);
        laterDifferences.remove(store);
        return recordDifferences.remove(store);
    }

    /** Returns the difference of the record of {@code store} by the finds that the lost ledger's correction had not met. */
    long getLaterDifference(int store) {
        return laterDifferences.get(store);
    }

    /** Returns the differences of the records that no count has set since, in the order of the stores. */
    Int2LongMap getRecordDifferences() {
        return recordDifferences;
    }

    long sumRecordDifferences() {
        return recordDifferences.values().longStream().reduce(0, Quantities::add);
    }

    private void updateNegativeDifference(int store, long originalRecord) {
        long difference =
                Math.min(0, Quantities.add(originalRecord, recordDifferences.get(store))) - Math.min(0, originalRecord);
        totalNegativeDifference += difference - negativeDifferences.put(store, difference);
    }
}
