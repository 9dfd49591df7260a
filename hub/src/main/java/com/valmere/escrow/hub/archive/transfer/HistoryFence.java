package com.valmere.escrow.hub.archive.transfer;

/** Says from which store nodes the archive may take history. It reads this node's ledger replica, which may lag. */
public interface HistoryFence {
    /** @param position where the log of the store's node ends */
    boolean acceptsHistory(int store, long position);
}
