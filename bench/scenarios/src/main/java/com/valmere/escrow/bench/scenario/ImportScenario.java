package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.NewCatalog;
import com.valmere.escrow.bench.load.Restocking;
import com.valmere.escrow.bench.load.TimeSeries;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Measures the tills' waits without other load, and then during imports and a night's deliveries. */
public final class ImportScenario {
    /** No phase's duration is known in advance, so the stores sell in consecutive loads of this length. */
    private static final Duration LOAD_DURATION = Duration.ofSeconds(20);

    private static final Duration LOAD_LEAD_TIME = Duration.ofSeconds(2);

    private final Chain tillChain;
    private final Chain chain;
    private final TrafficSettings settings;
    private final Consumer<String> progress;
    private final List<Integer> stores;
    private final Figures figures;
    private final Map<String, Window> windowByPhase = new LinkedHashMap<>();
    private final CompletableFuture<Void> lastLoadStart = new CompletableFuture<>();
    private volatile boolean isFinished;

    /** Both chains are the same deployment. If they shared their threads, building a batch of rows would delay the tills. */
    public ImportScenario(Chain tillChain, Chain chain, TrafficSettings settings, Consumer<String> progress) {
        this.tillChain = tillChain;
        this.chain = chain;
        this.settings = settings;
        this.progress = progress;
        this.stores = CheckedRun.listStores(chain);
        this.figures = new Figures("import", settings.seed(), chain.getStoreCount());
    }

    public Figures run(NewCatalog catalog, Duration warmup, Duration calmDuration) throws IOException {
        Traffic traffic = settings.createStockedTraffic(
                OperationMix.SALES_ONLY, warmup.plus(calmDuration).plus(NewCatalog.EXPECTED_DURATION));
        CheckedRun run = CheckedRun.importAndStart(tillChain, traffic, progress);
        Restocking restocking = new Restocking(chain, catalog.getProducts());
        startLoads(run, chain.getTimeNs() + LOAD_LEAD_TIME.toNanos());
        chain.sleep(LOAD_LEAD_TIME.plus(warmup));
        measurePhase("calm", () -> chain.sleep(calmDuration));
        measurePhase("import", () -> catalog.importProductsAndAccounts(chain));
        measurePhase("stock", () -> catalog.importStock(chain, stores));
        measurePhase("delivery", () -> run.expectInHistories(restocking.deliverStock(stores, catalog::drawDeliveries)));
        isFinished = true;
        chain.await(lastLoadStart);

        TimeSeries series = run.awaitLoads().measurements().series();
        windowByPhase.forEach((phase, window) -> {
            TimeSeries.Interval sales = series.sumInterval(window.startNs(), window.endNs());
            figures.putCount(phase + "_sales", sales.countSales());
            figures.putDecimal(phase + "_p99_ms", sales.getPercentileMs(99));
            figures.putDecimal(phase + "_max_ms", sales.getPercentileMs(100));
            figures.putCount(phase + "_borrows", sales.getBorrowCount());
            figures.putCount(phase + "_refusals", sales.getRefusalCount());
        });
        run.checkHubs(figures);
        return figures;
    }

    private void startLoads(CheckedRun run, long startNs) {
        if (isFinished) {
            lastLoadStart.complete(null);
            return;
        }
        Window window = Window.of(startNs, Duration.ZERO, LOAD_DURATION);
        run.startLoad(stores, window);
        long delayNs = window.endNs() - LOAD_LEAD_TIME.toNanos() - chain.getTimeNs();
        chain.getClients().getFirst().schedule(delayNs, () -> startLoads(run, window.endNs()));
    }

    private void measurePhase(String phase, Runnable work) {
        progress.accept("Selling through the " + phase + " phase.");
        HubApi hub = new HubApi(chain, 1);
        long oldEpochCount = hub.countEpochs();
        long startNs = chain.getTimeNs();
        work.run();
        Window window = new Window(startNs, startNs, chain.getTimeNs());
        windowByPhase.put(phase, window);
        figures.putCount(phase + "_elapsed_ms", window.toMeasuredDuration().toMillis());
        // A store that lost a lease begins its new epoch only when it reconnects.
        chain.sleep(LOAD_LEAD_TIME);
        hub.waitForMode(stores, "connected");
        figures.putCount(phase + "_lost_leases", hub.countEpochs() - oldEpochCount);
    }
}
