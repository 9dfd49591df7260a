package com.valmere.escrow.cli.bench;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.HubScenario;
import com.valmere.escrow.cluster.config.DeploymentDirectory;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "hub",
        description = "Loads real hubs with emulated stores, at the peak rate and in storms.",
        footer = "  escrow bench hub --dir chain --storms 3")
final class HubBenchCommand extends ScenarioCommand {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            required = true,
            description = "A new chain of which only the hubs run. Its stores are unusable afterwards.")
    private Path directory;

    @Option(
            names = "--storms",
            paramLabel = "N",
            defaultValue = "1",
            converter = OptionTypes.Count.class,
            description = "How many sixths of the stores reconnect, one after another. Default: ${DEFAULT-VALUE}.")
    private int stormCount;

    @Option(
            names = "--backlog",
            paramLabel = "SALES",
            defaultValue = "720000",
            converter = OptionTypes.PositiveCount.class,
            description = "The backlog of each of those stores. Default: ${DEFAULT-VALUE}.")
    private int backlogSaleCount;

    @Mixin
    private TimeOptions time;

    @Mixin
    private PeakTrafficOptions traffic;

    @Override
    Figures runScenario() throws IOException {
        try (Chain chain = new ProcessChain(directory, ChainSelection.DEFAULT_THREAD_COUNT)) {
            return new HubScenario(
                            traffic.createSettings(chain),
                            time.warmup,
                            time.duration,
                            Math.min(stormCount, HubScenario.MAX_STORM_COUNT),
                            backlogSaleCount)
                    .run(chain, new DeploymentDirectory(directory), this::printProgress);
        }
    }
}
