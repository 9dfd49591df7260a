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
import com.valmere.escrow.bench.load.TimeSeries;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.OperationMix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Every store sells while one fault after another is injected and repaired. Tills do not prefetch, so that more sales borrow.
 * Each round aims at the next store and its home shard, so that a successor has usually never led.
 *
 * @param faults if empty, all that the chain supports
 * @param recoveryTime the time from one fault's end to the next one's start
 * @param startTimeNs if not null, other tools inject the faults, and the first one starts then
 */
public record FailoverScenario(
        TrafficSettings settings,
        List<Fault> faults,
        int roundCount,
        Duration warmup,
        Duration faultDuration,
        Duration recoveryTime,
        @Nullable Long startTimeNs) {
    private static final Duration FAILOVER_GOAL = Duration.ofSeconds(2);
    private static final Duration TARGET_LOOKUP_LEAD = Duration.ofMillis(500);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);

    /** The intervals are the whole seconds before the fault, and those from {@link #FAILOVER_GOAL} after its start until its end. */
    private record Round(LoadResult load, TimeSeries.Interval before, TimeSeries.Interval late, long lostLeaseCount) {}

    public Figures run(Chain chain, Consumer<String> progress) throws IOException {
        FaultInjector injector = createInjector(chain);
        List<Fault> selectedFaults = selectFaults(chain, injector);
        Figures figures = new Figures("failover", settings.seed(), chain.getStoreCount());
        Duration roundDuration = getMargin().multipliedBy(2).plus(faultDuration);
        Duration sellingTime = warmup.plus(roundDuration.multipliedBy((long) roundCount * selectedFaults.size() + 1));
        CheckedRun run = CheckedRun.importAndStart(
                chain, settings.createStockedTraffic(OperationMix.ALL, sellingTime), progress);
        LoadResult control = chain.await(run.startLoadWithoutPrefetches(
                CheckedRun.listStores(chain), CheckedRun.createWindow(chain, warmup, faultDuration)));
        putLoadFigures(figures, "control", run, control);

        BulkWork bulkWork = new BulkWork(chain, run, figures.getErrors(), settings.itemCount());
        int roundIndex = 0;
        for (Fault fault : selectedFaults) {
            List<Round> rounds = new ArrayList<>();
            for (int i = 0; i < roundCount; i++, roundIndex++) {
                if (startTimeNs != null && startTimeNs + getOffsetNs(roundIndex) < chain.getTimeNs()) {
                    figures.getErrors()
                            .add("the fault " + fault
                                    + " began before its round. Give a later --start-at, or a longer --recovery-s.");
                } else {
                    rounds.add(runRound(chain, injector, bulkWork, run, fault, roundIndex, progress));
                }
            }
            if (!rounds.isEmpty()) {
                putLoadFigures(
                        figures,
                        fault.toString(),
                        run,
                        LoadResult.merge(rounds.stream().map(Round::load).toList()));
                putRoundFigures(figures, fault, rounds);
            }
        }

        run.checkHubs(figures);
        figures.putCount(
                "checked_operations", run.awaitLoads().acknowledgements().countOperations());
        return figures;
    }

    private FaultInjector createInjector(Chain chain) throws IOException {
        if (startTimeNs == null) {
            return chain instanceof SimulatedChain simulated
                    ? new SimulatedFaultInjector(simulated)
                    : new ProcessFaultInjector(chain, ((ProcessChain) chain).getLocalCluster());
        }
        if (chain instanceof SimulatedChain || faults.isEmpty()) {
            throw new CommandException("--start-at needs --faults, and excludes --simulated");
        }
        return new ExternalFaultInjector(chain);
    }

    private List<Fault> selectFaults(Chain chain, FaultInjector injector) {
        Predicate<Fault> isSupported = fault -> fault.effect == Fault.Effect.BULK_WORK || injector.supportsFault(fault);
        Predicate<Fault> isMeasurable = fault -> fault.target != Fault.Target.STORE || chain.getStoreCount() > 1;
        for (Fault fault : faults) {
            if (!isSupported.test(fault)) {
                throw new CommandException("the fault " + fault + " needs --simulated or --start-at");
            }
            if (!isMeasurable.test(fault)) {
                throw new CommandException("the fault " + fault + " needs a chain of at least 2 stores");
            }
        }
        return faults.isEmpty()
                ? Stream.of(Fault.values())
                        .filter(isSupported.and(isMeasurable))
                        .toList()
                : faults.stream().distinct().toList();
    }

    /** Returns how long a round sells before and after its fault. The rest of the recovery time is for reading the hubs. */
    private Duration getMargin() {
        return Duration.ofMillis(Math.max(1_000, recoveryTime.toMillis() * 2 / 5));
    }

    private Round runRound(
            Chain chain,
            FaultInjector injector,
            BulkWork bulkWork,
            CheckedRun run,
            Fault fault,
            int roundIndex,
            Consumer<String> progress)
            throws IOException {
        int targetStore = roundIndex % chain.getStoreCount() + 1;
        List<Integer> stores = CheckedRun.listStores(chain);
        StoreGroups groups = StoreGroups.partitionStores(
                stores,
                stores.stream()
                        .filter(store -> fault.isMeasuredAt(store, targetStore))
                        .toList());
        Runnable bulkTask = fault.effect == Fault.Effect.BULK_WORK ? bulkWork.prepareTask(fault, targetStore) : null;
        HubApi hub = new HubApi(chain, 1);
        long initialEpochCount = hub.countEpochs(store -> fault.mustKeepLease(store, targetStore));

        Window window = createWindow(chain, roundIndex);
        CompletableFuture<LoadResult> load = run.startLoadWithoutPrefetches(groups.affected(), window);
        CompletableFuture<LoadResult> otherLoad =
                groups.unaffected().isEmpty() ? load : run.startLoadWithoutPrefetches(groups.unaffected(), window);
        long faultEndNs = window.endNs() - getMargin().toNanos();
        long faultStartNs = faultEndNs - faultDuration.toNanos();
        chain.sleepUntil(faultStartNs - TARGET_LOOKUP_LEAD.toNanos());
        List<NodeId> targets = findTargets(chain, fault, targetStore);
        chain.sleepUntil(faultStartNs);
        if (bulkTask == null) {
            injector.injectFault(fault, targets, faultEndNs);
        } else {
            bulkTask.run();
        }
        LoadResult result = chain.await(load);
        chain.await(otherLoad);
        progress.accept("%s at %s: the longest wait was %.0f ms."
                .formatted(fault, targets, result.measurements().getPercentileMs(Latency.SALE, 100)));

        TimeSeries series = result.measurements().series();
        long almostSecondNs = TimeUnit.SECONDS.toNanos(1) - 1;
        return new Round(
                result,
                series.sumInterval(window.startNs(), faultStartNs - almostSecondNs),
                series.sumInterval(faultStartNs + FAILOVER_GOAL.toNanos() + almostSecondNs, faultEndNs),
                hub.countEpochs(store -> fault.mustKeepLease(store, targetStore)) - initialEpochCount);
    }

    private long getOffsetNs(int roundIndex) {
        return roundIndex * faultDuration.plus(recoveryTime).toNanos();
    }

    private Window createWindow(Chain chain, int roundIndex) {
        Duration duration = getMargin().multipliedBy(2).plus(faultDuration);
        Window earliest = CheckedRun.createWindow(chain, Duration.ZERO, duration);
        if (startTimeNs == null) {
            return earliest;
        }
        long faultStartNs = startTimeNs + getOffsetNs(roundIndex);
        long startNs = Math.max(earliest.startNs(), faultStartNs - getMargin().toNanos());
        return new Window(
                startNs, startNs, faultStartNs + faultDuration.plus(getMargin()).toNanos());
    }

    private static List<NodeId> findTargets(Chain chain, Fault fault, int store) {
        NodeId storeNode = NodeId.ofStore(store, 1);
        int homeShard = Keys.getHomeShard(store, chain.getShardCount());
        NodeId leader =
                findLeader(chain, fault.target == Fault.Target.STORE_LEADER ? storeNode : NodeId.ofHub(1, homeShard));
        return switch (fault.target) {
            case STORE -> storeNode.getGroupMembers();
            case GATEWAY -> List.of(NodeId.ofHub(chain.getRegion(store), homeShard));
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

    /** The percentiles are those of the round that recovered worst. */
    private static void putRoundFigures(Figures figures, Fault fault, List<Round> rounds) {
        double[] gapsMs =
                rounds.stream().mapToDouble(FailoverScenario::getGapMs).sorted().toArray();
        figures.putDecimal(fault + "_median_gap_ms", gapsMs[gapsMs.length / 2]);
        figures.putDecimal(fault + "_max_gap_ms", gapsMs[gapsMs.length - 1]);
        Round worst = Collections.max(
                rounds, Comparator.comparingDouble(round -> round.late().getPercentileMs(99)));
        figures.putDecimal(fault + "_before_p99_ms", worst.before().getPercentileMs(99));
        figures.putDecimal(fault + "_late_p99_ms", worst.late().getPercentileMs(99));
        Round worstCovered = Collections.max(
                rounds, Comparator.comparingDouble(round -> round.late().getCoveredPercentileMs(99)));
        figures.putDecimal(
                fault + "_before_covered_p99_ms", worstCovered.before().getCoveredPercentileMs(99));
        figures.putDecimal(fault + "_late_covered_p99_ms", worstCovered.late().getCoveredPercentileMs(99));
        figures.putCount(
                fault + "_lost_leases",
                rounds.stream().mapToLong(Round::lostLeaseCount).sum());
    }

    private static double getGapMs(Round round) {
        return round.load().measurements().getPercentileMs(Latency.GAP_BETWEEN_ANSWERS, 100);
    }
}
