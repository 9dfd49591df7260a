package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Demand;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;

/**
 * Sizes the slices of an item that may sell out. Most of its stock stays in the pool, so that a cut can strand or
 * oversell only a little. journal/allocation.md has the measurements behind the constants.
 */
public record RationingPolicy(Sessions sessions, SellOutDetector sellOutDetector, LedgerClock clock) {
    /** An item that was not imported with stock is the likeliest flash sale, so more of it stays in the pool. */
    private static final long LAUNCH_RESERVE_PER_STORE = 20;

    private static final int SURPLUS_BUDGET_DIVISOR = 2;
    private static final int SCARCE_BUDGET_DIVISOR = 10;
    /** Over a shorter window, demand cannot distinguish an ordinary item from a flash sale. */
    private static final double MIN_WINDOW_MS = 600_000;

    private static final double COVER_MS = 2 * Demand.DAY_MS;
    /** For a slow seller, the variance of demand matters more than its mean. */
    private static final double MARGIN_LINE_COUNT = 8;
    /** Limits how far a few early sales are extrapolated. */
    private static final double MAX_EXTRAPOLATION = 64;

    private enum SupplyLevel {
        UNKNOWN,
        SURPLUS,
        SCARCE
    }

    /** Returns the slice that every store gets of an item of whose demand nothing is known. */
    long getEvenShare(Item item) {
        long unitsPerStore = item.getUnassigned() / sessions.getOpenStoreCount();
        if (unitsPerStore < 2) {
            return 0;
        }
        long reserve = item.getImported() > 0 ? 0 : LAUNCH_RESERVE_PER_STORE;
        long surplusShare = (unitsPerStore - reserve) / SURPLUS_BUDGET_DIVISOR;
        return Math.max(1, Math.max(unitsPerStore / SCARCE_BUDGET_DIVISOR, surplusShare));
    }

    long getTarget(Item item, Session session) {
        Demand demand = item.getDemand();
        SupplyLevel supplyLevel = getSupplyLevel(item);
        int storeCount = sessions.getOpenStoreCount();
        long budget = getBudget(item, supplyLevel);
        double lineQuantity = (double) item.getLineQuantity();
        double units = demand.getUnits(session);
        double cover = units * Math.min(MAX_EXTRAPOLATION, COVER_MS / demand.getWindowMs(clock.getElapsedMs()));
        // Until demand is known, a prior of one line per store keeps the first to sell from taking the whole budget.
        double priorUnits = lineQuantity * (supplyLevel == SupplyLevel.SURPLUS ? 1 : storeCount);
        double fairShare = (double) budget * units / (demand.getTotal() + priorUnits);
        long floor = budget < storeCount ? 0 : Math.max(1, budget / storeCount / 4);
        return Math.max(floor, (long) Math.min(cover + MARGIN_LINE_COUNT * lineQuantity, fairShare));
    }

    /**
     * Returns whether slices far above their targets should be recalled. Returns true at most once for each tenth of
     * the stock that is sold.
     */
    boolean shouldTrim(Item item) {
        return item.getBalance() < item.getTrimBalance() - item.getTrimBalance() / 10
                && !item.hasFlag(Escrow.Flag.PINNED)
                && (double) item.getTotalHeld() > 1.75 * (double) getBudget(item, getSupplyLevel(item));
    }

    private SupplyLevel getSupplyLevel(Item item) {
        if (sellOutDetector.isSellingOut(item)) {
            return SupplyLevel.SCARCE;
        }
        return item.getDemand().getWindowMs(clock.getElapsedMs()) < MIN_WINDOW_MS
                ? SupplyLevel.UNKNOWN
                : SupplyLevel.SURPLUS;
    }

    /** Returns what all slices of the item should add up to, at most. */
    private long getBudget(Item item, SupplyLevel supplyLevel) {
        return switch (supplyLevel) {
            case SCARCE -> item.getUnassigned() / SCARCE_BUDGET_DIVISOR;
            case UNKNOWN -> getEvenShare(item) * sessions.getOpenStoreCount();
            case SURPLUS -> item.getUnassigned() / SURPLUS_BUDGET_DIVISOR;
        };
    }
}
