package com.valmere.escrow.bench.distributed;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.bench.load.Load;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Restocking;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The steps that every scenario on many machines has. They share nothing but their arguments, and each leaves small
 * files, which {@link RunResults} reads once they have been collected.
 */
public record DistributedRun(
        Chain chain, TrafficSettings settings, Traffic traffic, ResultFiles files, Consumer<String> progress) {
    static final String INITIAL_STATE_FILE = "initial";
    static final String FINAL_STATE_FILE = "final";
    static final String STOCK_FILE_PREFIX = "stock-";
    static final String LOAD_FILE_PREFIX = "load-";

    public void importTraffic() {
        ChainImport.importTraffic(chain, traffic, progress);
    }

    /** Stocks the shelves, if the traffic has any. */
    public void stockShelves() throws IOException {
        Restocking.stockShelves(chain, traffic, progress);
        saveOpeningStock("prepare");
    }

    /** Saves what the hubs hold before the load. */
    public Errors saveInitialState() throws IOException {
        return saveState(INITIAL_STATE_FILE, false);
    }

    /**
     * Like {@link #saveInitialState}, but without an audit. Requires that nothing was sold since the final state of
     * {@code earlierRun}.
     */
    public Errors copyInitialState(ResultFiles earlierRun) throws IOException {
        LedgerState state = earlierRun.readFile(FINAL_STATE_FILE, LedgerState.class);
        files.writeFile(INITIAL_STATE_FILE, state);
        return state.errors();
    }

    /** Saves what the hubs hold after every load has ended. It may be repeated. */
    public Errors saveFinalState() throws IOException {
        return saveState(FINAL_STATE_FILE, true);
    }

    /**
     * Sells at the stores of {@code groups}, and saves a result for each group.
     *
     * @param scannedStoreCount how many histories of each group are read back from the three hubs
     */
    public Figures runLoad(StoreGroups groups, Window window, boolean prefetches, int scannedStoreCount)
            throws IOException {
        long nowNs = chain.getTimeNs();
        if (nowNs > window.measuredFromNs()) {
            throw new CommandException("the warm-up has ended before this generator was ready; choose a later time");
        }
        // A late generator shortens its warm-up, so that it need not send a burst to catch up.
        Window ownWindow = new Window(Math.max(nowNs, window.startNs()), window.measuredFromNs(), window.endNs());
        Map<List<Integer>, CompletableFuture<LoadResult>> loads = new LinkedHashMap<>();
        for (List<Integer> stores : List.of(groups.affected(), groups.unaffected())) {
            if (!stores.isEmpty()) {
                loads.put(
                        stores,
                        new Load(traffic, stores, Pacing.ofTraffic(traffic), ownWindow, prefetches).start(chain));
            }
        }
        int storeCount = groups.affected().size() + groups.unaffected().size();
        progress.accept("Selling at %d stores in %.1f s.".formatted(storeCount, (ownWindow.startNs() - nowNs) / 1e9));

        Figures figures = new Figures("load", settings.seed(), storeCount);
        Measurements total = new Measurements();
        for (Map.Entry<List<Integer>, CompletableFuture<LoadResult>> load : loads.entrySet()) {
            LoadResult result = chain.await(load.getValue());
            checkAndSave(load.getKey(), window, result, scannedStoreCount);
            total.addAll(result.measurements());
            figures.getErrors().addAll(result.errors());
        }
        figures.putCount("sales_per_s", total.getSalesPerSecond(window.toMeasuredDuration()));
        figures.putDecimal("p50_ms", total.getPercentileMs(Latency.SALE, 50));
        figures.putDecimal("p99_ms", total.getPercentileMs(Latency.SALE, 99));
        return figures;
    }

    private void checkAndSave(List<Integer> stores, Window window, LoadResult result, int scannedStoreCount)
            throws IOException {
        saveOpeningStock(stores.getFirst().toString());
        // The measurements are saved first, so that they outlast a check that fails or is stopped.
        String name = LOAD_FILE_PREFIX + stores.getFirst();
        files.writeFile(name, GeneratorResult.of(settings, window, stores, null, result));
        progress.accept("Checking " + result.acknowledgements().countOperations() + " operations at the three hubs.");
        HubCheck check = new HubCheck(chain, result.acknowledgements(), result.errors());
        long mergeMs = check.waitUntilMerged().toMillis();
        check.checkHistories(stores.stream().skip(scannedStoreCount).collect(Collectors.toSet()));
        files.writeFile(name, GeneratorResult.of(settings, window, stores, mergeMs, result));
    }

    /** Every step computes the opening stock from its own options, and the report compares them. */
    private void saveOpeningStock(String step) throws IOException {
        files.writeFile(
                STOCK_FILE_PREFIX + step,
                traffic.getProducts().stream().mapToLong(Product::stock).sum());
    }

    private Errors saveState(String name, boolean comparesSlices) throws IOException {

        LedgerState state = LedgerState.read(chain, traffic.getProducts(), comparesSlices, progress);
        files.writeFile(name, state);

        return state.errors();
    }
}
