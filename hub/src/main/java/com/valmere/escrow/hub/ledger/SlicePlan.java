package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The slice and the exclusive part that each live store should hold of one item. The arrays are parallel to {@link #stores}.
 * journal/allocation.md has the measurements behind the constants.
 */
final class SlicePlan {
    /** Live slices stay within this multiple of the balance, so that a sold-out item leaves no standby behind. */
    private static final int MAX_BALANCE_MULTIPLE = Integer.getInteger("tune.multiple", 2);
    /** Nearly every line is at most this many units, so a store with as many rarely borrows, whatever its record says. */
    private static final int MIN_EXCLUSIVE_LINE_COUNT = Integer.getInteger("tune.floor", 5);

    private static final int ABOVE = Integer.getInteger("tune.above", 99);
    private static final int POOL = Integer.getInteger("tune.pool", 1 << 30);
    private static final boolean BY_RECORD = Boolean.getBoolean("tune.byrecord");
    /** A stock record is rarely too low by more. */
    private static final int MAX_MARGIN_LINE_COUNT = Integer.getInteger("tune.margin", 6);

    /** A larger slice rarely runs out in a cut, and its margin would only use up the limit that a reclaim needs. */
    private static final int MAX_LEVEL_LINE_COUNT = Integer.getInteger("tune.level", 18);

    final List<Session> stores;
    final long[] slices;
    final long[] exclusiveParts;
    final long[] currentSlices;
    final long[] currentExclusiveParts;
    final long[] ownGoods;

    private final Item item;
    private final long maxTotalHeld;

    private final long[] unassignedShares;
    /** The quantity of a line for a store that carries the item, and 0 for any other. */
    private final long[] lineQuantities;

    /** Plans for {@code stores}, which must accept grants. All other stores keep what they hold. */
    SlicePlan(Item item, List<Session> stores, AllocationPolicy policy, long oversellLimit) {
        this.item = item;
        this.stores = stores;
        slices = new long[stores.size()];
        exclusiveParts = new long[stores.size()];
        currentSlices = createColumn(i -> item.getHeld(stores.get(i)));
        currentExclusiveParts = createColumn(i -> item.getExclusive(stores.get(i)));
        ownGoods = createColumn(i -> Math.max(0, item.getStock(stores.get(i))));
        lineQuantities = createColumn(i -> item.isCarriedBy(stores.get(i)) ? item.getLineQuantity() : 0);
        unassignedShares = createColumn(i -> item.hasFlag(Escrow.Flag.PINNED) && item.getUnassigned() > 0
                ? Math.max(0, currentExclusiveParts[i] - ownGoods[i])
                : policy.getTarget(item, stores.get(i)));
        long[] entitlements = createColumn(i -> ownGoods[i] + unassignedShares[i]);
        long balance = Math.max(0, item.getBalance());
        long heldByOthers = item.getTotalHeld() - Arrays.stream(currentSlices).sum();
        maxTotalHeld = Math.min(balance + oversellLimit, heldByOthers + getMaxLiveHeld(item));
        planSlices(entitlements, maxTotalHeld - heldByOthers);
        planExclusiveParts(entitlements);
    }

    static long getMaxLiveHeld(Item item) {
        return MAX_BALANCE_MULTIPLE * Math.max(0, item.getBalance());
    }

    static long getMaxSlice(long entitlement, long lineQuantity) {
        return Math.clamp(
                MAX_LEVEL_LINE_COUNT * lineQuantity, entitlement, entitlement + MAX_MARGIN_LINE_COUNT * lineQuantity);
    }

    static long getMaxExclusive(long entitlement, long lineQuantity) {
        return Math.max(entitlement, MIN_EXCLUSIVE_LINE_COUNT * lineQuantity);
    }

    boolean isCarrier(int index) {
        return lineQuantities[index] > 0;
    }

    /** Call after a grant to the store at {@code index}. */
    void readCurrentSlice(int index) {
        currentSlices[index] = item.getHeld(stores.get(index));
        currentExclusiveParts[index] = item.getExclusive(stores.get(index));
    }

    /** Returns how much the slices may still grow now. */
    long getHeadroom() {
        return maxTotalHeld - item.getTotalHeld();
    }

    private void planSlices(long[] entitlements, long totalBudget) {
        long budget = WaterFill.raise(slices, ownGoods, currentSlices, totalBudget);
        budget = WaterFill.raise(slices, entitlements, currentSlices, budget);
        // Unlocated stock has no margin: its part of the limit stays free for reclaim.
        long reclaimReserve = (long) Math.ceil((double) budget * item.getUnassigned() / Math.max(1, item.getBalance()));
        long[] caps = createColumn(i -> getMaxSlice(entitlements[i], lineQuantities[i]));
        WaterFill.raise(slices, caps, currentSlices, budget - reclaimReserve);
    }

    private void planExclusiveParts(long[] entitlements) {
        long budget = item.getPool() + Arrays.stream(currentExclusiveParts).sum();
        budget -= budget / POOL;
        long[] floors = createColumn(i -> Math.min(
                slices[i],
                Math.min(entitlements[i] + ABOVE * lineQuantities[i], MIN_EXCLUSIVE_LINE_COUNT * lineQuantities[i])));
        long[] caps = createColumn(i -> Math.max(floors[i], Math.min(slices[i], entitlements[i])));
        if (BY_RECORD) {
            budget = WaterFill.raise(exclusiveParts, floors, currentExclusiveParts, budget);
            long missing =
                    Arrays.stream(caps).sum() - Arrays.stream(exclusiveParts).sum();
            double share = Math.clamp((double) budget / Math.max(1, missing), 0, 1);
            for (int i = 0; i < caps.length; i++) {
                long quantity = (long) (share * (caps[i] - exclusiveParts[i]));
                exclusiveParts[i] += quantity;
                budget -= quantity;
            }
        }
        WaterFill.raise(exclusiveParts, caps, currentExclusiveParts, budget);
    }

    private long[] createColumn(IntToLongFunction valueAtIndex) {
        long[] column = new long[stores.size()];
        Arrays.setAll(column, valueAtIndex);
        return column;
    }
}
