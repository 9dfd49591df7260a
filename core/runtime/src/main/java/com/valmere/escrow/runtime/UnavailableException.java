package com.valmere.escrow.runtime;

/** A request got no definite answer: a timeout, no leader or no quorum. It may or may not have taken effect. */
public class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message, null, false, false);
    }
}
