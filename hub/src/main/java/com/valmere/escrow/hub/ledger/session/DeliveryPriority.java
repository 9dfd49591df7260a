package com.valmere.escrow.hub.ledger.session;

/** How soon a new directive reaches its store. It affects only messages, never the replicated state. */
public enum DeliveryPriority {
    /** Nothing waits for it, so it travels with the next answer, and is acknowledged by the next report. */
    ROUTINE,

    /** It is pushed. Unless it is a grant or a denial, it is also acknowledged at once. */
    PROMPT,

    /** A sale waits for it, so all three replicas push it. */
    URGENT
}
