package com.valmere.escrow.bench.chain;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.audit.HubAudit;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.SimulatedCluster;
import com.valmere.escrow.simulation.SingleReplica;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A chain on virtual time, run by the calling thread. The hubs are complete, with Raft; each store is one production
 * node on a {@link SingleReplica}, unless {@link #createReplicated} made the chain.
 * Computation takes no virtual time, so latencies show only waits for the network.
 */
public final class SimulatedChain implements Chain, ChainClient {
    private static final long NANOS_PER_MICRO = 1_000;
    private static final long AWAIT_TIMEOUT_MS = Duration.ofDays(7).toMillis();
    private static final Receiver SUPPLIER = Receiver.ofDeduplicating(URI.create("http://supplier.invalid/"));

    private final Simulator simulator;
    private final int storeCount;
    private final boolean areStoresReplicated;
    private final SimulatedCluster cluster;
    private final BitSet cutStores = new BitSet();

    /** Starts every node. The stores connect as time passes. */
    public SimulatedChain(long seed, int storeCount, int shardCount) {
        this(seed, storeCount, shardCount, false);
    }

    private SimulatedChain(long seed, int storeCount, int shardCount, boolean areStoresReplicated) {
        this.areStoresReplicated = areStoresReplicated;
        this.simulator = new Simulator(seed, shardCount);
        this.storeCount = storeCount;
        HttpSender supplier = (_, _, _, _) -> CompletableFuture.completedFuture(new HttpSender.Answered(200));
        cluster = new SimulatedCluster(
                simulator,
                new HubSettings(storeCount, SUPPLIER, null, supplier),
                StoreSettings.DEFAULT,
                storeCount,
                areStoresReplicated ? NodeId.REPLICA_COUNT : 1,
                this::createReplicaFactory);
        simulator.getNetwork().cutOneWay((sender, recipient) -> isCut(sender) || isCut(recipient));
        // Stores that start at the same time would also report at the same time.
        RandomGenerator random = simulator.createRandom();
        for (NodeId id : cluster.getNodeIds()) {
            simulator.schedule(random.nextLong(simulator.getTimeouts().reportIntervalMs()), () -> startNewNode(id));
        }
        simulator.runFor(simulator.getTimeouts().reportIntervalMs());
    }

    /** Returns a chain with three nodes in each store, and fsyncs of 1 ms. */
    public static SimulatedChain createReplicated(long seed, int storeCount, int shardCount) {
        return new SimulatedChain(seed, storeCount, shardCount, true);
    }

    public Simulator getSimulator() {
        return simulator;
    }

    /** Kills the node if it runs, and starts it on a healthy disk with the same content. */
    public void restartNode(NodeId id) {
        simulator.getHost(id).crash();
        simulator.getHost(id).setSyncTimeMs(areStoresReplicated ? 1 : 0);
        cluster.startNode(id);
    }

    @Override
    public int getStoreCount() {
        return storeCount;
    }

    @Override
    public int getShardCount() {
        return simulator.getShardCount();
    }

    @Override
    public int getRegion(int store) {
        return SimulatedCluster.getHomeHub(store);
    }

    @Override
    public List<ChainClient> getClients() {
        return List.of(this);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        simulator.runUntil(future::isDone, AWAIT_TIMEOUT_MS);
        return future.join();
    }

    @Override
    public void setCut(List<Integer> stores, boolean isCut) {
        stores.forEach(store -> cutStores.set(store, isCut));
    }

    /** Audits the hubs; the stores' slices are not compared. */
    @Override
    public AuditResult runAudit(boolean comparesSlices) {
        HubApi hub = new HubApi(this, 1);
        Call call = Call.ofJson("PUT", "/v1/audits/" + getTimeNs(), Map.of());
        JsonNode state;
        do {
            state = hub.execute(call);
        } while (state.required("is_running").booleanValue());
        List<HubAudit> hubs = state.required("hubs")
                .valueStream()
                .map(audit -> Json.MAPPER.treeToValue(audit, HubAudit.class).withoutSlices())
                .toList();
        return AuditResult.of(
                hubs.stream()
                        .filter(audit -> audit.differenceCount() > 0 || audit.error() != null)
                        .map(HubAudit::toString),
                hubs);
    }

    @Override
    public void close() {}

    @Override
    public long getTimeNs() {
        return simulator.getTimeUs() * NANOS_PER_MICRO;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        simulator.scheduleAt(simulator.getTimeUs() + Math.ceilDiv(delayNs, NANOS_PER_MICRO), task);
    }

    @Override
    public CompletableFuture<Reply> send(NodeId node, Call call) {
        NodeId target = isSingleReplica(node) ? NodeId.ofStore(node.group(), 1) : node;
        String idempotencyKey = call.idempotencyKey();
        Map<String, String> headers = idempotencyKey == null ? Map.of() : Map.of("Idempotency-Key", idempotencyKey);
        return simulator
                .getHost(target)
                .sendRequest(call.method(), call.target(), headers, call.body())
                .thenApply(response -> Reply.of(response.status(), response.body(), response.headers()::get));
    }

    private boolean isCut(NodeId node) {
        return node.role() == NodeId.Role.STORE && cutStores.get(node.group());
    }

    private boolean isSingleReplica(NodeId node) {
        return node.role() == NodeId.Role.STORE && !areStoresReplicated;
    }

    private void startNewNode(NodeId id) {
        try {
            if (!isSingleReplica(id)) {
                RaftReplicaFactory.formatDisk(simulator.getHost(id).getDisk(), id);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        restartNode(id);
    }

    private Replica.Factory createReplicaFactory(NodeContext context) {
        return isSingleReplica(context.id())
                ? SingleReplica.createFactory(context)
                : new RaftReplicaFactory(
                        context, context.id().role() == NodeId.Role.HUB ? RaftSettings.SHARD : RaftSettings.STORE);
    }
}
