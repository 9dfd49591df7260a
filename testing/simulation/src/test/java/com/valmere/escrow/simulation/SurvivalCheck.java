package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P5;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.ListedOperation;
import com.valmere.escrow.simulation.model.SurvivalModel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Compares a repaired chain with the {@link SurvivalModel}, through the public API. */
record SurvivalCheck(SimulatedChain chain, SurvivalModel model, ChainInspector inspector) {

    void checkChain() {
        List<ListedOperation> history = listHistory(1);
        model.checkHistory(history);
        inspector.checkOpenOrders();
        for (int hub = 2; hub <= SimulatedCluster.HUB_COUNT; hub++) {
            P1.check(listHistory(hub).equals(history), "the histories of hubs 1 and %d differ", hub);
        }
        inspector.listRecords("/v1/discrepancies", "discrepancies").forEach(entry -> chain.trace(entry.toString()));
        readLedger().forEach((key, record) -> {
            long hubCredits = record.required("imported").asLong()
                    + record.path("adjusted").asLong(0);
            model.checkNetChange(key, getBalance(record) - hubCredits, history);
            if (key.kind() == Key.Kind.ACCOUNT) {
                model.checkBlock(key, record.required("blocked").asBoolean());
            } else {
                P5.check(
                        record.required("compensated").asLong()
                                >= record.required("debt").asLong(),
                        "an overrun has no compensation: %s",
                        record);
                inspector.checkStoreRecords(key.name());
                SurvivalModel.checkBookings(key, chain.listOpenStores(), history);
            }
        });
    }

    /** Checks that the feed has each acknowledged adjustment once, although no operator has repeated any. */
    void checkAdjustments() {
        Map<String, Long> adjustedBySku = new TreeMap<>();
        for (String query = ""; query != null; ) {
            JsonNode page = chain.client.await(Request.ofGet(chain.hubNodes, "/v1/feed?limit=10000" + query));
            page.required("entries")
                    .valueStream()
                    .filter(entry -> entry.required("type").asString().equals("adjustment"))
                    .map(entry -> entry.required("data"))
                    .filter(data -> !data.hasNonNull("derived_total"))
                    .forEach(data -> adjustedBySku.merge(
                            data.required("sku").asString(),
                            data.required("quantity").asLong(),
                            Long::sum));
            query = page.hasNonNull("next") ? "&after=" + page.required("next").asString() : null;
        }
        P1.check(
                adjustedBySku.equals(chain.operator.getAdjustedBySku()),
                "the feed has the adjustments %s, but %s were acknowledged",
                adjustedBySku,
                chain.operator.getAdjustedBySku());
    }

    /** Leaves out parked points, which nobody can redeem. */
    Map<Key, Long> readBalances() {
        Map<Key, Long> balances = new LinkedHashMap<>();
        readLedger().forEach((key, record) -> balances.put(key, getBalance(record)));
        balances.keySet()
                .removeIf(key -> key.kind() == Key.Kind.ACCOUNT
                        && chain.client
                                        .awaitAnswer(Request.ofGet(chain.hubNodes, "/v1/accounts/" + key.name()))
                                        .status()
                                == 404);
        return balances;
    }

    private List<ListedOperation> listHistory(int hub) {
        return IntStream.rangeClosed(1, chain.plan.storeCount())
                .boxed()
                .flatMap(store -> inspector.listOperations(List.of(NodeId.ofHub(hub, 1)), store).stream())
                .map(ListedOperation::new)
                .toList();
    }

    private Map<Key, JsonNode> readLedger() {
        Map<Key, JsonNode> records = new LinkedHashMap<>();
        inspector
                .listRecords("/v1/items", "items")
                .forEach(item -> records.put(Key.ofItem(item.required("sku").asString()), item));
        inspector.listRecords("/v1/balances", "balances").stream()
                .filter(record -> record.required("kind").asString().equals("account"))
                .forEach(record ->
                        records.put(Key.ofAccount(record.required("account").asString()), record));
        return records;
    }

    private static long getBalance(JsonNode record) {
        return record.required(record.has("on_hand") ? "on_hand" : "balance").asLong()
                - record.required("debt").asLong()
                - record.path("shortfall").asLong(0);
    }
}
