package com.valmere.escrow.runtime;

/** The system property {@code tune.borrow.disabled} lists the letters of journal/borrow-latency.md's steps to disable. */
public final class BorrowSteps {
    private static final String DISABLED_STEPS = System.getProperty("tune.borrow.disabled", "");

    private BorrowSteps() {}

    public static boolean isEnabled(char step) {
        return DISABLED_STEPS.indexOf(step) < 0;
    }
}
