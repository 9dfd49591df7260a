package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.P5;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.replication.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.LedgerStep;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** One run of the whole chain: load and faults, then a calm phase that must converge. The seed decides everything. */
public final class SeededRun {
    private static final boolean IS_TRACING = Boolean.getBoolean("simulation.trace");
    private static final long RECOVERY_LIMIT_MS = 60_000;
    private static final long CONVERGENCE_POLL_INTERVAL_MS = 3_000;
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
        plan = RunPlan.draw(seed);
        simulator = new Simulator(seed, plan.shardCount(), plan.timeouts());
        random = simulator.createRandom();
        model = new ChainModel(plan.storeCount(), plan.shardCount());
        supplier = new FaultySupplier(simulator, model, plan.supplierDeduplicates());
        Receiver receiver =
                new Receiver(URI.create("http://supplier.invalid/"), plan.supplierDeduplicates() ? Long.MAX_VALUE : 0);
        HubSettings hubSettings =
                new HubSettings(plan.storeCount() - (plan.opensLastStoreLate() ? 1 : 0), receiver, null, supplier);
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
        convergence = new ConvergenceCheck(plan, hubNodes, client, model.getHistory(), operator.getHubCredits());
        simulator.getNetwork().addFilter((sender, recipient, _, payload) -> {
            digest = digest * 31 + Objects.hash(simulator.getTimeUs(), sender, recipient, payload);
            return true;
        });
    }

    /** Throws {@link AssertionError}, with the seed in its message, if the run breaks a promise or a node fails. */
    public static Summary runSeed(long seed) {
        SeededRun run = new SeededRun(seed);
        try {
            run.startChain();
            run.runFaultPhase();
            run.runCalmPhase();
            run.sellEverything();
            return run.summarize();
        } catch (AssertionError | IOException | RuntimeException e) {
            throw new AssertionError("seed " + seed + " at " + run.simulator.getTimeMs() + " ms: " + e.getMessage(), e);
        }
    }

    private void startChain() throws IOException {
        trace(plan.toString());
        for (NodeId id : cluster.getNodeIds()) {
            RaftReplicaFactory.formatDisk(simulator.getHost(id).getDisk(), id);
            cluster.startNode(id);
        }
        operator.sendInitialRequests();
        simulator.runUntil(() -> client.getOpenRequests().isEmpty());
    }

    private void runFaultPhase() {
        FaultSchedule faults = new FaultSchedule(simulator, this::pickFaultTarget, nodeFaults, this::trace);
        scheduleArrivals(plan.meanFaultGapMs(), faults::startRandomFault);
        scheduleArrivals(plan.meanRequestGapMs(), tills::sendRandomRequest);
        scheduleArrivals(MEAN_HUB_REQUEST_GAP_MS, operator::sendRandomRequest);
        simulator.schedule(random.nextLong(RunPlan.FAULT_PHASE_MS / 2), () -> operator.openStore(plan.storeCount()));
        simulator.runFor(RunPlan.FAULT_PHASE_MS);
        trace("all faults end");
        faults.endAllFaults();
        supplier.stopFaults();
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

    /** Waits, within P5's limit, until the chain says that it has recovered. From then on every read must be right. */
    private void runCalmPhase() {
        long deadlineMs = simulator.getTimeMs() + RECOVERY_LIMIT_MS;
        List<String> unfinishedWork;
        do {
            // A graceful stop may finish after its fault has ended.
            cluster.getNodeIds().forEach(nodeFaults::startIfStopped);
            simulator.runFor(CONVERGENCE_POLL_INTERVAL_MS);
            unfinishedWork = listUnfinishedWork();
            P5.check(simulator.getTimeMs() <= deadlineMs, "recovery takes over 60 s; unfinished: %s", unfinishedWork);
        } while (!unfinishedWork.isEmpty());
        convergence.checkChain();
        operator.checkArchiveReads();
        model.checkCompleteHistory();
        supplier.checkActions(convergence.awaitFinishedActions(simulator));
    }

    private List<String> listUnfinishedWork() {
        List<String> work = new ArrayList<>();
        client.getOpenRequests().stream().limit(3).forEach(request -> work.add(request + " has no answer"));
        cluster.getNodeIds().stream().filter(id -> !cluster.isReady(id)).forEach(id -> work.add(id + " is not ready"));
        return work.isEmpty() ? convergence.listUnfinishedWork() : work;
    }

    /** Checks that nothing is stranded: one store can spend each key's whole balance, and then no store can spend more. */
    private void sellEverything() {
        Map<Key, Long> balances = convergence.computeBalances();
        balances.keySet().stream()
                .filter(key -> key.kind() == Key.Kind.ITEM)
                .forEach(key -> operator.changeItem(key.name(), "blocked", false));
        simulator.runUntil(() -> client.getOpenRequests().isEmpty());
        balances.forEach((key, balance) -> {
            if (balance > 0) {
                TillOperation sale = tills.awaitSale(1 + random.nextInt(plan.storeCount()), key, balance);
                S3.check(sale.isAccepted(), "the chain has %d of %s: %s", balance, key, sale);
            }
            TillOperation excess = tills.awaitSale(1 + random.nextInt(plan.storeCount()), key, 1);
            P2.check(excess.isRefused(), "the chain has nothing left of %s: %s", key, excess);
        });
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
                        .mapToLong(session -> session.getEpoch())
                        .sum(),
                steps.stream().mapToInt(step -> step.compensations().size()).sum());
    }

    private void trace(String message) {
        if (IS_TRACING) {
            System.out.println(simulator.getTimeMs() + " ms: " + message);
        }
    }
}
