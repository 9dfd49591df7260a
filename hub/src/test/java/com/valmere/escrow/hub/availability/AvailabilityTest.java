package com.valmere.escrow.hub.availability;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.SimulatedHubs.Response;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** At first none of the three stores has connected. All times are virtual. */
class AvailabilityTest {
    private static final String CURRENT = "/v1/availability";
    private static final String STALE = CURRENT + "?consistency=stale";
    private static final String SHARD_1_SKU = findSku(1);
    private static final String SHARD_2_SKU = findSku(2);
    private static final String BOTH_ITEMS = "{'stores':[1],'skus':['%s','%s']}".formatted(SHARD_1_SKU, SHARD_2_SKU);
    private static final NodeId FRONT = NodeId.ofHub(1, 1);

    private final SimulatedHubs hubs = new SimulatedHubs(1, 3);
    private final Simulator simulator = hubs.simulator;

    @BeforeEach
    void importStock() {
        hubs.importProduct(SHARD_1_SKU, 0);
        hubs.importProduct(SHARD_2_SKU, 0);
        importStock(1, SHARD_1_SKU, 10);
        importStock(1, SHARD_2_SKU, 20);
        importStock(2, SHARD_1_SKU, 5);
    }

    @Test
    void everyNodeAnswersWithTheCellsOfAllShards() {
        String body = "{'stores':[2,9,1,2],'skus':['%s','none','%s']}".formatted(SHARD_2_SKU, SHARD_1_SKU);
        JsonNode expected = Json.MAPPER.readTree("""
                {"stores": [
                  {"store": 1, "mode": "partitioned", "silence_ms": null, "items": [
                    {"sku": "%2$s", "stock": 20, "available": 20, "blocked": false},
                    {"sku": "%1$s", "stock": 10, "available": 10, "blocked": false}]},
                  {"store": 2, "mode": "partitioned", "silence_ms": null, "items": [
                    {"sku": "%2$s", "stock": null, "available": 0, "blocked": false},
                    {"sku": "%1$s", "stock": 5, "available": 5, "blocked": false}]}],
                 "unknown_stores": [9], "unknown_skus": ["none"], "replica_age_ms": 0}
                """.formatted(SHARD_1_SKU, SHARD_2_SKU));

        for (int shard = 1; shard <= SimulatedHubs.SHARD_COUNT; shard++) {
            for (NodeId node : NodeId.ofHub(1, shard).getGroupMembers()) {
                assertThat(read(node, CURRENT, body)).isEqualTo(expected);
            }
        }
    }

    @Test
    void theBalanceLimitsTheAvailableQuantity() {
        ScriptedStore.connectStores(simulator, 1);
        hubs.importProduct("short", 0);
        importStock(2, "short", 8);
        importStock(3, "short", 3);
        assertThat(hubs.adjustItem("short", "loss", "{'quantity':-6,'reason':'loss'}")
                        .status())
                .isEqualTo(201);

        JsonNode answer = read(FRONT, CURRENT, "{'stores':[2,3],'skus':['short']}");

        assertThat(answer.findValuesAsString("stock")).containsExactly("8", "3");
        assertThat(answer.findValuesAsString("available")).containsExactly("5", "3");
    }

    @Test
    void aCurrentReadAtALaggingFollowerSeesAnAcknowledgedBlock() {
        for (int round = 0; round < 4; round++) {
            NodeId node = NodeId.ofHub(hubs.awaitLeader(2).replica() % 3 + 1, 1);
            boolean isBlocked = round % 2 == 0;
            read(node, CURRENT, BOTH_ITEMS);
            NodeId replica = NodeId.ofHub(node.replica(), 2);
            // The replica misses the write, and receives it only while the read waits.
            var cut = simulator
                    .getNetwork()
                    .cutOneWay((sender, recipient) ->
                            recipient.equals(replica) && sender.group() == 2 && !sender.equals(replica));
            setBlocked(NodeId.ofHub(node.replica() % 3 + 1, 1), SHARD_2_SKU, isBlocked);
            simulator.schedule(100, cut::heal);

            JsonNode cell = read(node, CURRENT, BOTH_ITEMS).at("/stores/0/items/1");

            assertThat(cell.required("blocked").asBoolean()).isEqualTo(isBlocked);
            assertThat(cell.required("available").asLong()).isEqualTo(isBlocked ? 0 : 20);
            simulator.runFor(3_000);
        }
    }

