package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.traffic.Traffic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The traffic that some stores receive during one window. Loads that share a store need different start times.
 *
 * @param prefetches whether a till announces each redemption 1 s ahead
 */
public record Load(Traffic traffic, List<Integer> stores, Pacing pacing, Window window, boolean prefetches) {
    /** A busier store is divided among several threads. */
    private static final int OPERATIONS_PER_SECOND_PER_GROUP = 10_000;

    private static final int TILLS_PER_GROUP = 32;

    /** Sends the load to the chain's stores. The future completes when every operation has its outcome. */
    public CompletableFuture<LoadResult> start(Chain chain) {
        return start(chain.getClients(), StoreEndpoint.createFactory(traffic.getProducts()));
    }

    public CompletableFuture<LoadResult> start(List<ChainClient> clients, Endpoint.Factory endpoints) {
        Map<ChainClient, LoadResult> results = new LinkedHashMap<>();
        List<CompletableFuture<Void>> groups = new ArrayList<>();
        for (int store : stores) {
            int groupCount = Math.clamp(countGroups(store), 1, clients.size());
            for (int group = 0; group < groupCount; group++) {
                ChainClient client = clients.get(groups.size() % clients.size());
                LoadResult result = results.computeIfAbsent(
                        client, _ -> new LoadResult(traffic.getProducts().size()));
                Arrivals arrivals = new Arrivals(this, store, group, groupCount);
                groups.add(new TillGroup(this, arrivals, client, endpoints, result).start());
            }
        }
        return CompletableFuture.allOf(groups.toArray(CompletableFuture[]::new))
                .thenApply(_ -> LoadResult.merge(List.copyOf(results.values())));
    }

    private long countGroups(int store) {
        return switch (pacing) {
            case Pacing.OpenLoop open ->
                (long) Math.ceil(open.operationsPerSecond().applyAsDouble(store) / OPERATIONS_PER_SECOND_PER_GROUP);
            case Pacing.ClosedLoop closed -> Math.ceilDiv(closed.tillCount(), TILLS_PER_GROUP);
        };
    }
}
