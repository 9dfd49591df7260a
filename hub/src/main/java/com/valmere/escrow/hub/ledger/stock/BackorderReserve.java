package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.ItemCounts;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.MergedCount;
import com.valmere.escrow.hub.wire.MergedCredit;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Adds counts to an item's sums, so that they neither repay a backorder nor hide an overrun.
 *
 * <p>A sale that became a backorder lowered a record, although no goods left. A count that raises this record to 0 therefore
 * shows no new goods, and its gain is <em>reserved</em> instead of repaying the debt. A later loss can show that the backorder
 * was handed over, and release those units. journal/backorder-reserve.md explains why the sums alone cannot decide this.
 */
record BackorderReserve(Periods periods, MissingUnits missingUnits, RecentCounts recentCounts, Decreases decreases) {
    /** The same counts before and after the undo of a mistake. */
    record Undo(ItemCounts before, ItemCounts after, long oldShortfall) {}

    /**
     * @param coveredOverrun the missing units without a compensation that the cleared gain has covered
     * @param reservation what the gain has added to the reserve, even if the loss of the same difference has released it
     * @param created what the gain has added to the balance
     */
    record AddedCount(long coveredOverrun, long reservation, long created) {}

    /**
     * Adds a new count's {@code difference}, which the stock record already includes, to its period.
     *
     * @param cleared the difference's, without the open finds that the count has closed
     * @param laterChange what later counts of the same report have added to the record
     * @param spent the debits of the same report, which have no numbers yet
     * @param earlierOverrun the sum of the covered overruns of the earlier counts of the merge
     */
    AddedCount addCount(
            Item item,
            Session session,
            CountDifference difference,
            long cleared,
            long laterChange,
            long spent,
            long earlierOverrun) {
        ItemSums sums = item.getSums();
        long reserved = sums.get(Field.RESERVED);
        // With a cleared gain, the record was -cleared at the count, whatever has followed it.
        long balance = Quantities.add(
                sums.computeBalance(),
                cleared > 0
                        ? -cleared - item.getStock(session)
                        : difference.getLoss() - difference.getGain() - laterChange);
        long missing = Quantities.add(earlierOverrun, -balance);
        MergedCount.Builder count = addToPeriod(item, session, difference);
        long shortfall = missingUnits.countSettled(item, Math.max(-item.getBalance(), missing - spent), false);
        long withoutGoods = Math.max(0, cleared - difference.getUnfilled());
        long covered = Math.max(0, Math.min(Math.min(withoutGoods, count.getCreated()), missing) - shortfall);
        long unreserved = missingUnits.countUnreservedBackorders(item, 0);
        long repaid = Math.min(unreserved, Math.min(item.getDebt(), covered));
        long overrun = Math.clamp(missing - item.getDebt() - shortfall, 0, covered - repaid);
        count.setCleared(withoutGoods)
                .setBalance(Quantities.add(balance, reserved))
                .setBackorders(Math.max(reserved + unreserved, overrun > 0 ? missing - shortfall : 0))
                .setCompensated(repaid);
        // A chain imports 65 million rows, and most only add stock.
        if (difference.getIsRow() && cleared <= 0 && difference.getLoss() <= 0 && !recentCounts.hasCounts(item)) {
            return new AddedCount(overrun, 0, count.getCreated());
        }
        long[] reservations =
                saveCounts(item, recentCounts.get(item).toBuilder().addCounts(count)).reservations;
        return new AddedCount(overrun, reservations[reservations.length - 1], count.getCreated());
    }