    @Test
    void anItemIsFoundUnderEveryFormOfItsUpc() {
        hubs.importProduct("04252614", 0);
        importStock(1, "04252614", 7);

        JsonNode answer = read(FRONT, CURRENT, "{'stores':[1],'skus':['042100005264','42100005264','04252614']}");

        assertThat(answer.findValuesAsString("sku")).containsExactly("042100005264", "42100005264", "04252614");
        assertThat(answer.findValuesAsString("stock")).containsExactly("7", "7", "7");
    }

    @Test
    void aRetiredStoreHasNothingAvailableAndIsNotAmongAllStores() {
        assertThat(hubs.send("POST", "/v1/stores/2/retire", "{'force':true}").status())
                .isEqualTo(200);

        JsonNode allStores = read(FRONT, CURRENT, "{'skus':['%s']}".formatted(SHARD_1_SKU));
        JsonNode retired = read(FRONT, CURRENT, "{'stores':[2],'skus':['%s']}".formatted(SHARD_1_SKU));

        assertThat(allStores.findValuesAsString("store")).containsExactly("1", "3");
        assertThat(retired.findValuesAsString("stock")).containsExactly("5");
        assertThat(retired.findValuesAsString("available")).containsExactly("0");
    }

    @Test
    void silenceGrowsFromTheCutAndSurvivesAnElection() {
        ScriptedStore store = ScriptedStore.connectStores(simulator, 1).getFirst();
        JsonNode connected = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(connected.required("mode").asString()).isEqualTo("connected");
        assertThat(connected.required("silence_ms").longValue()).isBetween(0L, 1_000L);

        simulator.getNetwork().isolate(store.id::equals);
        simulator.runFor(3_000);
        JsonNode undetected = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(undetected.required("mode").asString()).isEqualTo("connected");
        assertThat(undetected.required("silence_ms").longValue()).isBetween(3_000L, 4_000L);

        simulator.runFor(57_000);
        JsonNode partitioned = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(partitioned.required("mode").asString()).isEqualTo("partitioned");
        assertThat(partitioned.required("silence_ms").longValue()).isBetween(60_000L, 61_500L);

        NodeId leader = hubs.awaitLeader(1);
        simulator.getHost(leader).crash();
        simulator.runFor(5_000);
        String body = "{'stores':[1],'skus':['%s']}".formatted(SHARD_1_SKU);
        assertThat(read(NodeId.ofHub(1, 2), CURRENT, body)
                        .at("/stores/0/silence_ms")
                        .longValue())
                .isBetween(59_000L, 67_000L);
    }

    @Test
    void silenceOfACutDoesNotOutlastTheHeal() {
        ScriptedStore store = ScriptedStore.connectStores(simulator, 1).getFirst();
        simulator.getNetwork().isolate(store.id::equals);
        simulator.runFor(15_000);
        read(FRONT, CURRENT, BOTH_ITEMS);

        simulator.getNetwork().healAll();
        store.beginNewEpoch();
        JsonNode healed;
        do {
            simulator.runFor(10);
            healed = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        } while (healed.required("mode").asString().equals("partitioned"));

        assertThat(healed.required("silence_ms").asLong(0)).isLessThan(3_000L);
    }

    @Test
    void silenceGrowsWhileALiveStoreSendsOnlyPartialReports() {
        ScriptedStore store = ScriptedStore.connectStores(simulator, 1).getFirst();

        store.sendsOnlyPartialReports = true;
        simulator.runFor(4_000);

        JsonNode staging = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(staging.required("mode").asString()).isEqualTo("connected");
        assertThat(staging.required("silence_ms").longValue()).isBetween(4_000L, 5_000L);

        store.sendsOnlyPartialReports = false;
        simulator.runFor(3_000);
        JsonNode merged = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(merged.required("silence_ms").longValue()).isBetween(0L, 1_000L);
    }

