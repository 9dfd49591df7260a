package com.valmere.escrow.client;

/** A request that changed nothing: a malformed or unauthorized one, a reused identity, or a read without an answer. */
public final class StoreException extends RuntimeException {
    /** The code of a read that no node answered in time. */
    public static final String UNAVAILABLE = "unavailable";

    private static final long serialVersionUID = 1;

    private final String code;

    StoreException(String code, String detail) {
        super(code + ": " + detail);
        this.code = code;
    }

    /** Returns the store's stable code, such as {@code idempotency_conflict}, or {@link #UNAVAILABLE}. */
    public String getCode() {
        return code;
    }
}
