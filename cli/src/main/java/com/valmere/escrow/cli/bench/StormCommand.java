package com.valmere.escrow.cli.bench;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import com.valmere.escrow.bench.scenario.StormFaults;
import com.valmere.escrow.bench.scenario.StormScenario;
import com.valmere.escrow.cli.Converters;
import com.valmere.escrow.cluster.proxy.LinkShape;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "storm",
        description =
                "Measures how long the hubs take to merge and archive the backlogs of stores that reconnect at once.",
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

    @Option(
            names = "--backlog",
            paramLabel = "N",
            defaultValue = "720000",
            converter = OptionTypes.PositiveCount.class,
            description =
                    "The operations of each cut-off store. Default: ${DEFAULT-VALUE}, six hours at the peak rate.")
    private int operationCount;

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

    @Option(
            names = "--kill-after-s",
            paramLabel = "SECONDS",
            defaultValue = "3",
            converter = OptionTypes.Seconds.class,
            description = "When to kill a shard leader and a store leader; 0 for never. Default: ${DEFAULT-VALUE}.")
    private Duration killDelay;

    @Option(
            names = "--duration-s",
            paramLabel = "SECONDS",
            defaultValue = "20",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long after the heal latency is measured. Default: ${DEFAULT-VALUE}.")
    private Duration duration;

    @Mixin
    private PeakTrafficOptions traffic;

    @Mixin
    private ChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (ProcessChain chain = selection.openChain(storeCount)) {
            StormFaults faults = new StormFaults(
                    cutStoreCount != null
                            ? cutStoreCount
                            : StoreGroups.ofChain(chain.getStoreCount())
                                    .affected()
                                    .size(),
                    new LinkShape(linkRoundTripMs, linkRate),
                    cutsHub,
                    killDelay);
            return new StormScenario(traffic.createSettings(chain), operationCount, duration, faults)
                    .run(chain, this::printProgress);
        }
    }
}
