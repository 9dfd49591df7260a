package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Catalog.ItemClass;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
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
        for (String name :
                List.of("items", "balances", "compensations", "external-actions", "discrepancies", "recounts")) {
            String field = name.replace('-', '_');
            state.putArray(field).addAll(readRecordsOfRun(hub, "/v1/" + name, field));
        }
        if (workload.hasDisasters) {
            state.putArray("entries").addAll(readRecordsOfRun(hub, "/v1/feed?sources=hub", "entries"));
        }
        var retiredStock = state.putArray("retired_stock");
        var operations = state.putArray("operations");
        for (int store : workload.deployment.listStores()) {
            if (!workload.listOpenStores().contains(store)) {
                retiredStock.addAll(readRecordsOfRun(hub, "/v1/stores/" + store + "/stock", "stock"));
            }
            operations.addAll(readRecordsOfRun(hub, "/v1/stores/" + store + "/operations", "operations"));
        }
        new FinanceReader(workload, this).addHubReads(hub, state);
        return state;
    }

    /** Reads the store's slices, the hubs' record of them, and the balances of its share of the gift cards. */
    ObjectNode readStoreState(int store) {
        ObjectNode state = Json.createObject();
        List<JsonNode> items = readItems(store);
        state.set("slices", indexBySku(items.stream(), "slice_if_cut"));
        state.set("exclusive", indexBySku(items.stream(), "slice"));
        state.set("stock", indexBySku(items.stream(), "stock"));
        state.set("held", readHubField(store, "slices", "held"));
        state.set("hub_stock", readHubField(store, "stock", "stock"));
        state.putArray("totals").addAll(new FinanceReader(workload, this).readTotals(pickNode(store), "/v1/totals"));
        ObjectNode giftCards = state.putObject("gift_cards");
        List<Integer> stores = workload.listOpenStores();
        List<String> codes = workload.listGiftCardCodes();
        for (int index = stores.indexOf(store); index < codes.size(); index += stores.size()) {
            ObjectNode body = Json.createObject().put("code", codes.get(index));
            giftCards.set(codes.get(index), fetchBody(pickNode(store), "POST", "/v1/gift-cards/lookup", body));
        }
        return state;
    }

    /** Whether the store's slices and stock records equal the hubs' record of them. */
    boolean matchesHubs(int store) {
        List<JsonNode> items = readItems(store);
        return indexBySku(items.stream(), "slice_if_cut").equals(readHubField(store, "slices", "held"))
                && indexBySku(items.stream(), "stock").equals(readHubField(store, "stock", "stock"));
    }

    boolean hasPendingDeliveries(int store) {
        return fetchBody(pickNode(store), "/v1/pending-deliveries").toString().contains(workload.catalog.runId());
    }

    long readPosition(int store) {
        return workload.deployment.listNodes(store).stream()
                .mapToLong(node -> Json.getLong(fetchBody(node, "/v1/status"), "position"))
                .max()
                .orElseThrow();
    }

    private List<JsonNode> readItems(int store) {
        return workload.catalog.listSkus(ItemClass.values()).stream()
                .map(sku -> fetchBody(pickNode(store), "/v1/items/" + sku))
                .toList();
    }

    /** Returns, by sku, the nonzero values of a field in the hubs' list {@code /v1/stores/STORE/collection}. */
    private ObjectNode readHubField(int store, String collection, String field) {
        List<String> skus = workload.catalog.listSkus(ItemClass.values());
        return indexBySku(
                readRecordsOfRun(pickNode(0), "/v1/stores/" + store + "/" + collection, collection).stream()
                        .filter(entry -> skus.contains(Json.getText(entry, "sku"))),
                field);
    }

    private static ObjectNode indexBySku(Stream<JsonNode> entries, String field) {
        ObjectNode values = Json.createObject();
        entries.filter(entry -> Json.getLong(entry, field) != 0)
                .forEach(entry -> values.put(Json.getText(entry, "sku"), Json.getLong(entry, field)));
        return values;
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
