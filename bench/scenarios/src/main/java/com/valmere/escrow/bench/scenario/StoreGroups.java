package com.valmere.escrow.bench.scenario;

import java.util.List;
import java.util.stream.IntStream;

/** The stores whose links a scenario breaks, and the others. */
public record StoreGroups(List<Integer> affected, List<Integer> unaffected) {
    /** 300 of 1,800. */
    private static final int STORES_PER_AFFECTED_STORE = 6;

    /** Divides {@code stores} into those that are among {@code affectedStores} and the others. */
    public static StoreGroups partitionStores(List<Integer> stores, List<Integer> affectedStores) {
        return new StoreGroups(
                stores.stream().filter(affectedStores::contains).toList(),
                stores.stream().filter(store -> !affectedStores.contains(store)).toList());
    }

    public static StoreGroups ofChain(int storeCount) {
        int affectedCount = Math.max(1, storeCount / STORES_PER_AFFECTED_STORE);
        return new StoreGroups(
                IntStream.rangeClosed(1, affectedCount).boxed().toList(),
                IntStream.rangeClosed(affectedCount + 1, storeCount).boxed().toList());
    }
}
