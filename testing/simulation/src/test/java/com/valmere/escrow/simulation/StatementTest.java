package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Statements, day totals and liabilities across the repairs of stores and hubs. */
class StatementTest extends RestoreFixture {
    private static final String DATE = "2030-01-01";
    private static final String STATEMENT = "/v1/accounts/" + ACCOUNT + "/operations";
    private static final String HUB_TOTALS = "/v1/stores/1/totals?business_date=" + DATE;
    private static final String STORE_TOTALS = "/v1/totals?business_date=" + DATE;

    @Test
    void aSalvagedBranchCountsOnce() throws IOException {
        earnPoints(1, 1);
        forkStore(() -> earnPoints(1, 2), () -> earnPoints(1, 4));

        salvageStore();

        assertEarned(1, 2, 4);
    }

    @Test
    void aRebuiltStoreKeepsItsTotalsAtTheHubsAndMarksItsOwnAsPartial() throws IOException {
        earnPoints(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(readStore(STORE_TOTALS).required("retained_since").isNull()).isTrue();

        rebuildStore(List.of());
        earnPoints(1, 2);

        assertEarned(1, 2);
        JsonNode totals = readStore(STORE_TOTALS);
        assertThat(totals.at("/total/amounts/points_earned").asLong()).isEqualTo(2);
        assertThat(totals.required("retained_since").isNull()).isFalse();
    }

    @Test
    void restoredHubsHaveEachOperationOnce() throws IOException {
        earnPoints(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        earnPoints(1, 2);

        restoreHubs();
        earnPoints(1, 4);

        assertEarned(1, 2, 4);
    }

    @Test
    void aPruneRemovesOperationsAndSaysSo() {
        earnPoints(1, 1);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);

        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);
        earnPoints(1, 2);
        simulator.runFor(UPLOAD_TIME_MS);

        JsonNode statement = callHub("GET", STATEMENT, null);
        assertThat(statement.findValuesAsString("change")).containsExactly("2");
        assertThat(statement.required("balance").asLong()).isEqualTo(1_003);
        assertThat(statement.required("retained_since").asString()).startsWith(DATE);
    }

    @Test
    void aStoreWhoseHistoryIsMissingIsNamed() {
        SimulatedNetwork.Cut filter = blockUploads();
        earnPoints(1, 5);
        simulator.runFor(UPLOAD_TIME_MS);

        JsonNode statement = callHub("GET", STATEMENT, null);

        assertThat(statement.required("operations")).isEmpty();
        assertThat(statement.required("balance").asLong()).isEqualTo(1_005);
        assertThat(statement.required("lagging_stores")).map(JsonNode::asInt).contains(1);
        assertThat(callHub("GET", HUB_TOTALS, null).required("is_lagging").asBoolean())
                .isTrue();
        filter.heal();
        assertEarned(5);
    }

    @Test
    void tillsComeInPagesThatAreEqualAtTheStoreAndTheHubs() {
        for (String till : List.of("d", "a", "é", "c", "b", "d")) {
            Map<String, ?> sale = Map.of("till", till, "sequence", ++lastSequence, "lines", createLines(1));
            client.await(Request.ofWrite(STORE_NODES, "POST", "/v1/sales", sale));
        }
        simulator.runFor(UPLOAD_TIME_MS);

        for (JsonNode page : List.of(
                readStore(STORE_TOTALS + "&after=a&limit=3"), callHub("GET", HUB_TOTALS + "&after=a&limit=3", null))) {
            assertThat(page.required("tills").findValuesAsString("till")).containsExactly("b", "c", "d");
            assertThat(page.required("tills").findValuesAsString("sale")).containsExactly("1", "1", "2");
            assertThat(page.required("next").asString()).isEqualTo("d");
            assertThat(page.at("/total/operation_counts/sale").asLong()).isEqualTo(6);
        }
        assertThat(readStore(STORE_TOTALS + "&after=d").required("next").isNull())
                .isTrue();
        assertThat(readStore("/v1/totals?business_date=2030-01-02").required("tills"))
                .isEmpty();
    }

    @Test
    void liabilitiesSeparateDebtsAndParkedPointsAndExceed64Bits() {
        long maxPoints = 1_000_000_000_000_000L;
        int accountCount = 20_000;
        IntStream.range(0, accountCount / 5_000)
                .forEach(batch -> callHub(
                        "POST",
                        "/v1/imports/accounts",
                        Map.of(
                                "rows",
                                IntStream.range(0, 5_000)
                                        .mapToObj(row ->
                                                Map.of("account", "9" + (batch * 5_000 + row), "points", maxPoints))
                                        .toList())));
        postOperation(1, "/v1/returns", Map.of("lines", List.of(), "account", ACCOUNT, "reverse_points", 1_030));
        postOperation(2, "/v1/sales", Map.of("lines", List.of(), "account", "55", "earn_points", 8));
        payByCard(2, issueCard(1, 500), 120);
        simulator.runFor(SETTLE_TIME_MS);

        JsonNode liabilities = callHub("GET", "/v1/liabilities", null);

        assertThat(liabilities.toString())
                .isEqualTo("""
                {"points":{"count":20001,"balance":%s,"debt":30,"parked":8},\
                "gift_cards":{"count":1,"balance":380,"debt":0,"parked":0}}""".formatted(BigInteger.valueOf(maxPoints).multiply(BigInteger.valueOf(accountCount))));
    }

