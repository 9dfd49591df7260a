package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An export plus the feed from its cursor equals the later balances, by the rules of docs/feed.md. */
class ExportTest extends ChainFixture {
    private static final List<String> SKUS = List.of("apple", "bread", "cheese", "dates", "eggs", "figs");

    /** A consumer's copy of the balances, by sku, account or gift_card_key. */
    private record Export(Map<String, Long> balances, String cursor) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void exportIsExactWhenAStoreIsCutOffBetweenItsReportsToTwoShards(int laggingShard) {
        importItems();
        // The store's home shard, which has its gateway, is the other one.
        int store = SHARD_COUNT + 1 - laggingShard;
        String code = issueCard(store, 500);
        SimulatedNetwork.Cut uploads = blockUploads();
        List<NodeId> laggingNodes = NodeId.ofHub(1, laggingShard).getGroupMembers();
        laggingNodes.forEach(node -> simulator.getHost(node).crash());
        runOperations(store, code);
        simulator.runFor(2_000);
        SimulatedNetwork.Cut link = simulator
                .getNetwork()
                .addFilter((sender, receiver, _, _) -> isStore(sender, store) == isStore(receiver, store));
        simulator.runFor(SETTLE_TIME_MS);
        laggingNodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);

        Export export = readExport(2, () -> sellItems(3, 1));
        List.of(uploads, link).forEach(SimulatedNetwork.Cut::heal);
        simulator.runFor(SETTLE_TIME_MS);
        runOperations(store, code);
        simulator.runFor(SETTLE_TIME_MS);

