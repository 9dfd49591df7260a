package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.bench.check.StockEvents.FalseRefusals;
import com.valmere.escrow.bench.load.Load;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Restocking;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.traffic.Traffic;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The common steps of a scenario: reads the ledger's totals, runs loads, and then checks the hubs against all of them.
 */
public final class CheckedRun {
    private static final Duration START_DELAY = Duration.ofMillis(200);

    private final Chain chain;
    private final Traffic traffic;
    private final Consumer<String> progress;
    private final ItemTotals initialTotals;
    private final List<CompletableFuture<LoadResult>> loads = new CopyOnWriteArrayList<>();

    /** The chain must have the traffic's products and accounts already. */
    public CheckedRun(Chain chain, Traffic traffic, Consumer<String> progress) {
        this.chain = chain;
        this.traffic = traffic;
        this.progress = progress;
        this.initialTotals = ItemTotals.readLedger(chain, traffic.getProducts());
    }

    public static CheckedRun importAndStart(Chain chain, Traffic traffic, Consumer<String> progress) {
        Restocking.importAndStock(chain, traffic, progress);
        return new CheckedRun(chain, traffic, progress);
    }

    public static List<Integer> listStores(Chain chain) {
        return IntStream.rangeClosed(1, chain.getStoreCount()).boxed().toList();
    }

    /** Returns a window that starts as soon as the tills can. */
    public static Window createWindow(Chain chain, Duration warmup, Duration duration) {
        return Window.of(chain.getTimeNs() + START_DELAY.toNanos(), warmup, duration);
    }

    /** Starts this run's traffic at its own rate, with prefetches and a seed that no earlier load had. */
    public CompletableFuture<LoadResult> startLoad(List<Integer> stores, Window window) {
        return startLoad(stores, Pacing.ofTraffic(traffic), window, true);
    }

    public CompletableFuture<LoadResult> startLoadWithoutPrefetches(List<Integer> stores, Window window) {
        return startLoad(stores, Pacing.ofTraffic(traffic), window, false);
    }

    public CompletableFuture<LoadResult> startLoad(
            List<Integer> stores, Pacing pacing, Window window, boolean prefetches) {
        loads.add(new Load(traffic.forLoad(loads.size()), stores, pacing, window, prefetches).start(chain));
        return loads.getLast();
    }

    /**
     * Makes the check of the histories expect {@code operations} too. They must concern none of the traffic's products.
     */
    public void expectInHistories(Acknowledgements operations) {
        LoadResult result = new LoadResult(traffic.getProducts().size());
        result.acknowledgements().digestsByStore().putAll(operations.digestsByStore());
        loads.add(CompletableFuture.completedFuture(result));
    }

    /** Returns the sum of all loads, once they have ended. */
    public LoadResult awaitLoads() {
        return LoadResult.merge(loads.stream().map(chain::await).toList());
    }

    /** Counts the false refusals of {@code load}, given the stock changes of all loads. */
    public FalseRefusals countFalseRefusals(LoadResult load) {
        FalseRefusals stockRefusals = awaitLoads()
                .stockEvents()
                .withRefusalsOf(load.stockEvents())
                .countFalseRefusals(initialTotals, traffic.getProducts());
        return new FalseRefusals(
                stockRefusals.saleCount() + countFalseExhaustedRefusals(load),
                stockRefusals.lineCount(),
                stockRefusals.maxRemainingStock());
    }

    /**
     * Counts the false points refusals with the cause {@code exhausted}. On a chain without earlier sales that is all of
     * them, because this process knows every balance and never redeems more.
     */
    long countFalseExhaustedRefusals(LoadResult load) {
        boolean isNewChain = Arrays.stream(initialTotals.sold()).allMatch(soldCount -> soldCount == 0);
        return isNewChain ? load.measurements().getCount(Counter.EXHAUSTED_POINTS_REFUSALS) : 0;
    }

    /** Adds every error to {@code figures}. Returns how long the hubs took to show the last operation. */
    public Duration checkHubs(Figures figures) {
        Duration mergeTime = checkOperations(figures);
        runAudit(chain, figures);
        return mergeTime;
    }

    public static void runAudit(Chain chain, Figures figures) {
        chain.runAudit(true).findings().forEach(finding -> figures.getErrors().add("audit: " + finding));
    }

    /** The same without the audit, whose duration grows with all history that the chain has. */
    Duration checkOperations(Figures figures) {
        LoadResult total = awaitLoads();
        progress.accept("Checking " + total.acknowledgements().countOperations() + " operations at the three hubs.");
        figures.getErrors().addAll(total.errors());
        return new HubCheck(chain, total.acknowledgements(), figures.getErrors())
                .checkOperations(initialTotals, traffic.getProducts());
    }
}
