package com.valmere.escrow.hub.archive.transfer;

/** Says from which store nodes the archive may take history, and when. It reads this node's ledger replica, which may lag. */
public interface HistoryFence {
    /** The result of {@link #getIncarnation} while the replica has yet to catch up, or is superseded. No store has it. */
    long NO_INCARNATION = -1;

    /** Returns the incarnation in which a store must have verified what it uploads. */
    long getIncarnation();

    /** @param position where the log of the store's node ends */
    boolean acceptsHistory(int store, long position);

    /** Returns whether large transfers should leave the machine to the merge of a storm's balances. It is true only briefly. */
    boolean defersBulkTransfers();
}
