package com.valmere.escrow.replication;

import com.valmere.escrow.runtime.UnreadableDataException;

/**
 * A snapshot or a file in {@link Replica#STATE_DIRECTORY} is damaged. When a state machine throws it, the node does not
 * halt, but replaces its state with a peer's.
 */
public final class CorruptStateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptStateException(String message) {
        super(message);
    }

    public CorruptStateException(UnreadableDataException cause) {
        super(cause.getMessage(), cause);
    }

    public CorruptStateException(String message, Throwable cause) {
        super(message, cause);
    }
}
