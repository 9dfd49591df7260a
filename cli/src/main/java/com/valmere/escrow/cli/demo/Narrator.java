package com.valmere.escrow.cli.demo;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Prints the demo's steps, and ends the demo if the chain does not do what a step says. */
final class Narrator {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    private final PrintWriter output;
    private int stepNumber;

    Narrator(PrintWriter output) {
        this.output = output;
    }

    void beginStep(String title, String explanation) {
        output.printf("%n%d. %s%n%s", ++stepNumber, title, explanation.indent(3));
        output.flush();
    }

    void printResult(String result) {
        output.println("   > " + result);
        output.flush();
    }

    void waitUntil(String expectation, BooleanSupplier condition) {
        requireThat(expectation, Polling.waitUntil(STEP_TIMEOUT, condition));
    }

    void requireThat(String expectation, boolean isMet) {
        if (!isMet) {
            throw new CommandException("step " + stepNumber + " of the demo failed: expected that " + expectation);
        }
    }
}
