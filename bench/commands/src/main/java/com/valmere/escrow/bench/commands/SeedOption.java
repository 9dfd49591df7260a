package com.valmere.escrow.bench.commands;

import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

final class SeedOption {
    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);
}
