package com.valmere.escrow.simulation.oracle;

import java.util.List;
import java.util.Map;

/** How one scenario ended. {@code trace} has a line for each step. */
record Result(
        Map<Outcome, String> failures,
        List<String> trace,
        List<String> saleAnswers,
        long balance,
        long compensatedUnits) {
    String formatTrace() {
        return String.join("\n", trace).indent(4);
    }
}
