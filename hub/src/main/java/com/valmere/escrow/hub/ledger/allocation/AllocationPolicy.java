package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.session.PartitionedSlices;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;

/**
 * Decides each store's share of the stock that no record assigns to a store. It changes nothing, and no guarantee
 * depends on its results: they determine only how often a sale waits or is falsely refused, and how much a cut can
 * strand or oversell. journal/allocation.md has the measurements behind the constants.
 */
public record AllocationPolicy(
        Sessions sessions,
        RationingPolicy rationing,
        RecordAccuracy recordAccuracy,
        Settings settings,
        LedgerClock clock) {
    /** This part of each store's share, rounded down, stays in the pool, for borrows and for a store that opens later. */
    private static final int RESERVE_DIVISOR = 32;
    /** Each unit that a store sells raises its share by about this many, until demand outweighs the even split. */
    private static final double UNITS_PER_SOLD_UNIT = 2;

    /** Returns whether {@link RationingPolicy} sizes the item's slices.  */
    boolean isRationed(Item item) {
        return item.isLaunch()
                || (item.getUnassigned() > item.getLocated()
                        && rationing.sellOutDetector().isFlashSale(item));
    }

    /** Returns how many of the item's unassigned units should be in slices, if it is not rationed. */
    long getBudget(Item item) {
        int storeCount = sessions.getOpenStoreCount();
        return item.getUnassigned() - item.getUnassigned() / storeCount / RESERVE_DIVISOR * storeCount;
    }

    /** Returns the slice that every store gets of an item of whose demand nothing is known. */
    public long getEvenShare(Item item) {
        return isRationed(item) ? rationing.getEvenShare(item) : getBudget(item) / sessions.getOpenStoreCount();
    }

    /** Returns how many stores should get one unit more than {@link #getEvenShare}. */
    public int getExtraUnitCount(Item item) {
        return isRationed(item) ? 0 : (int) (getBudget(item) % sessions.getOpenStoreCount());
    }

    /** Returns what the store should hold beyond its own goods. Demand for points and gift cards is unknown. */
    long getTarget(Escrow escrow, Session session) {
        return escrow instanceof Item item && item.getUnassigned() > 0 ? getTarget(item, session, isRationed(item)) : 0;
    }

    /**
     * Requires an item with unassigned units. The caller passes the result of {@link #isRationed}, which is expensive
     * to compute.
     */
    long getTarget(Item item, Session session, boolean isRationed) {
        if (isRationed) {
            return rationing.getTarget(item, session);
        }
        // The split starts even, and follows demand as sales accumulate. No term depends on the speed of trading.
        double budget = (double) getBudget(item);
        double priorUnits = budget / UNITS_PER_SOLD_UNIT;
        double units = item.getDemand().getUnits(session) + priorUnits / sessions.getOpenStoreCount();
        return (long) (budget * units / (item.getDemand().getTotal() + priorUnits));
    }

    /** Returns how much of the partitioned stores' exclusive parts may be granted again, after their reclaim delays. */
    long getReclaimable(Escrow escrow, PartitionedSlices partitioned) {
        if (partitioned.reclaimable() == 0) {
            return 0;
        }
        long quantity = getReclaimableByPolicy(escrow, partitioned);
        if (!escrow.hasFlag(Escrow.Flag.BLOCKED)) {
            return quantity;
        }
        return escrow instanceof Item item ? Math.min(quantity, sumUnitsLocatedElsewhere(item)) : 0;
    }

    /** Only a write-off borrows a blocked item, and it must take no goods that a partitioned store may have. */
    private long sumUnitsLocatedElsewhere(Item item) {
        long[] total = {0};
        sessions.getHolderIndex().forEachPartitionedHolder(item, holder -> {
            long excess = holder.isReclaimable() ? item.getExclusive(holder) - Math.max(0, item.getStock(holder)) : 0;
            total[0] = Quantities.add(total[0], Math.max(0, excess));
        });
        return Math.max(0, total[0] - item.getUnassigned());
    }

    private long getReclaimableByPolicy(Escrow escrow, PartitionedSlices partitioned) {
        return switch (settings.getReclaimPolicy()) {
            case RECLAIM_POLICY_FULL -> partitioned.reclaimable();
            case RECLAIM_POLICY_FORECAST -> sumUnitsAboveForecast(escrow);
            case RECLAIM_POLICY_NONE, UNRECOGNIZED -> 0;
        };
    }

    /** A forecast changes with time, so this visits every partitioned holder. */
    private long sumUnitsAboveForecast(Escrow escrow) {
        long[] total = {0};
        sessions.getHolderIndex().forEachPartitionedHolder(escrow, holder -> {
            long surplus = holder.isReclaimable() ? escrow.getExclusive(holder) - forecastSales(escrow, holder) : 0;
            total[0] = Quantities.add(total[0], Math.max(0, surplus));
        });
        return total[0];
    }

    private long forecastSales(Escrow escrow, Session session) {
        if (!(escrow instanceof Item item)) {
            return 0;
        }
        double cutMs = (double) (clock.getElapsedMs() - session.getPartitionedAtMs());
        double observedMs = Math.max(1, item.getDemand().getWindowMs(clock.getElapsedMs()) - cutMs);
        return (long) Math.ceil(item.getDemand().getUnits(session) * cutMs / observedMs);
    }
}
