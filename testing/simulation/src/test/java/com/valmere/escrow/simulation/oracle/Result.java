package com.valmere.escrow.simulation.oracle;

import java.util.List;
import java.util.Map;

/** How one scenario ended. {@code trace} has a line for each step. */
record Result(
        Map<Outcome, String> failures,
        List<String> trace,
        List<String> saleAnswers,
        boolean wasTooHigh,
        long balance,
        long compensatedUnits) {
    /** Returns whether the only failures are balances that were too low. */
    boolean errsOnlyLow() {
        return !wasTooHigh && failures.keySet().stream().allMatch(outcome -> outcome.getNumber() > 3);
    }

    String formatTrace() {
        return String.join("\n", trace).indent(4);
    }
}
