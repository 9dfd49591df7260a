package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.RebalancerImage;
import java.util.ArrayDeque;

/**
 * The items that wait for a pass of the {@link Rebalancer}, oldest first. The slots of an item's cell table are divided into up
 * to 64 <em>groups</em>, which hold random sets of its stores. A request names one group, or all.
 */
final class PassQueue {
    static final long ALL_GROUPS = -1;
    static final long FIRST_GROUP = 1;

    /** 6 to 12 stores on average, whose cells are adjacent in memory. */
    private static final int MIN_SLOTS_PER_GROUP = 16;

    /** An item with no more slots, and so at most 48 stores, is not divided. */
    private static final int MAX_UNDIVIDED_SLOT_COUNT = 64;

    private record Request(int itemIndex, long ledgerIndex) {}

    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    static int getSlotsPerGroup(Item item) {
        return Math.max(MIN_SLOTS_PER_GROUP, item.getCellSlotCount() / Long.SIZE);
    }

    static boolean isDivided(Item item) {
        return item.getCellSlotCount() > MAX_UNDIVIDED_SLOT_COUNT;
    }

    /** Returns whether an item with a cell for each of {@code storeCount} stores is divided. */
    static boolean mayDivide(int storeCount) {
        return storeCount > MAX_UNDIVIDED_SLOT_COUNT * 3 / 4;
    }

    /** Returns the bit of the store's group, or all bits if it is in none. */
    static long getGroupMask(Item item, Session store) {
        return isDivided(item) && item.hasCell(store)
                ? 1L << (item.getSlotOf(store) / getSlotsPerGroup(item))
                : ALL_GROUPS;
    }

    /** An item that waits already keeps its position. */
    void addRequest(Item item, long groupMask, long ledgerIndex) {
        if (item.getRequestedGroups() == 0) {
            requests.add(new Request(item.getIndex(), ledgerIndex));
        }
        item.setRequestedGroups(item.getRequestedGroups() | groupMask);
    }

    int getSize() {
        return requests.size();
    }

    /** Returns the index of the oldest item. The caller clears its requested groups. */
    int removeFirst() {
        return requests.removeFirst().itemIndex();
    }

    boolean hasRequestThrough(long ledgerIndex) {
        return !requests.isEmpty() && requests.getFirst().ledgerIndex() <= ledgerIndex;
    }

    void saveTo(RebalancerImage.Builder image) {
        requests.forEach(request -> image.addItemIndexes(request.itemIndex()).addLedgerIndexes(request.ledgerIndex()));
    }

    void restoreFrom(RebalancerImage image) {
        for (int i = 0; i < image.getItemIndexesCount(); i++) {
            requests.add(new Request(image.getItemIndexes(i), image.getLedgerIndexes(i)));
        }
    }
}
