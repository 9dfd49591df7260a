package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A hub's answer that claims to be complete is complete, also after a repair or a prune. */
class CompleteReadTest extends SalvageFixture {
    private static final NodeId ARCHIVE_NODE = NodeId.ofHub(3, 1);

    /** A store reports to an item's shard at once, and to the other shard later. */
    @ParameterizedTest
    @ValueSource(strings = {"apple", "bread", "cheese"})
    void feedNamesAStoreThatOnlyOneShardHasMerged(String sku) {
        blockUploads();
        returnUnsoldItem(sku);

        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            assertThat(readAt(NodeId.ofHub(3, shard), "/v1/feed").get("lagging_stores"))
                    .map(JsonNode::asInt)
                    .containsExactly(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"apple", "bread", "cheese"})
    void discrepanciesWaitForHistoryThatOnlyOneShardHasMerged(String sku) {
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        returnUnsoldItem(sku);
        simulator.schedule(300, uploadFilter::heal);

        assertThat(readAt(ARCHIVE_NODE, "/v1/discrepancies").findValuesAsString("kind"))
                .contains("excess_return");
    }

    @Test
    void feedNamesAResyncedStoreWhoseHistoryTheNodeLacks() throws IOException {
        sellItems(1, 1);
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readAt(ARCHIVE_NODE, "/v1/feed").get("lagging_stores")).isEmpty();
        blockArchives(List.of(ARCHIVE_NODE));

        deleteArchives(List.of(ARCHIVE_NODE));

