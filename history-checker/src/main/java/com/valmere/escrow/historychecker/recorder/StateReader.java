package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Catalog.ItemClass;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the whole state of hubs and stores, without the records of other runs. */
final class StateReader {
    private final Workload workload;

    StateReader(Workload workload) {
        this.workload = workload;
    }

    ObjectNode readHubState(Node hub) {
        ObjectNode state = Json.createObject();
        for (String name : List.of("items", "balances", "compensations", "external-actions", "discrepancies")) {
            String field = name.replace('-', '_');
            state.putArray(field).addAll(readRecordsOfRun(hub, "/v1/" + name, field));
        }
        var operations = state.putArray("operations");
        for (int store : workload.deployment.listStores()) {
            operations.addAll(readRecordsOfRun(hub, "/v1/stores/" + store + "/operations", "operations"));
        }
        return state;
    }

    /** Reads the store's slices, the hubs' record of them, and the balances of its share of the gift cards. */
    ObjectNode readStoreState(int store) {
        ObjectNode state = Json.createObject();
        state.set("slices", readSlices(store));
        state.set("held", readHeldSlices(store));
        ObjectNode giftCards = state.putObject("gift_cards");
        List<Integer> stores = workload.deployment.listStores();
        List<String> codes = workload.listGiftCardCodes();
        for (int index = stores.indexOf(store); index < codes.size(); index += stores.size()) {
            ObjectNode body = Json.createObject().put("code", codes.get(index));
            giftCards.set(codes.get(index), fetchBody(pickNode(store), "POST", "/v1/gift-cards/lookup", body));
        }
        return state;
    }

    /** Returns the store's nonzero slices by sku. */
    ObjectNode readSlices(int store) {
        ObjectNode slices = Json.createObject();
        for (String sku : workload.catalog.listSkus(ItemClass.values())) {
            long slice = Json.getLong(fetchBody(pickNode(store), "/v1/items/" + sku), "slice");
            if (slice != 0) {
                slices.put(sku, slice);
            }
        }
        return slices;
    }

    /** Returns the hubs' record of the store's nonzero slices by sku. */
    ObjectNode readHeldSlices(int store) {
        ObjectNode slices = Json.createObject();
        readRecordsOfRun(pickNode(0), "/v1/stores/" + store + "/slices", "slices").stream()
                .filter(slice -> Json.getLong(slice, "held") != 0)
                .forEach(slice -> slices.put(Json.getText(slice, "sku"), Json.getLong(slice, "held")));
        return slices;
    }

    /** Keeps all gift cards, because their ids are hashes. */
    List<JsonNode> readRecordsOfRun(Node hub, String path, String field) {
        List<JsonNode> records = new ArrayList<>();
        String query = (path.contains("?") ? "&" : "?") + "limit=1000";
        JsonNode page = fetchBody(hub, path + query);
        while (true) {
            Json.getList(page, field).stream()
                    .filter(entry ->
                            entry.has("gift_card_id") || entry.toString().contains('"' + workload.catalog.runId()))
                    .forEach(records::add);
            if (!page.hasNonNull("next")) {
                return records;
            }
            page = fetchBody(hub, path + query + "&after=" + Json.getText(page, "next"));
        }
    }

    JsonNode fetchBody(Node node, String path) {
        return fetchBody(node, "GET", path, Json.createObject());
    }

    /** Retries an unrecorded request, and throws if it does not succeed. */
    JsonNode fetchBody(Node node, String method, String path, JsonNode body) {
        Event result = RecordingClient.retryRequest(() -> workload.client.sendRequest(node, method, path, body));
        if (!result.isSuccess()) {
            throw new IllegalStateException(
                    "%s %s at %s returned %d: %s".formatted(method, path, node, result.status(), result.response()));
        }
        return result.response();
    }

    private Node pickNode(int store) {
        return workload.pickNode(store, ThreadLocalRandom.current());
    }
}
