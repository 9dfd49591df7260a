package com.valmere.escrow.simulation.model;

/** What the model checks. docs/guarantees.md states each promise in full. */
public enum Promise {
    /** An acknowledged operation survives, keeps its outcome, and reaches the ledger exactly once. */
    P1,
    /** Oversell stays within the cut-off stores' slices and the oversell limit. */
    P2,
    /** Unique actions are decided by the hubs. */
    P3,
    /** External actions run exactly once. */
    P4,
    /** Recovery finishes in time, every overrun has one compensation, and hub reads are current. */
    P5,
    /** No slice is lost, stranded or granted twice. */
    S3,
    /** A refusal names its true cause. */
    CAUSE;

    /** Throws {@link AssertionError} with the formatted message unless {@code condition} holds. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    public void check(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new AssertionError(this + " is violated: " + format.formatted(arguments));
        }
    }
}
