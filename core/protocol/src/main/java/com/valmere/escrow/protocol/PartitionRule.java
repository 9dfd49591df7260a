package com.valmere.escrow.protocol;

import java.util.Locale;

/** What a partitioned store does with an operation. */
public enum PartitionRule {
    ALLOW("Accepted, and merged after the heal."),
    BOUNDED("Accepted only if the store's slices cover it, with its found limit for goods in hand and its roaming"
            + " allowance for points."),
    BLOCK("Refused with `blocked_while_partitioned`."),
    QUEUE("Accepted, and run exactly once after recovery.");

    private final String meaning;

    PartitionRule(String meaning) {
        this.meaning = meaning;
    }

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getMeaning() {
        return meaning;
    }
}
