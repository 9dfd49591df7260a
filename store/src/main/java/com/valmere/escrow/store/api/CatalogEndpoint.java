package com.valmere.escrow.store.api;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Shows in which order this node has a shard's items. History names items by that order, so restored hubs must match it. */
public record CatalogEndpoint(StoreStateMachine stateMachine) {
    /** {@code checksum} is the {@link List#hashCode} of all skus, and {@code skus} are those from index {@code after} on. */
    record CatalogTail(int itemCount, int checksum, List<String> skus) {}

    public void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/catalog",
                Routes.Access.TILL,
                List.of("shard", "after"),
                request -> CompletableFuture.completedFuture(HttpResponse.ofJson(200, readTail(request))));
    }

    private CatalogTail readTail(HttpRequest request) {
        if (!stateMachine.hasState()) {
            throw new UnavailableException("this node is restoring its state");
        }
        Catalog catalog = stateMachine.getState().getCatalog();
        int shardCount = stateMachine.getState().getShardCount();
        int shard = (int) request.getIntegerParameter("shard", 1, shardCount, 1);
        long after = request.getIntegerParameter("after", 0, Integer.MAX_VALUE, 0);
        List<String> skus = IntStream.range(0, catalog.getItemCount(shard))
                .mapToObj(index -> catalog.getSku(Keys.ofItem(index, shard, shardCount)))
                .toList();
        return new CatalogTail(
                skus.size(), skus.hashCode(), skus.stream().skip(after).toList());
    }
}
