package com.valmere.escrow.bench.failover;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.OperationMix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Every store sells while one fault after another is injected and repaired. Tills do not prefetch, so that more sales borrow.
 *
 * @param faults if empty, all that the chain supports
 * @param recoveryTime how long the stores sell after each repair
 */
public record FailoverScenario(
        TrafficSettings settings,
        List<Fault> faults,
        int roundCount,
        Duration warmup,
        Duration faultDuration,
        Duration recoveryTime) {
    private static final int STORE = 1;
    private static final Duration TIME_BEFORE_FAULT = Duration.ofSeconds(1);
    private static final Duration FAILOVER_GOAL = Duration.ofSeconds(2);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);

    /** @param lateP99Ms of the whole seconds that start {@link #FAILOVER_GOAL} or more after the fault */
    private record Round(LoadResult load, double lateP99Ms) {}

    public Figures run(Chain chain, Consumer<String> progress) throws IOException {
        FaultInjector injector = chain instanceof SimulatedChain simulated
                ? new SimulatedFaultInjector(simulated)
                : new ProcessFaultInjector(chain, ((ProcessChain) chain).getLocalCluster());
        List<Fault> selectedFaults = selectFaults(injector);
        Figures figures = new Figures("failover", settings.seed(), chain.getStoreCount());
        Duration roundDuration =
                TIME_BEFORE_FAULT.multipliedBy(2).plus(faultDuration).plus(recoveryTime);
        Duration sellingTime = warmup.plus(roundDuration.multipliedBy((long) roundCount * selectedFaults.size() + 1));
        CheckedRun run = CheckedRun.importAndStart(
                chain, settings.createStockedTraffic(OperationMix.ALL, sellingTime), progress);
        LoadResult control = chain.await(run.startLoadWithoutPrefetches(
                CheckedRun.listStores(chain), CheckedRun.createWindow(chain, warmup, faultDuration)));
        putLoadFigures(figures, "control", run, control);
        for (Fault fault : selectedFaults) {
            long initialEpochCount = new HubApi(chain, 1).countEpochs();
            List<Round> rounds = new ArrayList<>();
            for (int round = 1; round <= roundCount; round++) {
                rounds.add(runRound(chain, injector, run, fault));
                progress.accept("%s, round %d: the longest wait was %.0f ms."
                        .formatted(
                                fault,
                                round,
                                rounds.getLast().load().measurements().getPercentileMs(Latency.SALE, 100)));
            }
            double[] gapsMs = rounds.stream()
                    .mapToDouble(FailoverScenario::getGapMs)
                    .sorted()
                    .toArray();
            figures.putDecimal(fault + "_median_gap_ms", gapsMs[gapsMs.length / 2]);
            figures.putDecimal(fault + "_max_gap_ms", gapsMs[gapsMs.length - 1]);
            putLoadFigures(
                    figures,
                    fault.toString(),
                    run,
                    LoadResult.merge(rounds.stream().map(Round::load).toList()));
            figures.putDecimal(
                    fault + "_late_p99_ms",
                    rounds.stream().mapToDouble(Round::lateP99Ms).max().orElseThrow());
            figures.putCount(fault + "_lost_leases", new HubApi(chain, 1).countEpochs() - initialEpochCount);
        }
        run.checkHubs(figures);
        figures.putCount(
                "checked_operations", run.awaitLoads().acknowledgements().countOperations());
        return figures;
    }

    private List<Fault> selectFaults(FaultInjector injector) {
        for (Fault fault : faults) {
            if (!injector.supportsFault(fault)) {
                throw new CommandException("the fault " + fault + " needs --simulated");
            }
        }
        return faults.isEmpty()
                ? Stream.of(Fault.values()).filter(injector::supportsFault).toList()
                : faults.stream().distinct().toList();
    }

    /** A store's fault is measured at that store alone, and a hub's at all stores. */
    private Round runRound(Chain chain, FaultInjector injector, CheckedRun run, Fault fault) throws IOException {
        List<Integer> stores = CheckedRun.listStores(chain);
        int measuredCount = fault.target == Fault.Target.STORE_LEADER ? 1 : stores.size();
        Window window = CheckedRun.createWindow(chain, TIME_BEFORE_FAULT, TIME_BEFORE_FAULT.plus(faultDuration));
        CompletableFuture<LoadResult> load = run.startLoadWithoutPrefetches(stores.subList(0, measuredCount), window);
        CompletableFuture<LoadResult> otherLoad = measuredCount < stores.size()
                ? run.startLoadWithoutPrefetches(stores.subList(measuredCount, stores.size()), window)
                : load;
        long faultStartNs = window.endNs() - faultDuration.toNanos();
        chain.sleepUntil(faultStartNs);
        injector.injectFault(fault, findTargets(chain, fault), window.endNs());
        LoadResult result = chain.await(load);
        chain.await(otherLoad);
        chain.await(
                run.startLoadWithoutPrefetches(stores, CheckedRun.createWindow(chain, recoveryTime, Duration.ZERO)));
        long lateStartNs = faultStartNs + FAILOVER_GOAL.plusSeconds(1).toNanos() - 1;
        return new Round(
                result,
                result.measurements()
                        .series()
                        .sumInterval(lateStartNs, window.endNs())
                        .getPercentileMs(99));
    }

    private static List<NodeId> findTargets(Chain chain, Fault fault) {
        NodeId leader = findLeader(
                chain,
                fault.target == Fault.Target.STORE_LEADER
                        ? NodeId.ofStore(STORE, 1)
                        : NodeId.ofHub(1, Keys.getHomeShard(STORE, chain.getShardCount())));
        return switch (fault.target) {
            case STORE_LEADER, SHARD_LEADER -> List.of(leader);
            case SHARD_FOLLOWER -> leader.getPeers().subList(0, 1);
            case HUB ->
                IntStream.rangeClosed(1, chain.getShardCount())
                        .mapToObj(shard -> NodeId.ofHub(leader.replica(), shard))
                        .toList();
        };
    }

    private static NodeId findLeader(Chain chain, NodeId member) {
        for (long deadlineNs = chain.getTimeNs() + ELECTION_TIMEOUT.toNanos(); chain.getTimeNs() < deadlineNs; ) {
            for (NodeId node : member.getGroupMembers()) {
                JsonNode status = chain.await(chain.getClients().getFirst().send(node, Call.ofGet("/v1/status")))
                        .parseBody();
                if (status.path("is_leader").asBoolean(false)) {
                    return node;
                }
            }
            chain.sleep(Duration.ofMillis(100));
        }
        throw new CommandException("the group of " + member + " has no leader");
    }

    private static void putLoadFigures(Figures figures, String prefix, CheckedRun run, LoadResult load) {
        Measurements measurements = load.measurements();
        figures.putCount(prefix + "_sales", measurements.getCount(Latency.SALE));
        figures.putCount(prefix + "_borrows", measurements.getCount(Latency.SALE_WITH_BORROW));
        figures.putDecimal(prefix + "_p99_ms", measurements.getPercentileMs(Latency.SALE, 99));
        figures.putDecimal(
                prefix + "_max_covered_sale_ms", measurements.getPercentileMs(Latency.SALE_WITHOUT_BORROW, 100));
        figures.putDecimal(prefix + "_max_borrow_ms", measurements.getPercentileMs(Latency.SALE_WITH_BORROW, 100));
        figures.putCount(
                prefix + "_false_refusals",
                run.countFalseRefusals(load).saleCount() + measurements.getCount(Counter.FALSE_BALANCE_REFUSALS));
        figures.putCount(
                prefix + "_exhausted_points_refusals", measurements.getCount(Counter.EXHAUSTED_POINTS_REFUSALS));
    }

    private static double getGapMs(Round round) {
        return round.load().measurements().getPercentileMs(Latency.GAP_BETWEEN_ANSWERS, 100);
    }
}
