package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.replication.RaftReplicaFactory;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The audit, the discrepancies and the rebuild of a store, on the production nodes of a simulated chain. */
class ArchiveChainTest {
    private static final List<NodeId> HUB_NODES = List.of(NodeId.ofHub(1, 1), NodeId.ofHub(2, 2));
    private static final String ACCOUNT = "4711";
    private static final long SETTLE_TIME_MS = 15_000;
    private static final long COMPACTION_TIME_MS = 140_000;

    private final Simulator simulator = new Simulator(1, 2);
    private final ApiClient client = new ApiClient(simulator, _ -> false);
    private SimulatedCluster cluster;
    private int supplierRequestCount;
    private int lastSequence;

    @BeforeEach
    void startChain() throws IOException {
        HttpSender supplier = (_, _, _) -> {
            supplierRequestCount++;
            return CompletableFuture.completedFuture(new HttpSender.Answered(200));
        };
        HubSettings settings =
                new HubSettings(3, Receiver.ofDeduplicating(URI.create("http://supplier.test")), null, supplier);
        cluster = new SimulatedCluster(
                simulator,
                settings,
                StoreSettings.DEFAULT,
                3,
                3,
                context -> new RaftReplicaFactory(
                        context, context.id().role() == NodeId.Role.HUB ? RaftSettings.SHARD : RaftSettings.STORE));
        cluster.startNewNodes(cluster.getNodeIds());
        for (String sku : List.of("apple", "bread", "cheese")) {
            callHub(
                    "POST",
                    "/v1/imports/products",
                    Map.of("rows", List.of(Map.of("sku", sku, "name", sku, "unit", "each", "stock", 9_000))));
        }
        callHub(
                "POST",
                "/v1/imports/accounts",
                Map.of("rows", List.of(Map.of("account", ACCOUNT, "points", 1_000, "home_store", 1))));
        simulator.runFor(5_000);
    }

