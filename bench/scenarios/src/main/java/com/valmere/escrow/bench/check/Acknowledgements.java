package com.valmere.escrow.bench.check;

import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What stores acknowledged, and the hubs must therefore show. Its size does not grow with the number of operations.
 *
 * @param totals the changes that the acknowledged operations make
 */
public record Acknowledgements(Map<Integer, HistoryDigest> digestsByStore, ItemTotals totals) {
    public Acknowledgements(int productCount) {
        this(new HashMap<>(), new ItemTotals(productCount));
    }

    /** Adds an operation to its store's digest. The caller adds its lines to {@link #totals}. */
    public void addOperation(int store, long position, TillRequest request, List<Product> products) {
        digestsByStore.merge(store, HistoryDigest.ofRequest(position, request, products), HistoryDigest::plus);
    }

    public void addAll(Acknowledgements other) {
        other.digestsByStore.forEach((store, digest) -> digestsByStore.merge(store, digest, HistoryDigest::plus));
        totals.addAll(other.totals);
    }

    public long countOperations() {
        return digestsByStore.values().stream()
                .mapToLong(HistoryDigest::operationCount)
                .sum();
    }
}
