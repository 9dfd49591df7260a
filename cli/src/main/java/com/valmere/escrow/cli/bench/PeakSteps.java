package com.valmere.escrow.cli.bench;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.DistributedPeak;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.cli.Converters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The steps of {@code bench peak} on many machines. */
final class PeakSteps {
    private PeakSteps() {}

    abstract static class Step extends ScenarioCommand {
        @Option(
                names = "--results",
                paramLabel = "DIR",
                required = true,
                description = "The directory of result files.")
        private Path resultDirectory;

        final DistributedPeak createPeak() {
            return new DistributedPeak(resultDirectory, this::printProgress);
        }
    }

    abstract static class DeploymentStep extends Step {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The running deployment.")
        private Path directory;

        @Mixin
        PeakTrafficOptions traffic;

        @Option(
                names = "--threads",
                paramLabel = "N",
                converter = OptionTypes.PositiveCount.class,
                description = "The threads that send requests. Default: half the cores, at most 8.")
        private int threadCount = ChainSelection.DEFAULT_THREAD_COUNT;

        final Chain openChain() throws IOException {
            return new ProcessChain(directory, threadCount);
        }
    }

    @Command(
            name = "prepare",
            description =
                    "Imports the catalog and the accounts, and saves the ledger's totals. Run it before each load.",
            footer = "  escrow bench peak prepare --dir chain --results run1")
    static final class Prepare extends DeploymentStep {
        @Option(names = "--skip-import", description = "An earlier run has imported the same catalog and accounts.")
        private boolean skipsImport;

        @Override
        Figures runScenario() throws IOException {
            try (Chain chain = openChain()) {
                return createPeak().prepareChain(chain, traffic.createSettings(chain), !skipsImport);
            }
        }
    }

    @Command(
            name = "load",
            description = "Sells at some stores, and checks their histories. Give every machine the same other options,"
                    + " --seed included, and the traffic options of 'prepare'.",
            footer = {
                "  escrow bench peak load --dir chain --results run1 --seed 7 \\",
                "      --stores 31-60 --start-at 1800000000"
            })
    static final class Load extends DeploymentStep {
        @Option(names = "--stores", paramLabel = "LIST", required = true, description = "This generator's stores.")
        private Converters.StoreList stores;

        @Option(
                names = "--start-at",
                paramLabel = "UNIX_SECONDS",
                required = true,
                description = "When the warm-up starts. The machines' clocks must agree.")
        private long startSeconds;

        @Mixin
        private TimeOptions time;

        @Option(names = "--no-prefetch", description = "Tills do not announce redemptions.")
        private boolean omitsPrefetches;

        @Option(
                names = "--scanned-stores",
                paramLabel = "N",
                converter = OptionTypes.PositiveCount.class,
                description =
                        "Read back the histories of only this many of the stores. The others are checked through the totals and the audit. Default: all.")
        private int scannedStoreCount = Integer.MAX_VALUE;

        @Override
        Figures runScenario() throws IOException {
            Window window = Window.of(TimeUnit.SECONDS.toNanos(startSeconds), time.warmup, time.duration);
            try (Chain chain = openChain()) {
                return createPeak()
                        .runGenerator(
                                chain,
                                traffic.createSettings(chain),
                                requireStores(chain, stores),
                                window,
                                !omitsPrefetches,
                                scannedStoreCount);
            }
        }
    }

    @Command(
            name = "backlog",
            description =
                    "Sells at stores that you have cut off, as fast as they can, to prepare a storm. Heal them during a later 'load' with another --seed.",
            footer = "  escrow bench peak backlog --dir chain --results run1 --stores 1-10")
    static final class Backlog extends DeploymentStep {
        @Option(names = "--stores", paramLabel = "LIST", required = true, description = "This generator's stores.")
        private Converters.StoreList stores;

        @Option(
                names = "--operations",
                paramLabel = "N",
                converter = OptionTypes.PositiveCount.class,
                description = "The operations to send to each store. Default: ${DEFAULT-VALUE}.")
        private int operationCount = 720_000;

        @Override
        Figures runScenario() throws IOException {
            try (Chain chain = openChain()) {
                return createPeak()
                        .sellBacklog(
                                chain, traffic.createSettings(chain), requireStores(chain, stores), operationCount);
            }
        }
    }

    @Command(
            name = "report",
            description = "Merges the files of 'prepare' and of every 'load', from anywhere below --results.",
            footer = "  escrow bench peak report --results run1 --dir chain")
    static final class Report extends Step {
        @Option(names = "--dir", paramLabel = "DIR", description = "Also check this deployment's totals, and audit it.")
        private @Nullable Path directory;

        @Override
        Figures runScenario() throws IOException {
            try (Chain chain = directory == null ? null : new ProcessChain(directory, 1)) {
                return createPeak().mergeResults(chain);
            }
        }
    }
}
