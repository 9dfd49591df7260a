package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * All stores sell, while the links of a sixth of them go down and up every 1 to 7 s. The other stores are the control:
 * {@code slice_ratio} is the growth of the flapping stores' slices over the growth of theirs.
 */
public record FlapScenario(TrafficSettings settings, Duration warmup, Duration duration) {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(7);
    private static final Duration SECOND_WARMUP = Duration.ofSeconds(2);
    private static final Duration TICK = Duration.ofMillis(100);

    public Figures run(Chain chain, Consumer<String> progress) throws IOException {
        Figures figures = new Figures("flap", settings.seed(), chain.getStoreCount());
        Traffic traffic = settings.createStockedTraffic(
                OperationMix.ALL, warmup.plus(SECOND_WARMUP).plus(duration));
        CheckedRun run = CheckedRun.importAndStart(chain, traffic, progress);

        StoreGroups groups = StoreGroups.ofChain(chain.getStoreCount());
        chain.await(run.startLoad(CheckedRun.listStores(chain), CheckedRun.createWindow(chain, warmup, Duration.ZERO)));
        FlapState initial = FlapState.read(chain, traffic, groups);

        progress.accept("Flapping the links of " + groups.affected().size() + " stores.");
        Window window = CheckedRun.createWindow(chain, SECOND_WARMUP, duration);
        CompletableFuture<LoadResult> flappingLoad = run.startLoad(groups.affected(), window);
        CompletableFuture<LoadResult> controlLoad = run.startLoad(groups.unaffected(), window);
        chain.sleepUntil(window.measuredFromNs());
        long cutCount = flapLinks(chain, groups.affected(), window.endNs());
        LoadResult flapping = chain.await(flappingLoad);
        LoadResult control = chain.await(controlLoad);
        new HubApi(chain, 1).waitForMode(groups.affected(), "connected");

        figures.putCount("cuts", cutCount);
        FlapState.read(chain, traffic, groups)
                .putFigures(
                        figures,
                        initial,
                        flapping.measurements(),
                        control.measurements(),
                        run.countFalseRefusals(flapping),
                        run.countFalseRefusals(control));
        run.checkHubs(figures);
        figures.putCount(
                "checked_operations", run.awaitLoads().acknowledgements().countOperations());
        return figures;
    }

    /** Returns the number of cuts. Every link is healed at {@code endNs}. */
    private long flapLinks(Chain chain, List<Integer> stores, long endNs) {
        SplittableRandom random = new SplittableRandom(settings.seed());
        long startNs = chain.getTimeNs();
        long[] nextChangeNs = random.longs(stores.size(), startNs, startNs + MIN_INTERVAL.toNanos())
                .toArray();
        boolean[] isCut = new boolean[stores.size()];
        long cutCount = 0;
        for (long nowNs = startNs; nowNs < endNs; nowNs = chain.getTimeNs()) {
            List<Integer> storesToCut = new ArrayList<>();
            List<Integer> storesToHeal = new ArrayList<>();
            for (int i = 0; i < stores.size(); i++) {
                if (nextChangeNs[i] <= nowNs) {
                    isCut[i] = !isCut[i];
                    (isCut[i] ? storesToCut : storesToHeal).add(stores.get(i));
                    nextChangeNs[i] = nowNs + random.nextLong(MIN_INTERVAL.toNanos(), MAX_INTERVAL.toNanos());
                }
            }
            chain.setCut(storesToCut, true);
            chain.setCut(storesToHeal, false);
            cutCount += storesToCut.size();
            chain.sleep(TICK);
        }
        chain.setCut(stores, false);
        return cutCount;
    }
}
