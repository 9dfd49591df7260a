package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** After a restore, every acknowledged write has its original effect and its original feed id. */
class RestoredWritesTest extends RestoreFixture {
    private static final Map<String, ?> SIGNUP = Map.of("account", "77");

    /** Whether store 1, which has made the write, reaches the restored hubs, and whether the other stores had heard of it. */
    enum Witness {
        CONNECTED,
        CUT_OFF,
        CUT_OFF_AND_ALONE
    }

    /** What store 1 does between its delivery and the import of its row, until the hubs are restored. */
    enum Absence {
        NONE,
        CUT_OFF,
        ALL_STORES_CUT_OFF,
        CRASHED
    }

    @ParameterizedTest
    @EnumSource
    void signupIsNotAcceptedTwice(Witness witness) throws IOException {
        restoreAfterWrite(witness, () -> postOperation(1, "/v1/accounts", SIGNUP));

        assertThat(client.awaitAnswer(createWrite(2, "/v1/accounts", SIGNUP)).status())
                .isEqualTo(409);
    }

    @ParameterizedTest
    @EnumSource
    void newItemsDoNotReplaceOneThatAStoreKnows(Witness witness) throws IOException {
        SimulatedNetwork.Cut cut = restoreAfterWrite(witness, () -> {
            createTea();
            postTea(1, "/v1/deliveries", 8);
        });
        if (witness == Witness.CUT_OFF_AND_ALONE) {
            // No store that has reset can tell whether the repository has lost a later item.
            byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("name", "coffee"));
            assertThat(simulator
                            .await(simulator
                                    .getHost(HUB_NODES.getFirst())
                                    .sendRequest("PUT", "/v1/items/coffee", Map.of(), body))
                            .status())
                    .isEqualTo(503);
            cut.heal();
        }

