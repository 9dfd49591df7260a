package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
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
    private static final int MAX_BALANCE_MULTIPLE = 2;
    /**
     * Nearly every line has at most this many units, so a store that holds them rarely borrows, whatever its stock
     * record is.
     */
    private static final int MIN_EXCLUSIVE_LINE_COUNT = 5;

    /** A stock record is rarely too low by more than this many lines. */
    private static final int MAX_MARGIN_LINE_COUNT = 6;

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
        return entitlement + MAX_MARGIN_LINE_COUNT * lineQuantity;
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
        long[] caps = createColumn(i -> Math.min(slices[i], getMaxExclusive(entitlements[i], lineQuantities[i])));
        WaterFill.raise(exclusiveParts, caps, currentExclusiveParts, budget);
    }

    private long[] createColumn(IntToLongFunction valueAtIndex) {
        long[] column = new long[stores.size()];
        Arrays.setAll(column, valueAtIndex);
        return column;
    }
}
