package com.valmere.escrow.store.state;

import java.time.Duration;

/**
 * When the store accepted a count.
 *
 * @param termStartMs identifies the term of leadership, or is 0
 * @param monotonicTimeMs comparable only within one term, because it stops while the store has no leader
 */
record CountTime(long wallTimeMs, long termStartMs, long monotonicTimeMs) {
    static final CountTime NONE = new CountTime(0, 0, 0);

    private static final long CORRECTION_WINDOW_MS = Duration.ofHours(1).toMillis();

    /** Within one term, a jump of the wall clock neither ends the window nor extends it. */
    boolean isInCorrectionWindowOf(CountTime earlier) {
        boolean isSameTerm = termStartMs != 0 && termStartMs == earlier.termStartMs;
        long monotonicMs = monotonicTimeMs - earlier.monotonicTimeMs;
        return monotonicMs <= CORRECTION_WINDOW_MS
                && (isSameTerm || wallTimeMs - earlier.wallTimeMs <= CORRECTION_WINDOW_MS);
    }
}
