package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.distributed.ResultFiles;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The last step of a run on many machines, which needs no chain. */
abstract class ReportCommand extends ScenarioCommand {
    static final String DESCRIPTION =
            "Merges and checks the files of all other steps, from anywhere below --results, and writes CSV tables there.";

    @Option(names = "--results", paramLabel = "DIR", required = true, description = "The collected result files.")
    private Path resultDirectory;

    final ResultFiles getFiles() {
        return new ResultFiles(resultDirectory);
    }
}
