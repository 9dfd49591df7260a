package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The load and the checks of the tests that restore the hubs. */
abstract class ResetFixture extends SalvageFixture {
    static final Map<String, ?> CHARGE = Map.of("supplier", "dairy", "amount", 10);

    /** The answer to a sale, and how long its till waited. */
    record SaleResult(int status, long durationMs) {}

    /** Starts sales of one unit of each item, at the stores in turn. The map receives their results by index. */
    Map<Integer, SaleResult> scheduleSales(int saleCount, long intervalMs) {
        Map<Integer, SaleResult> results = new HashMap<>();
        for (int i = 0; i < saleCount; i++) {
            int index = i;
            Map<String, ?> body = Map.of("till", "till-" + i % 30, "sequence", i + 1, "lines", createLines(1));
            Request sale =
                    Request.ofWrite(ApiClient.getStoreNodes(STORES.get(i % STORES.size())), "POST", "/v1/sales", body);
            simulator.schedule(i * intervalMs, () -> {
                long startTimeMs = simulator.getTimeMs();
                client.send(
                        sale,
                        answer -> results.put(
                                index, new SaleResult(answer.status(), simulator.getTimeMs() - startTimeMs)));
            });
        }
        return results;
    }

    /** Fails if a store holds a slice that the ledger lacks, or the reverse. */
    void assertExactlySellable(long quantity) {
        sellItems(1, quantity);
        assertThat(STORES)
                .map(store -> client.awaitAnswer(createWrite(store, "/v1/sales", Map.of("lines", createLines(1))))
                        .status())
                .containsOnly(409);
    }

    void assertAllConnected() {
        assertThat(STORES)
                .map(store -> readStore(store, "/v1/status").get("mode").asString())
                .containsOnly("connected");
    }

    void finishRestore() {
        callHub("POST", "/v1/backup/finish-restore", null);
        simulator.runFor(SETTLE_TIME_MS);
    }

    JsonNode readStore(int store, String target) {
        return client.await(Request.ofGet(ApiClient.getStoreNodes(store), target));
    }

    List<String> listActionStates() {
        return callHub("GET", "/v1/external-actions", null).findValuesAsString("state");
    }

    List<String> listCompensatedQuantities() {
        return callHub("GET", "/v1/compensations", null).findValuesAsString("quantity");
    }

    void importAccount(String account, long points) {
        callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", account, "points", points))));
    }

    void redeemPoints(int store, long points) {
        postOperation(store, "/v1/sales", Map.of("lines", createLines(1), "account", ACCOUNT, "redeem_points", points));
    }

    int createItem(String sku) {
        return client.awaitAnswer(Request.ofWrite(HUB_NODES, "PUT", "/v1/items/" + sku, Map.of("name", sku)))
                .status();
    }

    /** Returns the status of a success, or the problem's code. */
    String signUp(int store, String account) {
        ApiClient.Answer answer = client.awaitAnswer(createWrite(store, "/v1/accounts", Map.of("account", account)));
        return answer.body().path("code").asString(Integer.toString(answer.status()));
    }
}
