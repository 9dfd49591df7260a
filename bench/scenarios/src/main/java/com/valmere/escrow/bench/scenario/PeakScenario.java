package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.check.StockEvents.FalseRefusals;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Every store sells at its share of the chain's rate.
 *
 * @param cutStores the stores that are cut off for the middle third of each measured window
 */
public record PeakScenario(
        TrafficSettings settings, Duration warmup, Duration duration, Prefetch prefetch, List<Integer> cutStores) {
    private static final Duration SECOND_WARMUP = Duration.ofSeconds(2);

    public enum Prefetch {
        ON,
        OFF,
        /** One window with prefetches, then one without, whose keys start with {@code no_prefetch_}. */
        BOTH
    }

    public Figures run(Chain chain, Consumer<String> progress) throws IOException {
        Duration secondWindow = prefetch == Prefetch.BOTH ? SECOND_WARMUP.plus(duration) : Duration.ZERO;
        Traffic traffic = settings.createStockedTraffic(
                OperationMix.ALL, warmup.plus(duration).plus(secondWindow));
        Figures figures = new Figures("peak", settings.seed(), chain.getStoreCount());
        CheckedRun run = CheckedRun.importAndStart(chain, traffic, progress);

        progress.accept("Selling at %.0f sales/s.".formatted(settings.salesPerSecond()));
        LoadResult first = runWindow(chain, run, traffic, warmup, prefetch != Prefetch.OFF);
        putLoadFigures(figures, "", first.measurements(), run.countFalseRefusals(first), duration);
        if (prefetch == Prefetch.BOTH) {
            progress.accept("Selling without prefetches.");
            LoadResult second = runWindow(chain, run, traffic, SECOND_WARMUP, false);
            putLoadFigures(figures, "no_prefetch_", second.measurements(), run.countFalseRefusals(second), duration);
        }
        figures.putCount("merge_ms", run.checkHubs(figures).toMillis());
        figures.putCount(
                "checked_operations", run.awaitLoads().acknowledgements().countOperations());
        return figures;
    }

    public static void putLoadFigures(
            Figures figures, String prefix, Measurements measurements, FalseRefusals falseRefusals, Duration duration) {
        long saleCount = measurements.getCount(Latency.SALE);
        figures.putCount(prefix + "sales_per_s", measurements.getSalesPerSecond(duration));
        figures.putDecimal(prefix + "p50_ms", measurements.getPercentileMs(Latency.SALE, 50));
        figures.putDecimal(prefix + "p99_ms", measurements.getPercentileMs(Latency.SALE, 99));
        figures.putDecimal(prefix + "p999_ms", measurements.getPercentileMs(Latency.SALE, 99.9));
        figures.putDecimal(prefix + "max_ms", measurements.getPercentileMs(Latency.SALE, 100));
        figures.putPercentage(prefix + "borrow_pct", measurements.getCount(Latency.SALE_WITH_BORROW), saleCount);
        figures.putDecimal(prefix + "borrow_p50_ms", measurements.getPercentileMs(Latency.SALE_WITH_BORROW, 50));
        figures.putPercentage(prefix + "refusal_pct", measurements.getCount(Counter.REFUSED_SALES), saleCount);
        putFalseRefusals(figures, prefix, measurements, falseRefusals);
        figures.putCount(prefix + "partitioned_sales", measurements.getCount(Latency.SALE_WHILE_PARTITIONED));
        figures.putDecimal(
                prefix + "partitioned_p99_ms", measurements.getPercentileMs(Latency.SALE_WHILE_PARTITIONED, 99));
        figures.putDecimal(prefix + "recovery_p99_ms", measurements.getPercentileMs(Latency.SALE_IN_RECOVERY, 99));
    }

    public static void putFalseRefusals(
            Figures figures, String prefix, Measurements measurements, FalseRefusals falseRefusals) {
        figures.putPercentage(
                prefix + "false_refusal_pct",
                falseRefusals.saleCount() + measurements.getCount(Counter.FALSE_BALANCE_REFUSALS),
                measurements.getCount(Latency.SALE));
        figures.putPercentage(
                prefix + "exhausted_points_pct",
                measurements.getCount(Counter.EXHAUSTED_POINTS_REFUSALS),
                measurements.getCount(Latency.SALE));
    }

    private LoadResult runWindow(Chain chain, CheckedRun run, Traffic traffic, Duration warmup, boolean prefetches) {
        Window window = CheckedRun.createWindow(chain, warmup, duration);
        CompletableFuture<LoadResult> load =
                run.startLoad(CheckedRun.listStores(chain), Pacing.ofTraffic(traffic), window, prefetches);
        if (!cutStores.isEmpty()) {
            chain.sleepUntil(window.measuredFromNs() + duration.toNanos() / 3);
            chain.setCut(cutStores, true);
            chain.sleepUntil(window.endNs() - duration.toNanos() / 3);
            chain.setCut(cutStores, false);
        }
        return chain.await(load);
    }
}
