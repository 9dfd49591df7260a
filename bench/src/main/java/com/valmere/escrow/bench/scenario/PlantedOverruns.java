package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Items that every cut-off store sells after the hubs have written all their stock off. Each store therefore causes
 * one overrun of a known size for each item.
 */
final class PlantedOverruns {
    private static final int ITEM_COUNT = 4;
    private static final long UNITS_PER_STORE = 5;
    private static final int CONCURRENT_SALE_COUNT = 16;

    private final Chain chain;
    private final HubApi hub;
    private final List<Integer> cutStores;
    private final String runName;
    private final List<String> skus;

    PlantedOverruns(Chain chain, List<Integer> cutStores) {
        this.chain = chain;
        this.hub = new HubApi(chain, 1);
        this.cutStores = cutStores;
        this.runName = "storm-" + Long.toString(chain.getTimeNs(), Character.MAX_RADIX);
        this.skus = IntStream.range(0, ITEM_COUNT)
                .mapToObj(item -> runName + "-" + item)
                .toList();
    }

    void createItems() {
        for (String sku : skus) {
            hub.execute(Call.ofJson("PUT", "/v1/items/" + sku, Map.of("name", sku)));
            adjustItem(sku, Map.of("quantity", getStock(), "reason", "opening stock", "allocation", "even"));
        }
        hub.waitForPropagation();
    }

    /** The stores must be cut off. */
    void oversellItems() {
        skus.forEach(sku -> adjustItem(sku, Map.of("quantity", -getStock(), "reason", "written off")));
        List<Map<String, ?>> lines = new ArrayList<>();
        skus.forEach(sku -> lines.add(Map.of("sku", sku, "quantity", UNITS_PER_STORE)));
        Call sale = Call.ofJson("POST", "/v1/sales", Map.of("till", runName, "sequence", 1, "lines", lines));
        hub.runAll(cutStores.size(), CONCURRENT_SALE_COUNT, index -> sendSale(cutStores.get(index), sale));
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

    private CompletableFuture<Void> sendSale(int store, Call sale) {
        return chain.getClients()
                .getFirst()
                .send(NodeId.ofStore(store, 1), sale)
                .thenCompose(reply -> {
                    if (!reply.isSuccess() && !reply.isRetryable()) {
                        throw new CommandException("store " + store + " did not sell its slices: " + reply);
                    }
                    return reply.isSuccess() ? CompletableFuture.completedFuture(null) : sendSale(store, sale);
                });
    }

    private void adjustItem(String sku, Map<String, ?> fields) {
        hub.execute(Call.ofJson("POST", "/v1/items/" + sku + "/adjustments", fields)
                .withIdempotencyKey(sku + fields.get("quantity")));
    }

    private long getStock() {
        return UNITS_PER_STORE * chain.getStoreCount();
    }
}
