package com.valmere.escrow.hub.routing;

/** The order in which waiting bulk reports enter the log. Those of one priority enter in the order of their arrival. */
public enum MergePriority {
    /** The store's lease depends on the answer, and the report is far smaller than a backlog. */
    LIVE_SESSION,
    /** The first report of a new epoch, from a store at which a sale waits for a borrow. */
    WAITING_SALE,
    NORMAL
}
