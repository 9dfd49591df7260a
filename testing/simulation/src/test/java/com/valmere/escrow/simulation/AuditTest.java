package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The audit of a simulated chain, before and after its history is pruned. */
class AuditTest extends ChainFixture {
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
    void auditAcceptsTheCompensationOfASaleMadeBeforeItsCutWasDetected() {
        oversellTeaInACut();

        assertCleanAudit();
    }

    @Test
    void auditAcceptsAPrunedCompensationAfterASaleUnderASlowClock() {
        oversellTeaInACut();
        shiftWallClocks(cluster.getNodeIds(), 9);
        assertThat(pruneHistory(7)).isPositive();
        shiftWallClocks(ApiClient.getStoreNodes(1), -30);
        sellItems(1, 1);
        simulator.runFor(3_000);

        assertCleanAudit();
    }

    private void oversellTeaInACut() {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea", "oversell_limit", 100));
        Map<String, ?> tea = Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 3)));
        List.of(1, 2, 2, 2, 2).forEach(store -> postOperation(store, "/v1/deliveries", tea));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        assertThat(postOperation(1, "/v1/sales", tea).get("mode").asString()).isEqualTo("connected");
        simulator.runFor(2 * SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 13))));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("debt").asLong()).isEqualTo(1);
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
    void aStoreThatIsCutOffWithUnarchivedSalesDoesNotPreventPruning() {
        sellItems(1, 1);
        sellItems(2, 1);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        SimulatedNetwork.Cut filter = blockUploads();
        postOperation(2, "/v1/sales", Map.of("lines", createLines(2), "account", ACCOUNT, "earn_points", 7));
        simulator.runFor(2_000);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        filter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(runAudit("").findValuesAsString("error"))
                .isNotEmpty()
                .allMatch(error -> error.contains("store 2 is archived"));

        assertThat(pruneHistory(7)).isEqualTo(2);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void aNewSaleIsNotPrunedBecauseTheClocksOfOneHubAreAhead() {
        sellItems(1, 1);
        simulator.runFor(3_000);
        shiftWallClocks(List.of(NodeId.ofHub(1, 1), NodeId.ofHub(1, 2)), 10);

        assertThatThrownBy(() -> pruneHistory(7)).hasMessageContaining("the clocks of hub-1-1");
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
    void auditStartsFromTheCheckpointOnceOldHistoryIsPruned() {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 500))
                .get("code")
                .asString();
        long lastOldPosition = sellItems(1, 2).get("position").asLong();
        sellItems(2, 3);
        simulator.runFor(3_000);
        shiftWallClocks(cluster.getNodeIds(), 10);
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
            assertThat(page.get("pruned_through").asLong()).isEqualTo(lastOldPosition);
        }
        assertThat(callHub("GET", "/v1/feed?sources=1", null).get("entries"))
                .map(entry -> entry.get("type").asString())
                .containsExactly("pruned_history", "operation");
        assertThat(runAudit("").findValuesAsString("operation_count")).containsExactly("1", "1", "1");
        assertCleanAudit();
    }

    @Test
    void aNewSaleIsNotPrunedBecauseTheClockOfItsStoreWentBack() {
        sellItems(1, 1);
        simulator.runFor(3_000);
        shiftWallClocks(cluster.getNodeIds(), 10);
        shiftWallClocks(ApiClient.getStoreNodes(1), -100);
        sellItems(1, 1);
        simulator.runFor(3_000);

        assertThat(pruneHistory(7)).isOne();
    }

    @Test
    void aNewSaleIsNotPrunedBecauseItsBlockStartsAndEndsWithOldTimes() {
        sellItems(1, 1);
        shiftWallClocks(cluster.getNodeIds(), 10);
        sellItems(1, 1);
        shiftWallClocks(ApiClient.getStoreNodes(1), -10);
        sellItems(1, 1);
        simulator.runFor(COMPACTION_TIME_MS);

        assertThat(pruneHistory(7)).isLessThanOrEqualTo(1);
    }

    @Test
    void aNewSaleIsNotPrunedBecauseTheClockOfItsStoreWasAlwaysBehind() {
        shiftWallClocks(cluster.getNodeIds(), 10);
        shiftWallClocks(ApiClient.getStoreNodes(1), -100);
        sellItems(1, 1);
        simulator.runFor(3_000);

        assertThat(pruneHistory(7)).isZero();
    }

    @Test
    void oneTimeInTheFutureDoesNotPreventPruning() {
        shiftWallClocks(ApiClient.getStoreNodes(1), 1_000);
        sellItems(1, 1);
        simulator.runFor(3_000);
        shiftWallClocks(ApiClient.getStoreNodes(1), -1_000);
        sellItems(1, 1);
        simulator.runFor(3_000);
        shiftWallClocks(cluster.getNodeIds(), 10);

        assertThat(pruneHistory(7)).isEqualTo(2);
    }
}