    @Test
    void aTransferIsInBothStatementsAndAnOrderIsNoSale() {
        postOperation(1, "/v1/accounts", Map.of("account", "55"));
        postOperation(
                1,
                "/v1/point-adjustments",
                Map.of("account", ACCOUNT, "to_account", "55", "points", 40, "reason", "transfer"));
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(5)));
        postOperation(1, "/v1/sales", Map.of("lines", createLines(2), "order", true));
        postOperation(
                1,
                "/v1/sales",
                Map.of("lines", createLines(2), "replaces", Map.of("till", "t", "sequence", lastSequence)));
        simulator.runFor(UPLOAD_TIME_MS);

        assertThat(callHub("GET", STATEMENT, null).findValuesAsString("change")).containsExactly("-40");
        assertThat(callHub("GET", "/v1/accounts/55/operations", null).findValuesAsString("change"))
                .containsExactly("40");
        JsonNode total = callHub("GET", HUB_TOTALS, null).required("total");
        assertThat(total).isEqualTo(readStore(STORE_TOTALS).required("total"));
        assertThat(total.required("operation_counts").toString())
                .contains("\"order\":1,\"order_void\":1,", "\"sale\":1");
    }

    @Test
    void aDeliveryCountsOnceAlthoughItsPendingLinesAreBookedLater() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "dates", "quantity", 7))));
        callHub("PUT", "/v1/items/dates", Map.of("name", "Dates"));
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/stores/1/operations", null).findValuesAsString("till"))
                .contains("escrow:pending-delivery");
        for (JsonNode totals : List.of(readStore(STORE_TOTALS), callHub("GET", HUB_TOTALS, null))) {
            assertThat(totals.at("/total/operation_counts/delivery").asLong()).isEqualTo(1);
            assertThat(totals.required("tills").findValuesAsString("till")).doesNotContain("escrow:pending-delivery");
        }
    }

    @Test
    void aBadParameterIsNamed() {
        Map.of(
                        STATEMENT + "?after=1_2",
                        "after",
                        STATEMENT + "?after=1_70000_1",
                        "after",
                        STATEMENT + "?limit=10001",
                        "limit",
                        "/v1/accounts/x/operations",
                        "account",
                        "/v1/gift-cards/ABCD-EFGH/operations",
                        "gift_card_key",
                        "/v1/stores/1/totals",
                        "business_date",
                        "/v1/stores/1/totals?business_date=2030-02-30",
                        "business_date",
                        HUB_TOTALS + "&after=" + "x".repeat(300),
                        "after")
                .forEach((target, field) -> assertInvalidField(HUB_NODES, target, field));
        assertInvalidField(STORE_NODES, "/v1/totals?business_date=", "business_date");
        assertInvalidField(STORE_NODES, STORE_TOTALS + "&limit=0", "limit");
        assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/stores/9/totals?business_date=" + DATE))
                        .status())
                .isEqualTo(404);
    }

    private void assertInvalidField(List<NodeId> nodes, String target, String field) {
        Answer answer = client.awaitAnswer(Request.ofGet(nodes, target));
        assertThat(answer.status()).as(target).isEqualTo(400);
        assertThat(answer.body().required("field").asString()).as(target).isEqualTo(field);
    }

    /** Asserts that every hub node shows exactly these sales of store 1, in the statement and in the totals. */
    private void assertEarned(Integer... points) {
        simulator.runFor(SETTLE_TIME_MS);
        long sum = List.of(points).stream().mapToLong(Integer::longValue).sum();
        for (NodeId node : listHubNodes()) {
            JsonNode statement = client.await(Request.ofGet(List.of(node), STATEMENT));
            assertThat(statement.findValues("change")).map(JsonNode::asInt).containsExactlyInAnyOrder(points);
            assertThat(statement.required("balance").asLong()).isEqualTo(1_000 + sum);
            assertThat(statement.required("lagging_stores")).isEmpty();
            JsonNode totals = client.await(Request.ofGet(List.of(node), HUB_TOTALS));
            assertThat(totals.at("/total/amounts/points_earned").asLong()).isEqualTo(sum);
            assertThat(totals.required("is_lagging").asBoolean()).isFalse();
        }
    }

    private void earnPoints(int store, long points) {
        postOperation(store, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", points));
    }

    private JsonNode readStore(String target) {
        return client.await(Request.ofGet(STORE_NODES, target));
    }
}
