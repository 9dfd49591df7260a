package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P5;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** An operator who imports, adjusts, blocks and changes settings at random hub nodes. */
final class HubWorkload {
    static final int MEAN_WRITE_GAP_MS = 1_000;

    private static final long STAPLE_STOCK = 1_000_000;

    record DemandRow(int store, String sku, long unitsPerDay) {}

    record ProductRow(String sku, String name, String unit, long stock) {}

    record StockRow(int store, String sku, long stock) {}

    record AccountRow(String account, long points, int homeStore) {}

    record Adjustment(long quantity, String reason, String allocation) {}

    record Reversal(long quantity, String reason, String reverses) {}

    private record AppliedAdjustment(String sku, long quantity, String idempotencyKey) {}

    private final Simulator simulator;
    private final RunPlan plan;
    private final List<NodeId> hubNodes;
    private final ApiClient client;

    private final RandomGenerator random;
    private final Map<Key, Object> importRows = new LinkedHashMap<>();
    private final Map<Key, Long> hubCredits = new LinkedHashMap<>();
    private final Map<String, Long> adjustedBySku = new TreeMap<>();
    private final List<String> importedSkus = new ArrayList<>();
    private final Set<String> countedRequests = new HashSet<>();

    private final Map<Integer, List<String>> skusByRetiredStore = new HashMap<>();
    private final List<AppliedAdjustment> reversibleAdjustments = new ArrayList<>();
    private int adjustmentCount;

    HubWorkload(Simulator simulator, RunPlan plan, List<NodeId> hubNodes, ApiClient client) {
        this.simulator = simulator;
        this.plan = plan;
        this.hubNodes = hubNodes;
        this.client = client;

        this.random = simulator.createRandom();
        for (String sku : plan.skus()) {
            long stock = random.nextLong(List.of(4, 40, 150, 150, 5_000).get(random.nextInt(5)));
            importRows.put(Key.ofItem(sku), new ProductRow(sku, sku, "each", stock));
        }
        for (String account : plan.accounts().subList(0, plan.accounts().size() * 2 / 3)) {
            int homeStore = Math.min(1 + random.nextInt(plan.storeCount()), plan.getInitialStoreCount());
            importRows.put(Key.ofAccount(account), new AccountRow(account, random.nextLong(300), homeStore));
        }
    }

    /** Returns what was imported and adjusted, by key. */
    Map<Key, Long> getHubCredits() {
        return hubCredits;
    }

    /** Chooses the settings, and imports most keys. */
    void sendInitialRequests() {
        changeSettings();
        ProductRow staple = new ProductRow(RunPlan.STAPLE_SKU, "staple", "each", STAPLE_STOCK);
        hubCredits.put(Key.ofItem(staple.sku()), staple.stock());
        sendImport("products", staple, _ -> {});
        importRows.keySet().stream().filter(_ -> random.nextInt(5) > 0).forEach(this::importRow);
    }

    Optional<String> drawImportedSku() {
        return importedSkus.isEmpty()
                ? Optional.empty()
                : Optional.of(importedSkus.get(random.nextInt(importedSkus.size())));
    }

    /** Gives about half of the imported items an opening count at most stores. */
    void importInitialStock() {
        for (String sku : importedSkus) {
            if (random.nextBoolean()) {
                IntStream.rangeClosed(1, plan.getInitialStoreCount())
                        .filter(_ -> random.nextInt(4) > 0)
                        .forEach(store -> importStock(store, sku));
            }
        }
    }

    void sendRandomWrite() {
        String sku = drawImportedSku().orElse(null);
        if (sku == null || random.nextInt(4) == 0) {
            importRow(List.copyOf(importRows.keySet()).get(random.nextInt(importRows.size())));
            return;
        }
        switch (random.nextInt(14)) {
            case 0, 1, 2, 3 -> adjustItem(sku, random.nextLong(1, 60));
            case 4, 5 -> adjustItem(sku, -random.nextLong(1, 30));
            case 6 -> changeItem(sku, "blocked", random.nextInt(3) == 0);
            case 7, 8 ->
                changeItem(
                        sku, "oversell_limit", Arrays.asList(null, 0, 3, 1_000).get(random.nextInt(4)));
            case 9 -> changeSettings();
            case 10 ->
                sendImport(
                        "demand",
                        new DemandRow(random.nextInt(1, plan.storeCount()), sku, random.nextLong(10_000)),
                        _ -> {});
            case 11 -> reverseAdjustment();
            default -> importStock(1 + random.nextInt(plan.getInitialStoreCount()), sku);
        }
    }

    void changeItem(String sku, String field, Object value) {
        client.sendExpectingSuccess(
                Request.ofWrite(hubNodes, "PUT", "/v1/items/" + sku, Collections.singletonMap(field, value)), _ -> {});
    }

    void openStore(int store) {
        client.sendExpectingSuccess(Request.ofWrite(hubNodes, "PUT", "/v1/stores/" + store, Map.of()), _ -> {});
    }

    /** Returns the items that {@code store} must come to know. A retired store learns of no later ones. */
    List<String> listSkusOf(int store) {
        return skusByRetiredStore.getOrDefault(store, importedSkus);
    }

