package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.baskets.BasketsScenario;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.traffic.BasketGenerator;
import com.valmere.escrow.traffic.BasketHistory;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "baskets",
        description =
                "Replays two trading days from realistic shelves, with half of the stores cut off for one. Counts the"
                        + " baskets that are refused or wait for a borrow, beside a static even split.",
        footer = {
            "  escrow bench baskets",
            "  escrow bench baskets --simulated --stores 30 --baskets baskets.csv.gz --wrong-records",
            "  escrow bench baskets --simulated --stores 30 --stock unlocated --cut-day 2 --day-s 600"
        })
final class BasketsCommand extends ScenarioCommand {
    @Option(
            names = "--baskets",
            paramLabel = "FILE",
            description = TrafficOptions.BASKETS_DESCRIPTION
                    + " Default: generated baskets with the statistics of real ones.")
    private @Nullable String basketsFile;

    @Option(
            names = "--stock",
            paramLabel = "SOURCE",
            defaultValue = "delivered",
            description =
                    "How the stock is booked: delivered to each store, imported for each store, or unlocated, which"
                            + " imports chain-wide totals. Default: ${DEFAULT-VALUE}.")
    private BasketsScenario.StockSource stockSource;

    @Option(names = "--wrong-records", description = "Make 60%% of the stock records differ from the shelves.")
    private boolean hasWrongRecords;

    @Option(names = "--goods-in-hand", description = "Send every sale with goods_in_hand.")
    private boolean hasGoodsInHand;

    @Option(
            names = "--staple-run",
            description = "Precede the cut with an hour of five times the demand for 50 staples.")
    private boolean hasStapleRun;

    @Option(
            names = "--days",
            paramLabel = "1|2",
            defaultValue = "2",
            converter = OptionTypes.Day.class,
            description = "The days to replay. The shelves are the same. Default: ${DEFAULT-VALUE}.")
    private int dayCount;

    @Option(
            names = "--cut-day",
            paramLabel = "1|2",
            defaultValue = "1",
            converter = OptionTypes.Day.class,
            description = "The day of the cut. Default: ${DEFAULT-VALUE}.")
    private int cutDay;

    @Option(
            names = "--day-s",
            paramLabel = "SECONDS",
            defaultValue = "60",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long the replay of a day takes; 43200 is real time. Default: ${DEFAULT-VALUE}.")
    private Duration dayDuration;

    @Option(
            names = "--allocation-s",
            paramLabel = "SECONDS",
            defaultValue = "10",
            converter = OptionTypes.Seconds.class,
            description = "How long the hubs get to move slices before each day. Default: ${DEFAULT-VALUE}.")
    private Duration allocationTime;

    @Mixin
    private SeedOption seedOption;

    @Mixin
    private SizedChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        if (cutDay > dayCount) {
            throw new CommandException("--cut-day " + cutDay + " exceeds --days " + dayCount);
        }
        long seed = seedOption.seed;
        BasketHistory history =
                basketsFile == null ? BasketGenerator.generateHistory(seed) : TrafficSettings.readBaskets(basketsFile);
        BasketsScenario.Schedule schedule =
                new BasketsScenario.Schedule(dayCount, cutDay, dayDuration, allocationTime, hasStapleRun);
        try (Chain chain = selection.openChain(seed)) {
            return new BasketsScenario(seed, history, stockSource, hasWrongRecords, hasGoodsInHand, schedule)
                    .run(chain, this::printProgress);
        }
    }
}
