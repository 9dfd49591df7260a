package com.valmere.escrow.client;

/** The hubs were restored without a repository, and may lack entries that the cursor has read. */
public final class LedgerRestoredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String cursor;

    LedgerRestoredException(String detail, String cursor) {
        super("ledger_restored: " + detail);
        this.cursor = cursor;
    }

    /** Returns a cursor that reads the affected sources again from their start. */
    public String getCursor() {
        return cursor;
    }
}
