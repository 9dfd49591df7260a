package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures a sale that borrows, in virtual time, while other stores keep the one shard busy. The round trips are 20 ms to a
 * hub and 25 ms between hubs, and an fsync takes 1 ms. {@code -Dborrow.storeCount=N} sets the load, and prints the figures.
 */
class BorrowLatencyTest {
    private static final String STORE_COUNT_PROPERTY = "borrow.storeCount";
    private static final int STORE_COUNT = Integer.getInteger(STORE_COUNT_PROPERTY, 40);

    /** Two in each region. The other stores have one node and no Raft log. */
    private static final int MEASURED_STORE_COUNT = 6;

    /** Exceeds the borrow timeout. */
    private static final int LONG_STALL_MS = 1_300;

    private static final int SAMPLE_COUNT = 41;
    private static final int UNITS_PER_STORE = 3_200;
    private static final String STAPLE_SKU = "staple";
    private static final List<NodeId> HUB_NODES = NodeId.ofHub(1, 1).getGroupMembers();

    private final Simulator simulator = new Simulator(1, 1);
    private final RandomGenerator random = simulator.createRandom();
    private final ApiClient client = new ApiClient(simulator, _ -> false);
    private final Map<NodeId, Replica<?>> replicas = new LinkedHashMap<>();
    private int lastSequence;
    private int itemCount;

    @BeforeEach
    void startChain() throws IOException {
        HubSettings settings = new HubSettings(STORE_COUNT, null, null, (_, _, _, _) -> new CompletableFuture<>());
        SimulatedCluster cluster = new SimulatedCluster(
                simulator, settings, StoreSettings.DEFAULT, STORE_COUNT, 3, this::createRecordingFactory);
        List<NodeId> nodes = cluster.getNodeIds().stream()
                .filter(node -> node.group() <= MEASURED_STORE_COUNT || node.replica() == 1)
                .toList();
        for (NodeId node : nodes) {
            cluster.startNewNodes(List.of(node));
            // Spreads the stores' reports over the report interval.
            simulator.runFor(random.nextInt(25));
        }
        importItem(STAPLE_SKU);
        simulator.runFor(5_000);
        for (NodeId node : nodes) {
            simulator.getHost(node).setSyncTimeMs(1);
            simulator.getHost(node).setMaxBackgroundDelayMs(0);
        }
        for (int store = 1; store <= STORE_COUNT; store++) {
            sellStapleRepeatedly(store);
        }
        simulator.runFor(2_000);
    }

    @Test
    void aBorrowWaitsOnlyForTheNetworkAndTheDisks() {
        int localStore = findLeader(HUB_NODES).replica();
        int remoteStore = localStore % SimulatedCluster.HUB_COUNT + 1;

        long localPoolMs = measureSales("pool, local leader", localStore, this::preparePoolSale);
        long remotePoolMs = measureSales("pool, remote leader", remoteStore, this::preparePoolSale);
        long localRecallMs = measureSales("recall, local leader", localStore, () -> prepareRecallSale(localStore));
        long remoteRecallMs = measureSales("recall, remote leader", remoteStore, () -> prepareRecallSale(remoteStore));

        assertThat(localPoolMs).isBetween(33L, 40L);
        assertThat(remotePoolMs).isBetween(45L, 55L);
        assertThat(localRecallMs).isBetween(65L, 80L);
        assertThat(remoteRecallMs).isBetween(90L, 100L);
    }

    @Test
    void aBorrowWithARecallSurvivesTheLossOfBothStoresGateway() {
        int hub = findLeader(HUB_NODES).replica() % SimulatedCluster.HUB_COUNT + 1;
        Map<String, ?> sale = prepareRecallSale(hub);
        simulator.runFor(1_000);
        simulator.getNetwork().isolate(NodeId.ofHub(hub, 1)::equals);

        assertThat(measureSale(findLeader(ApiClient.getStoreNodes(hub)), sale)).isLessThan(450);
    }

    @Test
    void aBorrowWithARecallSurvivesTheLossOfTheStoreLeadersUplink() {
        Map<String, ?> sale = prepareRecallSale(1);
        simulator.runFor(1_000);
        NodeId leader = findLeader(ApiClient.getStoreNodes(1));

        simulator
                .getNetwork()
                .cutOneWay((sender, recipient) -> sender.role() != recipient.role()
                        && List.of(sender, recipient).contains(leader));

        assertThat(measureSale(leader, sale)).isLessThan(300);
    }

    @Test
    void aBorrowWithARecallSurvivesAStallOfAnyOneNode() {
        List<NodeId> nodes = Stream.of(HUB_NODES, ApiClient.getStoreNodes(1), ApiClient.getStoreNodes(4))
                .flatMap(List::stream)
                .toList();
        for (NodeId node : nodes) {
            assertSaleSurvivesStall(List.of(node));
        }
    }

    @Test
    void aBorrowSurvivesAStallOfAllNodes() {
        assertSaleSurvivesStall(List.copyOf(replicas.keySet()));
    }

