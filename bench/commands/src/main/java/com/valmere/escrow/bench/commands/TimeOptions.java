package com.valmere.escrow.bench.commands;

import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a load runs. */
final class TimeOptions {
    @Option(
            names = "--warmup-s",
            paramLabel = "SECONDS",
            defaultValue = "15",
            converter = OptionTypes.Seconds.class,
            description = "How long to sell before measuring. Default: ${DEFAULT-VALUE}.")
    Duration warmup;

    @Option(
            names = "--duration-s",
            paramLabel = "SECONDS",
            defaultValue = "30",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long to measure. Default: ${DEFAULT-VALUE}.")
    Duration duration;
}
