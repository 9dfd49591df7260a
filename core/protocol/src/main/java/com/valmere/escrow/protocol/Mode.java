package com.valmere.escrow.protocol;

import java.util.Locale;

/** The state of a store's link to the ledger, from best to worst. */
public enum Mode {
    CONNECTED,
    RECOVERY,
    PARTITIONED;

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
