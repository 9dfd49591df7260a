package com.valmere.escrow.protocol;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** Why the goods of a write-off left the store. Only {@link #TRANSFER} changes the write-off's effect. */
public enum WriteOffReason {
    /** The request names no reason. */
    WRITE_OFF(0),
    /** Another store receives them, and books a delivery with the same reason. */
    TRANSFER(0),
    EXPIRED(1),
    DAMAGED(2),
    STOLEN(3),
    RECALLED(4),
    DONATED(5),
    INTERNAL_USE(6);

    private final int wasteCode;

    WriteOffReason(int wasteCode) {
        this.wasteCode = wasteCode;
    }

    /** Decodes the flag and the code with which the stored formats hold a reason. Empty for an unknown {@code wasteCode}. */
    public static Optional<WriteOffReason> findByCode(boolean isTransfer, long wasteCode) {
        return isTransfer
                ? Optional.of(TRANSFER)
                : Arrays.stream(values())
                        .filter(reason -> reason.wasteCode == wasteCode)
                        .findFirst();
    }

    /** Returns 0 for the reasons that formats before version 4 can hold. */
    public int getWasteCode() {
        return wasteCode;
    }

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
