package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry;

/**
 * Derives an item's balance from its sums. A change begins with {@link #checkConservation}, adds to the sums, and ends with
 * {@link #updateBalance}.
 */
record Balances(
        Catalog catalog,
        Periods periods,
        MissingUnits missingUnits,
        Peaks peaks,
        Reserve reserve,
        RecentMerges recentMerges,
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

    /** Writes a feed entry for {@code quantity} units of the change that the next {@link #updateBalance} makes. */
    void bookDerived(Item item, int store, String reason, long quantity) {
        if (quantity != 0) {
            foundLimits.publishAfter(item, () -> item.addAdjusted(quantity));
            item.getSums().add(Field.DERIVED, quantity);
            records.addFeedEntry(FeedEntry.newBuilder()
                    .setAdjustment(Adjustment.newBuilder()
                            .setSku(catalog.getLabel(item).getSku())
                            .setStore(store)
                            .setReason(reason)
                            .setQuantity(quantity)
                            .setDerivedTotal(item.getSums().get(Field.DERIVED))));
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
        bookDerived(item, store, reason, derived);
        long oldPeak = item.getPeakBalance();
        long change = balance - item.getBalance();
        peaks.addBalance(item, change, sold, source, clock.getElapsedMs());
        if (Math.abs(balance) == Quantities.LIMIT) {
            item.setFlag(Escrow.Flag.SATURATED, true);
        }
        missingUnits.updateDebt(item);
        sums.addUndone(0);
        if ((change + sold < 0 || item.getPeakBalance() < oldPeak)
                && refills.grants().getHeadroom(item) < 0) {
            watchedKeys.markForReview(item);
        }
        return derived;
    }
}
