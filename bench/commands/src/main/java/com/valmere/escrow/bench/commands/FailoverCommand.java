package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.failover.FailoverScenario;
import com.valmere.escrow.bench.failover.Fault;
import com.valmere.escrow.bench.scenario.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description = "Measures waits and false refusals while a store's leader, a hub node or a hub fails or is slow.",
        footer = {
            "  escrow bench failover --faults kill,hub_cut --rounds 5",
            "  escrow bench failover --simulated --items 2000"
        })
final class FailoverCommand extends ScenarioCommand {
    @Option(
            names = "--rate",
            paramLabel = "SALES_PER_S",
            defaultValue = "200",
            converter = OptionTypes.PositiveNumber.class,
            description =
                    "The open-loop rate of the whole chain, which sets the resolution of a gap. Default: ${DEFAULT-VALUE}.")
    private double salesPerSecond;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "1",
            converter = OptionTypes.PositiveCount.class,
            description = "How often each fault is injected. Default: ${DEFAULT-VALUE}.")
    private int roundCount;

    @Option(
            names = "--warmup-s",
            paramLabel = "SECONDS",
            defaultValue = "20",
            converter = OptionTypes.Seconds.class,
            description = "How long to sell before the first fault. Default: ${DEFAULT-VALUE}.")
    private Duration warmup;

    @Option(
            names = "--fault-s",
            paramLabel = "SECONDS",
            defaultValue = "10",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long each fault lasts. Default: ${DEFAULT-VALUE}.")
    private Duration faultDuration;

    @Option(
            names = "--recovery-s",
            paramLabel = "SECONDS",
            defaultValue = "20",
            converter = OptionTypes.Seconds.class,
            description = "The time between two faults. Default: ${DEFAULT-VALUE}.")
    private Duration recoveryTime;

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Any of: ${COMPLETION-CANDIDATES}. Default: all that the chain supports.")
    private List<Fault> faults = new ArrayList<>();

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_TIME",
            converter = OptionTypes.UnixTime.class,
            description =
                    "For a chain on other machines: you inject the --faults yourself, in order, and the first at this time.")
    private @Nullable Long startTimeNs;

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private SizedChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (Chain chain = selection.openReplicatedChain(traffic.getSeed())) {
            return new FailoverScenario(
                            traffic.createSettings(chain.getStoreCount(), salesPerSecond),
                            faults,
                            roundCount,
                            warmup,
                            faultDuration,
                            recoveryTime,
                            startTimeNs)
                    .run(chain, this::printProgress);
        }
    }
}
