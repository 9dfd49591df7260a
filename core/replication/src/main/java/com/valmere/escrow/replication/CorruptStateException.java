package com.valmere.escrow.replication;

import com.valmere.escrow.replication.io.Failures;
import com.valmere.escrow.runtime.UnreadableDataException;
import org.jspecify.annotations.Nullable;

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

    /** Returns the corruption that caused {@code failure}, if any. An unreadable sector counts as one. */
    public static @Nullable CorruptStateException findCorruption(Throwable failure) {
        UnreadableDataException readFailure = Failures.findCause(failure, UnreadableDataException.class);
        return readFailure == null
                ? Failures.findCause(failure, CorruptStateException.class)
                : new CorruptStateException(readFailure);
    }
}
