package com.valmere.escrow.store.api;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.SliceDigests;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The reads that compare this node with the hubs. Their work grows with the catalog, so it runs in the background. */
public record AuditEndpoints(NodeContext context, StoreStateMachine stateMachine) {
    /** {@code checksum} is the {@link List#hashCode} of all skus, and {@code skus} are those from index {@code after} on. */
    record CatalogTail(int itemCount, int checksum, List<String> skus) {}

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/catalog", Routes.Access.READ, List.of("shard", "after"), this::readCatalogTail);
        routes.add("GET", "/v1/slice-digests", Routes.Access.READ, _ -> readDigests());
    }

    /** Shows in which order this node has a shard's items. History names items by that order, so restored hubs must match it. */
    private CompletableFuture<HttpResponse> readCatalogTail(HttpRequest request) {
        Catalog catalog = requireState().getCatalog();
        int shard = (int) request.getIntegerParameter("shard", 1, context.shardCount(), 1);
        long after = request.getIntegerParameter("after", 0, Integer.MAX_VALUE, 0);
        int itemCount = catalog.getItemCount(shard);
        // A view, because a young collection would have to copy a list of all skus.
        List<String> skus = new AbstractList<>() {
            @Override
            public String get(int index) {
                return catalog.getSku(Keys.ofItem(index, shard, context.shardCount()));
            }

            @Override
            public int size() {
                return itemCount;
            }
        };
        List<String> tail = skus.subList((int) Math.min(after, itemCount), itemCount);
        return context.loop()
                .runInBackground(() -> HttpResponse.ofJson(200, new CatalogTail(itemCount, skus.hashCode(), tail)));
    }

    private CompletableFuture<HttpResponse> readDigests() {
        SliceDigests captured = new SliceDigests(context.id().group(), requireState());
        return context.loop()
                .runInBackground(captured::hashShards)
                .whenComplete((_, _) -> captured.releasePages())
                .thenApply(digests -> HttpResponse.ofJson(200, Map.of("slice_digests", digests)));
    }

    private StoreState requireState() {
        if (!stateMachine.hasState()) {
            throw new UnavailableException("this node is restoring its state");
        }
        return stateMachine.getState();
    }
}
