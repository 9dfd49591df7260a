package com.valmere.escrow.protocol;

import java.util.Locale;

/** Where the goods of a delivery came from. */
public enum DeliveryReason {
    DELIVERY,
    /** They were on the shelf, but not in the ledger. */
    FOUND,
    /** Another store sent them, and books a write-off with the same reason. */
    TRANSFER;

    /** Decodes the two flags with which the stored formats hold a reason. */
    public static DeliveryReason of(boolean isFound, boolean isTransfer) {
        if (isFound) {
            return FOUND;
        }
        return isTransfer ? TRANSFER : DELIVERY;
    }

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
