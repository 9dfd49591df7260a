package com.valmere.escrow.cli.bench;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.FailoverScenario;
import com.valmere.escrow.bench.scenario.Figures;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description =
                "Measures the longest gap between sales when a store's leader is killed or paused, or its hub lost.",
        footer = "  escrow bench failover --rounds 10")
final class FailoverCommand extends ScenarioCommand {
    @Option(
            names = "--rate",
            paramLabel = "SALES_PER_S",
            defaultValue = "1000",
            converter = OptionTypes.PositiveNumber.class,
            description = "The open-loop rate, which sets the resolution of a gap. Default: ${DEFAULT-VALUE}.")
    private double salesPerSecond;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "5",
            converter = OptionTypes.PositiveCount.class,
            description = "How often each fault is injected. Default: ${DEFAULT-VALUE}.")
    private int roundCount;

    @Option(
            names = "--warmup-s",
            paramLabel = "SECONDS",
            defaultValue = "10",
            converter = OptionTypes.Seconds.class,
            description = "How long to sell before the first fault. Default: ${DEFAULT-VALUE}.")
    private Duration warmup;

    @Option(
            names = "--fault-s",
            paramLabel = "SECONDS",
            defaultValue = "5",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long each fault lasts. Default: ${DEFAULT-VALUE}.")
    private Duration faultDuration;

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private ChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (ProcessChain chain = selection.openChain(1)) {
            return new FailoverScenario(traffic.createSettings(1, salesPerSecond), roundCount, warmup, faultDuration)
                    .run(chain, this::printProgress);
        }
    }
}
