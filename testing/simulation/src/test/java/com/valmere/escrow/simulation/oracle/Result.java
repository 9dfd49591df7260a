package com.valmere.escrow.simulation.oracle;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How one scenario ended.
 *
 * @param trace has a line for each step
 * @param maxDeficit the most that the balance has been too low by
 * @param isUnlisted whether the last balance is wrong, and the item is neither in the recounts nor in the discrepancies
 */
record Result(
        Map<Outcome, String> failures,
        List<String> trace,
        List<String> saleAnswers,
        boolean wasTooHigh,
        long maxDeficit,
        boolean isUnlisted,
        long balance,
        long compensatedUnits) {
    /** Returns whether the only failure is of outcome 4, by a balance that was too low by exactly {@code deficit}. */
    boolean errsOnlyLow(long deficit) {
        return !wasTooHigh && maxDeficit == deficit && failures.keySet().equals(Set.of(Outcome.GOODS_ARE_BOOKED_ONCE));
    }

    String formatTrace() {
        return String.join("\n", trace).indent(4);
    }
}
