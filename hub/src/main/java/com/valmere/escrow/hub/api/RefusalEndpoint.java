package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.statistics.StatisticsService;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.RefusedItems;
import com.valmere.escrow.protocol.ShortageCauses;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.RefusedItem;
import com.valmere.escrow.protocol.wire.SaleStatistics;
import com.valmere.escrow.protocol.wire.StatisticsResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reports the last 24 hours' refusals by store and by item, and how well each store is prepared for a cut. */
record RefusalEndpoint(EventLoop loop, Shards shards, StatisticsService statistics) {
    private static final int DEFAULT_ITEM_COUNT = 20;

    record StoreRow(
            int store,
            long ageMs,
            long saleCount,
            Map<String, Long> refusedCounts,
            int sampledBasketCount,
            @Nullable Double cutCoverage) {
        static StoreRow of(SaleStatistics store) {
            Map<String, Long> refusedCounts = new LinkedHashMap<>();
            ShortageCauses.ALL.forEach(cause ->
                    refusedCounts.put(ShortageCauses.getApiName(cause), store.getRefusedCounts(cause.getNumber())));
            int sampledCount = store.getSampledBasketCount();
            Double coverage = sampledCount == 0 ? null : (double) store.getCoveredBasketCount() / sampledCount;
            return new StoreRow(
                    store.getStore(), store.getAgeMs(), store.getSaleCount(), refusedCounts, sampledCount, coverage);
        }
    }

    record ItemRow(String sku, String name, long refusedCount, int storeCount) {}

    record Refusals(List<ItemRow> items, List<StoreRow> stores) {}

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/refusals", Routes.Access.READ, List.of("store", "limit"), this::getRefusals);
    }

    private CompletableFuture<HttpResponse> getRefusals(HttpRequest request) {
        int store = (int) request.getIntegerParameter("store", 1, Limits.MAX_STORE_COUNT, StatisticsService.ALL_STORES);
        int limit = (int) request.getIntegerParameter("limit", 1, RefusedItems.MAX_COUNT_PER_STORE, DEFAULT_ITEM_COUNT);
        return shards.callAll(shard -> statistics.queryShard(shard, store))
                .thenCompose(responses -> readItems(responses, limit)
                        .thenCompose(items -> loop.runInBackground(
                                () -> HttpResponse.ofJson(200, new Refusals(items, listStores(responses))))));
    }

    private CompletableFuture<List<ItemRow>> readItems(List<StatisticsResponse> responses, int limit) {
        return loop.runInBackground(() -> RefusedItems.rankItems(
                        responses.stream().flatMap(response -> response.getRefusedItemsList().stream()), limit))
                .thenCompose(items -> Futures.awaitAll(items.stream().map(this::readItem)));
    }

    /** An unavailable shard causes refusals, so they are reported without the name too. */
    private CompletableFuture<ItemRow> readItem(RefusedItem item) {
        LedgerQuery query = LedgerQuery.newBuilder().setGetItem(item.getSku()).build();
        return shards.client()
                .query(Skus.getShard(item.getSku(), shards.count()), query, true)
                .exceptionally(_ -> QueryResult.getDefaultInstance())
                .thenApply(result ->
                        result.getItemsCount() == 0 ? "" : result.getItems(0).getName())
                .thenApply(name -> new ItemRow(item.getSku(), name, item.getRefusedCount(), item.getStoreCount()));
    }

    private static List<StoreRow> listStores(List<StatisticsResponse> responses) {
        return responses.stream()
                .flatMap(response -> response.getStoresList().stream())
                .map(StoreRow::of)
                .sorted(Comparator.comparingInt(StoreRow::store))
                .toList();
    }
}