    @Test
    void aPrefetchSurvivesAStallOfAllNodes() {
        Map<String, ?> sale = preparePoolSale();
        simulator.runFor(10_000);
        NodeId leader = findLeader(ApiClient.getStoreNodes(1));
        client.await(Request.ofWrite(List.of(leader), "POST", "/v1/prefetch", sale));

        assertSaleSurvivesStall(List.copyOf(replicas.keySet()), sale, LONG_STALL_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {550, 800, 900, 970, 1_050})
    void aBorrowSurvivesAStallOfAllNodesThatEndsJustBeforeItsDeadline(int stallMs) {
        Map<String, ?> sale = prepareRecallSale(1);
        simulator.runFor(10_000);

        assertSaleSurvivesStall(List.copyOf(replicas.keySet()), sale, stallMs);
    }

    private void assertSaleSurvivesStall(List<NodeId> nodes) {
        Map<String, ?> sale = prepareRecallSale(1);
        simulator.runFor(10_000);
        assertSaleSurvivesStall(nodes, sale, LONG_STALL_MS);
    }

    /** Pauses {@code nodes} for {@code stallMs}, just after {@code sale} has begun to borrow. */
    private void assertSaleSurvivesStall(List<NodeId> nodes, Map<String, ?> sale, int stallMs) {
        simulator.schedule(
                5, () -> nodes.forEach(node -> simulator.getHost(node).pause()));
        simulator.schedule(
                5L + stallMs,
                () -> nodes.forEach(node -> simulator.getHost(node).resume()));

        ApiClient.Answer answer =
                client.awaitAnswer(createWrite(findLeader(ApiClient.getStoreNodes(1)), "/v1/sales", sale));
        simulator.runFor(5_000);

        assertThat(answer.status()).as("%s after a stall of %s", answer, nodes).isEqualTo(201);
    }

    private Replica.Factory createRecordingFactory(NodeContext context) {
        return new Replica.Factory() {
            @Override
            public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
                Replica<R> replica = createReplicaFactory(context).startReplica(stateMachine);
                replicas.put(context.id(), replica);
                return replica;
            }
        };
    }

    private static Replica.Factory createReplicaFactory(NodeContext context) {
        if (context.id().role() == NodeId.Role.HUB) {
            return new RaftReplicaFactory(context, RaftSettings.SHARD);
        }
        return context.id().group() <= MEASURED_STORE_COUNT
                ? new RaftReplicaFactory(context, RaftSettings.STORE)
                : SingleReplica.createFactory(context);
    }

    /** Returns the median latency. */
    private long measureSales(String name, int store, Supplier<Map<String, ?>> saleFactory) {
        List<Map<String, ?>> sales =
                Stream.generate(saleFactory).limit(SAMPLE_COUNT).toList();
        simulator.runFor(1_000);
        NodeId storeLeader = findLeader(ApiClient.getStoreNodes(store));
        NodeId shardLeader = findLeader(HUB_NODES);
        long startTimeMs = simulator.getTimeMs();
        long storeSyncCount = getSyncCount(storeLeader);
        long shardSyncCount = getSyncCount(shardLeader);
        long[] latenciesMs = sales.stream()
                .mapToLong(sale -> measureSale(storeLeader, sale))
                .sorted()
                .toArray();
        double durationSeconds = (simulator.getTimeMs() - startTimeMs) / 1_000.0;
        if (System.getProperty(STORE_COUNT_PROPERTY) != null) {
            System.out.printf(
                    "%-22s p50 %3d ms, max %3d ms; %.1f borrows/s; fsyncs/s: shard %.0f, store %.1f%n",
                    name,
                    latenciesMs[SAMPLE_COUNT / 2],
                    latenciesMs[SAMPLE_COUNT - 1],
                    SAMPLE_COUNT / durationSeconds,
                    (getSyncCount(shardLeader) - shardSyncCount) / durationSeconds,
                    (getSyncCount(storeLeader) - storeSyncCount) / durationSeconds);
        }
        return latenciesMs[SAMPLE_COUNT / 2];
    }

    private long measureSale(NodeId storeLeader, Map<String, ?> sale) {
        long startTimeMs = simulator.getTimeMs();
        client.await(createWrite(storeLeader, "/v1/sales", sale));
        long latencyMs = simulator.getTimeMs() - startTimeMs;
        simulator.runFor(Math.max(0, random.nextInt(300, 367) - latencyMs));
        return latencyMs;
    }

    /** Returns a sale of a store's whole share of a new item, a small part of which is in the pool. */
    private Map<String, ?> preparePoolSale() {
        String sku = "item-" + ++itemCount;
        importItem(sku);
        return createSale(sku, UNITS_PER_STORE);
    }

    /** Returns a payment with a gift card that the other store in the region of {@code borrower} holds. */
    private Map<String, ?> prepareRecallSale(int borrower) {
        NodeId holder = NodeId.ofStore(borrower + SimulatedCluster.HUB_COUNT, 1);
        String code = client.await(createWrite(holder, "/v1/gift-cards", Map.of("amount", 100)))
                .required("code")
                .asString();
        return Map.of("lines", List.of(), "gift_card", Map.of("code", code, "amount", 100));
    }

    private void sellStapleRepeatedly(int store) {
        simulator.schedule(random.nextInt(300, 500), () -> {
            client.sendExpectingSuccess(
                    createWrite(NodeId.ofStore(store, 1), "/v1/sales", createSale(STAPLE_SKU, 1)), _ -> {});
            sellStapleRepeatedly(store);
        });
    }

    private void importItem(String sku) {
        Map<String, ?> row = Map.of("sku", sku, "name", sku, "unit", "each", "stock", UNITS_PER_STORE * STORE_COUNT);
        client.await(Request.ofWrite(HUB_NODES, "POST", "/v1/imports/products", Map.of("rows", List.of(row))));
    }

    private static Map<String, ?> createSale(String sku, int quantity) {
        return Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity)));
    }

    private Request createWrite(NodeId node, String path, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(Map.of("till", "t", "sequence", ++lastSequence));
        return Request.ofWrite(List.of(node), "POST", path, body);
    }

    private NodeId findLeader(List<NodeId> group) {
        return group.stream()
                .filter(node -> replicas.get(node).isLeader())
                .findFirst()
                .orElseThrow();
    }

    private long getSyncCount(NodeId node) {
        return simulator.getHost(node).getDisk().getSyncCount();
    }
}
