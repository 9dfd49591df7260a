package com.valmere.escrow.hub.routing;

/** The order in which waiting bulk reports enter the log. Those of one priority enter in the order of their arrival. */
public enum MergePriority {
    /** A connected store's report, or the first report after a short cut. Either is far smaller than a backlog. */
    SHORT_REPORT,
    /** The first report of a new epoch, from a store at which a sale waits for a borrow. */
    WAITING_SALE,
    NORMAL
}
