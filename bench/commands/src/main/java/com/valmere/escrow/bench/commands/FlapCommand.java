package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.FlapScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "flap",
        description = {
            "Sells at the peak rate while the links of some stores go down and up every 1 to 7 s.",
            "The subcommands do the same on many machines, whose links you cut."
        },
        subcommands = {
            FlapStepCommands.Prepare.class,
            FlapStepCommands.Load.class,
            FlapStepCommands.Check.class,
            FlapStepCommands.Report.class
        },
        footer = "  escrow bench flap --stores 12 --duration-s 600")
final class FlapCommand extends ScenarioCommand {
    @Mixin
    private TimeOptions time;

    @Mixin
    private PeakTrafficOptions traffic;

    @Mixin
    private SizedChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (Chain chain = selection.openChain(traffic.getSeed())) {
            return new FlapScenario(traffic.createSettings(chain), time.warmup, time.duration)
                    .run(chain, this::printProgress);
        }
    }
}
