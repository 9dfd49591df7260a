package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.distributed.ResultFiles;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that every step of a run on many machines takes, and must be given alike. */
final class RunOptions {
    @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The running deployment.")
    private Path directory;

    @Option(names = "--results", paramLabel = "DIR", required = true, description = "Where this run's files go.")
    private Path resultDirectory;

    @Option(
            names = "--stocked-s",
            paramLabel = "SECONDS",
            defaultValue = "80",
            converter = OptionTypes.PositiveSeconds.class,
            description =
                    "The selling time that the shelves are sized for: --warmup-s plus --duration-s of 'load'. Default: ${DEFAULT-VALUE}.")
    Duration stockedDuration;

    @Mixin
    private PeakTrafficOptions traffic;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = OptionTypes.PositiveCount.class,
            description = "The threads that send requests. Default: half the cores, at most 8.")
    private int threadCount = ChainSelection.DEFAULT_THREAD_COUNT;

    ProcessChain openChain() throws IOException {
        return new ProcessChain(directory, threadCount);
    }

    TrafficSettings createSettings(ProcessChain chain) {
        return traffic.createSettings(chain);
    }

    ResultFiles getFiles() {
        return new ResultFiles(resultDirectory);
    }
}
