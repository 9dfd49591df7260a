package com.valmere.escrow.hub.routing;

/** What a shard's leader has heard from the stores. */
public interface StoreContacts {
    /** Returns whether the supplier charges of {@code store} must wait for the end of its recovery. */
    boolean defersCharges(int store);

    /** Returns whether this leader has merged a complete report of {@code store}. */
    boolean hasReported(int store);
}
