package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.stock.ReserveReplay.State;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.protocol.wire.CountDifference;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Adds counts to an item's sums, so that goods which a store has sold beyond its record are deducted exactly once.
 *
 * <p>Such a sale lowers the seller's record, although its goods lie elsewhere or have not arrived. The seller's gain that raises
 * this record again shows no goods, and is added to the <em>reserve</em> instead of the balance. The loss at the store that hands
 * them over is taken from the reserve, which is negative if that loss is counted first. {@link ReserveReplay} has the rule.
 *
 * <p>No method updates the balance. journal/reserve-of-sold-goods.md has the alternatives.
 */
record Reserve(Periods periods, RecentMerges recentMerges, StockRecords stockRecords, LedgerClock clock) {
    /** Of the entries before a revised one. Overlapping revisions could otherwise extend a replay over the whole list. */
    private static final int MAX_EXTRA_ENTRY_COUNT = 256;

    /**
     * Adds a new count's {@code difference}, which the stock record already includes. Returns its change of the balance.
     *
     * @param position in the store's log, before the count's report
     * @param entry has the store, and what the count has met other than the item's {@link State}
     */
    long addCount(Item item, long position, CountDifference difference, StoredDifference.Builder entry) {
        State before = getState(item);
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        Periods.Totals change = periods.addDifference(item, itemPeriods, difference);
        before.writeTo(entry)
                .setLedgerIndex(clock.getLedgerIndex())
                .setStamp(difference.getStampMs())
                .setGain(difference.getGain())
                .setLoss(difference.getLoss());
        if (difference.getStampMs() < itemPeriods.getPeriodsList().getLast().getStamp()) {
            if (periods.isFolded(item, difference.getStampMs())) {
                stockRecords.ensureListedRecord(item);
            }
            // A later adjustment's units were not there for this count.
            entry.setUnlocated(difference.getGain() - change.created() - difference.getLoss() + change.removed());
        }
        State after = ReserveReplay.applyCount(entry);
        if (difference.getIsRow()) {
            periods.storeRow(
                    item,
                    itemPeriods,
                    entry,
                    after.reserved() != before.reserved() || after.doubtful() != before.doubtful());
        } else {
            periods.storeDifference(itemPeriods, entry);
        }
        periods.put(item, itemPeriods);
        putState(item, after);
        recentMerges.addCount(item, entry, position, after.reserved() - Math.max(0, before.reserved()));
        return change.created() - change.removed() - (getState(item).reserved() - before.reserved());
    }

    /** Records that no customer awaits {@code quantity} sold units any more, and frees those that a count has reserved. */
    void addRefund(Item item, long quantity) {
        ItemSums sums = item.getSums();
        long released = Math.clamp(sums.get(Field.RESERVED), 0, quantity);
        sums.add(Field.RESERVED, -released);
        sums.addDoubtful(released - quantity);
    }

    /** Is stored as a count without a difference, so that an undo can take the release back. */
    void releaseProvisionalLosses(Item item, int store) {
        StoredDifference.Builder entry = StoredDifference.newBuilder()
                .setStore(store)
                .setDrawn(item.getSums().getNetDrawn())
                .setBackordered(recentMerges.sumBackorders(item));
        addCount(
                item,
                0,
                CountDifference.newBuilder().setStampMs(clock.getWallTimeMs()).build(),
                entry);
    }

    private static State getState(Item item) {
        ItemSums sums = item.getSums();
        return new State(sums.get(Field.PERIOD_UNLOCATED), sums.get(Field.RESERVED), sums.getDoubtful());
    }

    /** The unlocated stock follows from the periods. */
    private static void putState(Item item, State state) {
        ItemSums sums = item.getSums();
        sums.set(Field.RESERVED, state.reserved());
        sums.addDoubtful(state.doubtful() - sums.getDoubtful());
    }

    /**
     * Adds {@code difference} to the earlier count of {@code entry}'s store with that stamp. Returns the change of the balance.
     *
     * @param position of that count, or 0 if it is unknown
     */
    long reviseCount(Item item, long position, CountDifference difference, StoredDifference.Builder entry) {
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        Periods.Totals change = periods.addDifference(item, itemPeriods, difference);
        entry.setStamp(difference.getStampMs())
                .setGain(difference.getGain())
                .setLoss(difference.getLoss())
                .getRevisionBuilder()
                .setUnlocatedChange(change.unlocated());
        long reserveChange = applyRevision(item, position, itemPeriods, entry);
        recentMerges.reviseCount(item, entry.getStore(), entry.getStamp(), reserveChange);
        return change.created() - change.removed() - reserveChange;
    }