        for (String sku : List.of("coffee", "cocoa", "mate", "chai")) {
            callHub("PUT", "/v1/items/" + sku, Map.of("name", sku));
        }
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(8);
        assertCleanAudit();
    }

    @Test
    void newItemsDoNotReplaceOneThatOnlyACutOffStoreKnowsOnceAnAwaitedStoreHasReset() throws IOException {
        SimulatedNetwork.Cut otherStores = simulator.getNetwork().isolate(node -> isStore(node, 2) || isStore(node, 3));
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(500);
        postTea(1, "/v1/deliveries", 8);
        SimulatedNetwork.Cut cut = cutStore();
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        otherStores.heal();
        restoreHubs();

        List.of("coffee", "cocoa", "mate", "chai")
                .forEach(sku -> callHub("PUT", "/v1/items/" + sku, Map.of("name", sku)));
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(8);
        assertCleanAudit();
    }

    @Test
    void saleOfARebuiltStoreSurvivesWithoutAnyOfItsLogs() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        rebuildStore(List.of());
        sellItems(1, 10);

        restoreHubs();

        assertRecovered(11);
    }

    @Test
    void cancelledFindKeepsItsFeedId() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        long slice = client.await(Request.ofGet(STORE_NODES, "/v1/items/apple"))
                .get("slice")
                .asLong();
        postOperation(1, "/v1/sales", Map.of("lines", createLines(slice + 1), "goods_in_hand", true));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("reason"))
                .contains("found_cancelled");

        assertRestoreKeepsHubFeedIds();
    }

    @ParameterizedTest
    @CsvSource({"0, 50", "0, 30", "0, 70", "100, 50", "100, 70"})
    void stockImportThatFollowedADeliveryHasItsOriginalEffect(int unlocated, int stock) throws IOException {
        importTea(unlocated);
        deliverTea();
        importTeaStock(stock);
        JsonNode expected = callHub("GET", "/v1/items/tea", null);

        restoreHubs();

        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(List.of("on_hand", "unlocated", "debt"))
                .allSatisfy(field -> assertThat(item.required(field)).as(field).isEqualTo(expected.get(field)));
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/items/tea"))
                        .get("stock")
                        .asLong())
                .isEqualTo(stock);
        assertCleanAudit();
    }

    @Test
    void accountImportStillSkipsAnAccountThatWasSignedUp() throws IOException {
        postOperation(1, "/v1/accounts", SIGNUP);
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", "77", "earn_points", 100));
        importRow("accounts", Map.of("account", "77", "points", 100));

        restoreHubs();
        importRow("accounts", Map.of("account", "77", "points", 100));

        assertThat(callHub("GET", "/v1/accounts/77", null).get("balance").asLong())
                .isEqualTo(100);
        assertThat(listDiscrepancies()).isEmpty();
        assertCleanAudit();
    }

    @ParameterizedTest
    @CsvSource({"true, 50", "false, 100"})
    void productRowHasItsOriginalEffect(boolean followsDelivery, long expectedOnHand) throws IOException {
        createTea();
        if (!followsDelivery) {
            importTea(50);
        }
        deliverTea();
        importTea(50);

        restoreHubs();
        importTea(50);

        assertThat(getTeaOnHand()).isEqualTo(expectedOnHand);
    }

    /** The row restates the delivery. It is also repeated, as by an operator who does not know whether that is needed. */
    @ParameterizedTest
    @EnumSource
    void stockRowHasItsOriginalEffect(Absence absence) throws IOException {
        importTea(0);
        deliverTea();
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .isolate(node -> (absence == Absence.CUT_OFF && isStore(node, 1))
                        || (absence == Absence.ALL_STORES_CUT_OFF && node.role() == NodeId.Role.HUB));
        List<NodeId> crashedNodes = absence == Absence.CRASHED ? STORE_NODES : List.of();
        crashedNodes.forEach(node -> simulator.getHost(node).crash());
        importTeaStock(50);

        restoreHubs();
        importTeaStock(50);
        cut.heal();
        crashedNodes.forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(50);
        assertCleanAudit();
    }

    /** The store receives 50 units before its cut, and 50 in it. The row precedes the first delivery, or follows the cut. */
    @ParameterizedTest
    @CsvSource({"0, 30, false", "0, 70, false", "100, 70, false", "0, 50, true", "0, 0, true", "100, 30, true"})
    void stockRowOfAStoreThatWasCutOffHasItsOriginalEffect(int unlocated, long stock, boolean isReceived)
            throws IOException {
        importTea(unlocated);
        if (isReceived) {
            importTeaStock(stock);
        }
        deliverTea();
        SimulatedNetwork.Cut cut = cutStore();
        importTeaStock(stock);
        postTea(1, "/v1/deliveries", 50);

        restoreHubs();
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(getTeaOnHand())
                .isEqualTo(Math.max(0, unlocated - Math.max(0, isReceived ? stock : stock - 50))
                        + stock
                        + (isReceived ? 100 : 50));
        assertCleanAudit();
    }

    @Test
    void stockImportKeepsItsFeedId() throws IOException {
        importRow("stock", Map.of("store", 1, "sku", "apple", "stock", 50));

        assertRestoreKeepsHubFeedIds();
    }

    @Test
    void adjustmentKeepsItsFeedIdAndItsKey() throws IOException {
        adjustItem("shipment");

        assertRestoreKeepsHubFeedIds();
        adjustItem("shipment");

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(9_001);
    }

    @Test
    void stockImportIsAcceptedBeforeARebuiltStoreConnects() throws IOException {
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.rebuildStores(List.of(1), List.of());

        importRow("stock", Map.of("store", 1, "sku", "apple", "stock", 50));
        cluster.startNewNodes(STORE_NODES);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/apple", null).get("unlocated").asLong())
                .isEqualTo(8_950);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveKeepsAFeedCursor(boolean hasLaggingArchive) throws IOException {
        blockArchives(hasLaggingArchive ? List.of(NodeId.ofHub(3, 1), NodeId.ofHub(3, 2)) : List.of());
        sellItems(1, 1);
        adjustItem("shipment");
        simulator.runFor(SETTLE_TIME_MS);
        readFeed("");

        for (NodeId node : listHubNodes()) {
            simulator.getHost(node).crash();
            HostSteps.moveDisk(simulator, node);
        }
        simulator.runFor(1_000);
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(readFeed("")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "&consistency=stale"})
    void feedCursorContinuesAcrossARestoreWithEachEntryOnce(String consistency) throws IOException {
        List<JsonNode> entries = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            for (int index = 0; index < 10; index++) {
                sellItems(1 + index % 3, 1);
                adjustItem(round + "-" + index);
                simulator.runFor(130);
                entries.addAll(readFeed(consistency));
            }
            restoreHubs();
        }
        entries.addAll(readFeed(consistency));

        feedCursor = "0";
        assertThat(entries).containsExactlyInAnyOrderElementsOf(readFeed("")).hasSize(4 + 60);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedDeliversASaleOfARolledBackStore(boolean isHistoryLost) throws IOException {
        SimulatedNetwork.Cut uploadCut = isHistoryLost ? blockUploads() : blockArchives(List.of());
        Map<NodeId, SimulatedDisk> storeBackups = createBackups(STORE_NODES);
        sellItems(1, 1);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<JsonNode> entries = readFeed("&sources=1");
        SimulatedNetwork.Cut cut = cutStore();
        uploadCut.heal();
        restoreHubs();
        restoreBackups(STORE_NODES, storeBackups);
        sellItems(1, 1);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        entries.addAll(readFeed(""));
        assertThat(entries)
                .map(entry -> entry.at("/data/sequence").asLong())
                .isEqualTo(listArchivedSequences())
                .isEqualTo(isHistoryLost ? List.of(3L) : List.of(1L, 2L, 3L));
    }

    /** Returns the cut of store 1, if it has one. */
    private SimulatedNetwork.Cut restoreAfterWrite(Witness witness, Runnable write) throws IOException {
        SimulatedNetwork.Cut otherCut = simulator
                .getNetwork()
                .isolate(node -> witness == Witness.CUT_OFF_AND_ALONE && (isStore(node, 2) || isStore(node, 3)));
        write.run();
        SimulatedNetwork.Cut cut =
                simulator.getNetwork().isolate(node -> witness != Witness.CONNECTED && isStore(node, 1));
        restoreHubs();
        otherCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        return cut;
    }

    private void assertRestoreKeepsHubFeedIds() throws IOException {
        List<String> ids = callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("id");
        restoreHubs();
        assertThat(callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("id"))
                .containsExactlyElementsOf(ids);
    }

    private void importTea(int stock) {
        importRow("products", Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", stock));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void deliverTea() {
        postTea(1, "/v1/deliveries", 50);
        simulator.runFor(UPLOAD_TIME_MS);
    }
}
