package com.valmere.escrow.store.link;

import java.util.Locale;

/** Why a store has left an epoch. */
enum LeaseLoss {
    /** The shard has not renewed the lease in time. */
    LAPSED,
    /** A borrow or a prefetch has timed out while no shard answered. */
    CUT_OFF,
    /** The store is partitioned from another shard, and a sale needs its whole slice of this one. */
    SUSPENDED,
    /** The shard has expired the session. */
    EXPIRED;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
