package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.emulation.Drivers;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.HubScenario;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.cli.Converters;
import com.valmere.escrow.localcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "hub",
        description = "Loads real hubs with emulated stores, at the peak rate and in storms.",
        footer = {
            "  escrow bench hub --stores 1800 --shards 1 --load-divisor 8",
            "  escrow bench hub --dir chain --stores 18000 --driver 1 --drivers 6"
        })
final class HubBenchCommand extends ScenarioCommand {
    private static final int DEFAULT_STORE_COUNT = 60;
    private static final Duration DEFAULT_KILL_DELAY = Duration.ofSeconds(2);

    @Option(
            names = "--stores",
            paramLabel = "N",
            converter = Converters.StoreNumber.class,
            description =
                    "The emulated stores. Default: those of the chain in --dir, of which only the hubs may run, or "
                            + DEFAULT_STORE_COUNT + ".")
    private @Nullable Integer storeCount;

    @Option(
            names = "--load-divisor",
            paramLabel = "N",
            defaultValue = "1",
            converter = OptionTypes.PositiveCount.class,
            description =
                    "Divides the rate, backlog, items and accounts: with --shards 1, the load of one shard of N. Default: ${DEFAULT-VALUE}.")
    private int loadDivisor;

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

    @Option(
            names = "--kill-after-s",
            paramLabel = "SECONDS",
            converter = OptionTypes.Seconds.class,
            description =
                    "When to kill shard 1's leader after each heal, on a local cluster; 0 kills nothing. Default: 2 there.")
    private @Nullable Duration killDelay;

    @Option(
            names = "--heal-period-s",
            paramLabel = "SECONDS",
            defaultValue = "0",
            converter = OptionTypes.Seconds.class,
            description = "Heal at a multiple of this in Unix time, and print when, so that you can schedule a fault.")
    private Duration healPeriod;

    @Option(
            names = "--fetch-import",
            description =
                    "Every store also fetches the allowances of all imported accounts, not only their later changes.")
    private boolean fetchesImport;

    @Option(
            names = "--import-at-peak",
            description =
                    "After the peak, and still at its rate, run the imports and the deliveries of 'bench import'.")
    private boolean importsAtPeak;

    @Option(
            names = "--reads",
            paramLabel = "N",
            defaultValue = "0",
            converter = OptionTypes.Count.class,
            description =
                    "After the peak, and in the storms, send hub 1 this many availability reads a second. Default: ${DEFAULT-VALUE}.")
    private int readsPerSecond;

    @Option(
            names = "--statements",
            paramLabel = "N",
            defaultValue = "0",
            converter = OptionTypes.Count.class,
            description =
                    "After the storms, read this many members' statements a second from hub 1. Default: ${DEFAULT-VALUE}.")
    private int statementsPerSecond;

    @Option(
            names = "--drivers",
            paramLabel = "N",
            defaultValue = "1",
            converter = OptionTypes.PositiveCount.class,
            description =
                    "The processes that share the stores. Start each with the same options and --seed. Default: ${DEFAULT-VALUE}.")
    private int driverCount;

    @Option(
            names = "--driver",
            paramLabel = "N",
            defaultValue = "1",
            converter = OptionTypes.PositiveCount.class,
            description = "Which of them this is. Default: ${DEFAULT-VALUE}.")
    private int driverNumber;

    @Mixin
    private ChainSelection selection;

    @Mixin
    private TimeOptions time;

    @Mixin
    private PeakTrafficOptions traffic;

    @Override
    Figures runScenario() throws IOException {
        Drivers drivers = new Drivers(driverNumber, driverCount);
        if (driverCount > 1 && selection.directory == null) {
            throw new CommandException("--drivers needs --dir");
        }
        if (statementsPerSecond > 0 && importsAtPeak) {
            throw new CommandException("--statements and --import-at-peak exclude each other");
        }
        HubScenario.Storms storms = new HubScenario.Storms(
                Math.min(stormCount, HubScenario.MAX_STORM_COUNT), backlogSaleCount, getKillDelay(), healPeriod);
        try (ProcessChain chain = selection.openHubs()) {
            int defaultStoreCount = selection.directory == null ? DEFAULT_STORE_COUNT : chain.getStoreCount();
            TrafficSettings settings =
                    traffic.createSettings(Objects.requireNonNullElse(storeCount, defaultStoreCount));
            return new HubScenario(
                            settings,
                            loadDivisor,
                            fetchesImport,
                            importsAtPeak,
                            readsPerSecond,
                            statementsPerSecond,
                            time.warmup,
                            time.duration,
                            storms)
                    .run(chain, drivers, this::printProgress);
        }
    }

    private Duration getKillDelay() {
        if (selection.directory == null || LocalCluster.isLocalCluster(selection.directory)) {
            return Objects.requireNonNullElse(killDelay, DEFAULT_KILL_DELAY);
        }
        if (killDelay != null && killDelay.isPositive()) {
            throw new CommandException(
                    "--kill-after-s needs a local cluster; elsewhere, schedule the kill with --heal-period-s");
        }
        return Duration.ZERO;
    }
}
