package com.valmere.escrow.hub.archive.transfer;

/** Says from which store nodes the archive may take history, and when. It reads this node's ledger replica, which may lag. */
public interface HistoryFence {
    /** @param position where the log of the store's node ends */
    boolean acceptsHistory(int store, long position);

    /** Returns whether large transfers should leave the machine to the merge of a storm's balances. It is true only briefly. */
    boolean defersBulkTransfers();
}
