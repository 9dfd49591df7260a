package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.baseline.ScratchDirectory;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.distributed.ResultFiles;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.bench.storm.StormFaults;
import com.valmere.escrow.bench.storm.StormScenario;
import com.valmere.escrow.bench.storm.StormSteps;
import com.valmere.escrow.cli.Converters;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.SalesPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "storm",
        description = {
            "Measures how long the hubs take to merge and archive the backlogs of stores that reconnect at once.",
            "The subcommands do the same on many machines."
        },
        subcommands = {
            StormStepCommands.Prepare.class,
            StormStepCommands.Backlog.class,
            StormStepCommands.Load.class,
            StormStepCommands.Watch.class,
            StormStepCommands.Check.class,
            StormStepCommands.Report.class
        },
        footer = {
            "  escrow bench storm --stores 12 --cut-stores 4",
            "  escrow bench storm --stores 6 --link-mbit 3 --link-rtt-ms 600"
        })
final class StormCommand extends ScenarioCommand {
    @Option(
            names = "--stores",
            paramLabel = "N",
            defaultValue = "12",
            converter = Converters.StoreNumber.class,
            description = "The stores of the temporary chain. Default: ${DEFAULT-VALUE}.")
    private int storeCount;

    @Option(
            names = "--cut-stores",
            paramLabel = "N",
            converter = OptionTypes.PositiveCount.class,
            description = "The stores that are cut off. Default: a sixth of them.")
    private @Nullable Integer cutStoreCount;

    @Mixin
    private BacklogOption backlog;

    @Option(
            names = "--link-mbit",
            paramLabel = "MBIT_PER_S",
            defaultValue = "20",
            converter = OptionTypes.PositiveNumber.class,
            description = "The rate of their links. Default: ${DEFAULT-VALUE}.")
    private double linkRate;

    @Option(
            names = "--link-rtt-ms",
            paramLabel = "MS",
            defaultValue = "20",
            converter = OptionTypes.Count.class,
            description = "The round trip of their links. Default: ${DEFAULT-VALUE}.")
    private int linkRoundTripMs;

    @Option(names = "--cut-hub", description = "Cut off hub 3 too, and choose the stores from its region.")
    private boolean cutsHub;

    @Mixin
    private KillOption kill;

    @Mixin
    private TimeOptions time;

    @Option(
            names = "--results",
            paramLabel = "DIR",
            description = "Keep the result files and the CSV tables in this new directory.")
    private @Nullable Path resultDirectory;

    @Mixin
    private PeakTrafficOptions traffic;

    @Mixin
    private ChainSelection selection;

    static final class BacklogOption {
        @Option(
                names = "--backlog",
                paramLabel = "N",
                defaultValue = "720000",
                converter = OptionTypes.PositiveCount.class,
                description =
                        "The operations of each cut-off store. Default: ${DEFAULT-VALUE}, six hours at the peak rate.")
        int operationCount;
    }

    static final class KillOption {
        @Option(
                names = "--kill-after-s",
                paramLabel = "SECONDS",
                defaultValue = "3",
                converter = OptionTypes.Seconds.class,
                description = "When to kill a shard leader and a store leader; 0 for never. Default: ${DEFAULT-VALUE}.")
        Duration delay;
    }

    @Override
    Figures runScenario() throws IOException {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(selection.workDirectory);
                ProcessChain chain = selection.openChain(storeCount)) {
            StormFaults faults = new StormFaults(
                    cutStoreCount != null
                            ? cutStoreCount
                            : StoreGroups.ofChain(chain.getStoreCount())
                                    .affected()
                                    .size(),
                    new LinkShape(linkRoundTripMs, linkRate),
                    cutsHub,
                    kill.delay);
            TrafficSettings settings = traffic.createSettings(chain);
            IntFunction<SalesPlan> plan = StormSteps.planSales(
                    settings.planSales(time.warmup.plus(time.duration)),
                    faults.selectStores(chain),
                    backlog.operationCount);
            ResultFiles files = new ResultFiles(Objects.requireNonNullElse(resultDirectory, scratch.path()));
            return new StormScenario(backlog.operationCount, time.warmup, time.duration, faults)
                    .run(
                            chain,
                            new DistributedRun(
                                    chain,
                                    settings,
                                    settings.createStockedTraffic(OperationMix.CHECKOUT, plan),
                                    files,
                                    this::printProgress));
        }
    }
}
