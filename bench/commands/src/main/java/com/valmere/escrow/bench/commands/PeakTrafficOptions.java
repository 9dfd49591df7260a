package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The traffic of a whole chain, by default at the peak rate. */
final class PeakTrafficOptions {
    /** 1,800 stores make 60,000 sales a second. */
    private static final double SALES_PER_SECOND_PER_STORE = 60_000.0 / 1_800;

    @Option(
            names = "--rate",
            paramLabel = "SALES_PER_S",
            converter = OptionTypes.PositiveNumber.class,
            description = "The rate of the whole chain. Default: 33.3 for each store.")
    private @Nullable Double salesPerSecond;

    @Mixin
    private TrafficOptions traffic;

    long getSeed() {
        return traffic.getSeed();
    }

    TrafficSettings createSettings(Chain chain) {
        return createSettings(chain.getStoreCount());
    }

    TrafficSettings createSettings(int storeCount) {
        return traffic.createSettings(
                storeCount, Objects.requireNonNullElse(salesPerSecond, storeCount * SALES_PER_SECOND_PER_STORE));
    }
}
