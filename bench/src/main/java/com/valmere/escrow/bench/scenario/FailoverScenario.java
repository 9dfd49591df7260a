package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.cluster.local.LocalCluster;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.OperationMix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Store 1 sells while its leader is killed or paused, or its hub is killed.
 *
 * @param faultDuration how long each fault lasts; the chain is repaired before the next
 */
public record FailoverScenario(TrafficSettings settings, int roundCount, Duration warmup, Duration faultDuration) {
    private static final int STORE = 1;
    private static final Duration TIME_BEFORE_FAULT = Duration.ofSeconds(1);

    private enum Fault {
        KILL,
        PAUSE,
        HUB_LOSS
    }

    public Figures run(ProcessChain chain, Consumer<String> progress) throws IOException {
        Figures figures = new Figures("failover", settings.seed(), 1);
        LocalCluster cluster = chain.getLocalCluster();
        Duration roundDuration = TIME_BEFORE_FAULT.multipliedBy(2).plus(faultDuration);
        Duration sellingTime = warmup.plus(roundDuration.multipliedBy((long) roundCount * Fault.values().length));
        CheckedRun run = CheckedRun.importAndStart(
                chain, settings.createStockedTraffic(OperationMix.CHECKOUT, sellingTime), progress);
        chain.await(run.startLoad(List.of(STORE), CheckedRun.createWindow(chain, warmup, Duration.ZERO)));
        for (Fault fault : Fault.values()) {
            String name = fault.name().toLowerCase(Locale.ROOT);
            List<LoadResult> rounds = new ArrayList<>();
            for (int round = 1; round <= roundCount; round++) {
                rounds.add(runRound(chain, cluster, run, fault));
                progress.accept("%s, round %d: the longest gap was %.0f ms."
                        .formatted(name, round, getGapMs(rounds.getLast())));
            }
            double[] gapsMs = rounds.stream()
                    .mapToDouble(FailoverScenario::getGapMs)
                    .sorted()
                    .toArray();
            Measurements measurements = LoadResult.merge(rounds).measurements();
            figures.putDecimal(name + "_median_gap_ms", gapsMs[gapsMs.length / 2]);
            figures.putDecimal(name + "_max_gap_ms", gapsMs[gapsMs.length - 1]);
            figures.putDecimal(
                    name + "_max_covered_sale_ms", measurements.getPercentileMs(Latency.SALE_WITHOUT_BORROW, 100));
        }
        run.checkHubs(figures);
        figures.putCount(
                "checked_operations", run.awaitLoads().acknowledgements().countOperations());
        return figures;
    }

    private LoadResult runRound(ProcessChain chain, LocalCluster cluster, CheckedRun run, Fault fault)
            throws IOException {
        Window window = CheckedRun.createWindow(chain, TIME_BEFORE_FAULT, TIME_BEFORE_FAULT.plus(faultDuration));
        CompletableFuture<LoadResult> load = run.startLoad(List.of(STORE), window);
        chain.sleepUntil(window.endNs() - faultDuration.toNanos());
        NodeId leader = chain.findStoreLeader(STORE);
        switch (fault) {
            case KILL -> cluster.killNodes(List.of(leader));
            case PAUSE -> cluster.pauseNode(leader);
            case HUB_LOSS -> {
                int hub =
                        cluster.getDirectory().readDeployment().getNode(leader).region();
                cluster.killNodes(IntStream.rangeClosed(1, chain.getShardCount())
                        .mapToObj(shard -> NodeId.ofHub(hub, shard))
                        .toList());
            }
        }
        LoadResult result = chain.await(load);
        if (fault == Fault.PAUSE) {
            cluster.resumeNode(leader);
        }
        cluster.startAll();
        return result;
    }

    private static double getGapMs(LoadResult round) {
        return round.measurements().getPercentileMs(Latency.GAP_BETWEEN_ANSWERS, 100);
    }
}
