package com.valmere.escrow.protocol;

/** Identifies an operation within one store. */
public record Identity(String till, long sequence) {
    /** The till of the void that undoes a salvaged sale whose own void is already in the history. No request may use it. */
    public static final String SALVAGE_TILL = "escrow:salvage";

    /** The till of the counts that a store logs for import rows. No request may use it. */
    public static final String IMPORT_TILL = "escrow:import";

    public long computeHash() {
        return new Fingerprint().addText(till).addLong(sequence).getValue();
    }
}
