package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/**
 * The slice and the exclusive part that each of some live stores should hold of one item. The arrays are parallel to {@link #stores}.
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

    /** A store is low when it lacks more than this fraction of its plan. */
    private static final int LOW_DIVISOR = 4;

    final List<Session> stores;
    final long[] slices;
    final long[] exclusiveParts;
    final long[] currentSlices;
    final long[] currentExclusiveParts;
    final long[] ownGoods;

    private final Item item;
    private final AllocationPolicy policy;
    private final long maxTotalHeld;

    private final long[] entitlements;

    /** The quantity of a line for a store that carries the item, and 0 for any other. */
    private final long[] lineQuantities;

    private final long sliceLevel;
    private final long exclusiveLevel;

    /** Plans for {@code stores}, which must accept grants. All other stores keep what they hold. */
    SlicePlan(Item item, List<Session> stores, AllocationPolicy policy, long oversellLimit) {
        this.item = item;
        this.policy = policy;
        this.stores = stores;
        slices = new long[stores.size()];
        exclusiveParts = new long[stores.size()];
        currentSlices = new long[stores.size()];
        currentExclusiveParts = new long[stores.size()];
        ownGoods = new long[stores.size()];
        lineQuantities = new long[stores.size()];
        entitlements = new long[stores.size()];
        readCells();

        long heldByOthers = item.getTotalHeld() - sumColumn(currentSlices);
        maxTotalHeld = Math.min(Math.max(0, item.getBalance()) + oversellLimit, heldByOthers + getMaxLiveHeld(item));
        sliceLevel = planSlices(maxTotalHeld - heldByOthers);
        exclusiveLevel = planExclusiveParts();
    }

    static long getMaxLiveHeld(Item item) {
        return MAX_BALANCE_MULTIPLE * Math.max(0, item.getBalance());
    }

    static boolean isLow(long quantity, long target) {
        return quantity < target - target / LOW_DIVISOR;
    }

    /**
     * Returns whether a carrier with these quantities is low by the levels of the item's last full pass. It reads no
     * other store.
     */
    static boolean isBelowLevels(Item item, AllocationPolicy policy, long ownGoods, long held, long exclusive) {
        long slice = Math.clamp(item.getSliceLevel(), ownGoods, getMaxSlice(ownGoods, item.getLineQuantity()));
        long maxExclusive = Math.min(slice, getMaxExclusive(ownGoods, item.getLineQuantity()));
        return isLow(held, ownGoods, slice)
                || exclusive < getPriorityQuantity(item, policy, ownGoods)
                || isLow(exclusive, Math.min(maxExclusive, item.getExclusiveLevel()));
    }

    /** Returns whether the last full pass ran out of exclusive units before it had served every {@linkplain #getPriorityQuantity priority}. */
    static boolean dependsOnRecordAccuracy(Item item) {
        return item.mayHaveStandby() && item.getExclusiveLevel() <= MIN_EXCLUSIVE_LINE_COUNT * item.getLineQuantity();
    }

    /** Returns whether this plan leaves a store low by more than a line, so that other stores must give units. */
    boolean needsOtherStores() {
        for (int i = 0; i < stores.size(); i++) {
            long slack = lineQuantities[i];
            if (slices[i] < ownGoods[i]
                    || exclusiveParts[i] < getPriorityQuantity(item, policy, ownGoods[i])
                    || isLow(exclusiveParts[i] + slack, entitlements[i] - ownGoods[i])
                    || (isCarrier(i)
                            && isBelowLevels(
                                    item, policy, ownGoods[i], slices[i] + slack, exclusiveParts[i] + slack))) {
                return true;
            }
        }
        return false;
    }

    /** Call for a plan of all stores. */
    void saveLevels() {
        item.setLevels(sliceLevel, exclusiveLevel);
    }

    boolean isExclusiveLow(int index) {
        return isLow(
                currentExclusiveParts[index],
                getPriorityQuantity(item, policy, ownGoods[index]),
                exclusiveParts[index]);
    }

    boolean isSliceLow(int index) {
        return isLow(currentSlices[index], ownGoods[index], slices[index]);
    }

    /** A quantity that lacks any unit of {@code minimum} is low too. */
    private static boolean isLow(long quantity, long minimum, long target) {
        return quantity < target && (isLow(quantity, target) || quantity < minimum);
    }

    /**
     * Returns how many of a store's own goods become exclusive before any store's margin does. If records are wrong, a store
     * with a record of 0 is likelier to sell one unit than another is to sell five, so none do.
     */
    private static long getPriorityQuantity(Item item, AllocationPolicy policy, long ownGoods) {
        return policy.recordAccuracy().isExact()
                ? Math.min(ownGoods, MIN_EXCLUSIVE_LINE_COUNT * item.getLineQuantity())
                : 0;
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

    /**
     * Calls {@code recall} for the indexes furthest above their targets, until that and the recalls in flight cover {@code quantity}.
     *
     * @param expectedAtIndex the current value after the recalls in flight
     */
    static void takeSurplus(
            long[] current, long[] targets, long quantity, IntToLongFunction expectedAtIndex, IntConsumer recall) {
        if (quantity <= 0) {
            return;
        }
        long remaining = quantity;
        long[] surpluses = new long[current.length];
        IntHeapPriorityQueue donors = new IntHeapPriorityQueue((a, b) -> Long.compare(surpluses[b], surpluses[a]));
        for (int i = 0; i < current.length && remaining > 0; i++) {
            long expected = current[i] > targets[i] ? expectedAtIndex.applyAsLong(i) : current[i];
            remaining -= current[i] - expected;
            surpluses[i] = expected - targets[i];
            if (surpluses[i] > 0) {
                donors.enqueue(i);
            }
        }
        while (remaining > 0 && !donors.isEmpty()) {
            int index = donors.dequeueInt();
            recall.accept(index);
            remaining -= surpluses[index];
        }
    }

    private void readCells() {
        boolean hasUnassigned = item.getUnassigned() > 0;
        boolean isRationed = hasUnassigned && policy.isRationed(item);
        for (int i = 0; i < stores.size(); i++) {
            Session store = stores.get(i);
            readCurrentSlice(i);
            ownGoods[i] = Math.max(0, item.getStock(store));
            lineQuantities[i] = item.isCarriedBy(store) ? item.getLineQuantity() : 0;
            if (hasUnassigned && item.hasFlag(Escrow.Flag.PINNED)) {
                entitlements[i] = Math.max(ownGoods[i], currentExclusiveParts[i]);
            } else {
                entitlements[i] = ownGoods[i] + (hasUnassigned ? policy.getTarget(item, store, isRationed) : 0);
            }
        }
    }

    /** Returns the level of the margins. */
    private long planSlices(long totalBudget) {
        long budget = WaterFill.raiseValues(slices, ownGoods, currentSlices, totalBudget)
                .remainingBudget();
        budget = WaterFill.raiseValues(slices, entitlements, currentSlices, budget)
                .remainingBudget();
        // Unlocated stock has no margin: its part of the limit stays free for reclaim.
        long reclaimReserve = (long) Math.ceil((double) budget * item.getUnassigned() / Math.max(1, item.getBalance()));
        long[] caps = new long[stores.size()];
        for (int i = 0; i < caps.length; i++) {
            caps[i] = getMaxSlice(entitlements[i], lineQuantities[i]);
        }
        return WaterFill.raiseValues(slices, caps, currentSlices, budget - reclaimReserve)
                .level();
    }

    /** Returns their level. */
    private long planExclusiveParts() {
        long budget = item.getPool() + sumColumn(currentExclusiveParts);
        long[] caps = new long[stores.size()];
        for (int i = 0; i < caps.length; i++) {
            caps[i] = Math.min(slices[i], getPriorityQuantity(item, policy, ownGoods[i]));
        }
        budget = WaterFill.raiseValues(exclusiveParts, caps, currentExclusiveParts, budget)
                .remainingBudget();
        for (int i = 0; i < caps.length; i++) {
            caps[i] = Math.min(slices[i], getMaxExclusive(entitlements[i], lineQuantities[i]));
        }
        return WaterFill.raiseValues(exclusiveParts, caps, currentExclusiveParts, budget)
                .level();
    }

    private static long getMaxSlice(long entitlement, long lineQuantity) {
        return entitlement + MAX_MARGIN_LINE_COUNT * lineQuantity;
    }

    private static long getMaxExclusive(long entitlement, long lineQuantity) {
        return Math.max(entitlement, MIN_EXCLUSIVE_LINE_COUNT * lineQuantity);
    }

    private static long sumColumn(long[] column) {
        long total = 0;
        for (long value : column) {
            total += value;
        }
        return total;
    }
}
