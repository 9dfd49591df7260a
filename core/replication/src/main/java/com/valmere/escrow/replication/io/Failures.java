package com.valmere.escrow.replication.io;

import org.jspecify.annotations.Nullable;

/** Unwraps the exceptions that futures and state machines have wrapped. */
public final class Failures {
    private Failures() {}

    public static <T extends Throwable> @Nullable T findCause(@Nullable Throwable failure, Class<T> type) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (type.isInstance(cause)) {
                return type.cast(cause);
            }
        }
        return null;
    }
}
