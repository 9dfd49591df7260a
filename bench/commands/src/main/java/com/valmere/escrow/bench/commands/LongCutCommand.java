package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.LongCutScenario;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "long-cut",
        description = "Counts the false refusals in hours of demand at cut-off stores, beside a static even split.",
        footer = {"  escrow bench long-cut", "  escrow bench long-cut --hours 72 --store-rate 0.1"})
final class LongCutCommand extends ScenarioCommand {
    @Option(
            names = "--hours",
            paramLabel = "N",
            defaultValue = "6",
            converter = OptionTypes.PositiveCount.class,
            description = "The hours of demand that fall into the cut. Default: ${DEFAULT-VALUE}.")
    private int hourCount;

    @Option(
            names = "--store-rate",
            paramLabel = "SALES_PER_S",
            defaultValue = "0.33",
            converter = OptionTypes.PositiveNumber.class,
            description = "A store's mean demand. Default: ${DEFAULT-VALUE}, a hundredth of the peak rate.")
    private double storeSalesPerSecond;

    @Option(
            names = "--allocation-s",
            paramLabel = "SECONDS",
            defaultValue = "20",
            converter = OptionTypes.Seconds.class,
            description = "How long the hubs get to move slices before the cut. Default: ${DEFAULT-VALUE}.")
    private Duration allocationTime;

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private SizedChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (Chain chain = selection.openChain(traffic.getSeed())) {
            int storeCount = chain.getStoreCount();
            TrafficSettings settings = traffic.createSettings(storeCount, storeCount * storeSalesPerSecond);
            return new LongCutScenario(settings, Duration.ofHours(hourCount), allocationTime)
                    .run(chain, this::printProgress);
        }
    }
}
