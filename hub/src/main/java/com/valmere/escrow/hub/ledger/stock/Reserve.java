package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.protocol.wire.CountDifference;
import java.util.List;

/**
 * Adds counts to an item's sums, so that goods which a store has sold beyond its record are deducted exactly once.
 *
 * <p>Such a sale lowers the seller's record, although its goods lie elsewhere or have not arrived. The seller's gain that raises
 * this record again shows no goods, and is added to the <em>reserve</em> instead of the balance. The loss at the store that hands
 * them over is taken from the reserve, which is negative if that loss is counted first. {@link ReserveReplay} has the rule.
 *
 * <p>No method updates the balance. journal/reserve-of-sold-goods.md has the alternatives.
 */
record Reserve(Periods periods, RecentMerges recentMerges) {
    /** Of the entries before a revised one. Overlapping revisions could otherwise extend a replay over the whole list. */
    private static final int MAX_EXTRA_ENTRY_COUNT = 256;

    /**
     * Adds a new count's {@code difference}, which the stock record already includes. Returns its change of the balance.
     *
     * @param position in the store's log, before the count's report
     * @param shortfall what the count can release from the reserve, because no shelf can have had those units
     * @param entry has the store, and what the count has met other than the item's unlocated stock and reserve
     */
    long addCount(
            Item item, long position, long shortfall, CountDifference difference, StoredDifference.Builder entry) {
        ItemSums sums = item.getSums();
        long oldReserved = sums.get(Field.RESERVED);
        long oldUnlocated = sums.get(Field.PERIOD_UNLOCATED);
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        Periods.Totals change = periods.addDifference(item, itemPeriods, difference);
        entry.setStamp(difference.getStampMs())
                .setGain(difference.getGain())
                .setLoss(difference.getLoss())
                .setUnlocated(oldUnlocated)
                .setReserved(oldReserved);
        if (difference.getStampMs() < itemPeriods.getPeriodsList().getLast().getStamp()) {
            // A later adjustment's units were not there for this count.
            entry.setUnlocated(difference.getGain() - change.created() - difference.getLoss() + change.removed());
        }
        long reserved = ReserveReplay.applyCount(entry, item.getCompensated()).reserved();
        if (difference.getIsRow()) {
            periods.storeRow(item, itemPeriods, entry, reserved != oldReserved);
        } else {
            periods.storeDifference(itemPeriods, entry);
        }
        periods.put(item, itemPeriods);
        long releasable = reserved - Math.max(0, oldReserved);
        if (shortfall > 0) {
            releasable = Math.max(releasable, Math.min(shortfall, reserved - recentMerges.sumBackorders(item)));
        }
        if (releasable > 0) {
            recentMerges.addCount(item, entry, position, releasable, shortfall);
            reserved -= Math.min(releasable, shortfall);
        }
        sums.set(Field.RESERVED, reserved);
        return change.created() - change.removed() - (reserved - oldReserved);
    }

    /** Adds {@code difference} to the earlier count of {@code entry}'s store with that stamp. Returns the change of the balance. */
    long reviseCount(Item item, CountDifference difference, StoredDifference.Builder entry) {
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        Periods.Totals change = periods.addDifference(item, itemPeriods, difference);
        entry.setStamp(difference.getStampMs())
                .setGain(difference.getGain())
                .setLoss(difference.getLoss())
                .getRevisionBuilder()
                .setUnlocatedChange(change.unlocated());
        long reserveChange = applyRevision(item, itemPeriods, entry);
        recentMerges.reviseCount(item, entry.getStore(), entry.getStamp(), reserveChange);
        return change.created() - change.removed() - reserveChange;
    }

    /** Lets the other stores' counts in {@code [stamp, endStamp)} meet {@code quantity} more units that {@code store} had drawn. */
    void reviseDrawn(Item item, int store, long stamp, long endStamp, long quantity) {
        ItemPeriods.Builder itemPeriods = periods.createBuilder(item);
        if (quantity != 0 && stamp < endStamp && stamp <= itemPeriods.getLastStamp()) {
            StoredDifference.Builder entry =
                    StoredDifference.newBuilder().setStore(store).setStamp(stamp);
            entry.getRevisionBuilder().setDrawn(quantity).setEndStamp(endStamp);
            applyRevision(item, itemPeriods, entry);
        }
    }

    /** Returns what an adjustment at {@code stamp} adds to the reserve, if it adds {@code unlocatedChange}. Changes nothing. */
    long computeAdjustmentEffect(Item item, long stamp, long quantity, long unlocatedChange) {
        return stamp > periods.get(item).getLastStamp()
                ? 0
                : computeReserveChange(item, createAdjustment(stamp, quantity, unlocatedChange));
    }

    /** Replaces the item's periods by {@code adjusted}, which has an adjustment of {@code quantity} at {@code stamp}. */
    void addAdjustment(Item item, ItemPeriods.Builder adjusted, long stamp, long quantity) {
        if (stamp > periods.get(item).getLastStamp()) {
            periods.put(item, adjusted);
            return;
        }
        long unlocated = Periods.computeTotals(item, adjusted.getPeriodsList()).unlocated();
        applyRevision(
                item,
                adjusted,
                createAdjustment(stamp, quantity, unlocated - item.getSums().get(Field.PERIOD_UNLOCATED)));
    }

    private static StoredDifference.Builder createAdjustment(long stamp, long quantity, long unlocatedChange) {
        StoredDifference.Builder entry = StoredDifference.newBuilder().setStamp(stamp);
        entry.getRevisionBuilder().setAdjusted(quantity).setUnlocatedChange(unlocatedChange);
        return entry;
    }

    /** Returns the change of the reserve. */
    private long applyRevision(Item item, ItemPeriods.Builder itemPeriods, StoredDifference.Builder entry) {
        long change = computeReserveChange(item, entry);
        entry.getRevisionBuilder().setReserveChange(change);
        periods.storeDifference(itemPeriods, entry);
        periods.put(item, itemPeriods);
        item.getSums().add(Field.RESERVED, change);
        return change;
    }

    /** Includes the originals of other revisions among them, whose effects the later entries have not met. */
    private List<StoredDifference> listEntriesSince(Item item, long stamp) {
        long[] minStamp = {stamp};
        int[] extraCount = {0};
        return periods.listNewestDifferences(item, entry -> {
            long lastStamp = Math.max(entry.getStamp(), entry.getEarlierStamp());
            boolean isNeeded =
                    lastStamp >= stamp || (lastStamp >= minStamp[0] && extraCount[0]++ < MAX_EXTRA_ENTRY_COUNT);
            minStamp[0] = entry.hasRevision() ? Math.min(minStamp[0], entry.getStamp()) : minStamp[0];
            return isNeeded;
        });
    }

    private long computeReserveChange(Item item, StoredDifference.Builder revision) {
        ItemSums sums = item.getSums();
        long reserved = sums.get(Field.RESERVED);
        revision.setUnlocated(sums.get(Field.PERIOD_UNLOCATED)).setReserved(reserved);
        List<StoredDifference> entries = listEntriesSince(item, revision.getStamp());
        long change = ReserveReplay.computeChange(entries, revision.build(), item.getCompensated());
        return Math.max(Quantities.add(reserved, change), Math.min(reserved, -sums.getNetDrawn())) - reserved;
    }
}