    /**
     * Lets the other stores' counts in {@code [stamp, endStamp)} meet more units that {@code store} had drawn.
     *
     * @param position of the operation of {@code store} that an undo has changed, or 0
     */
    void reviseDrawn(Item item, int store, long position, long stamp, long endStamp, long drawn, long doubtfulDrawn) {
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        if ((drawn | doubtfulDrawn) != 0 && stamp < endStamp && stamp <= itemPeriods.getLastStamp()) {
            StoredDifference.Builder entry =
                    StoredDifference.newBuilder().setStore(store).setStamp(stamp);
            entry.getRevisionBuilder()
                    .setDrawn(drawn)
                    .setDoubtfulDrawn(doubtfulDrawn)
                    .setEndStamp(endStamp);
            applyRevision(item, position, itemPeriods, entry);
        }
    }

    /** Returns what an adjustment at {@code stamp} adds to the reserve, if it adds {@code unlocatedChange}. Changes no sum. */
    long computeAdjustmentEffect(Item item, long stamp, long quantity, long unlocatedChange) {
        return stamp > periods.get(item).getLastStamp()
                ? 0
                : computeChanges(item, createAdjustment(stamp, quantity, unlocatedChange))
                        .apply(clock.getLedgerIndex())
                        .reserved();
    }

    /** Replaces the item's periods by {@code adjusted}, which has an adjustment of {@code quantity} at {@code stamp}. */
    void addAdjustment(Item item, ItemPeriods.Builder adjusted, long stamp, long quantity, boolean isReversal) {
        if (stamp > periods.get(item).getLastStamp()) {
            periods.put(item, adjusted);
            return;
        }
        long unlocated = Periods.computeTotals(item, adjusted.getPeriodsList()).unlocated();
        applyRevision(
                item,
                isReversal ? stamp : 0,
                adjusted,
                createAdjustment(stamp, quantity, unlocated - item.getSums().get(Field.PERIOD_UNLOCATED)));
    }

    private static StoredDifference.Builder createAdjustment(long stamp, long quantity, long unlocatedChange) {
        StoredDifference.Builder entry = StoredDifference.newBuilder().setStamp(stamp);
        entry.getRevisionBuilder().setAdjusted(quantity).setUnlocatedChange(unlocatedChange);
        return entry;
    }

    /** Also revises the backlogs since the mistake at {@code position}, unless that is 0. Returns the change of the reserve. */
    private long applyRevision(
            Item item, long position, ItemPeriods.Builder itemPeriods, StoredDifference.Builder entry) {
        LongFunction<State> changes = computeChanges(item, entry);
        if (position > 0) {
            long bookChange = entry.getGain() - entry.getLoss();
            recentMerges.reviseBalances(
                    item,
                    entry.getStore(),
                    position,
                    index -> bookChange
                            + changes.apply(index).unlocated()
                            - changes.apply(index).reserved());
        }
        State change = changes.apply(clock.getLedgerIndex());
        entry.getRevisionBuilder().setReserveChange(change.reserved()).setDoubtfulChange(change.doubtful());
        periods.storeDifference(itemPeriods, entry);
        periods.put(item, itemPeriods);
        putState(item, getState(item).add(change));
        return change.reserved();
    }

    /** Includes the originals of other revisions among them, whose effects the later entries have not met. At a cap, lists the item for a recount. */
    private List<StoredDifference> listEntriesSince(Item item, long stamp) {
        long[] minStamp = {stamp};
        int[] extraCount = {0};
        List<StoredDifference> entries = periods.listNewestDifferences(item, entry -> {
            long lastStamp = Math.max(entry.getStamp(), entry.getEarlierStamp());
            boolean isNeeded =
                    lastStamp >= stamp || (lastStamp >= minStamp[0] && extraCount[0]++ < MAX_EXTRA_ENTRY_COUNT);
            minStamp[0] = entry.hasRevision() ? Math.min(minStamp[0], entry.getStamp()) : minStamp[0];
            return isNeeded;
        });
        if (entries.size() >= Periods.MAX_READ_DIFFERENCE_COUNT
                || extraCount[0] > MAX_EXTRA_ENTRY_COUNT
                || periods.isFolded(item, stamp)) {
            stockRecords.ensureListedRecord(item);
        }
        return entries;
    }

    private LongFunction<State> computeChanges(Item item, StoredDifference.Builder revision) {
        getState(item).writeTo(revision).setLedgerIndex(clock.getLedgerIndex());
        if (revision.getGain() > 0
                && revision.getStamp() < periods.listPeriods(item).getLast().getStamp()) {
            // A count without an entry meets this state, in which a later adjustment's units must not be.
            revision.setUnlocated(-revision.getRevision().getUnlocatedChange());
        }
        return ReserveReplay.computeChanges(listEntriesSince(item, revision.getStamp()), revision.build());
    }
}
