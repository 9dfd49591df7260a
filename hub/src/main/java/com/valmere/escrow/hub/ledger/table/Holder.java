package com.valmere.escrow.hub.ledger.table;

import java.util.BitSet;

/** A store, as the owner of slices. */
public interface Holder {
    int getStore();

    /** Returns the indexes of the items whose initial share this store received. The table changes the set. */
    BitSet getSharedItems();

    /** Runs for each change of this store's slice of {@code key}, or of its standby part. */
    default void handleSliceChange(long key) {}

    /** Runs when this store gets a cell of the item at {@code itemIndex}. */
    default void handleNewItemCell(int itemIndex) {}

    /** Returns false only if this store has no cell of the item at {@code itemIndex}. */
    default boolean mayHaveItemCell(int itemIndex) {
        return true;
    }
}