    /**
     * Adds the {@code revisions} of earlier counts, which the stock record already includes.
     *
     * @param voidedChange what voids of earlier deliveries and write-offs have added to the store's credits
     * @param voids their originals. If it is empty, any credit of the store may be one.
     */
    Undo addRevisions(
            Item item, Session session, List<CountDifference> revisions, long voidedChange, List<BookRevision> voids) {
        long balance = Quantities.add(item.getBalance(), item.getSums().get(Field.RESERVED));
        ItemCounts.Builder counts = recentCounts.get(item).toBuilder();
        List<MergedCount> changes = new ArrayList<>();
        for (CountDifference revision : revisions) {
            changes.add(addToPeriod(item, session, revision).build());
            RecentCounts.insertOriginal(counts, changes.getLast(), balance);
        }
        ItemCounts before = counts.build();
        long recordChange = 0;
        int index = counts.getCountsCount();
        for (MergedCount change : changes) {
            index = RecentCounts.findCount(counts, change.getStore(), change.getStamp());
            RecentCounts.reviseCount(counts, index, change);
            recordChange = Quantities.add(recordChange, change.getGain() - change.getLoss());
        }
        // A count absorbs the void of a delivery or a write-off that preceded it.
        long absorbed = Math.clamp(-recordChange, Math.min(0, voidedChange), Math.max(0, voidedChange));
        Predicate<MergedCredit> mayBeVoided = credit -> voids.isEmpty()
                ? credit.getStore() == session.getStore()
                : voids.stream()
                        .anyMatch(original ->
                                RecentCounts.includesPosition(credit, session.getStore(), original.getPosition()));
        RecentCounts.undoMovement(counts, index, absorbed, mayBeVoided);
        RecentCounts.undoMovement(counts, counts.getCountsCount(), voidedChange - absorbed, mayBeVoided);
        return saveUndo(item, before, counts);
    }

    boolean hasCount(Item item, Session session, CountDifference difference) {
        return RecentCounts.findCount(recentCounts.get(item), session.getStore(), difference.getStampMs()) >= 0;
    }

    /**
     * Adds the reversal of the adjustment with {@code stamp}. It has changed the balance by {@code change}, and the new stock of the
     * gains by {@code created}.
     */
    Undo addReversal(Item item, long stamp, long change, long created) {
        ItemCounts before = recentCounts.get(item);
        ItemCounts.Builder counts = before.toBuilder();
        RecentCounts.undoMovement(
                counts,
                counts.getCountsCount(),
                change - Math.max(0, created),
                credit -> RecentCounts.includesPosition(credit, 0, stamp));
        RecentCounts.addCreated(counts, created);
        return saveUndo(item, before, counts);
    }

    private Undo saveUndo(Item item, ItemCounts before, ItemCounts.Builder counts) {
        long oldReserved = item.getSums().get(Field.RESERVED);
        // Two gains can have reserved the same units, if a loss that is now withdrawn lay between them.
        RecentCounts.limitReserve(counts, Math.max(oldReserved, item.getCompensated()));
        saveCounts(item, counts);
        // Other gains may now be those that meet the compensated units.
        reserveUnits(item, Math.max(0, oldReserved - item.getSums().get(Field.RESERVED)));
        return new Undo(before, recentCounts.get(item), item.getSums().get(Field.SHORTFALL));
    }

    /**
     * Claims the gains that would have been reserved without the mistake, and returns their sum. Call it after the balance is
     * updated.
     *
     * @param isWithdrawal whether the mistake had added units. Otherwise the undo reveals no new overrun.
     */
    private long claimHiddenGains(Item item, Undo undo, boolean isWithdrawal) {
        CountReplay after = CountReplay.ofAll(undo.after());
        CountReplay compensated = CountReplay.ofCompensated(undo.after());
        CountReplay before = CountReplay.ofCompensated(undo.before());
        // What settlement has left uncompensated stays so, unless the goods that ended it are withdrawn.
        long uncompensated = CountReplay.ofAll(undo.before()).reserved
                - before.reserved
                - Math.max(0, before.endedBackorders - compensated.endedBackorders);
        long hidden = Math.max(0, after.reserved - compensated.reserved - Math.max(0, uncompensated));
        if (!isWithdrawal) {
            hidden = Math.min(hidden, missingUnits.countUnreservedBackorders(item, hidden));
        }
        // The store whose gain has hidden most is charged first.
        long quantity = hidden;
        IntStream.range(0, after.reservations.length)
                .boxed()
                .max(Comparator.comparingLong(index -> after.reservations[index] - compensated.reservations[index]))
                .ifPresent(index -> decreases.addUncoveredGain(
                        item, undo.after().getCounts(index).getStore(), quantity));
        return quantity;
    }

