package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.baseline.BaselineKind;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreScenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "store",
        description = "Measures one store at its real rate and saturated, beside the hardware's floor and any peers.",
        footer = {"  escrow bench store", "  escrow bench store --peers postgres,valkey --peer-bin /opt/peers/bin"})
final class StoreBenchCommand extends ScenarioCommand {
    /** The store gets a week of stock at this rate. */
    private static final double SATURATED_SALES_PER_SECOND = 60_000;

    @Option(
            names = "--rate",
            paramLabel = "SALES_PER_S",
            defaultValue = "33",
            converter = OptionTypes.PositiveNumber.class,
            description = "The open-loop rate. Default: ${DEFAULT-VALUE}.")
    private double salesPerSecond;

    @Mixin
    private TimeOptions time;

    @Option(
            names = "--burst-s",
            paramLabel = "SECONDS",
            converter = OptionTypes.PositiveSeconds.class,
            description = "Also saturate for this long before the open-loop rate is measured.")
    private Duration burstDuration = Duration.ZERO;

    @Option(
            names = "--peer-duration-s",
            paramLabel = "SECONDS",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long to measure the floor and the peers at the open-loop rate. Default: --duration-s.")
    private @Nullable Duration baselineDuration;

    @Option(
            names = "--tills",
            paramLabel = "N",
            defaultValue = "256",
            converter = OptionTypes.PositiveCount.class,
            description = "The tills that saturate the store. Default: ${DEFAULT-VALUE}.")
    private int tillCount;

    @Option(
            names = "--saturated-s",
            paramLabel = "SECONDS",
            defaultValue = "10",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long to measure saturation. Default: ${DEFAULT-VALUE}.")
    private Duration saturatedDuration;

    @Option(
            names = "--peers",
            paramLabel = "NAME",
            split = ",",
            description = "Also measure these, on three nodes each: ${COMPLETION-CANDIDATES}.")
    private List<BaselineKind> baselines = List.of();

    @Option(names = "--peer-bin", paramLabel = "DIR", description = "Where the peers' programs are. Default: the PATH.")
    private @Nullable Path baselineProgramDirectory;

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private ChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        baselines.forEach(baseline -> baseline.requireInstalled(baselineProgramDirectory));
        StoreScenario scenario = new StoreScenario(
                traffic.createSettings(1, SATURATED_SALES_PER_SECOND),
                salesPerSecond,
                tillCount,
                time.warmup,
                burstDuration,
                time.duration,
                Objects.requireNonNullElse(baselineDuration, time.duration),
                saturatedDuration,
                baselines,
                selection.workDirectory,
                baselineProgramDirectory);
        try (ProcessChain chain = selection.openChain(1)) {
            return scenario.run(chain, this::printProgress);
        }
    }
}
