package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.ClearedGain;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.protocol.wire.CountDifference;
import java.util.List;

/**
 * Derives an item's balance from its sums. A change begins with {@link #checkConservation}, adds to the sums, and ends with
 * {@link #updateBalance}.
 */
record Balances(
        Catalog catalog,
        Periods periods,
        MissingUnits missingUnits,
        Peaks peaks,
        Refills refills,
        FoundLimitPublisher foundLimits,
        WatchedKeys watchedKeys,
        Records records,
        LedgerClock clock) {
    static final String COUNT_REASON = "count";
    static final String CANCELLED_FIND_REASON = "found_cancelled";

    /** Halts the node if units have appeared or vanished without a record, or without an entry in the feed or the history. */
    static void checkConservation(Item item) {
        ItemSums sums = item.getSums();
        item.checkInvariant(
                item.getBalance() == sums.computeBalance(), "balance = stock records + unlocated - reserved");
        item.checkInvariant(item.getBalance() == sums.getBookedBalance(), "balance = imported + adjusted + moved");
    }

    /**
     * Adds {@code differences}, which the stock record already includes, to their periods.
     *
     * <p>A sale that became a backorder lowered a record, although no goods left. A count that raises this record to 0 therefore
     * shows no new goods, and its gain is <em>reserved</em> instead of repaying the debt. A later loss shows that the backorder
     * was handed over, and releases those units. journal/backorder-reserve.md explains why the sums alone cannot decide this.
     *
     * @param closedFound the open finds that the counts have closed, which explain as much of a negative book
     * @param spent the debits of the same report, which have no numbers yet
     * @param earlierOverrun the result for the earlier reports of the merge
     * @return the missing units without a compensation that such gains have covered
     */
    long addDifferences(
            Item item,
            Session session,
            List<CountDifference> differences,
            long closedFound,
            long spent,
            long earlierOverrun) {
        ItemSums sums = item.getSums();
        long remainingFound = closedFound;

        long coveredOverrun = earlierOverrun;
        for (CountDifference difference : differences) {
            long cleared = Math.max(0, difference.getCleared() - remainingFound);
            remainingFound -= Math.clamp(difference.getCleared(), 0, remainingFound);
            // The record was -cleared at the count, whatever has followed it.
            long missing = Quantities.add(cleared + coveredOverrun, item.getStock(session) - sums.computeBalance());
            ItemPeriods.Builder itemPeriods = periods.get(item).toBuilder();
            long created = periods.addDifference(item, itemPeriods, difference);
            // The void of a delivery exposes the shortfall that the delivery had covered.
            long shortfall = missingUnits.countSettled(item, Math.max(-item.getBalance(), missing - spent), false);
            long covered = Math.max(0, Math.min(Math.min(cleared, created), missing) - shortfall);
            long repaid = Math.min(missingUnits.countUnreservedBackorders(item, 0), Math.min(item.getDebt(), covered));
            long overrun = Math.clamp(missing - item.getDebt() - shortfall, 0, covered - repaid);
            if (cleared > 0) {
                // The part that has met settled units is decided, whatever quantity a correction gives the count.
                long undecided = cleared - Math.clamp(missing, 0, cleared) + overrun;
                long balance = Quantities.add(created, -missing);
                itemPeriods.setLastClearedGain(ClearedGain.newBuilder()
                        .setStore(session.getStore())
                        .setQuantity(Math.clamp(balance, 0, undecided))
                        .setSlack(Math.max(0, balance - undecided)));
            }
            updateReserved(item, itemPeriods, repaid, created);
            coveredOverrun = Quantities.add(Math.max(0, coveredOverrun - Math.max(0, difference.getLoss())), overrun);
        }
        return coveredOverrun;
    }

    /** Returns what counts have added to the balance and taken from it. The reserve counts as removed. */
    Periods.Totals computeCountTotals(Item item) {
        Periods.Totals totals = Periods.computeTotals(item, periods.get(item).getPeriodsList());
        long removed = Quantities.add(totals.removed(), item.getSums().get(Field.RESERVED));
        return new Periods.Totals(totals.unlocated(), totals.created(), removed);
    }

    /**
     * Evaluates the item's last cleared gain again after a credit, or after the withdrawal of one: a correction, a void or a reversal.
     *
     * @param change the change of the balance, without sales
     * @return the part of that gain which the balance no longer covers
     */
    ClearedGain reviseClearedGain(Item item, long change) {
        ItemPeriods itemPeriods = periods.get(item);
        ClearedGain gain = itemPeriods.getLastClearedGain();
        if (gain.getQuantity() == 0) {
            return gain;
        }
        long slack = Quantities.add(gain.getSlack(), change);
        long uncovered = Math.clamp(-slack, 0, gain.getQuantity());
        periods.put(
                item,
                itemPeriods.toBuilder()
                        .setLastClearedGain(gain.toBuilder()
                                .setSlack(Math.max(0, slack))
                                .setQuantity(gain.getQuantity() - uncovered)));
        // While stock is unlocated, the gain has only located units.
        Periods.Totals totals = Periods.computeTotals(item, itemPeriods.getPeriodsList());
        long created = totals.unlocated() > 0 ? 0 : totals.created();
        return gain.toBuilder()
                .setQuantity(Math.clamp(created - item.getSums().get(Field.RESERVED), 0, uncovered))
                .build();
    }

    /** Reserves {@code quantity} units, which counts have created, for a new backorder. */
    void reserveUnits(Item item, Session session, long quantity) {
        checkConservation(item);
        updateReserved(item, periods.get(item).toBuilder(), quantity, quantity + Math.max(0, item.getBalance()));
        updateBalance(item, session.getStore(), COUNT_REASON, quantity);
    }

    /** Reserves {@code quantity} of the {@code created} units. A correction that takes those back releases them too. */
    private void updateReserved(Item item, ItemPeriods.Builder itemPeriods, long quantity, long created) {
        long oldReserved = item.getSums().get(Field.RESERVED);
        if (quantity > 0) {
            itemPeriods
                    .setMaxReserved(Quantities.add(oldReserved, quantity))
                    .setCreatedSinceReservation(Quantities.add(oldReserved, created))
                    .clearRemovedSinceReservation();
        }
        long reserved = Math.min(
                itemPeriods.getMaxReserved() - itemPeriods.getRemovedSinceReservation(),
                itemPeriods.getCreatedSinceReservation());
        item.getSums().set(Field.RESERVED, Math.clamp(reserved, 0, itemPeriods.getMaxReserved()));
        periods.put(item, itemPeriods);
    }

    /** Counts up to {@code maxQuantity} of the new stock as imported, and returns it. That would end a launch for good. */
    long importNewStock(Item item, long maxQuantity) {
        ItemSums sums = item.getSums();
        long quantity = item.isLaunch() && item.isAdjusted()
                ? 0
                : Math.clamp(sums.computeBalance() - sums.getBookedBalance(), 0, Math.max(0, maxQuantity));
        if (quantity > 0) {
            foundLimits.publishAfter(item, () -> item.addImported(quantity));
        }
        return quantity;
    }

    /** A delivery that is no transfer, or a gain before the first adjustment, shows that the item is no flash sale. */
    void updateStocking(Item item) {
        boolean isStocked = item.getSums().get(Field.DELIVERED) > 0 || periods.hasGainBeforeAdjustments(item);
        if (isStocked != item.hasFlag(Escrow.Flag.STOCKED_BY_STORE)) {
            foundLimits.publishAfter(item, () -> item.setFlag(Escrow.Flag.STOCKED_BY_STORE, isStocked));
        }
    }

    /** Like the other overload, for a change that no later void, correction or reversal can name. */
    long updateBalance(Item item, int store, String reason, long sold) {
        return updateBalance(item, store, reason, sold, Peaks.Source.NONE);
    }

    /**
     * Sets the balance, and writes a feed entry for the part of its change that no operation, import or adjustment has booked.
     *
     * @param store the store whose report caused the change, or 0
     * @param sold the units that the change has sold. Any other decrease also lowers the peak behind the oversell limit.
     * @return the quantity of that entry, or 0
     */
    long updateBalance(Item item, int store, String reason, long sold, Peaks.Source source) {
        ItemSums sums = item.getSums();
        long balance = sums.computeBalance();
        long derived = Quantities.add(balance, -sums.getBookedBalance());
        if (derived != 0) {
            foundLimits.publishAfter(item, () -> item.addAdjusted(derived));
            sums.add(Field.DERIVED, derived);
            records.addFeedEntry(FeedEntry.newBuilder()
                    .setAdjustment(Adjustment.newBuilder()
                            .setSku(catalog.getLabel(item).getSku())
                            .setStore(store)
                            .setReason(reason)
                            .setQuantity(derived)
                            .setDerivedTotal(sums.get(Field.DERIVED))));
        }
        long oldPeak = item.getPeakBalance();
        long change = balance - item.getBalance();
        peaks.addBalance(item, change, sold, source, clock.getElapsedMs());
        if (Math.abs(balance) == Quantities.LIMIT) {
            item.setFlag(Escrow.Flag.SATURATED, true);
        }
        missingUnits.updateDebt(item);
        if ((change + sold < 0 || item.getPeakBalance() < oldPeak)
                && refills.grants().getHeadroom(item) < 0) {
            watchedKeys.markForReview(item);
        }
        return derived;
    }
}
