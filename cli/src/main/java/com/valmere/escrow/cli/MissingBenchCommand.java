package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Says where {@code escrow bench} is, in an installation without the benchmarks. */
@Command(name = "bench", description = MissingBenchCommand.MESSAGE, footer = "  tar -xzf escrow-bench-VERSION.tar.gz")
final class MissingBenchCommand implements Runnable {
    static final String MESSAGE =
            "The benchmarks are not installed. Run them from a checkout, or from escrow-bench-VERSION.tar.gz.";

    @Unmatched
    List<String> ignoredArguments;

    @Override
    public void run() {
        throw new CommandException(MESSAGE);
    }
}