    void retireStore(int store, boolean isForced) {
        skusByRetiredStore.putIfAbsent(store, List.copyOf(importedSkus));
        client.sendExpectingSuccess(
                Request.ofWrite(hubNodes, "POST", "/v1/stores/" + store + "/retire", Map.of("force", isForced)),
                _ -> {});
    }

    /** Runs the world until no request to the hubs is open. */
    void awaitAnswers() {
        simulator.runUntil(() -> client.getOpenRequests().stream()
                .noneMatch(request -> request.nodes().equals(hubNodes)));
    }

    /** Repeats the imports of products and accounts once every store has reset, and ends the restore. */
    void finishLossyRestore() {
        reversibleAdjustments.clear();
        for (int attempt = 0;
                !client.await(Request.ofGet(hubNodes, "/v1/backup"))
                        .required("shards")
                        .valueStream()
                        .allMatch(
                                shard -> shard.required("stores_awaiting_reset").isEmpty());
                attempt++) {
            P5.check(attempt < 60, "a store does not reset");
            simulator.runFor(1_000);
        }
        importRows.keySet().stream().filter(hubCredits::containsKey).forEach(this::importRow);
        awaitAnswers();
        client.await(Request.ofWrite(hubNodes, "POST", "/v1/backup/finish-restore", Map.of()));
    }

    /** Returns the sum of each item's acknowledged adjustments. */
    Map<String, Long> getAdjustedBySku() {
        return adjustedBySku;
    }

    void awaitRebuild(int store) {
        client.await(Request.ofWrite(hubNodes, "POST", "/internal/stores/" + store + "/rebuild", Map.of()));
    }

    /** Runs the world until the stores have connected and hold their slices. */
    void awaitPropagation() {
        for (int store = 1; store < plan.storeCount(); store++) {
            Request request = Request.ofGet(ApiClient.getStoreNodes(store), "/v1/items/" + RunPlan.STAPLE_SKU);
            for (int attempt = 0;
                    client.awaitAnswer(request).body().path("slice").asLong(0) == 0;
                    attempt++) {
                P1.check(attempt < 100, "store %d gets no slice", store);
                simulator.runFor(100);
            }
        }
    }

    private void importRow(Key key) {
        Object row = importRows.get(key);
        sendImport(row instanceof ProductRow ? "products" : "accounts", row, _ -> {
            if (countedRequests.add(key.toString())) {
                hubCredits.merge(
                        key,
                        row instanceof ProductRow product ? product.stock() : ((AccountRow) row).points(),
                        Long::sum);
                if (key.kind() == Key.Kind.ITEM) {
                    importedSkus.add(key.name());
                }
            }
        });
    }

    private void importStock(int store, String sku) {
        sendImport("stock", new StockRow(store, sku, random.nextLong(random.nextBoolean() ? 8 : 80)), _ -> {});
    }

    private void sendImport(String subject, Object row, Consumer<JsonNode> listener) {
        client.sendExpectingSuccess(
                Request.ofWrite(hubNodes, "POST", "/v1/imports/" + subject, Map.of("rows", List.of(row))), listener);
    }

    private void reverseAdjustment() {
        if (!reversibleAdjustments.isEmpty()) {
            AppliedAdjustment original = reversibleAdjustments.remove(random.nextInt(reversibleAdjustments.size()));
            long quantity = -original.quantity();
            sendAdjustment(original.sku(), quantity, new Reversal(quantity, "typing error", original.idempotencyKey()));
        }
    }

    private void adjustItem(String sku, long quantity) {
        sendAdjustment(
                sku,
                quantity,
                new Adjustment(quantity, "stock count", quantity > 0 && random.nextBoolean() ? "even" : "policy"));
    }

    private void sendAdjustment(String sku, long quantity, Object body) {
        String idempotencyKey = "adjustment-" + adjustmentCount++;
        Request request = new Request(
                hubNodes, "POST", "/v1/items/" + sku + "/adjustments", Map.of("Idempotency-Key", idempotencyKey), body);
        client.send(request, answer -> {
            P1.check(answer.status() == 201 || (answer.status() == 409 && quantity < 0), "%s got %s", request, answer);
            if (answer.status() == 201 && countedRequests.add(idempotencyKey)) {
                hubCredits.merge(Key.ofItem(sku), quantity, Long::sum);
                adjustedBySku.merge(sku, quantity, Long::sum);
                if (body instanceof Adjustment) {
                    reversibleAdjustments.add(new AppliedAdjustment(sku, quantity, idempotencyKey));
                }
            }
        });
    }

    private void changeSettings() {
        long cap = List.of(0L, 20L, 60L, 500L).get(random.nextInt(4));

        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("roaming_allowance_cap", cap);
        settings.put("found_limit", random.nextInt(4) == 0 ? 0 : plan.foundLimit());
        settings.put(
                "reclaim_policy",
                List.of("full", "full", "full", "forecast", "none").get(random.nextInt(5)));
        client.sendExpectingSuccess(Request.ofWrite(hubNodes, "PUT", "/v1/settings", settings), _ -> {});
    }
}
