package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The blocks that store 1 of a simulated chain sets by itself. */
class LocalItemBlockTest extends RestoreFixture {
    @Test
    void aCutOffStoreBlocksAnItemAcrossALeadersCrashAndOtherStoresSellIt() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(postBlock(List.of("apple"), true).body().get("mode").asString())
                .isEqualTo("partitioned");
        findStoreLeader().crash();

        assertThat(listRefusedSkus(1)).containsExactly("apple");
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listRefusedSkus(1)).containsExactly("apple");
        assertThat(listRefusedSkus(2)).isEmpty();
        assertThat(listUnavailableSkus(1)).containsExactly("apple");
        assertThat(listUnavailableSkus(2)).isEmpty();
        JsonNode feed = callHub("GET", "/v1/feed", null);
        assertThat(feed.findValuesAsString("type")).contains("item_block");
        assertThat(feed.findValue("skus").get(0).asString()).isEqualTo("apple");
        assertCleanAudit();
    }

    @Test
    void neitherKindOfBlockLiftsTheOther() {
        postBlock(List.of("apple", "bread"), true);
        callHub("PUT", "/v1/items/apple", Map.of("blocked", true));
        callHub("PUT", "/v1/items/bread", Map.of("blocked", true));

        postBlock(List.of("apple"), false);
        callHub("PUT", "/v1/items/bread", Map.of("blocked", false));

        assertThat(listRefusedSkus(1)).containsExactly("apple", "bread");
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/blocked-items")).toString())
                .contains("\"skus\":[\"apple\"]", "\"local_skus\":[\"bread\"]");
        postBlock(List.of("bread"), false);
        callHub("PUT", "/v1/items/apple", Map.of("blocked", false));
        assertThat(listRefusedSkus(1)).isEmpty();
    }

    @Test
    void aRetryOfARemovalDoesNotLiftALaterBlock() {
        Request removal = createWrite(1, "/v1/item-blocks", Map.of("skus", List.of("apple"), "blocked", false));
        client.await(removal);
        postBlock(List.of("apple"), true);

        client.await(removal);

        assertThat(listRefusedSkus(1)).containsExactly("apple");
    }

    @Test
    void aRebuildTakesTheBlocksFromAPrunedHistory() throws IOException {
        postBlock(List.of("apple", "bread"), true);
        postBlock(List.of("bread"), false);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 8);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);
        assertThat(callHub("GET", "/v1/stores/1/operations", null).findValues("skus"))
                .isEmpty();
        postBlock(List.of("cheese"), true);
        simulator.runFor(UPLOAD_TIME_MS);

        rebuildStore(List.of());

        assertThat(listRefusedSkus(1)).containsExactly("apple", "cheese");
        assertThat(listUnavailableSkus(1)).containsExactly("apple", "cheese");
        assertCleanAudit();
    }

    @Test
    void aSalvageKeepsTheBlocksOfBothBranches() throws IOException {
        sellItems(1, 1);
        forkStore(() -> postBlock(List.of("apple"), true), () -> postBlock(List.of("bread"), true));

        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
        for (NodeId node : STORE_NODES) {
            simulator.getHost(node).losePower();
            cluster.startNode(node);
        }

        assertThat(listRefusedSkus(1)).containsExactly("apple", "bread");
        assertThat(listUnavailableSkus(1)).containsExactly("apple", "bread");
        assertCleanAudit();
    }

    @Test
    void availabilityFollowsBlocksAndRemovalsAcrossARestore() throws IOException {
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(5)));
        postBlock(List.of("apple", "bread"), true);
        assertThat(listUnavailableSkus(1)).containsExactly("apple", "bread");

        postBlock(List.of("apple"), false);
        postBlock(List.of("cheese"), true);
        restoreHubs();
        assertThat(listUnavailableSkus(1)).containsExactly("bread", "cheese");

        postBlock(List.of("bread", "cheese"), false);
        assertThat(listUnavailableSkus(1)).isEmpty();
    }

    @Test
    void invalidInputChangesNothing() {
        assertThat(postBlock(List.of("apple", "unknown"), true)
                        .body()
                        .get("code")
                        .asString())
                .isEqualTo("unknown_item");
        assertThat(postBlock(List.of(), true).body().get("detail").asString()).startsWith("skus");
        assertThat(postBlock(Collections.nCopies(1_001, "apple"), true).status())
                .isEqualTo(413);

        assertThat(listRefusedSkus(1)).isEmpty();
    }

    /** Returns the items that the hubs' availability shows as blocked at {@code store}. */
    private List<String> listUnavailableSkus(int store) {
        simulator.runFor(SETTLE_TIME_MS);
        Map<String, ?> query = Map.of("stores", List.of(1, 2), "skus", List.of("apple", "bread", "cheese"));
        List<JsonNode> cells = callHub("POST", "/v1/availability", query)
                .at("/stores/" + (store - 1) + "/items")
                .valueStream()
                .filter(cell -> cell.required("blocked").asBoolean())
                .toList();
        assertThat(cells).allMatch(cell -> cell.required("available").asLong() == 0);
        return cells.stream().map(cell -> cell.required("sku").asString()).toList();
    }

    private Answer postBlock(List<String> skus, boolean isBlocked) {
        return client.awaitAnswer(createWrite(1, "/v1/item-blocks", Map.of("skus", skus, "blocked", isBlocked)));
    }

    private List<String> listRefusedSkus(int store) {
        Answer sale = client.awaitAnswer(createWrite(store, "/v1/sales", Map.of("lines", createLines(1))));
        assertThat(sale.body().path("code").asString("")).isEqualTo(sale.status() == 201 ? "" : "item_blocked");
        return sale.body().path("skus").valueStream().map(JsonNode::asString).toList();
    }
}
