package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Limits;

/**
 * When the store accepted a count.
 *
 * @param termStartMs identifies the term of leadership, or is 0
 * @param monotonicTimeMs comparable only within one term, because it stops while the store has no leader
 */
record CountTime(long wallTimeMs, long termStartMs, long monotonicTimeMs) {
    static final CountTime NONE = new CountTime(0, 0, 0);

    /** Within one term, a jump of the wall clock neither ends the window nor extends it. */
    boolean isInCorrectionWindowOf(CountTime earlier) {
        boolean isSameTerm = termStartMs != 0 && termStartMs == earlier.termStartMs;
        long monotonicMs = monotonicTimeMs - earlier.monotonicTimeMs;
        return monotonicMs <= Limits.CORRECTION_WINDOW_MS
                && (isSameTerm || wallTimeMs - earlier.wallTimeMs <= Limits.CORRECTION_WINDOW_MS);
    }
}