    /**
     * Claims what a correction or a void has revealed, without the shortfall that real losses would have caused. If it has
     * withdrawn a loss, the shortfall of that loss is claimed again.
     *
     * @param decrease what the report has taken from the balance without a debit
     */
    void claimUndo(Item item, int store, Undo undo, long decrease, long withdrawn) {
        long hidden = claimHiddenGains(item, undo, withdrawn > 0);
        if (withdrawn <= 0) {
            decreases.add(item, store, decrease, 0);
            return;
        }
        CountReplay before = CountReplay.ofAll(undo.before());
        CountReplay after = CountReplay.ofAll(undo.after());
        long missing = hidden + after.surplus - item.getBalance();
        long otherShortfall = Math.max(0, undo.oldShortfall() - before.shortfall);
        long lossShortfall =
                Math.clamp(missingUnits.countSettled(item, missing, false) - otherShortfall, 0, before.addedShortfall);
        long overrun = missing
                - missingUnits.countSettled(item, missing, true)
                - missingUnits.countSettled(item, missing, false)
                + lossShortfall
                - after.shortfall;
        // Credits repay the oldest units first, so even the shortfall that remains is settled again, before the new
        // debt.
        long reopened = overrun > 0 && decreases.sumBacklogSales(item) > 0 ? lossShortfall : 0;
        missingUnits.reopenShortfall(item, reopened);
        decreases.add(
                item,
                store,
                Math.max(0, decrease) + reopened,
                after.shortfall > 0 ? Math.min(withdrawn, overrun - hidden) : withdrawn);
    }

    /** Like {@link #claimUndo}. A reversal has no store, so the last count's store makes its claim. */
    void claimReversal(Item item, Undo undo, long quantity) {
        if (undo.after().getCountsCount() > 0) {
            claimUndo(item, undo.after().getCountsList().getLast().getStore(), undo, 0, -quantity);
        }
    }

    /** Returns the positive balance without the cleared gains that may only repeat other stores' records. */
    long countGoods(Item item) {
        return Math.max(0, item.getBalance() - CountReplay.ofCompensated(recentCounts.get(item)).surplus);
    }

    /** Reserves up to {@code quantity} more units of the gains that have covered missing units, and returns their number. */
    long reserveUnits(Item item, long quantity) {
        long oldReserved = item.getSums().get(Field.RESERVED);
        ItemCounts.Builder counts = recentCounts.get(item).toBuilder();
        RecentCounts.assignReserve(counts, oldReserved + quantity);
        if (CountReplay.ofCompensated(counts).reserved >= oldReserved) {
            saveCounts(item, counts);
        }
        return item.getSums().get(Field.RESERVED) - oldReserved;
    }

    private CountReplay saveCounts(Item item, ItemCounts.Builder counts) {
        CountReplay replay = CountReplay.ofCompensated(counts);
        item.getSums().set(Field.RESERVED, replay.reserved);
        recentCounts.put(item, counts);
        return replay;
    }

    private MergedCount.Builder addToPeriod(Item item, Session session, CountDifference difference) {
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        Periods.Totals change = periods.addDifference(item, itemPeriods, difference);
        periods.put(item, itemPeriods);
        return MergedCount.newBuilder()
                .setStore(session.getStore())
                .setStamp(difference.getStampMs())
                .setGain(difference.getGain())
                .setLoss(difference.getLoss())
                .setCleared(difference.getCleared() - difference.getUnfilled())
                .setCreated(change.created())
                .setRemoved(change.removed());
    }
}
