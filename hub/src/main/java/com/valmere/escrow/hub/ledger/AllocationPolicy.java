package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Demand;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.ReclaimPolicy;

/**
 * Decides how large slices should be. It changes nothing, and no promise depends on its answers: they set only how
 * often a sale waits or is falsely refused, and how much a cut puts at stake. journal/allocation.md has the
 * measurements behind the constants.
 */
final class AllocationPolicy {
    /** An item that is stocked by an adjustment alone may be a flash sale, so more of it stays in the pool. */
    private static final long LAUNCH_RESERVE_PER_STORE = 20;

    private static final int SURPLUS_BUDGET_DIVISOR = 2;
    private static final int SCARCE_BUDGET_DIVISOR = 10;

    /** An item is scarce when the last minute's rate, seen in enough reports, would sell it out within this time. */
    private static final double SCARCE_HORIZON_MINUTES = 60;

    private static final double SCARCE_MIN_REPORT_COUNT = 20;

    /** Before this, an item's demand is too new to tell an ordinary item from a flash sale. */
    private static final double MIN_WINDOW_MS = 600_000;

    private static final double COVER_MS = 2 * Demand.DAY_MS;

    /** For a slow seller, chance matters more than the rate. */
    private static final double MARGIN_LINE_COUNT = 8;

    private static final double GRAMS_PER_LINE = 800;

    /** Limits how far a few early sales are extrapolated. */
    private static final double MAX_EXTRAPOLATION = 64;

    /** Bounds the memory that account slices take on a store node. */
    private static final int MAX_ACCOUNT_SLICES_PER_STORE = 131_072;

    private static final int MAX_STORES_PER_ACCOUNT = 4;

    private enum SupplyLevel {
        UNKNOWN,
        SURPLUS,
        SCARCE
    }

    private final Sessions sessions;
    private final LedgerClock clock;
    private final int shardCount;

    AllocationPolicy(Sessions sessions, LedgerClock clock, int shardCount) {
        this.sessions = sessions;
        this.clock = clock;
        this.shardCount = shardCount;
    }

    /** Returns the slice that every store gets of an item of whose demand nothing is known. */
    long getEvenShare(Item item) {
        long unitsPerStore = item.getBalance() / sessions.getOpenStoreCount();
        if (unitsPerStore < 2) {
            return 0;
        }
        long reserve = item.getImported() > 0 ? 0 : LAUNCH_RESERVE_PER_STORE;
        long surplusShare = (unitsPerStore - reserve) / SURPLUS_BUDGET_DIVISOR;
        return Math.max(1, Math.max(unitsPerStore / SCARCE_BUDGET_DIVISOR, surplusShare));
    }

    /** Returns the slice that the store should keep for future sales. Demand for points and gift cards is unknown. */
    long getTarget(Escrow escrow, Session session) {
        return escrow instanceof Item item ? getItemTarget(item, session) : 0;
    }

    /** Returns what to add, from the pool, to the slice of a store that has just used the key. */
    long getRefill(Escrow escrow, Session session) {
        if (escrow instanceof Item item) {
            long held = item.getHeld(session);
            long target = getItemTarget(item, session);
            return 2 * held < target ? target - held : 0;
        }
        // Points follow the member: a store where they were earned gets the pool, once that is worth a directive.
        boolean isPoolLarge = escrow.getPool() >= Math.ceilDiv(escrow.getBalance(), 4);
        return isPoolLarge && acceptsBalanceSlice(escrow, session) ? escrow.getPool() : 0;
    }

    /** Returns whether slices far above their targets should be recalled. True once per tenth of the stock at most. */
    boolean shouldTrim(Item item) {
        return item.getBalance() < item.getTrimBalance() - item.getTrimBalance() / 10
                && !item.hasFlag(Escrow.Flag.PINNED)
                && (double) item.getTotalHeld() > 1.75 * (double) getBudget(item, getSupplyLevel(item));
    }

    /** Returns how much of a partitioned store's slice may be granted again, once the reclaim delay has passed. */
    long getReclaimable(Escrow escrow, Session session, ReclaimPolicy reclaimPolicy) {
        // A blocked item is never backordered.
        long held = escrow.hasFlag(Escrow.Flag.BLOCKED) ? 0 : escrow.getHeld(session);
        return switch (reclaimPolicy) {
            case RECLAIM_POLICY_FULL -> held;
            case RECLAIM_POLICY_FORECAST -> Math.max(0, held - forecastSales(escrow, session));
            case RECLAIM_POLICY_NONE, UNRECOGNIZED -> 0;
        };
    }

    private long getItemTarget(Item item, Session session) {
        Demand demand = item.getDemand();
        SupplyLevel supplyLevel = getSupplyLevel(item);
        int storeCount = sessions.getOpenStoreCount();
        long budget = getBudget(item, supplyLevel);
        double lineQuantity = item.hasFlag(Escrow.Flag.WEIGHED) ? GRAMS_PER_LINE : 1;
        double units = demand.getUnits(session);
        double cover = units * Math.min(MAX_EXTRAPOLATION, COVER_MS / demand.getWindowMs(clock.getElapsedMs()));
        // Until demand is known, a prior of one line per store keeps the first to sell from taking the whole budget.
        double priorUnits = lineQuantity * (supplyLevel == SupplyLevel.SURPLUS ? 1 : storeCount);
        double fairShare = (double) budget * units / (demand.getTotal() + priorUnits);
        long floor = budget < storeCount ? 0 : Math.max(1, budget / storeCount / 4);
        return Math.max(floor, (long) Math.min(cover + MARGIN_LINE_COUNT * lineQuantity, fairShare));
    }

    private SupplyLevel getSupplyLevel(Item item) {
        Demand demand = item.getDemand();
        long nowMs = clock.getElapsedMs();
        if (demand.getUnitsInLastMinute(nowMs) * SCARCE_HORIZON_MINUTES > (double) item.getBalance()
                && demand.getReportsInLastMinute(nowMs) >= SCARCE_MIN_REPORT_COUNT) {
            return SupplyLevel.SCARCE;
        }
        return demand.getWindowMs(nowMs) < MIN_WINDOW_MS ? SupplyLevel.UNKNOWN : SupplyLevel.SURPLUS;
    }

    /** Returns what all slices of the item should add up to, at most. */
    private long getBudget(Item item, SupplyLevel supplyLevel) {
        long balance = Math.max(0, item.getBalance());
        return switch (supplyLevel) {
            case SCARCE -> balance / SCARCE_BUDGET_DIVISOR;
            case UNKNOWN -> getEvenShare(item) * sessions.getOpenStoreCount();
            case SURPLUS -> balance / SURPLUS_BUDGET_DIVISOR;
        };
    }

    private boolean acceptsBalanceSlice(Escrow escrow, Session session) {
        boolean isStoreFull =
                escrow.isAccount() && session.getAccountSliceCount() >= MAX_ACCOUNT_SLICES_PER_STORE / shardCount;
        boolean isWithinStoreLimit = escrow.getCellCount() < MAX_STORES_PER_ACCOUNT || escrow.hasCell(session);
        return isWithinStoreLimit && (!isStoreFull || escrow.getHeld(session) > 0);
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
