package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.LedgerStep;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** One run of the whole chain: load and faults, then a fault-free phase that must converge. The seed decides everything. */
public final class SeededRun {
    private static final boolean IS_TRACING = Boolean.getBoolean("simulation.trace");
    private static final long EXPIRY_CLOCK_SHIFT_MS = Duration.ofDays(11).toMillis();
    private static final long EPOCHS_PER_REBUILD = 1_000_000_000;
    private static final int MEAN_PROBE_GAP_MS = 1_000;
    private static final int MEAN_HUB_REQUEST_GAP_MS = 700;

    /** @param digest a hash of every message and its time */
    public record Summary(long digest, int operationCount, int acceptedCount, long epochCount, int compensationCount) {}

    private final RunPlan plan;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final ChainModel model;
    private final FaultySupplier supplier;
    private final ObservedReplicas replicas;
    private final SimulatedCluster cluster;
    private final NodeFaults nodeFaults;
    private final ApiClient client;
    private final TillWorkload tills;
    private final HubWorkload operator;
    private final ConvergenceCheck convergence;
    private long digest;

    private SeededRun(long seed) {
        plan = RunPlan.drawPlan(seed);
        simulator = new Simulator(seed, plan.shardCount(), plan.timeouts());
        random = simulator.createRandom();
        model = new ChainModel(plan.storeCount(), plan.shardCount());
        supplier = new FaultySupplier(simulator, model, plan.supplierDeduplicates());
        Receiver receiver =
                new Receiver(URI.create("http://supplier.invalid/"), plan.supplierDeduplicates() ? Long.MAX_VALUE : 0);
        HubSettings hubSettings = new HubSettings(plan.getInitialStoreCount(), receiver, null, supplier);
        replicas = new ObservedReplicas(simulator, plan.snapshotIntervalEntries(), model);
        cluster = new SimulatedCluster(
                simulator,
                hubSettings,
                plan.storeSettings(),
                plan.storeCount(),
                NodeId.REPLICA_COUNT,
                replicas::createFactory);
        nodeFaults = new NodeFaults(simulator, cluster);
        client = new ApiClient(simulator, nodeFaults::hasFaultyDisk);
        List<NodeId> hubNodes = cluster.getNodeIds().stream()
                .filter(id -> id.role() == NodeId.Role.HUB)
                .toList();
        tills = new TillWorkload(simulator, plan, client, model);
        operator = new HubWorkload(simulator, plan, hubNodes, client, model);
        convergence =
                new ConvergenceCheck(simulator, plan, hubNodes, client, model.getHistory(), operator.getHubCredits());
        simulator.getNetwork().addFilter((sender, recipient, _, payload) -> {
            digest = digest * 31 + Objects.hash(simulator.getTimeUs(), sender, recipient, payload);
            return true;
        });
    }

    /** Throws {@link AssertionError}, with the seed in its message, if the run breaks a promise or a node fails. */
    public static Summary runSeed(long seed) {
        SeededRun run = new SeededRun(seed);
        try {
            run.runAllPhases();
            return run.summarize();
        } catch (AssertionError | IOException | RuntimeException e) {
            throw new AssertionError("seed " + seed + " at " + run.simulator.getTimeMs() + " ms: " + e.getMessage(), e);
        }
    }

    private void runAllPhases() throws IOException {
        trace(plan.toString());
        cluster.startNewNodes(cluster.getNodeIds());
        operator.sendInitialRequests();
        simulator.runUntil(() -> client.getOpenRequests().isEmpty());
        operator.awaitPropagation();
        simulator.schedule(random.nextLong(RunPlan.FAULT_PHASE_MS / 2), () -> operator.openStore(plan.storeCount()));
        if (plan.interlude() != RunPlan.Interlude.NO_SECOND_ROUND) {
            runRound();
            runInterlude();
        }
        if (plan.retiresFirstStore()) {
            simulator.schedule(random.nextLong(RunPlan.FAULT_PHASE_MS), () -> operator.retireStore(1));
        }
        runRound();
        sellEverything();
    }

