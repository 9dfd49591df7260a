package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the statements, day totals and liabilities of a chain whose load has ended. */
record FinanceReader(Workload workload, StateReader reader) {
    /** For accounts, and again for gift cards. A run with a backlog has 40,000 accounts. */
    private static final int MAX_STATEMENT_COUNT = 300;

    private static final int STATEMENT_PAGE_SIZE = 50;

    /** @param state must have the hub's {@code balances} and {@code operations} */
    void addHubReads(Node hub, ObjectNode state) {
        ArrayNode totals = state.putArray("totals");
        for (int store : workload.deployment.listStores()) {
            totals.addAll(readTotals(hub, "/v1/stores/" + store + "/totals"));
        }
        List<String> accounts = listKeys(Json.getList(state, "balances").stream(), "account");
        List<String> giftCardKeys = listKeys(Json.getList(state, "operations").stream(), "gift_card_key");
        // The index follows the archive. If it does not catch up, the checks report what the statements lack.
        accounts.stream()
                .findFirst()
                .ifPresent(account -> Tasks.waitUntil(
                        RecordingClient.RECOVERY_TIMEOUT,
                        () -> Json.getList(
                                        reader.fetchBody(hub, "/v1/accounts/" + account + "/operations?limit=1"),
                                        "lagging_stores")
                                .isEmpty()));
        ObjectNode statements = state.putObject("statements");
        accounts.forEach(account -> statements.set(account, readStatement(hub, "/v1/accounts/" + account)));
        giftCardKeys.forEach(key -> statements.set(key, readStatement(hub, "/v1/gift-cards/" + key)));
        state.set("liabilities", reader.fetchBody(hub, "/v1/liabilities"));
    }

    /** Returns the totals of each UTC date of the run. The run's id is its start time in seconds. */
    List<JsonNode> readTotals(Node node, String path) {
        return LocalDate.ofInstant(Instant.ofEpochSecond(Long.parseLong(workload.catalog.runId())), ZoneOffset.UTC)
                .datesUntil(LocalDate.now(ZoneOffset.UTC).plusDays(1))
                .map(date -> reader.fetchBody(node, path + "?limit=10000&business_date=" + date))
                .toList();
    }

    private static List<String> listKeys(Stream<JsonNode> records, String field) {
        return records.filter(entry -> entry.hasNonNull(field))
                .map(entry -> Json.getText(entry, field))
                .distinct()
                .limit(MAX_STATEMENT_COUNT)
                .toList();
    }

    /** Returns the first page, with the operations of all pages. */
    private JsonNode readStatement(Node hub, String resourcePath) {
        String path = resourcePath + "/operations?limit=" + STATEMENT_PAGE_SIZE;
        JsonNode statement = reader.fetchBody(hub, path);
        for (JsonNode page = statement; page.hasNonNull("next"); ) {
            page = reader.fetchBody(hub, path + "&after=" + Json.getText(page, "next"));
            ((ArrayNode) statement.get("operations")).addAll(Json.getList(page, "operations"));
        }
        return statement;
    }
}
