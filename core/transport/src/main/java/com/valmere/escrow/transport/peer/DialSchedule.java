package com.valmere.escrow.transport.peer;

/**
 * Thins out a store node's attempts at a hub that has long been silent. A heal then spreads the handshakes of a host's nodes over
 * seconds, where at once they would fill its cores. See journal/heal-on-shared-cores.md.
 */
final class DialSchedule {
    static final long LONG_SILENCE_MS = 30_000;
    static final long SPARSE_INTERVAL_MS = 4_000;

    /** Ends an attempt before the kernel repeats its SYN, which would undo the longer interval. */
    static final long SPARSE_CONNECT_TIMEOUT_MS = 900;

    /** One attempt in so many has the usual timeout, for a link whose round trip exceeds the short one. */
    private static final int FULL_ATTEMPT_INTERVAL = 6;

    private long firstAttemptTimeMs;
    private int attemptCount;

    /** Returns whether attempts have been unanswered for {@link #LONG_SILENCE_MS}. */
    boolean isSparse(long nowMs) {
        return attemptCount > 0 && nowMs - firstAttemptTimeMs >= LONG_SILENCE_MS;
    }

    /** Returns whether {@link #SPARSE_CONNECT_TIMEOUT_MS} applies to the attempt that starts now. */
    boolean recordAttempt(long nowMs) {
        if (attemptCount++ == 0) {
            firstAttemptTimeMs = nowMs;
        }
        return isSparse(nowMs) && attemptCount % FULL_ATTEMPT_INTERVAL != 0;
    }

    /** Records a working connection or a refusal. */
    void recordAnswer() {
        attemptCount = 0;
    }
}
