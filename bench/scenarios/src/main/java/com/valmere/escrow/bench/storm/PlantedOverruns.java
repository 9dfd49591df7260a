package com.valmere.escrow.bench.storm;

import com.valmere.escrow.bench.backlog.BacklogPlan;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.traffic.Traffic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Items that every cut-off store sells, and whose whole stock the hubs write off during the cut. Each store therefore causes
 * one overrun of a known size for each item.
 */
final class PlantedOverruns {
    static final int ITEM_COUNT = 4;
    private static final long UNITS_PER_STORE = 5;

    private final Chain chain;
    private final HubApi hub;
    private final List<Integer> cutStores;

    private final List<String> skus;

    PlantedOverruns(Chain chain, List<Integer> cutStores, long seed) {
        this.chain = chain;
        this.hub = new HubApi(chain, 1);
        this.cutStores = cutStores;

        this.skus = IntStream.range(0, ITEM_COUNT)
                .mapToObj(item -> "storm-" + seed + "-" + item)
                .toList();
    }

    void createItems() {
        for (String sku : skus) {
            hub.execute(Call.ofJson("PUT", "/v1/items/" + sku, Map.of("name", sku)));
            chain.await(
                    adjustItem(sku, Map.of("quantity", getStock(), "reason", "opening stock", "allocation", "even")));
        }
        hub.waitForPropagation();
    }

    /** Returns a backlog whose first sale takes a store's whole slices of the items. */
    BacklogPlan createPlan(Traffic traffic, long operationCount) {
        return new BacklogPlan(traffic, operationCount, skus, UNITS_PER_STORE);
    }

    /** The stores must be cut off. Repeating it changes nothing. */
    void writeOffItems() {
        hub.runAll(
                skus.size(),
                skus.size(),
                index -> adjustItem(skus.get(index), Map.of("quantity", -getStock(), "reason", "written off")));
    }

    /** Returns whether {@code readHub} shows all the overruns as compensated. */
    CompletableFuture<Boolean> isSettled(HubApi readHub) {
        return skus.stream()
                .map(sku -> readHub.send(Call.ofGet("/v1/items/" + sku))
                        .thenApply(
                                item -> item.required("compensated").longValue() >= UNITS_PER_STORE * cutStores.size()))
                .reduce((first, second) -> first.thenCombine(second, Boolean::logicalAnd))
                .orElseThrow();
    }

    /** Checks that each overrun has exactly one compensation of its size, and returns their number. */
    int checkCompensations(Errors errors) {
        List<String> actual = hub.readList("/v1/compensations", "compensations").stream()
                .filter(record -> skus.contains(record.path("sku").asString("")))
                .map(record -> describeOverrun(
                        record.required("sku").stringValue(),
                        record.required("store").intValue(),
                        record.required("quantity").longValue()))
                .sorted()
                .toList();
        List<String> expected = skus.stream()
                .flatMap(sku -> cutStores.stream().map(store -> describeOverrun(sku, store, UNITS_PER_STORE)))
                .sorted()
                .toList();
        if (!actual.equals(expected)) {
            errors.add(
                    "expected " + expected.size() + " compensations of " + UNITS_PER_STORE + " units, got " + actual);
        }
        return actual.size();
    }

    private static String describeOverrun(String sku, int store, long quantity) {
        return quantity + " of " + sku + " at store " + store;
    }

    private CompletableFuture<JsonNode> adjustItem(String sku, Map<String, ?> fields) {
        return hub.send(Call.ofJson("POST", "/v1/items/" + sku + "/adjustments", fields)
                .withIdempotencyKey(sku + fields.get("quantity")));
    }

    private long getStock() {
        return UNITS_PER_STORE * chain.getStoreCount();
    }
}
