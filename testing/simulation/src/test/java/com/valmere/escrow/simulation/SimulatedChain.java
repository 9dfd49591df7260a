package com.valmere.escrow.simulation;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.RunObserver;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.random.RandomGenerator;

/** The nodes, the operator and the fault injectors of one seeded run. */
final class SimulatedChain {
    private static final boolean IS_TRACING = Boolean.getBoolean("simulation.trace");

    /** The phases of a run. */
    interface Script {
        void run() throws IOException;
    }

    final RunPlan plan;
    final Simulator simulator;
    final FaultySupplier supplier;
    final SimulatedRepository repository;
    final SimulatedCluster cluster;
    final NodeFaults nodeFaults;
    final ApiClient client;
    final List<NodeId> hubNodes;
    final HubWorkload operator;
    private final long seed;
    private final RandomGenerator random;
    private final ObservedReplicas replicas;

    SimulatedChain(long seed, RunPlan plan, RunObserver observer) {
        this(seed, plan, observer, true);
    }

    SimulatedChain(long seed, RunPlan plan, RunObserver observer, boolean hasRepository) {
        this.seed = seed;
        this.plan = plan;
        simulator = new Simulator(seed, plan.shardCount(), plan.timeouts());
        random = simulator.createRandom();
        supplier = new FaultySupplier(simulator, observer, plan.supplierDeduplicates());
        Receiver receiver =
                new Receiver(URI.create("http://supplier.invalid/"), plan.supplierDeduplicates() ? Long.MAX_VALUE : 0);
        repository = new SimulatedRepository(simulator);
        HubSettings hubSettings = new HubSettings(
                plan.getInitialStoreCount(),
                receiver,
                null,
                supplier,
                hasRepository ? repository.getSettings() : repository.getUnconfiguredSettings());
        replicas = new ObservedReplicas(simulator, plan.snapshotIntervalEntries(), observer);
        cluster = new SimulatedCluster(
                simulator,
                hubSettings,
                plan.storeSettings(),
                plan.storeCount(),
                NodeId.REPLICA_COUNT,
                replicas::createFactory);
        nodeFaults = new NodeFaults(simulator, cluster);
        client = new ApiClient(simulator, nodeFaults::hasFaultyDisk);
        hubNodes = cluster.getNodeIds().stream()
                .filter(id -> id.role() == NodeId.Role.HUB)
                .toList();
        operator = new HubWorkload(simulator, plan, hubNodes, client);
    }

    /**
     * Starts the nodes, loads the initial data, and runs {@code script}. Throws {@link AssertionError}, with the seed in its
     * message, if the run breaks a promise or a node fails.
     */
    void runScript(Script script) {
        try {
            trace(plan.toString());
            cluster.startNewNodes(cluster.getNodeIds());
            operator.sendInitialRequests();
            awaitAnswers();
            operator.awaitPropagation();
            operator.importInitialStock();
            script.run();
        } catch (AssertionError | IOException | RuntimeException e) {
            throw new AssertionError("seed " + seed + " at " + simulator.getTimeMs() + " ms: " + e.getMessage(), e);
        }
    }

    /** Returns the stores whose nodes have not been removed. */
    List<Integer> listOpenStores() {
        return cluster.getNodeIds().stream()
                .filter(id -> id.role() == NodeId.Role.STORE)
                .map(NodeId::group)
                .distinct()
                .toList();
    }

    /** Removes the nodes of {@code store}. Its tills give up their open requests. */
    void closeStore(int store) {
        List<NodeId> nodes = ApiClient.getStoreNodes(store);
        nodes.forEach(cluster::removeNode);
        client.getOpenRequests().removeIf(request -> request.nodes().containsAll(nodes));
    }

    void awaitAnswers() {
        simulator.runUntil(() -> client.getOpenRequests().isEmpty());
    }

    /** Runs {@code task} at exponentially distributed gaps during the next {@code durationMs}. */
    void scheduleArrivals(int meanGapMs, long durationMs, Runnable task) {
        for (double delayMs = 0; (delayMs += random.nextExponential() * meanGapMs) < durationMs; ) {
            simulator.schedule((long) delayMs, task);
        }
    }

    /** Prefers stores, because a chain whose hubs are mostly down does little, and prefers leaders. */
    NodeId pickFaultTarget() {
        int replica = random.nextInt(1, NodeId.REPLICA_COUNT + 1);
        NodeId node = random.nextInt(4) == 0
                ? NodeId.ofHub(replica, 1 + random.nextInt(plan.shardCount()))
                : NodeId.ofStore(1 + random.nextInt(plan.storeCount()), replica);
        return random.nextBoolean() ? replicas.findLeader(node) : node;
    }

    void trace(String message) {
        if (IS_TRACING) {
            System.out.println(simulator.getTimeMs() + " ms: " + message);
        }
    }
}