    private void runRound() {
        FaultSchedule faults = new FaultSchedule(simulator, nodeFaults, this::trace);
        AvailabilityProbe probe = new AvailabilityProbe(simulator, cluster, faults, tills);
        scheduleArrivals(plan.meanFaultGapMs(), () -> faults.startRandomFault(pickFaultTarget()));
        scheduleArrivals(plan.meanRequestGapMs(), tills::sendRandomRequest);
        scheduleArrivals(MEAN_HUB_REQUEST_GAP_MS, operator::sendRandomRequest);
        // The last store may lack its slices, because it opens late or is rebuilt.
        for (int store = plan.getFirstLastingStore(); store < plan.storeCount(); store++) {
            List<NodeId> nodes = ApiClient.getStoreNodes(store);
            scheduleArrivals(MEAN_PROBE_GAP_MS, () -> probe.probeNode(nodes.get(random.nextInt(nodes.size()))));
        }
        supplier.setFaulty(true);
        simulator.runFor(RunPlan.FAULT_PHASE_MS);

        trace("all faults end");
        faults.endAllFaults();
        supplier.setFaulty(false);
        long drainTimeMs = simulator.getNetwork().getDrainTimeMs();
        new RecoveryPhase(simulator, cluster, client, convergence, model).awaitRecovery();
        convergence.checkChain(drainTimeMs);
        operator.checkArchiveReads();
        model.checkCompleteHistory();
        supplier.checkActions(convergence.awaitFinishedActions());
    }

    private void runInterlude() throws IOException {
        trace(plan.interlude().toString());
        tills.forgetRecentSales();
        if (plan.interlude() == RunPlan.Interlude.OUTCOMES_EXPIRE) {
            tills.allowExpiryOfOutcomes();
            cluster.getNodeIds().forEach(id -> simulator.getHost(id).shiftWallClock(EXPIRY_CLOCK_SHIFT_MS));
        } else {
            tills.forgetOperationsOf(plan.storeCount());
            nodeFaults.destroyStore(plan.storeCount());
            simulator.runFor(3 * plan.timeouts().sessionTimeoutMs());
            operator.awaitRebuild(plan.storeCount());
            cluster.startNewNodes(ApiClient.getStoreNodes(plan.storeCount()));
        }
    }

    /** Prefers stores, because a chain whose hubs are mostly down does little, and prefers leaders. */
    private NodeId pickFaultTarget() {
        int replica = random.nextInt(1, NodeId.REPLICA_COUNT + 1);
        NodeId node = random.nextInt(4) == 0
                ? NodeId.ofHub(replica, 1 + random.nextInt(plan.shardCount()))
                : NodeId.ofStore(1 + random.nextInt(plan.storeCount()), replica);
        return random.nextBoolean() ? replicas.findLeader(node) : node;
    }

    private void scheduleArrivals(int meanGapMs, Runnable task) {
        for (double delayMs = 0; (delayMs += random.nextExponential() * meanGapMs) < RunPlan.FAULT_PHASE_MS; ) {
            simulator.schedule((long) delayMs, task);
        }
    }

    /** Checks that nothing is stranded: one store can spend each key's whole balance, and then no store can spend more. */
    private void sellEverything() {
        // A delayed attempt to block an item could otherwise take effect after the unblocking below.
        simulator.runFor(NetworkFaults.MAX_MESSAGE_DELAY_MS);
        Map<Key, Long> balances = convergence.computeBalances();
        balances.keySet().stream()
                .filter(key -> key.kind() == Key.Kind.ITEM)
                .forEach(key -> operator.changeItem(key.name(), "blocked", false));
        simulator.runUntil(() -> client.getOpenRequests().isEmpty());
        balances.forEach((key, balance) -> {
            if (balance > 0) {
                TillOperation sale = tills.awaitSale(pickLastingStore(), key, balance);
                S3.check(sale.isAccepted(), "the chain has %d of %s: %s", balance, key, sale);
            }
            TillOperation excess = tills.awaitSale(pickLastingStore(), key, 1);
            P2.check(excess.isRefused(), "the chain has nothing left of %s: %s", key, excess);
        });
    }

    private int pickLastingStore() {
        return random.nextInt(plan.getFirstLastingStore(), plan.storeCount() + 1);
    }

    private Summary summarize() {
        List<TillOperation> operations = model.getHistory().getOperations();
        List<LedgerStep> steps = model.getLastSteps();
        return new Summary(
                digest,
                operations.size(),
                model.getHistory().findOperations(TillOperation::isAccepted).size(),
                steps.stream()
                        .flatMap(step -> step.sessions().stream())
                        .mapToLong(session -> session.getEpoch() % EPOCHS_PER_REBUILD)
                        .sum(),
                steps.stream().mapToInt(step -> step.compensations().size()).sum());
    }

    private void trace(String message) {
        if (IS_TRACING) {
            System.out.println(simulator.getTimeMs() + " ms: " + message);
        }
    }
}
