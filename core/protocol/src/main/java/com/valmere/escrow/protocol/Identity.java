package com.valmere.escrow.protocol;

/** Identifies an operation within one store. */
public record Identity(String till, long sequence) {
    /** The till of the void that undoes a salvaged sale whose own void is already in the history. No request may use it. */
    public static final String SALVAGE_TILL = "escrow:salvage";

    /** The till of the counts that a store logs for import rows. No request may use it. */
    public static final String IMPORT_TILL = "escrow:import";

    /** The till of the void that directly precedes an operation with {@code replaces}. No request may use it. */
    public static final String REPLACEMENT_TILL = "escrow:replacement";

    /** The till of the voids of a retiring store's open orders. No request may use it. */
    public static final String RETIREMENT_TILL = "escrow:retirement";

    /** Returns the identity of an operation that a store logs by itself. Its sequence is exact in a JSON reader that uses doubles. */
    public static Identity ofHash(String till, long hash) {
        return new Identity(till, hash & ((1L << 53) - 1));
    }

    public long computeHash() {
        return new Fingerprint().addText(till).addLong(sequence).getValue();
    }
}
