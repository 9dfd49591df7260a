package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.traffic.Members;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape generated traffic. */
final class TrafficOptions {
    static final String BASKETS_DESCRIPTION =
            "Replay these baskets, one a row: comma-separated item names, or the columns store,account,lines with sku:quantity pairs. A .gz file is decompressed.";

    @Option(
            names = "--items",
            paramLabel = "N",
            defaultValue = "400000",
            converter = OptionTypes.ItemCount.class,
            description = "The size of the catalog. Default: ${DEFAULT-VALUE}.")
    private int itemCount;

    @Option(
            names = "--accounts",
            paramLabel = "N",
            converter = OptionTypes.Count.class,
            description = "The loyalty accounts. Default: " + Members.ACCOUNTS_PER_STORE + " for each store.")
    private @Nullable Integer accountCount;

    @Option(names = "--baskets", paramLabel = "FILE", description = BASKETS_DESCRIPTION + " They replace the catalog.")
    private @Nullable String basketsFile;

    @Option(
            names = "--stock",
            paramLabel = "shelves|plentiful",
            defaultValue = "shelves",
            description =
                    "Realistic shelves and points balances, or a week of chain-wide stock and large balances, as in version 0.1. Keep to one on a chain. Default: ${DEFAULT-VALUE}.")
    private TrafficSettings.Stocking stocking;

    @Mixin
    private SeedOption seedOption;

    long getSeed() {
        return seedOption.seed;
    }

    TrafficSettings createSettings(int storeCount, double salesPerSecond) {
        return new TrafficSettings(
                seedOption.seed,
                storeCount,
                salesPerSecond,
                itemCount,
                Objects.requireNonNullElse(accountCount, storeCount * Members.ACCOUNTS_PER_STORE),
                basketsFile,
                stocking);
    }
}
