package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.PeakScenario;
import com.valmere.escrow.cli.Converters;
import java.io.IOException;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "peak",
        description = {
            "Measures a whole chain at the peak rate, with every kind of operation.",
            "The subcommands do the same with load generators on many machines."
        },
        subcommands = {PeakSteps.Prepare.class, PeakSteps.Load.class, PeakSteps.Check.class, PeakSteps.Report.class},
        footer = {
            "  escrow bench peak --stores 12",
            "  escrow bench peak --stores 3 --baskets baskets.csv --cut 1,2 --prefetch on"
        })
final class PeakCommand extends ScenarioCommand {
    @Option(
            names = "--stores",
            paramLabel = "N",
            defaultValue = "18",
            converter = Converters.StoreNumber.class,
            description = "The stores of the temporary chain. Default: ${DEFAULT-VALUE}.")
    private int storeCount;

    @Mixin
    private TimeOptions time;

    @Option(
            names = "--prefetch",
            paramLabel = "on|off|both",
            defaultValue = "both",
            description = "Whether tills announce redemptions. Default: both, one window after the other.")
    private PeakScenario.Prefetch prefetch;

    @Option(
            names = "--cut",
            paramLabel = "LIST",
            description = "Cut these stores off, such as 1,4-9, for the middle third of each window.")
    private Converters.StoreList cutStores = new Converters.StoreList(Set.of());

    @Mixin
    private PeakTrafficOptions traffic;

    @Mixin
    private ChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (Chain chain = selection.openChain(storeCount)) {
            return new PeakScenario(
                            traffic.createSettings(chain),
                            time.warmup,
                            time.duration,
                            prefetch,
                            requireStores(chain, cutStores))
                    .run(chain, this::printProgress);
        }
    }
}
