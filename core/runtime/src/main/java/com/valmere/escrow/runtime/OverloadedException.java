package com.valmere.escrow.runtime;

/** A bounded queue is full, so the request was not started. An HTTP client gets 429 {@code overloaded}. */
public final class OverloadedException extends UnavailableException {
    private static final long serialVersionUID = 1;

    public OverloadedException(String message) {
        super(message);
    }
}
