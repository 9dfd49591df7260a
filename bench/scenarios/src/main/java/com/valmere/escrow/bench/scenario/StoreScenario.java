package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.baseline.Baseline;
import com.valmere.escrow.bench.baseline.BaselineKind;
import com.valmere.escrow.bench.baseline.CommitFloor;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.load.Load;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One store at its real rate, and then saturated. The hardware's floor and each baseline are measured in the same way.
 *
 * @param settings its rate sizes the stock, and must cover the saturated phase
 * @param burstDuration how long to saturate between the warm-up and the real rate; may be zero
 * @param baselineDuration replaces {@code duration} for the floor and the baselines
 * @param workDirectory holds the files of the floor and of the baselines
 * @param baselineProgramDirectory holds the baselines' programs; if null, they are on the PATH
 */
public record StoreScenario(
        TrafficSettings settings,
        double salesPerSecond,
        int tillCount,
        Duration warmup,
        Duration burstDuration,
        Duration duration,
        Duration baselineDuration,
        Duration saturatedDuration,
        List<BaselineKind> baselines,
        Path workDirectory,
        @Nullable Path baselineProgramDirectory) {
    private static final List<Integer> STORES = List.of(1);

    /** Compiles the sale path within seconds, as hours of selling at the real rate would. */
    private static final double WARMUP_SALES_PER_SECOND = 2_000;

    /** The part of each phase that is not measured, as a fraction of the warm-up. */
    private static final int WARMUP_TO_LEAD_IN = 3;

    private record Phases(Measurements realRate, Measurements saturated) {}

    public Figures run(ProcessChain chain, Consumer<String> progress) throws IOException {
        Traffic traffic = settings.createStockedTraffic(OperationMix.CHECKOUT, _ -> planSales());
        Figures figures = new Figures("store", settings.seed(), STORES.size());
        CheckedRun run = CheckedRun.importAndStart(chain, traffic, progress);
        ProcessCosts costs =
                new ProcessCosts(chain.findProcesses(NodeId.ofStore(1, 1).getGroupMembers()));
        Phases own = measurePhases(
                chain,
                (pacing, window) -> run.startLoad(STORES, pacing, window, true),
                costs,
                duration,
                "",
                figures,
                progress);
        LoadResult total = run.awaitLoads();
        long saleCount = total.measurements().getCount(Latency.SALE);
        figures.putPercentage("borrow_pct", total.measurements().getCount(Latency.SALE_WITH_BORROW), saleCount);
        PeakScenario.putFalseRefusals(figures, "", total.measurements(), run.countFalseRefusals(total));
        run.checkHubs(figures);
        figures.putCount("checked_operations", total.acknowledgements().countOperations());

        progress.accept("Measuring the floor: two round trips and an fsync on two of three files.");
        Measurements floor =
                CommitFloor.measureLatencies(workDirectory, salesPerSecond, baselineDuration, settings.seed());
        figures.putDecimal("floor_p50_ms", floor.getPercentileMs(Latency.SALE, 50));
        figures.putDecimal("floor_p99_ms", floor.getPercentileMs(Latency.SALE, 99));
        figures.putDecimal(
                "p99_to_floor",
                own.realRate().getPercentileMs(Latency.SALE, 99) / floor.getPercentileMs(Latency.SALE, 99));

        long bestBaselineRate = 0;
        for (BaselineKind kind : baselines) {
            Measurements saturated = measureBaseline(chain, kind, traffic.withOpeningInventory(), figures, progress)
                    .saturated();
            bestBaselineRate = Math.max(bestBaselineRate, saturated.getSalesPerSecond(saturatedDuration));
        }
        if (bestBaselineRate > 0) {
            figures.putDecimal(
                    "saturated_to_best_peer",
                    (double) own.saturated().getSalesPerSecond(saturatedDuration) / bestBaselineRate);
        }
        return figures;
    }

    /** The saturated rate is unknown. It is doubled, because empty shelves would shrink the baskets and so raise it. */
    private SalesPlan planSales() {
        Duration leadIn = warmup.dividedBy(WARMUP_TO_LEAD_IN);
        return SalesPlan.ofRate(WARMUP_SALES_PER_SECOND, warmup)
                .plus(SalesPlan.ofRate(salesPerSecond, leadIn.plus(duration)))
                .plus(SalesPlan.ofRate(
                        2 * settings.salesPerSecond(),
                        leadIn.plus(saturatedDuration).plus(burstDuration)));
    }

    private Phases measureBaseline(
            ProcessChain chain, BaselineKind kind, Traffic traffic, Figures figures, Consumer<String> progress)
            throws IOException {
        progress.accept("Starting " + kind + ".");
        try (Baseline baseline = kind.startBaseline(workDirectory, baselineProgramDirectory, traffic)) {
            List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
            BiFunction<Pacing, Window, CompletableFuture<LoadResult>> loadStarter = (pacing, window) -> {
                Load load = new Load(traffic.forLoad(loads.size()), STORES, pacing, window, true);
                loads.add(load.start(chain.getClients(), baseline.getEndpoints()));
                return loads.getLast();
            };
            Phases phases = measurePhases(
                    chain,
                    loadStarter,
                    new ProcessCosts(baseline.getProcesses()),
                    baselineDuration,
                    kind + "_",
                    figures,
                    progress);
            LoadResult total = LoadResult.merge(loads.stream().map(chain::await).toList());
            progress.accept("Checking the three nodes of " + kind + ".");
            baseline.checkNodes(total.acknowledgements(), total.errors());
            figures.getErrors().addAll(total.errors());
            return phases;
        }
    }

    private Phases measurePhases(
            ProcessChain chain,
            BiFunction<Pacing, Window, CompletableFuture<LoadResult>> loadStarter,
            ProcessCosts costs,
            Duration realRateDuration,
            String prefix,
            Figures figures,
            Consumer<String> progress) {
        Duration leadIn = warmup.dividedBy(WARMUP_TO_LEAD_IN);
        progress.accept("Warming up, then selling at %.0f sales/s.".formatted(salesPerSecond));
        chain.await(loadStarter.apply(
                new Pacing.OpenLoop(_ -> WARMUP_SALES_PER_SECOND),
                CheckedRun.createWindow(chain, warmup, Duration.ZERO)));

        if (burstDuration.isPositive()) {
            chain.await(loadStarter.apply(
                    Pacing.ofSaturation(tillCount), CheckedRun.createWindow(chain, burstDuration, Duration.ZERO)));
        }
        Window window = CheckedRun.createWindow(chain, leadIn, realRateDuration);
        CompletableFuture<LoadResult> load = loadStarter.apply(new Pacing.OpenLoop(_ -> salesPerSecond), window);
        Duration cpuTime = measureCpuTime(chain, costs, window);
        Measurements realRate = chain.await(load).measurements();
        putPhaseFigures(figures, prefix, realRate, cpuTime, costs);

        progress.accept("Saturating with " + tillCount + " tills.");
        window = CheckedRun.createWindow(chain, leadIn, saturatedDuration);
        load = loadStarter.apply(Pacing.ofSaturation(tillCount), window);
        cpuTime = measureCpuTime(chain, costs, window);
        Measurements saturated = chain.await(load).measurements();
        figures.putCount(prefix + "saturated_sales_per_s", saturated.getSalesPerSecond(saturatedDuration));
        putPhaseFigures(figures, prefix + "saturated_", saturated, cpuTime, costs);
        return new Phases(realRate, saturated);
    }

    private static Duration measureCpuTime(ProcessChain chain, ProcessCosts costs, Window window) {
        chain.sleepUntil(window.measuredFromNs());
        Duration initialCpuTime = costs.readTotalCpuTime();
        chain.sleepUntil(window.endNs());
        return costs.readTotalCpuTime().minus(initialCpuTime);
    }

    private static void putPhaseFigures(
            Figures figures, String prefix, Measurements measurements, Duration cpuTime, ProcessCosts costs) {
        long saleCount = Math.max(1, measurements.getCount(Counter.SALES_ANSWERED_IN_WINDOW));
        figures.putDecimal(prefix + "p50_ms", measurements.getPercentileMs(Latency.SALE, 50));
        figures.putDecimal(prefix + "p99_ms", measurements.getPercentileMs(Latency.SALE, 99));
        figures.putDecimal(prefix + "p999_ms", measurements.getPercentileMs(Latency.SALE, 99.9));
        figures.putDecimal(prefix + "max_ms", measurements.getPercentileMs(Latency.SALE, 100));
        figures.putDecimal(prefix + "covered_p99_ms", measurements.getPercentileMs(Latency.SALE_WITHOUT_BORROW, 99));
        figures.putDecimal(prefix + "covered_max_ms", measurements.getPercentileMs(Latency.SALE_WITHOUT_BORROW, 100));
        figures.putCount(prefix + "borrowing_sales", measurements.getCount(Latency.SALE_WITH_BORROW));
        figures.putDecimal(prefix + "cpu_ms_per_sale", cpuTime.toNanos() / 1e6 / saleCount);
        figures.putDecimal(prefix + "pss_mib", costs.readMaxPssMib());
    }
}