    @Test
    void lateDuplicatesOfAuditStepsHaltNoNode() {
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1)));
        simulator.getNetwork().setConditions(new LinkConditions(100, 100, 125_000_000, 0, 1, 0, 3_000));
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(runAudit("").findValuesAsString("difference_count")).containsOnly("0");
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    @Test
    void auditCoversEveryKindOfOperationWhileTheChainSells() {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 500))
                .get("code")
                .asString();
        Map<String, ?> payment = Map.of(
                "lines",
                createLines(3),
                "account",
                ACCOUNT,
                "earn_points",
                7,
                "redeem_points",
                40,
                "gift_card",
                Map.of("code", code, "amount", 30));
        postOperation(1, "/v1/sales", payment);
        postOperation(1, "/v1/sales", payment);
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        postOperation(2, "/v1/returns", Map.of("lines", createLines(1), "account", ACCOUNT, "reverse_points", 2));
        postOperation(2, "/v1/returns", Map.of("lines", createLines(1), "restock", false));
        postOperation(2, "/v1/deliveries", Map.of("lines", createLines(20)));
        postOperation(3, "/v1/write-offs", Map.of("lines", createLines(4)));
        postOperation(3, "/v1/accounts", Map.of("account", "99"));
        for (int delayMs = 0; delayMs < 20_000; delayMs += 37) {
            int store = 1 + delayMs % 3;
            simulator.schedule(
                    delayMs,
                    () -> client.send(createWrite(store, "/v1/sales", Map.of("lines", createLines(1))), _ -> {}));
        }

        for (int attempt = 0; attempt < 5; attempt++) {
            assertCleanAudit();
        }

        assertThat(runAudit("").findValuesAsString("gift_card_count")).containsExactly("1", "1", "1");
        assertThat(callHub("GET", "/v1/stores/1/operations", null).toString())
                .contains("****" + code.substring(code.length() - 4))
                .doesNotContain(code);
    }

    @Test
    void auditNamesAStoreWhoseMergedHistoryIsNotArchived() {
        SimulatedNetwork.Cut filter = blockUploads();
        sellItems(2, 1);
        simulator.runFor(2_000);

        assertThat(runAudit("").findValuesAsString("error"))
                .hasSize(3)
                .allMatch(error -> error.contains("store 2 is archived through position 0 of 1"));

        filter.heal();
        assertCleanAudit();
    }

    @Test
    void auditNamesAStoppedNodeAndChecksTheOtherHubs() {
        simulator.getHost(NodeId.ofHub(3, 2)).crash();
        simulator.runFor(5_000);

        JsonNode hubs = runAudit("");

        assertThat(hubs.at("/0/item_count").asInt()).isEqualTo(3);
        assertThat(hubs.at("/1/item_count").asInt()).isEqualTo(3);
        assertThat(hubs.at("/2/error").asString()).contains("hub-3-2");
    }

    @Test
    void listsReturnsAtTwoCutOffStoresThatTogetherExceedTheirOriginal() {
        sellItems(1, 1);
        Map<String, ?> goods =
                Map.of("lines", createLines(1), "original", Map.of("store", 1, "till", "t", "sequence", lastSequence));
        SimulatedNetwork.Cut firstCut = cutStore(2);
        SimulatedNetwork.Cut secondCut = cutStore(3);
        postOperation(2, "/v1/returns", goods);
        postOperation(3, "/v1/returns", goods);
        firstCut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listDiscrepancies()).isEmpty();
        // The node of the original forgets the first return, and must get it again.
        simulator.getHost(NodeId.ofHub(1, 1)).crash();
        cluster.startNode(NodeId.ofHub(1, 1));

        secondCut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listDiscrepancies()).singleElement().satisfies(excess -> {
            assertThat(excess.get("kind").asString()).isEqualTo("excess_return");
            assertThat(excess.get("lines").findValuesAsString("quantity")).containsExactly("1", "1", "1");
            assertThat(excess.get("reversals").findValuesAsString("store")).containsExactlyInAnyOrder("2", "3");
        });
    }

    @Test
    void listsAnExcessAsSoonAsItIsMergedAndRightAfterARestart() {
        sellItems(1, 1);
        Map<String, ?> original = Map.of("store", 1, "till", "t", "sequence", lastSequence);
        postOperation(2, "/v1/returns", Map.of("lines", createLines(2), "original", original));
        while (callHub("GET", "/v1/stores/2", null).get("merged_position").asLong() == 0) {
            simulator.runFor(10);
        }
        assertThat(listDiscrepancies()).hasSize(1);

        for (NodeId node : List.of(NodeId.ofHub(1, 2), NodeId.ofHub(1, 1))) {
            simulator.getHost(node).crash();
            simulator.getHost(node).wipeDisk();
            cluster.startNode(node);

            assertThat(listDiscrepancies()).hasSize(1);
        }
    }

    @Test
    void listsParkedPointsAndReturnsOfVoidedOrUnknownSales() {
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "account", "404", "earn_points", 12));
        int voidedSequence = sellItems(1, 1).get("sequence").asInt();
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", voidedSequence)));
        for (int sequence : List.of(voidedSequence, 999)) {
            postOperation(
                    2,
                    "/v1/returns",
                    Map.of("lines", createLines(1), "original", Map.of("store", 1, "till", "t", "sequence", sequence)));
        }
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listDiscrepancies())
                .map(entry -> entry.get("kind").asString() + " "
                        + entry.path("is_original_found").asString("") + " " + entry.get("points"))
                .containsExactlyInAnyOrder("excess_return true 0", "excess_return false 0", "parked_points  12");
    }

    @Test
    void rebuildMergesArchivedOperationsAndRunsTheirQueuedChargeOnce() throws IOException {
        postOperation(1, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 10));
        simulator.runFor(2_000);
        SimulatedNetwork.Cut filter = blockReports();
        Request sale =
                createWrite(1, "/v1/sales", Map.of("lines", createLines(5), "account", ACCOUNT, "earn_points", 3));
        client.await(sale);
        postOperation(1, "/v1/supplier-charges", Map.of("supplier", "bakery", "amount", 20));
        simulator.runFor(3_000);
        assertThat(getSold()).isZero();

        rebuildStores(List.of(1), filter::heal);

        Answer retry = client.awaitAnswer(sale);
        assertThat(retry.status()).isEqualTo(410);
        assertThat(getSold()).isEqualTo(5);
        assertThat(callHub("GET", "/v1/accounts/" + ACCOUNT, null)
                        .get("balance")
                        .asInt())
                .isEqualTo(1_003);
        assertThat(supplierRequestCount).isEqualTo(2);
        sellItems(1, 8_995);
        assertThat(client.awaitAnswer(createWrite(2, "/v1/sales", Map.of("lines", createLines(1))))
                        .status())
                .isEqualTo(409);
        assertCleanAudit();
    }

    @Test
    void rebuildListsTheGapOfOperationsThatWereMergedButNotArchived() throws IOException {
        sellItems(1, 1);
        simulator.runFor(3_000);
        SimulatedNetwork.Cut filter = blockUploads();
        postOperation(1, "/v1/gift-cards", Map.of("amount", 500));
        long lostPosition = sellItems(1, 5).get("position").asLong();
        simulator.runFor(3_000);

        rebuildStores(List.of(1), filter::heal);

        assertThat(getSold()).isEqualTo(6);
        assertThat(listDiscrepancies()).singleElement().satisfies(gap -> {
            assertThat(gap.get("archived_position").asLong()).isEqualTo(1);
            assertThat(gap.get("merged_position").asLong()).isEqualTo(lostPosition);
            assertThat(gap.get("is_booked").asBoolean()).isFalse();
        });
        assertThat(runAudit("").findValuesAsString("difference_count")).containsExactly("3", "3", "3");
        runAudit("?book_gaps=1");
        sellItems(1, 2);
        assertCleanAudit();
        assertThat(listDiscrepancies().getFirst().get("is_booked").asBoolean()).isTrue();
    }

    @Test
    void rebuildCompensatesAnArchivedSaleOfStockThatWasWrittenOff() throws IOException {
        SimulatedNetwork.Cut filter = blockReports();
        client.await(new Request(
                HUB_NODES,
                "POST",
                "/v1/items/apple/adjustments",
                Map.of("Idempotency-Key", "fire"),
                Map.of("quantity", -9_000, "reason", "fire")));
        sellItems(1, 5);
        simulator.runFor(3_000);

        rebuildStores(List.of(1), filter::heal);

        assertThat(callHub("GET", "/v1/compensations", null).findValuesAsString("quantity"))
                .containsExactly("5");
        assertThat(getSold()).isEqualTo(5);
        assertCleanAudit();
    }

    @Test
    void aStoreThatIsFormattedWithoutARebuildRecordsNothing() throws IOException {
        sellItems(1, 1);
        simulator.runFor(3_000);
        assertThat(client.awaitAnswer(Request.ofWrite(HUB_NODES, "POST", "/v1/stores/1/rebuild", null))
                        .status())
                .isEqualTo(409);
        destroyStore(1);

        cluster.startNewNodes(ApiClient.getStoreNodes(1));
        List<Answer> answers = new ArrayList<>();
        client.send(createWrite(1, "/v1/deliveries", Map.of("lines", createLines(1))), answers::add);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(answers).isEmpty();
        assertThat(client.await(Request.ofGet(ApiClient.getStoreNodes(1), "/v1/status"))
                        .get("position")
                        .asLong())
                .isZero();
    }

    @Test
    void auditStartsFromTheCheckpointOnceOldHistoryIsPruned() {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 500))
                .get("code")
                .asString();
        sellItems(1, 2);
        sellItems(2, 3);
        simulator.runFor(3_000);
        cluster.getNodeIds()
                .forEach(node -> simulator
                        .getHost(node)
                        .shiftWallClock(Duration.ofDays(10).toMillis()));
        assertThat(pruneHistory(11)).isZero();
        assertThat(pruneHistory(7)).isEqualTo(3);
        assertCleanAudit();
        simulator.runFor(COMPACTION_TIME_MS);
        postOperation(1, "/v1/sales", Map.of("lines", createLines(4), "gift_card", Map.of("code", code, "amount", 30)));
        SimulatedHost emptyHost = simulator.getHost(NodeId.ofHub(2, 1));
        emptyHost.crash();
        emptyHost.wipeDisk();
        cluster.startNode(emptyHost.getId());
        simulator.runFor(SETTLE_TIME_MS);

        for (NodeId node : HUB_NODES) {
            JsonNode page = client.await(Request.ofGet(List.of(node), "/v1/stores/1/operations"));
            assertThat(page.get("operations")).hasSize(1);
            assertThat(page.get("pruned_through").asLong())
                    .isEqualTo(page.at("/operations/0/position").asLong() - 1);
        }
        assertThat(runAudit("").findValuesAsString("operation_count")).containsExactly("1", "1", "1");
        assertCleanAudit();
    }

    @Test
    void hubsRestoredFromABackupRegainEveryOperationFromTheStores() throws IOException {
        sellItems(1, 1);
        simulator.runFor(3_000);
        List<NodeId> hubNodes = cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB)
                .toList();
        Map<NodeId, SimulatedDisk> backups = new HashMap<>();
        hubNodes.forEach(
                node -> backups.put(node, simulator.getHost(node).getDisk().copy()));
        String code = postOperation(2, "/v1/gift-cards", Map.of("amount", 500))
                .get("code")
                .asString();
        postOperation(
                1, "/v1/sales", Map.of("lines", createLines(5_000), "gift_card", Map.of("code", code, "amount", 30)));
        postOperation(3, "/v1/accounts", Map.of("account", "99"));
        simulator.runFor(3_000);

        for (NodeId node : hubNodes) {
            SimulatedHost host = simulator.getHost(node);
            host.crash();
            host.replaceDisk(backups.get(node));
            RaftReplicaFactory.trustDisk(host.getDisk(), node);
        }
        // The last messages of the lost hubs would show the restored ones that they are copies.
        simulator.runFor(1_000);
        hubNodes.forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);
        rebuildStores(List.of(1, 2, 3), () -> {});

        assertThat(getSold()).isEqualTo(5_001);
        assertThat(client.await(Request.ofWrite(
                                ApiClient.getStoreNodes(3), "POST", "/v1/gift-cards/lookup", Map.of("code", code)))
                        .get("balance")
                        .asInt())
                .isEqualTo(470);
        assertThat(callHub("GET", "/v1/accounts/99", null).get("balance").asInt())
                .isZero();
        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .isEmpty();
        assertCleanAudit();
    }

    private long pruneHistory(int retentionDays) {
        String target = "/v1/checkpoints/" + retentionDays + "?retention_days=" + retentionDays;
        return client.await(Request.ofWrite(HUB_NODES.subList(0, 1), "PUT", target, null))
                .get("pruned_operation_count")
                .asLong();
    }

    /** Sends the hub request twice, as a client does after a lost reply. */
    private void rebuildStores(List<Integer> stores, Runnable onLost) throws IOException {
        stores.forEach(this::destroyStore);
        simulator.runFor(SETTLE_TIME_MS);
        onLost.run();
        for (int store : stores) {
            callHub("POST", "/v1/stores/" + store + "/rebuild", null);
            callHub("POST", "/v1/stores/" + store + "/rebuild", null);
        }
        for (int store : stores) {
            cluster.startNewNodes(ApiClient.getStoreNodes(store));
        }
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/stores", null).findValuesAsString("mode"))
                .containsOnly("connected");
    }

    private void destroyStore(int store) {
        ApiClient.getStoreNodes(store).stream().map(simulator::getHost).forEach(host -> {
            host.crash();
            host.wipeDisk();
        });
    }

    /** Returns once store 1 is partitioned, although its history still reaches the archive. */
    private SimulatedNetwork.Cut blockReports() {
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 1) || channel != Channel.SESSION);
        simulator.runFor(SETTLE_TIME_MS);
        return filter;
    }

    private SimulatedNetwork.Cut blockUploads() {
        return simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> sender.role() == NodeId.Role.HUB || channel != Channel.ARCHIVE);
    }

    private SimulatedNetwork.Cut cutStore(int store) {
        return simulator.getNetwork().isolate(node -> isStore(node, store));
    }

    private static boolean isStore(NodeId node, int store) {
        return node.role() == NodeId.Role.STORE && node.group() == store;
    }

    private void assertCleanAudit() {
        assertThat(runAudit("")).hasSize(3).allSatisfy(hub -> {
            assertThat(hub.get("error").isNull()).as("%s", hub).isTrue();
            assertThat(hub.get("differences")).isEmpty();
            assertThat(hub.get("pending_gift_card_count").asInt()).isZero();
        });
    }

    private JsonNode runAudit(String query) {
        return client.runAudit(HUB_NODES.getFirst(), query);
    }

    /** Reads one element a page, which exercises the cursor of every section. */
    private List<JsonNode> listDiscrepancies() {
        List<JsonNode> discrepancies = new ArrayList<>();
        for (String after = "0"; after != null; ) {
            JsonNode page =
                    client.await(Request.ofGet(HUB_NODES.subList(0, 1), "/v1/discrepancies?limit=1&after=" + after));
            page.get("discrepancies").forEach(discrepancies::add);
            after = page.get("next").stringValue();
        }
        return discrepancies;
    }

    private long getSold() {
        return callHub("GET", "/v1/items/apple", null).get("sold").asLong();
    }

    private JsonNode callHub(String method, String target, Object body) {
        return client.await(Request.ofWrite(HUB_NODES, method, target, body));
    }

    private JsonNode sellItems(int store, long quantity) {
        return postOperation(store, "/v1/sales", Map.of("lines", createLines(quantity)));
    }

    private JsonNode postOperation(int store, String path, Map<String, ?> fields) {
        return client.await(createWrite(store, path, fields));
    }

    private Request createWrite(int store, String path, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(Map.of("till", "t", "sequence", ++lastSequence));
        return Request.ofWrite(ApiClient.getStoreNodes(store), "POST", path, body);
    }

    private static List<Map<String, ?>> createLines(long quantity) {
        return List.of(
                Map.of("sku", "apple", "quantity", quantity),
                Map.of("sku", "bread", "quantity", quantity),
                Map.of("sku", "cheese", "quantity", quantity));
    }
}
