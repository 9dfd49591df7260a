package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RefusalStatisticsTest extends SalvageFixture {
    private static final long PUBLICATION_TIME_MS = 30_000;
    private static final long POLL_INTERVAL_MS = 1_000;
    private static final int SNAPSHOT_SALE_COUNT = RaftSettings.STORE.snapshotIntervalEntries();

    @Test
    void refusalsOfACutSurviveARestartAndReachEveryHubAfterTheHeal() {
        simulator.runFor(PUBLICATION_TIME_MS);
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);
        refuseSale(1, "apple", "bread");
        Request repeatedSale = refuseSale(1, "bread");
        client.awaitAnswer(repeatedSale);
        refuseSale(2, "bread");
        // A snapshot then covers the refusals, so the restarted nodes find them only in the event log.
        for (int i = 0; i < SNAPSHOT_SALE_COUNT; i++) {
            postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 1));
        }
        simulator.runFor(COMPACTION_TIME_MS);
        restartNodes(ApiClient.getStoreNodes(1));
        assertThat(getRefusals("?store=1").at("/stores/0/age_ms").asLong()).isGreaterThan(COMPACTION_TIME_MS);

        simulator.getNetwork().healAll();
        restartNodes(HUB_NODES);
        simulator.runFor(PUBLICATION_TIME_MS);

        for (NodeId hubNode : NodeId.ofHub(1, 1).getGroupMembers()) {
            JsonNode report = client.await(Request.ofGet(List.of(hubNode), "/v1/refusals"));
            assertThat(report.get("items").valueStream().map(JsonNode::toString))
                    .containsExactly("""
                    {"sku":"bread","name":"bread","refused_count":3,"store_count":2}""", """
                    {"sku":"apple","name":"apple","refused_count":1,"store_count":1}""");
            assertThat(report.findValues("sale_count"))
                    .map(JsonNode::asInt)
                    .containsExactly(SNAPSHOT_SALE_COUNT + 2, 1, 0);
            assertThat(report.findValues("partitioned")).map(JsonNode::asInt).containsExactly(2, 0, 0);
            assertThat(report.findValues("exhausted")).map(JsonNode::asInt).containsExactly(0, 1, 0);
        }
        assertThat(getRefusals("?store=1&limit=1").findValues("refused_count"))
                .map(JsonNode::asInt)
                .containsExactly(2);
    }

    @Test
    void basketThatBorrowedBeyondTheWholeSliceIsNotCovered() {
        for (int quantity : List.of(1, 1, 1, 6_000)) {
            sellItems(1, quantity);
        }
        simulator.runFor(PUBLICATION_TIME_MS);
        simulator.getHost(NodeId.ofHub(1, 2)).crash();
        simulator.getHost(NodeId.ofHub(2, 1)).crash();

        assertThat(getRefusals("").findValues("cut_coverage"))
                .map(JsonNode::toString)
                .containsExactly("0.75", "null", "null");
    }

    @Test
    void refusalsSurviveResyncs() {
        for (int resyncCount = 0; resyncCount < 2; resyncCount++) {
            sellItems(1, 1);
            refuseSale(1, "apple");
            salvageStore();
        }
        simulator.runFor(PUBLICATION_TIME_MS);

        JsonNode report = getRefusals("?store=1");
        assertThat(report.findValuesAsString("sale_count")).containsExactly("4");
        assertThat(report.findValuesAsString("refused_count")).containsExactly("2");
    }

    @Test
    void reportedCountsNeverFallDuringABackfill() {
        refuseSale(1, "apple");
        simulator.runFor(PUBLICATION_TIME_MS);
        salvageStore();
        refuseSale(1, "apple");
        simulator.runFor(PUBLICATION_TIME_MS);

        restartNodes(ApiClient.getStoreNodes(1));

        for (long elapsedMs = 0; elapsedMs < PUBLICATION_TIME_MS; elapsedMs += POLL_INTERVAL_MS) {
            simulator.runFor(POLL_INTERVAL_MS);
            assertThat(getRefusals("?store=1").findValuesAsString("refused_count"))
                    .containsExactly("2");
        }
        assertThat(getRefusals("?store=1").requiredAt("/stores/0/age_ms").asLong())
                .isLessThan(PUBLICATION_TIME_MS);
    }

    @Test
    void refusalsExpireAfterADay() {
        refuseSale(1, "apple");
        shiftWallClocks(ApiClient.getStoreNodes(1), 1);
        simulator.runFor(PUBLICATION_TIME_MS);
        assertThat(getRefusals("").get("items")).isEmpty();

        refuseSale(1, "bread");
        simulator.runFor(PUBLICATION_TIME_MS);

        assertThat(getRefusals("").findValuesAsString("sku")).containsExactly("bread");
    }

    private Request refuseSale(int store, String... skus) {
        List<?> lines = Stream.of(skus)
                .map(sku -> Map.of("sku", sku, "quantity", 50_000))
                .toList();
        Request sale = createWrite(store, "/v1/sales", Map.of("lines", lines));
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        return sale;
    }

    private void restartNodes(List<NodeId> nodes) {
        nodes.forEach(node -> simulator.getHost(node).crash());
        nodes.forEach(cluster::startNode);
    }

    private JsonNode getRefusals(String query) {
        return callHub("GET", "/v1/refusals" + query, null);
    }
}
