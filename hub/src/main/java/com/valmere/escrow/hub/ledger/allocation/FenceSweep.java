package com.valmere.escrow.hub.ledger.allocation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.FenceSweepImage;
import java.util.BitSet;
import java.util.function.BiConsumer;

/**
 * Finds the items of the stores that have begun an epoch. A fence only records its store. Ticks then visit each item once for
 * all recorded stores, so a storm reads each cell table once, sequentially. journal/storm-fence-sweep.md has the measurements.
 */
final class FenceSweep {
    /** In sequential reads of one slot. */
    static final int COST_PER_TICK = 1_000_000;

    /** The lookup of an item's row, or of one store's cell, is a cache miss. */
    static final int LOOKUP_COST = 16;

    private final EscrowTable table;
    private final Sessions sessions;
    private final BitSet currentStores = new BitSet();

    /** The stores that began an epoch during the current sweep. */
    private final BitSet waitingStores = new BitSet();

    // The ledger index of the oldest fence in each set.
    private long currentLedgerIndex;
    private long waitingLedgerIndex;

    private int nextItemIndex;

    FenceSweep(EscrowTable table, Sessions sessions) {
        this.table = table;
        this.sessions = sessions;
    }

    void addStore(int store, long ledgerIndex) {
        if (waitingStores.isEmpty()) {
            waitingLedgerIndex = ledgerIndex;
        }
        waitingStores.set(store);
    }

    /** Returns whether the sweep for a fence at or before {@code ledgerIndex} has yet to end. */
    boolean hasFenceThrough(long ledgerIndex) {
        return (!currentStores.isEmpty() && currentLedgerIndex <= ledgerIndex)
                || (!waitingStores.isEmpty() && waitingLedgerIndex <= ledgerIndex);
    }

    /** Passes the next located items to {@code visitor}, each with at least the fenced stores that carry or hold it. */
    void visitNextItems(BiConsumer<Item, Session> visitor) {
        if (currentStores.isEmpty()) {
            currentStores.or(waitingStores);
            currentLedgerIndex = waitingLedgerIndex;
            waitingStores.clear();
        }
        int[] stores = currentStores.stream().toArray();
        for (int cost = 0; stores.length > 0 && cost < COST_PER_TICK && nextItemIndex < table.getItemCount(); ) {
            cost += LOOKUP_COST + visitItem(table.getItem(nextItemIndex++), stores, visitor);
        }
        if (nextItemIndex == table.getItemCount()) {
            currentStores.clear();
            nextItemIndex = 0;
        }
    }

    /** Returns the cost. */
    private int visitItem(Item item, int[] stores, BiConsumer<Item, Session> visitor) {
        if (!item.mayHaveStandby() || item.getRequestedGroups() == PassQueue.ALL_GROUPS) {
            return 0;
        }
        int slotCount = item.getCellSlotCount();
        boolean needsStoresWithoutCell = item.hasImplicitSlices() && item.hasFlag(Escrow.Flag.OWN_GOODS_UNCOVERED);
        if (needsStoresWithoutCell || stores.length * LOOKUP_COST < slotCount) {
            for (int store : stores) {
                visitor.accept(item, sessions.get(store));
            }
            return stores.length * LOOKUP_COST;
        }
        for (int slot = 0; slot < slotCount; slot++) {
            int store = item.getStoreInSlot(slot);
            if (currentStores.get(store)) {
                visitor.accept(item, sessions.get(store));
            }
        }
        return slotCount;
    }

    FenceSweepImage toImage() {
        return FenceSweepImage.newBuilder()
                .setCurrentStores(ByteString.copyFrom(currentStores.toByteArray()))
                .setCurrentLedgerIndex(currentLedgerIndex)
                .setWaitingStores(ByteString.copyFrom(waitingStores.toByteArray()))
                .setWaitingLedgerIndex(waitingLedgerIndex)
                .setNextItemIndex(nextItemIndex)
                .build();
    }

    void restoreFrom(FenceSweepImage image) {
        currentStores.or(BitSet.valueOf(image.getCurrentStores().asReadOnlyByteBuffer()));
        currentLedgerIndex = image.getCurrentLedgerIndex();
        waitingStores.or(BitSet.valueOf(image.getWaitingStores().asReadOnlyByteBuffer()));
        waitingLedgerIndex = image.getWaitingLedgerIndex();
        nextItemIndex = image.getNextItemIndex();
    }
}
