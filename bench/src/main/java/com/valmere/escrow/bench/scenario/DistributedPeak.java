package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.bench.check.StockEvents.FalseRefusals;
import com.valmere.escrow.bench.load.Load;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.ResultFiles.GeneratorResult;
import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@link PeakScenario} in three steps, so that load generators on many machines can each take some stores. */
public final class DistributedPeak {
    private final ResultFiles files;
    private final Consumer<String> progress;

    public DistributedPeak(Path resultDirectory, Consumer<String> progress) {
        this.files = new ResultFiles(resultDirectory);
        this.progress = progress;
    }

    /** Imports the catalog and the accounts if {@code imports}, and saves the ledger's totals before the load. */
    public Figures prepareChain(Chain chain, TrafficSettings settings, boolean imports) throws IOException {
        Traffic traffic = settings.createTraffic(OperationMix.ALL);
        Figures figures = new Figures("peak-prepare", settings.seed(), settings.storeCount());
        long startNs = chain.getTimeNs();
        if (imports) {
            ChainImport.importTraffic(chain, traffic, progress);
        }
        figures.putDecimal("import_s", (chain.getTimeNs() - startNs) / 1e9);
        files.writeInitialTotals(ItemTotals.readLedger(chain, traffic.getProducts()));
        return figures;
    }

    /** Sends {@code operationCount} operations to each of {@code stores}, as fast as they take them. No hub is asked. */
    public Figures sellBacklog(Chain chain, TrafficSettings settings, List<Integer> stores, long operationCount)
            throws IOException {
        Traffic traffic = settings.createTraffic(OperationMix.CHECKOUT);
        Pacing pacing = new Pacing.ClosedLoop(StormScenario.TILL_COUNT, _ -> operationCount);
        Window window = CheckedRun.createWindow(chain, Duration.ZERO, StormScenario.MAX_BACKLOG_TIME);
        LoadResult result = chain.await(new Load(traffic, stores, pacing, window, false).start(chain));

        Figures figures = new Figures("peak-backlog", settings.seed(), stores.size());
        figures.putCount("accepted_operations", result.acknowledgements().countOperations());
        figures.getErrors().addAll(result.errors());
        return figures;
    }

    /** Sells at {@code stores}, checks the histories of the first few at the three hubs, and saves the result. */
    public Figures runGenerator(
            Chain chain,
            TrafficSettings settings,
            List<Integer> stores,
            Window window,
            boolean prefetches,
            int scannedStoreCount)
            throws IOException {
        Traffic traffic = settings.createTraffic(OperationMix.ALL);
        long nowNs = chain.getTimeNs();
        if (nowNs > window.measuredFromNs()) {
            throw new CommandException("the warm-up has ended before this generator was ready; choose a later start");
        }
        // A late generator shortens its warm-up, so that it need not send a burst to catch up.
        Window ownWindow = new Window(Math.max(nowNs, window.startNs()), window.measuredFromNs(), window.endNs());
        progress.accept(
                "Selling at %d stores in %.1f s.".formatted(stores.size(), (ownWindow.startNs() - nowNs) / 1e9));
        LoadResult result =
                chain.await(new Load(traffic, stores, Pacing.ofTraffic(traffic), ownWindow, prefetches).start(chain));

        progress.accept("Checking " + result.acknowledgements().countOperations() + " operations at the three hubs.");
        // The measurements are saved first, so that they outlast a check that fails or is stopped.
        files.writeGeneratorResult(new GeneratorResult(settings, window, stores, null, result));
        HubCheck check = new HubCheck(chain, result.acknowledgements(), result.errors());
        long mergeMs = check.waitUntilMerged().toMillis();
        check.checkHistories(stores.stream().skip(scannedStoreCount).collect(Collectors.toSet()));
        files.writeGeneratorResult(new GeneratorResult(settings, window, stores, mergeMs, result));

        Figures figures = new Figures("peak-load", settings.seed(), stores.size());
        figures.putCount("sales_per_s", result.measurements().getSalesPerSecond(window.toMeasuredDuration()));
        figures.putDecimal("p50_ms", result.measurements().getPercentileMs(Latency.SALE, 50));
        figures.putDecimal("p99_ms", result.measurements().getPercentileMs(Latency.SALE, 99));
        figures.getErrors().addAll(result.errors());
        return figures;
    }

    /** Merges the saved results. Given the chain, also checks the ledger's totals and runs an audit. */
    public Figures mergeResults(@Nullable Chain chain) throws IOException {
        List<GeneratorResult> generators = files.readGeneratorResults();
        GeneratorResult first = generators.getFirst();
        Figures figures = new Figures("peak", first.settings().seed(), countStores(generators));
        LoadResult total = LoadResult.merge(
                generators.stream().map(GeneratorResult::result).toList());
        List<Product> products =
                first.settings().createTraffic(OperationMix.ALL).getProducts();
        ItemTotals initialTotals = files.readInitialTotals();
        if (initialTotals.balances().length != products.size()) {
            throw new CommandException("'peak prepare' and 'peak load' were given different catalogs");
        }

        FalseRefusals falseRefusals = total.stockEvents().countFalseRefusals(initialTotals, products);
        Duration duration = first.window().toMeasuredDuration();
        PeakScenario.putLoadFigures(figures, "", total.measurements(), falseRefusals, duration);
        figures.getErrors().addAll(total.errors());
        long maxMergeMs = 0;
        for (GeneratorResult generator : generators) {
            if (generator.mergeMs() == null) {
                figures.getErrors().add("the history check of stores " + generator.stores() + " did not finish");
            } else {
                maxMergeMs = Math.max(maxMergeMs, generator.mergeMs());
            }
        }
        figures.putCount("merge_ms", maxMergeMs);
        figures.putCount("checked_operations", total.acknowledgements().countOperations());
        figures.putCount("generators", generators.size());
        figures.putCount("totals_checked", chain == null ? 0 : 1);
        if (chain != null) {
            HubCheck check = new HubCheck(chain, total.acknowledgements(), figures.getErrors());
            check.checkTotals(initialTotals, products);
            check.runAudit();
        }
        return figures;
    }

    private static int countStores(List<GeneratorResult> generators) {
        GeneratorResult first = generators.getFirst();
        Set<Integer> stores = new HashSet<>();
        for (GeneratorResult generator : generators) {
            if (!generator.settings().equals(first.settings())
                    || !generator.window().equals(first.window())) {
                throw new CommandException("the results are of different runs: " + first.settings() + " in "
                        + first.window() + ", and " + generator.settings() + " in " + generator.window());
            }
            for (int store : generator.stores()) {
                if (!stores.add(store)) {
                    throw new CommandException("two results include store " + store);
                }
            }
        }
        return stores.size();
    }
}
