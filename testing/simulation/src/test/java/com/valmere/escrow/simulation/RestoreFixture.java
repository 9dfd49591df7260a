package com.valmere.escrow.simulation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The steps of the tests in which all hubs are lost, and restored from the repository. No operator repeats a write. */
abstract class RestoreFixture extends SalvageFixture {
    String feedCursor = "0";

    /** Destroys the hubs at once, restores them, and lets the reachable stores recover. */
    void restoreHubs() throws IOException {
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    void createTea() {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    void postTea(int store, String path, long quantity) {
        postOperation(store, path, Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity))));
    }

    void importTeaStock(long stock) {
        importRow("stock", Map.of("store", 1, "sku", "tea", "stock", stock));
    }

    void importRow(String subject, Map<String, ?> row) {
        callHub("POST", "/v1/imports/" + subject, Map.of("rows", List.of(row)));
    }

    long getTeaOnHand() {
        return callHub("GET", "/v1/items/tea", null).get("on_hand").asLong();
    }

    /** Returns the entries after {@code feedCursor}. A 409 fails the test. */
    List<JsonNode> readFeed(String querySuffix) {
        List<JsonNode> entries = new ArrayList<>();
        JsonNode page;
        do {
            page = callHub("GET", "/v1/feed?after=" + feedCursor + querySuffix, null);
            feedCursor = page.required("cursor").asString();
            page.required("entries").forEach(entries::add);
        } while (!page.required("next").isNull());
        return entries;
    }
}