        JsonNode page = readAt(ARCHIVE_NODE, "/v1/feed?sources=1");
        assertThat(page.get("entries")).isEmpty();
        assertThat(page.get("lagging_stores")).map(JsonNode::asInt).containsExactly(1);
    }

    @Test
    void nodeThatLacksTheCheckpointReportsThePrunedBlockThatItFetched() throws IOException {
        sellItems(1, 1);
        simulator.runFor(COMPACTION_TIME_MS);
        String cursor = readAt(ARCHIVE_NODE, "/v1/feed?sources=1").get("cursor").asString();
        String staleFeed = "/v1/feed?consistency=stale&after=";
        SimulatedDisk backup = simulator.getHost(ARCHIVE_NODE).getDisk().copy();
        long position = sellItems(1, 1).get("position").asLong();
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isEqualTo(2);
        simulator.runFor(COMPACTION_TIME_MS);
        simulator.getHost(ARCHIVE_NODE).crash();
        simulator.getHost(ARCHIVE_NODE).replaceDisk(backup);
        // The checkpoint of shard 2 is out of reach.
        simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) ->
                        !sender.equals(ARCHIVE_NODE) || recipient.group() == 1 || channel != Channel.LEDGER);
        cluster.startNode(ARCHIVE_NODE);
        simulator.runFor(SETTLE_TIME_MS);

        // Hub 3's other node reaches both shards, and reads this node's archive.
        JsonNode page = readAt(NodeId.ofHub(3, 2), staleFeed + cursor);
        JsonNode history = readAt(ARCHIVE_NODE, "/v1/stores/1/operations");

        assertThat(page.findValuesAsString("type")).containsExactly("pruned_history");
        assertThat(page.findValue("last_position").asLong()).isGreaterThanOrEqualTo(position);
        assertThat(history.get("pruned_through").asLong()).isGreaterThanOrEqualTo(position);
        Request lookup = Request.ofGet(List.of(ARCHIVE_NODE), "/v1/stores/1/operations/unknown/1");
        assertThat(client.awaitAnswer(lookup).body().get("detail").asString()).contains("pruned through position");
    }

    @Test
    @WithoutRepository
    void consumerRereadsPositionsThatARebuildAfterARestoreHasReused() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        rebuildStore(List.of());
        for (int count = 0; count < 10; count++) {
            sellItems(1, 1);
        }
        simulator.runFor(UPLOAD_TIME_MS);
        String cursor = readAt(ARCHIVE_NODE, "/v1/feed?sources=1").get("cursor").asString();
        STORE_NODES.forEach(this::destroyNode);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        rebuildStore(List.of());
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);

        var refusal = client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?after=" + cursor));

        assertThat(refusal.status()).isEqualTo(409);
        JsonNode page = readAt(
                ARCHIVE_NODE, "/v1/feed?after=" + refusal.body().get("cursor").asString());
        assertThat(page.findValues("sequence")).map(JsonNode::asInt).containsExactly(lastSequence);
        assertThat(readAt(ARCHIVE_NODE, "/v1/feed?after=" + page.get("cursor").asString())
                        .get("entries"))
                .isEmpty();
    }

    @Test
    void consumerReadsEachOperationOnceAcrossRebuildsWithoutARestore() {
        List<Integer> sequences = new ArrayList<>();
        String cursor = "0";
        for (int round = 0; round < 3; round++) {
            salvageStore();
            sellItems(1, 1);
            simulator.runFor(SETTLE_TIME_MS);
            JsonNode page = readAt(ARCHIVE_NODE, "/v1/feed?sources=1&after=" + cursor);
            page.findValues("sequence").forEach(sequence -> sequences.add(sequence.asInt()));
            cursor = page.get("cursor").asString();
        }

        assertThat(sequences).containsExactly(1, 2, 3);
    }

    @Test
    void salesThatDifferOnlyInTheBusinessDateHaveDifferentIds() throws IOException {
        forkStore(() -> sellOnDate("2027-01-31"), () -> sellOnDate("2027-02-01"));
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readAt(ARCHIVE_NODE, "/v1/feed?sources=1").findValuesAsString("id"))
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    @WithoutRepository
    void feedHasTheOperationsOnAnItemThatTheCopyLacks() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        sellItems(1, 1);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 8))));
        sellItems(1, 1);
        sellItems(3, 1);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(readAt(ARCHIVE_NODE, "/v1/feed?sources=1-3").findValuesAsString("sequence"))
                .containsExactlyInAnyOrder("1", "2", "3", "4");
    }

    @Test
    void repeatedImportsKeepTheirIdsAfterARestore() throws IOException {
        Runnable importRows = () -> {
            callHub(
                    "POST",
                    "/v1/imports/products",
                    Map.of("rows", List.of(Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 5))));
            callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", "77", "points", 5))));
        };
        importRows.run();
        List<String> ids = readAt(ARCHIVE_NODE, "/v1/feed?sources=hub").findValuesAsString("id");

        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);
        importRows.run();

        assertThat(readAt(ARCHIVE_NODE, "/v1/feed?sources=hub").findValuesAsString("id"))
                .doesNotHaveDuplicates()
                .isEqualTo(ids);
    }

    @Test
    @WithoutRepository
    void staleReadReportsAnEntryBeyondTheRestoredLedger() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        adjustItem("lost");
        String cursor =
                readAt(ARCHIVE_NODE, "/v1/feed?sources=hub").get("cursor").asString();

        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?consistency=stale&after=" + cursor))
                        .status())
                .isEqualTo(409);
    }

    @Test
    void aCountsAdjustmentKeepsItsIdAfterARestore() throws IOException {
        for (int quantity : List.of(10_000, 9_990, 10_000)) {
            postOperation(1, "/v1/counts", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", quantity))));
            simulator.runFor(SETTLE_TIME_MS);
        }
        List<String> ids = readAt(ARCHIVE_NODE, "/v1/feed?sources=hub").findValuesAsString("id");
        HostSteps.destroyAndRestoreHubs(simulator, cluster);

        simulator.runFor(SETTLE_TIME_MS);

        assertThat(ids).as("four imports and three counts").hasSize(7).doesNotHaveDuplicates();
        assertThat(readAt(ARCHIVE_NODE, "/v1/feed?sources=hub").findValuesAsString("id"))
                .containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void voidIsFoundHoweverLateItWasRecorded() {
        sellItems(1, 1);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        shiftWallClocks(cluster.getNodeIds(), 10);
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
        simulator.runFor(UPLOAD_TIME_MS);

        assertThat(readAt(ARCHIVE_NODE, "/v1/stores/1/operations/t/1/void")
                        .get("sequence")
                        .asInt())
                .isEqualTo(lastSequence);
    }

    @Test
    void isolatedHubServesStaleReadsAfterARestart() {
        List<NodeId> nodes = List.of(NodeId.ofHub(1, 1), NodeId.ofHub(1, 2));
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        simulator.getNetwork().isolate(nodes::contains);
        nodes.forEach(node -> simulator.getHost(node).crash());
        nodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readAt(nodes.getFirst(), "/v1/items/apple?consistency=stale")
                        .get("sku")
                        .asString())
                .isEqualTo("apple");
        assertThat(readAt(nodes.getFirst(), "/v1/links?consistency=stale").findValues("store"))
                .map(JsonNode::asInt)
                .containsExactlyElementsOf(STORES);
    }

    /** Returns as soon as the item's balance includes the unit. */
    private void returnUnsoldItem(String sku) {
        long onHand = readOnHand(sku);
        postOperation(
                1,
                "/v1/returns",
                Map.of(
                        "lines",
                        List.of(Map.of("sku", sku, "quantity", 1)),
                        "original",
                        Map.of("store", 2, "till", "9", "sequence", 1)));
        for (int attempt = 0; attempt < 1_000 && readOnHand(sku) == onHand; attempt++) {
            simulator.runFor(10);
        }
    }

    private long readOnHand(String sku) {
        return readAt(ARCHIVE_NODE, "/v1/items/" + sku).get("on_hand").asLong();
    }

    private void sellOnDate(String businessDate) {
        lastSequence = 0;
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "business_date", businessDate));
    }

    private JsonNode readAt(NodeId node, String target) {
        return client.await(Request.ofGet(List.of(node), target));
    }
}
