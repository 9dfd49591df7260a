package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.check.HistoryDigest;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.traffic.OperationMix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/**
 * Some stores sell a long backlog while cut off, and then reconnect at once while every store sells at its real rate.
 * The backlog goes through the till API, as fast as the stores take it. Times count from the heal.
 *
 * @param operationCount the accepted operations in each cut-off store's backlog
 * @param duration how long after the heal the tills' latency is measured
 */
public record StormScenario(TrafficSettings settings, long operationCount, Duration duration, StormFaults faults) {
    static final int TILL_COUNT = 128;
    static final Duration MAX_BACKLOG_TIME = Duration.ofHours(6);
    private static final Duration WARMUP = Duration.ofSeconds(5);
    /** Each round sends what the previous ones lack because of refusals. */
    private static final int MAX_BACKLOG_ROUND_COUNT = 20;
    /** Reading a backlog back as JSON takes far longer than the storm itself. */
    private static final int SCANNED_BACKLOG_COUNT = 2;

    public Figures run(ProcessChain chain, Consumer<String> progress) throws IOException {
        Figures figures = new Figures("storm", settings.seed(), chain.getStoreCount());
        CheckedRun run = CheckedRun.importAndStart(chain, settings.createTraffic(OperationMix.CHECKOUT), progress);
        List<Integer> cutStores = faults.selectStores(chain);
        List<Integer> otherStores = new ArrayList<>(CheckedRun.listStores(chain));
        otherStores.removeAll(cutStores);
        PlantedOverruns overruns = new PlantedOverruns(chain, cutStores);

        overruns.createItems();
        faults.cutLinks(chain, cutStores);
        run.waitForMode(cutStores, "partitioned");
        overruns.oversellItems();
        faults.cutHub(chain);
        Map<Integer, HistoryDigest> backlogs = sellBacklog(chain, run, cutStores, progress);

        Window window = CheckedRun.createWindow(chain, WARMUP, duration);
        CompletableFuture<LoadResult> recoveringLoad = run.startLoad(cutStores, window);
        CompletableFuture<LoadResult> connectedLoad = run.startLoad(otherStores, window);
        chain.sleepUntil(window.measuredFromNs());
        progress.accept("Healing " + cutStores.size() + " stores.");
        faults.healLinks(chain, cutStores);
        RecoveryWatch watch = new RecoveryWatch(chain, backlogs, overruns::isSettled);
        faults.killLeaders(chain, cutStores.getFirst(), progress);

        figures.putCount("cut_stores", cutStores.size());
        figures.putCount(
                "backlog",
                backlogs.values().stream()
                        .mapToLong(HistoryDigest::operationCount)
                        .sum());
        watch.awaitRecovery(figures);
        putLatencies(figures, "connected", chain.await(connectedLoad).measurements());
        putLatencies(figures, "recovering", chain.await(recoveringLoad).measurements());
        run.checkHubs(figures, cutStores.stream().skip(SCANNED_BACKLOG_COUNT).collect(Collectors.toSet()));
        figures.putCount("compensations", overruns.checkCompensations(figures.getErrors()));
        return figures;
    }

    private Map<Integer, HistoryDigest> sellBacklog(
            ProcessChain chain, CheckedRun run, List<Integer> stores, Consumer<String> progress) {
        for (int round = 0; round < MAX_BACKLOG_ROUND_COUNT; round++) {
            Map<Integer, HistoryDigest> backlogs =
                    round == 0 ? Map.of() : run.awaitLoads().acknowledgements().digestsByStore();
            IntToLongFunction missingCount = store -> operationCount
                    - backlogs.getOrDefault(store, HistoryDigest.EMPTY).operationCount();
            long totalCount =
                    stores.stream().mapToLong(missingCount::applyAsLong).sum();
            if (totalCount == 0) {
                return backlogs;
            }
            progress.accept("Sending " + totalCount + " operations to the stores that are cut off.");
            Window window = CheckedRun.createWindow(chain, Duration.ZERO, MAX_BACKLOG_TIME);
            run.startLoad(stores, new Pacing.ClosedLoop(TILL_COUNT, missingCount), window, false);
        }
        throw new CommandException("the slices of the cut-off stores do not cover " + operationCount + " operations");
    }

    private static void putLatencies(Figures figures, String name, Measurements measurements) {
        figures.putDecimal(name + "_p50_ms", measurements.getPercentileMs(Latency.SALE, 50));
        figures.putDecimal(name + "_p99_ms", measurements.getPercentileMs(Latency.SALE, 99));
    }
}