        List<JsonNode> entries = readFeed(export.cursor(), "");
        assertThat(entries).anyMatch(entry -> entry.has("already_exported"));
        assertThat(applyEntries(export, entries)).isEqualTo(listBalances());
        List<JsonNode> parallelEntries = new ArrayList<>();
        List.of("hub", "1", "2-9")
                .forEach(sources -> parallelEntries.addAll(readFeed(export.cursor(), "&sources=" + sources)));
        assertThat(parallelEntries).containsExactlyInAnyOrderElementsOf(entries);
    }

    @Test
    void everyExportOfASellingChainIsExact() {
        importItems();
        String code = issueCard(1, 500);
        List<Export> exports = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            int store = round % 3 + 1;
            runOperations(store, code);
            adjustItem("key-" + round);
            issueGiftCard(store, 10 + round);
            simulator.runFor(round * 20L);
            exports.add(readExport(7, () -> sellItems(store, 1)));
        }
        simulator.runFor(SETTLE_TIME_MS);

        Map<String, Long> expectedBalances = listBalances();
        assertThat(exports)
                .allSatisfy(export -> assertThat(applyEntries(export, readFeed(export.cursor(), "")))
                        .isEqualTo(expectedBalances));
    }

    @Test
    void latestSkipsWhatTheLedgerHasMerged() {
        sellItems(1, 1);
        adjustItem("before");
        simulator.runFor(3_000);

        JsonNode page = callHub("GET", "/v1/feed?after=latest", null);
        sellItems(2, 7);
        simulator.runFor(3_000);

        assertThat(page.get("entries")).isEmpty();
        assertThat(readFeed(page.get("cursor").asString(), ""))
                .map(entry -> entry.at("/data/store").asInt())
                .containsExactly(2);
    }

    @Test
    void exportExpiresAfterItsIdleTimeoutOrARestart() {
        String idleToken = openExport();
        simulator.runFor(70_000);
        assertThat(getStatus("/v1/export?after=" + idleToken)).isEqualTo(410);

        String lostToken = openExport();
        simulator.getHost(NodeId.ofHub(1, 2)).crash();
        cluster.startNode(NodeId.ofHub(1, 2));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(getStatus("/v1/export?after=" + lostToken)).isEqualTo(410);
    }

    @Test
    void unfinishedExportsAreNotEvicted() {
        List<String> tokens = IntStream.range(0, 24).mapToObj(_ -> openExport()).toList();

        // The client repeats the request until an idle export has expired.
        long startTimeMs = simulator.getTimeMs();
        tokens.forEach(token ->
                assertThat(getStatus("/v1/export?limit=1&after=" + token)).isEqualTo(200));
        simulator.runFor(30_000);
        openExport();

        assertThat(simulator.getTimeMs() - startTimeMs).isGreaterThanOrEqualTo(60_000);
    }

    @Test
    void exportsThatFailAtOneShardDoNotStayOpenAtTheOthers() {
        List<NodeId> crashedNodes = NodeId.ofHub(1, 2).getGroupMembers();
        crashedNodes.forEach(node -> simulator.getHost(node).crash());
        List<CompletableFuture<HttpResponse>> responses =
                IntStream.range(0, 8).mapToObj(_ -> sendExportRequest()).toList();
        assertThat(responses)
                .map(response -> simulator.await(response).status())
                .containsOnly(503);
        crashedNodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(simulator.await(sendExportRequest()).status()).isEqualTo(200);
    }

    @Test
    void invalidParametersAreNamed() {
        String token = openExport();
        Map.of(
                        "after=x",
                        "after",
                        "after=" + token.substring(0, token.length() - 1),
                        "after",
                        "limit=0",
                        "limit",
                        "consistency=stale",
                        "consistency")
                .forEach((query, field) -> {
                    var answer = client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/export?" + query));
                    assertThat(answer.status()).as(query).isEqualTo(400);
                    assertThat(answer.body().get("detail").asString()).contains(field);
                });
    }

    private CompletableFuture<HttpResponse> sendExportRequest() {
        return simulator.getHost(NodeId.ofHub(1, 1)).sendRequest("GET", "/v1/export", Map.of(), new byte[0]);
    }

    private int getStatus(String target) {
        return client.awaitAnswer(Request.ofGet(HUB_NODES, target)).status();
    }

    private String openExport() {
        return client.await(Request.ofGet(HUB_NODES.subList(0, 1), "/v1/export?limit=1"))
                .get("next")
                .asString();
    }

    private void importItems() {
        callHub(
                "POST",
                "/v1/imports/products",
                Map.of(
                        "rows",
                        SKUS.subList(3, SKUS.size()).stream()
                                .map(sku -> Map.of("sku", sku, "name", sku, "unit", "each", "stock", 9_000))
                                .toList()));
        simulator.runFor(5_000);
    }

    private void runOperations(int store, String code) {
        List<Map<String, ?>> lines = SKUS.stream()
                .<Map<String, ?>>map(sku -> Map.of("sku", sku, "quantity", 2))
                .toList();
        postOperation(store, "/v1/deliveries", Map.of("lines", lines));
        postOperation(
                store,
                "/v1/sales",
                Map.of(
                        "lines",
                        lines,
                        "account",
                        ACCOUNT,
                        "earn_points",
                        3,
                        "gift_card",
                        Map.of("code", code, "amount", 1)));
        postOperation(store, "/v1/sales", Map.of("lines", lines));
        postOperation(
                store, "/v1/counts", Map.of("lines", List.of(Map.of("sku", "eggs", "quantity", 2_000 + lastSequence))));
    }

    /** Alternates between hubs, and runs {@code betweenPages} after each page. */
    private Export readExport(int limit, Runnable betweenPages) {
        Map<String, Long> balances = new TreeMap<>();
        String after = "0";
        for (int pageIndex = 0; ; pageIndex++) {
            JsonNode page = client.await(Request.ofGet(
                    List.of(NodeId.ofHub(pageIndex % 3 + 1, 1)), "/v1/export?limit=" + limit + "&after=" + after));
            assertThat(page.get("balances")).hasSizeLessThanOrEqualTo(limit);
            page.get("balances")
                    .forEach(row -> assertThat(balances.put(
                                    getIdentifier(row), row.get("balance").asLong()))
                            .isNull());
            if (page.get("next").isNull()) {
                return new Export(balances, page.get("cursor").asString());
            }
            after = page.get("next").asString();
            betweenPages.run();
        }
    }

    private List<JsonNode> readFeed(String cursor, String query) {
        List<JsonNode> entries = new ArrayList<>();
        for (String after = cursor; after != null; ) {
            JsonNode page = callHub("POST", "/v1/feed?limit=3" + query, Map.of("after", after));
            page.get("entries").forEach(entries::add);
            after = page.get("next").stringValue();
        }
        return entries;
    }

    private static Map<String, Long> applyEntries(Export export, List<JsonNode> entries) {
        Map<String, Long> balances = new TreeMap<>(export.balances());
        for (JsonNode entry : entries) {
            JsonNode data = entry.get("data");
            entry.path("already_exported")
                    .forEach(change ->
                            addChange(balances, change, -change.get("change").asLong()));
            String type = entry.get("type").asString();
            switch (type.equals("operation") ? data.get("type").asString() : type) {
                case "adjustment" ->
                    addChange(balances, data, data.get("quantity").asLong());
                case "delivery" ->
                    data.get("lines")
                            .forEach(line -> addChange(
                                    balances, line, line.get("quantity").asLong()));
                case "sale" -> {
                    data.get("lines")
                            .forEach(line -> addChange(
                                    balances, line, -line.get("quantity").asLong()));
                    data.path("found_lines")
                            .forEach(line -> addChange(
                                    balances, line, line.get("quantity").asLong()));
                    if (data.has("gift_card")) {
                        addChange(balances, data, data.get("earn_points").asLong());
                        addChange(
                                balances,
                                data.get("gift_card"),
                                -data.at("/gift_card/amount").asLong());
                    }
                }
                case "gift_card_issue" -> {
                    if (!export.balances().containsKey(getIdentifier(data))) {
                        addChange(balances, data, data.get("amount").asLong());
                    }
                }
                case "count", "compensation" -> {}
                default -> throw new AssertionError("unexpected entry " + entry);
            }
        }
        return balances;
    }

    private static void addChange(Map<String, Long> balances, JsonNode owner, long change) {
        balances.merge(getIdentifier(owner), change, Long::sum);
    }

    private Map<String, Long> listBalances() {
        Map<String, Long> balances = new HashMap<>();
        callHub("GET", "/v1/items", null)
                .get("items")
                .forEach(item -> addChange(
                        balances,
                        item,
                        item.get("on_hand").asLong() - item.get("debt").asLong()));
        callHub("GET", "/v1/balances", null)
                .get("balances")
                .forEach(row -> addChange(
                        balances,
                        row,
                        row.get("balance").asLong() - row.get("debt").asLong()));
        return balances;
    }

    private static String getIdentifier(JsonNode owner) {
        return List.of("sku", "account", "gift_card_key").stream()
                .filter(owner::hasNonNull)
                .map(field -> owner.get(field).asString())
                .findFirst()
                .orElseThrow(() -> new AssertionError("no identifier in " + owner));
    }
}
