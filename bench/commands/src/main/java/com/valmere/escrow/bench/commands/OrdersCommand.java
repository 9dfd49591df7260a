package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.OrdersScenario;
import com.valmere.escrow.protocol.Limits;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "orders",
        description = "Sends orders through a hub's relay, and picks up or cancels each a second later.",
        footer = {"  escrow bench orders", "  escrow bench orders --stores 2 --rate 100"})
final class OrdersCommand extends ScenarioCommand {
    @Option(
            names = "--rate",
            paramLabel = "N",
            defaultValue = "500",
            converter = OptionTypes.PositiveCount.class,
            description = "New orders a second, over all stores. Default: ${DEFAULT-VALUE}.")
    private int ordersPerSecond;

    @Option(
            names = "--lines",
            paramLabel = "N",
            defaultValue = "60",
            converter = OptionTypes.PositiveCount.class,
            description = "The lines of each order. Default: ${DEFAULT-VALUE}.")
    private int lineCount;

    @Mixin
    private TimeOptions times;

    @Mixin
    private SeedOption seedOption;

    @Mixin
    private SizedChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        if (lineCount > Limits.MAX_LINE_COUNT) {
            throw new CommandException("--lines must be at most " + Limits.MAX_LINE_COUNT + ", got " + lineCount);
        }
        try (Chain chain = selection.openReplicatedChain(seedOption.seed)) {
            return new OrdersScenario(seedOption.seed, ordersPerSecond, lineCount, times.warmup, times.duration)
                    .run(chain, this::printProgress);
        }
    }
}