    @Test
    void silenceIsUnknownUntilANewLeaderHasMergedACompleteReport() {
        ScriptedStore store = ScriptedStore.connectStores(simulator, 1).getFirst();
        NodeId leader = hubs.awaitLeader(1);
        store.gatewayHub = leader.replica() % 3 + 1;
        store.sendsOnlyPartialReports = true;

        simulator.getHost(leader).crash();
        hubs.awaitLeader(1);
        simulator.runFor(2_000);

        JsonNode staging = read(store.getGateway(), CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(staging.required("mode").asString()).isEqualTo("connected");
        assertThat(staging.required("silence_ms").isNull()).isTrue();
    }

    @Test
    void aHubWithoutAQuorumAnswersOnlyStaleReadsAndStatesTheirAge() {
        assertThat(read(FRONT, STALE, BOTH_ITEMS).required("replica_age_ms").longValue())
                .isBetween(0L, 1_000L);
        simulator.getNetwork().isolate(node -> node.replica() == 1);
        simulator.runFor(10_000);
        setBlocked(NodeId.ofHub(2, 1), SHARD_1_SKU, true);

        JsonNode stale = read(FRONT, STALE, BOTH_ITEMS);

        assertThat(stale.findValuesAsString("available")).containsExactly("10", "20");
        assertThat(stale.required("replica_age_ms").longValue()).isGreaterThanOrEqualTo(10_000);
        assertProblem(hubs.send(FRONT, "POST", CURRENT, BOTH_ITEMS), 503, "no_quorum");
    }

    @Test
    void aReplicaThatNeverConfirmedItsStateHasAnUnknownAge() {
        simulator.getNetwork().isolate(node -> node.replica() == 1);
        simulator.runFor(10_000);

        assertThat(read(FRONT, STALE, BOTH_ITEMS).required("replica_age_ms").isNull())
                .isTrue();
    }

    @Test
    void anotherHubReplacesADeadNodeUntilThatReturns() {
        NodeId sibling = NodeId.ofHub(1, 2);
        simulator.getHost(sibling).crash();
        hubs.awaitLeader(2);
        read(FRONT, STALE, BOTH_ITEMS);
        for (int i = 0; i < 30; i++) {
            assertThat(measureStaleReadMs()).isBetween(25L, 300L);
            simulator.runFor(100);
        }

        hubs.startNode(sibling);
        for (int i = 0; i < 100; i++) {
            measureStaleReadMs();
            simulator.runFor(100);
        }
        assertThat(measureStaleReadMs()).isLessThan(25);
    }

    @Test
    void aNodeWithAnEmptyDiskNeverAnswersFromItsEmptyState() {
        NodeId sibling = NodeId.ofHub(1, 2);
        read(FRONT, STALE, BOTH_ITEMS);
        simulator.getHost(sibling).crash();
        simulator.getHost(sibling).wipeDisk();
        simulator.getNetwork().cutOneWay((sender, recipient) -> recipient.equals(sibling) && sender.group() == 2);
        hubs.startNode(sibling);

        for (int i = 0; i < 20; i++) {
            assertThat(read(FRONT, i % 2 == 0 ? STALE : CURRENT, BOTH_ITEMS).findValuesAsString("stock"))
                    .containsExactly("10", "20");
            simulator.runFor(500);
        }
    }

    @Test
    void aShardThatIsDownFailsOnlyTheReadsOfItsItems() {
        NodeId.ofHub(1, 2)
                .getGroupMembers()
                .forEach(node -> simulator.getHost(node).crash());

        for (String target : List.of(CURRENT, STALE)) {
            assertProblem(hubs.send(FRONT, "POST", target, BOTH_ITEMS), 503, "no_quorum");
            assertThat(read(FRONT, target, "{'skus':['%s']}".formatted(SHARD_1_SKU))
                            .findValuesAsString("available"))
                    .containsExactly("10", "5", "0");
        }
    }

    @Test
    void afterARestoreTheSilenceOfAStoreIsUnknownUntilItReconnects() throws IOException {
        ScriptedStore store = ScriptedStore.connectStores(simulator, 1).getFirst();
        simulator.runFor(3_000);
        simulator.getNetwork().isolate(store.id::equals);

        hubs.destroyAndRestore();

        JsonNode restored = read(FRONT, CURRENT, BOTH_ITEMS).at("/stores/0");
        assertThat(restored.required("mode").asString()).isEqualTo("partitioned");
        assertThat(restored.required("silence_ms").isNull()).isTrue();
        assertThat(restored.findValuesAsString("stock")).containsExactly("10", "20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'stores':[1]}                | skus
            {'skus':[]}                   | skus
            {'skus':['a',7]}              | skus[1]
            {'skus':['a'],'stores':[]}    | stores
            {'skus':['a'],'stores':[1,0]} | stores[1]
            {'skus':['a'],'store':1}      | store
            """)
    void anInvalidBodyNamesItsField(String body, String field) {
        Response response = hubs.send("POST", CURRENT, body);

        assertProblem(response, 400, "invalid_field");
        assertThat(response.getText("field")).isEqualTo(field);
    }

    @Test
    void aRequestHasAtMostTenThousandCells() {
        assertThat(read(FRONT, CURRENT, createBody("'stores':[1,2],", 5_000)).findValues("available"))
                .hasSize(10_000);
        assertThat(read(FRONT, CURRENT, createBody("", 3_333)).findValues("available"))
                .hasSize(9_999);
        for (String body :
                List.of(createBody("'stores':[1,2],", 5_001), createBody("", 3_334), createBody("", 10_001))) {
            assertProblem(hubs.send("POST", CURRENT, body), 413, "too_many_cells");
        }
    }

    @Test
    void anItemIsReadAtMoreStoresThanOneStepCovers() {
        SimulatedHubs largeChain = new SimulatedHubs(1, 300);
        largeChain.importProduct("a", 0);
        for (int store : List.of(128, 129, 300)) {
            largeChain.send(
                    "POST", "/v1/imports/stock", "{'rows':[{'store':%1$d,'sku':'a','stock':%1$d}]}".formatted(store));
        }

        JsonNode stores = largeChain
                .send("POST", CURRENT, "{'skus':['a','b','a']}")
                .body()
                .required("stores");

        assertThat(stores).hasSize(300).allSatisfy(store -> {
            int number = store.required("store").asInt();
            String expected = List.of(128, 129, 300).contains(number) ? Integer.toString(number) : "0";
            assertThat(store.findValuesAsString("available")).containsExactly(expected, expected);
        });
    }

    @Test
    void readsBeyondTheLimitOfWaitingCellsAreRefusedUntilThoseFinish() {
        String body = "{'skus':['%s']}".formatted(SHARD_1_SKU);
        List<CompletableFuture<HttpResponse>> responses = Stream.generate(
                        () -> hubs.sendAsync(FRONT, "POST", CURRENT, body))
                .limit(101)
                .toList();

        assertThat(responses)
                .map(response -> simulator.await(response).status())
                .containsOnly(200, 429);
        read(FRONT, CURRENT, body);
    }

    private static String findSku(int shard) {
        return IntStream.range(0, 100)
                .mapToObj(index -> "item-" + index)
                .filter(sku -> Skus.getShard(sku, SimulatedHubs.SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static String createBody(String storesMember, int skuCount) {
        return "{%s'skus':[%s]}"
                .formatted(storesMember, String.join(",", Collections.nCopies(skuCount, "'" + SHARD_2_SKU + "'")));
    }

    private void importStock(int store, String sku, long stock) {
        String body = "{'rows':[{'store':%d,'sku':'%s','stock':%d}]}".formatted(store, sku, stock);
        assertThat(hubs.send("POST", "/v1/imports/stock", body).getLong("applied_count"))
                .isEqualTo(1);
    }

    private void setBlocked(NodeId node, String sku, boolean isBlocked) {
        String body = "{'blocked':%b}".formatted(isBlocked);
        assertThat(hubs.send(node, "PUT", "/v1/items/" + sku, body).status()).isEqualTo(200);
    }

    private long measureStaleReadMs() {
        long startTimeMs = simulator.getTimeMs();
        assertThat(read(FRONT, STALE, BOTH_ITEMS).findValuesAsString("stock")).containsExactly("10", "20");
        return simulator.getTimeMs() - startTimeMs;
    }

    private JsonNode read(NodeId node, String target, String body) {
        Response response = hubs.send(node, "POST", target, body);
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
        return response.body();
    }

    private static void assertProblem(Response response, int status, String code) {
        assertThat(response.status()).isEqualTo(status);
        assertThat(response.getText("code")).isEqualTo(code);
    }
}
