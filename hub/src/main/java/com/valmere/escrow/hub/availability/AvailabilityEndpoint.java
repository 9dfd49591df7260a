package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.AvailabilityQuery;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Splits a request by shard, and merges the results. Confined to the availability loop. */
final class AvailabilityEndpoint implements Routes.Handler {
    /** About half a second of work, so that an admitted request does not time out. */
    private static final int MAX_PENDING_CELL_COUNT = 100 * Selection.MAX_CELL_COUNT;

    private record ShardQuery(AvailabilityQuery.Builder query, IntList skuIndexes) {}

    private final EventLoop loop;
    private final List<ShardClient> currentClients;
    private final List<ShardClient> staleClients;
    private int pendingCellCount;

    /** Both lists are in shard order. */
    AvailabilityEndpoint(EventLoop loop, List<ShardClient> currentClients, List<ShardClient> staleClients) {
        this.loop = loop;
        this.currentClients = currentClients;
        this.staleClients = staleClients;
    }

    @Override
    public Executor getExecutor() {
        return loop;
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        List<ShardClient> clients = QueryParameters.allowsStale(request) ? staleClients : currentClients;
        Selection selection = Selection.parseBody(request.getBody());
        int cellCount = selection.getMaxCellCount();
        if (pendingCellCount + cellCount > MAX_PENDING_CELL_COUNT) {
            throw new OverloadedException("availability reads of " + pendingCellCount + " cells are already waiting");
        }
        pendingCellCount += cellCount;
        ResultMerger merger = new ResultMerger(selection);
        return readSkus(selection, 0, clients, merger)
                .whenComplete((_, _) -> pendingCellCount -= cellCount)
                .thenApply(_ -> new HttpResponse(200, HttpResponse.JSON, merger.encodeBody(), Map.of()));
    }

    /** Looks up each sku that is still unknown under its form {@code formIndex}, and then under the next forms of its UPC. */
    private static CompletableFuture<Void> readSkus(
            Selection selection, int formIndex, List<ShardClient> clients, ResultMerger merger) {
        @Nullable ShardQuery[] queries = new ShardQuery[clients.size()];
        for (int skuIndex = 0; skuIndex < selection.skus().size(); skuIndex++) {
            String sku = merger.isKnownSku(skuIndex)
                    ? null
                    : findForm(selection.skus().get(skuIndex), formIndex);
            if (sku != null) {
                int shardIndex = Skus.getShard(sku, clients.size()) - 1;
                ShardQuery query = queries[shardIndex];
                if (query == null) {
                    query = createQuery(selection);
                    queries[shardIndex] = query;
                }
                query.query().addSkus(sku);
                query.skuIndexes().add(skuIndex);
            }
        }
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < queries.length; shardIndex++) {
            ShardQuery query = queries[shardIndex];
            if (query != null) {
                results.add(clients.get(shardIndex)
                        .sendQuery(query.query().build())
                        .thenAccept(result -> merger.addResult(result, query.skuIndexes())));
            }
        }
        return results.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                        .thenCompose(_ -> readSkus(selection, formIndex + 1, clients, merger));
    }

    private static @Nullable String findForm(String sku, int formIndex) {
        if (formIndex == 0) {
            return Skus.canonicalize(sku);
        }
        List<String> forms = Skus.listLookupSkus(sku);
        return formIndex < forms.size() ? forms.get(formIndex) : null;
    }

    private static ShardQuery createQuery(Selection selection) {
        return new ShardQuery(
                AvailabilityQuery.newBuilder()
                        .addAllStores(selection.stores())
                        .setMaxStoreCount(selection.getMaxStoreCount()),
                new IntArrayList());
    }
}
