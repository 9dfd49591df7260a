package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LaterDebit;
import com.valmere.escrow.hub.wire.RecentCount;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates consecutive counts of one item again, after some of their quantities have changed. Lists are oldest first. */
final class CountRevisions {
    private CountRevisions() {}

    /**
     * Adds {@code stockChange} to the quantity of the first of {@code counts}, updates all of them, and returns the resulting
     * change of the balance. See {@link #reevaluateCounts} for {@code finds}.
     */
    static long correctFirstCount(List<RecentCount.Builder> counts, long stockChange, @Nullable FindRevisions finds) {
        List<RecentCount.Builder> originals =
                counts.stream().map(RecentCount.Builder::clone).toList();
        RecentCount.Builder first = counts.getFirst();
        first.setStock(Quantities.add(first.getStock(), stockChange))
                .setRecordChange(Quantities.add(first.getRecordChange(), stockChange));
        return reevaluateCounts(originals, counts, finds);
    }

    /**
     * Updates the prior states and the balance changes of {@code revisedCounts}, which differ from {@code originals} in their
     * quantities. Returns the resulting change of the balance.
     *
     * @param finds revises the finds between the counts, unless null. The result excludes its remaining differences of the records.
     */
    static long reevaluateCounts(
            List<RecentCount.Builder> originals,
            List<RecentCount.Builder> revisedCounts,
            @Nullable FindRevisions finds) {
        RecentCount.Builder first = originals.getFirst();
        long balanceDifference = 0;
        long recordDifference = 0;
        for (int index = 0; index < originals.size(); index++) {
            RecentCount.Builder original = originals.get(index);
            RecentCount.Builder count = revisedCounts.get(index);
            count.setPriorBalance(Quantities.add(original.getPriorBalance(), balanceDifference))
                    .setPriorUnlocated(Quantities.add(
                            original.getPriorUnlocated(), Quantities.add(balanceDifference, -recordDifference)));
            if (balanceDifference < 0) {
                long shortfall = Math.clamp(-count.getPriorBalance(), 0, first.getPriorShortfall());
                count.setPriorShortfall(Math.max(original.getPriorShortfall(), shortfall))
                        .setPriorDebt(Math.max(original.getPriorDebt(), Math.min(first.getPriorDebt(), shortfall)));
            }
            if (finds != null) {
                long keptDifference = finds.removeRecordDifference(count.getStore());
                count.setRecordChange(Quantities.add(count.getRecordChange(), -keptDifference))
                        .setBalanceChange(Quantities.add(count.getBalanceChange(), -keptDifference));
            }
            if (!count.getIsReplay()) {
                count.setBalanceChange(Counts.evaluateCount(count));
            }
            balanceDifference = Quantities.add(
                    balanceDifference, Quantities.add(count.getBalanceChange(), -original.getBalanceChange()));
            recordDifference = Quantities.add(
                    recordDifference, Quantities.add(count.getRecordChange(), -original.getRecordChange()));
            if (finds != null) {
                long keptDifference = finds.reviseFinds(
                        count, balanceDifference, Quantities.add(balanceDifference, -recordDifference));
                balanceDifference = Quantities.add(balanceDifference, keptDifference);
                recordDifference = Quantities.add(recordDifference, keptDifference);
            }
            balanceDifference =
                    Quantities.add(balanceDifference, count.getUnappliedDecrease() - original.getUnappliedDecrease());
        }
        return finds == null ? balanceDifference : Quantities.add(balanceDifference, -finds.sumRecordDifferences());
    }

    /**
     * Adds {@code difference} to the balances that backlogs left after the first of {@code counts}, and each store's resulting overrun
     * to {@code overrunByStore}. Returns the total shortfall, with that before the first count.
     */
    static long reviseLaterDebits(
            List<RecentCount.Builder> counts, long difference, Map<Integer, Long> overrunByStore) {
        long shortfall = counts.getFirst().getPriorShortfall();
        for (RecentCount.Builder count : counts) {
            for (LaterDebit.Builder debit : count.getLaterDebitsBuilderList()) {
                debit.setBalance(Quantities.add(debit.getBalance(), difference));
                long overrun = Math.min(-debit.getBalance() - shortfall, debit.getQuantity());
                if (overrun > 0) {
                    shortfall += overrun;
                    overrunByStore.merge(debit.getStore(), overrun, Long::sum);
                }
            }
        }
        return shortfall;
    }

    /**
     * Removes up to {@code maxQuantity} units from the unapplied decreases of {@code counts}, and evaluates the counts and finds that met
     * those units again. Returns the resulting decrease of the balance, and adds the differences of the records to {@code finds}.
     */
    static long takeUnappliedDecreases(List<RecentCount.Builder> counts, long maxQuantity, FindRevisions finds) {
        List<RecentCount.Builder> originals =
                counts.stream().map(RecentCount.Builder::clone).toList();
        long total = 0;
        for (RecentCount.Builder count : counts) {
            long quantity = Math.clamp(maxQuantity - total, 0, count.getUnappliedDecrease());
            count.setUnappliedDecrease(count.getUnappliedDecrease() - quantity);
            total += quantity;
        }
        if (total == 0) {
            return 0;
        }
        FindRevisions laterFinds = new FindRevisions();
        long change = reevaluateCounts(originals, counts, laterFinds);
        laterFinds
                .getRecordDifferences()
                .forEach((store, difference) ->
                        finds.getRecordDifferences().mergeLong(store, difference, Quantities::add));
        return -change;
    }

    /** Records that the first of {@code counts} raised the item's peak balance by {@code decrease} units that did not exist. */
    static void lowerPriorPeaks(List<RecentCount.Builder> counts, long decrease) {
        long minPeakBalance = counts.getFirst().getPriorPeakBalance();
        for (RecentCount.Builder count : counts) {
            long peakBalance = count.getPriorPeakBalance();
            count.setPriorPeakBalance(Math.min(peakBalance, Math.max(minPeakBalance, peakBalance - decrease)));
        }
    }

    /**
     * Returns the net change of unlocated stock from before {@code counts} to its present value, {@code unlocated}, that they
     * did not make. Operators' adjustments did.
     */
    static long sumAdjustments(List<RecentCount.Builder> counts, long unlocated) {
        long total = Quantities.add(unlocated, -counts.getFirst().getPriorUnlocated());
        for (RecentCount.Builder count : counts) {
            total = Quantities.add(total, Quantities.add(count.getRecordChange(), -count.getBalanceChange()));
            total = Quantities.add(total, -count.getUnappliedDecrease());
        }
        return total;
    }
}
