package com.valmere.escrow.hub.ledger.common;

import java.lang.invoke.VarHandle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets any thread read state that one thread writes, without ever delaying the writer. A write that throws, and so
 * never ends, keeps the readers out.
 */
public final class SequenceLock {
    /** Odd during a write. */
    private volatile long sequence;

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    public void beginWrite() {
        sequence |= 1;
        VarHandle.storeStoreFence();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    public void endWrite() {
        sequence++;
    }

    /**
     * Returns the result of {@code read}, or null if a write overlapped it. {@code read} must change no shared state, and must
     * terminate on any mixture of old and new values.
     */
    public <T> @Nullable T tryRead(Supplier<T> read) {
        long startSequence = sequence;
        if (startSequence % 2 != 0) {
            return null;
        }
        try {
            T result = read.get();
            return isUnchangedSince(startSequence) ? result : null;
        } catch (RuntimeException e) {
            if (isUnchangedSince(startSequence)) {
                throw e;
            }
            return null;
        }
    }

    private boolean isUnchangedSince(long startSequence) {
        VarHandle.acquireFence();
        return sequence == startSequence;
    }
}
