package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.wire.PositionsByStore;
import java.util.Arrays;
import java.util.List;

/** Reads and writes {@link PositionsByStore}. A store beyond the end of the list is at position 0. */
final class Positions {
    private Positions() {}

    static PositionsByStore of(long[] positionByStore) {
        PositionsByStore.Builder positions = PositionsByStore.newBuilder();
        Arrays.stream(positionByStore).forEach(positions::addPositions);
        return positions.build();
    }

    /** Returns one more than the highest store in any element of {@code shards}. */
    static int getStoreLimit(List<PositionsByStore> shards) {
        return shards.stream()
                .mapToInt(PositionsByStore::getPositionsCount)
                .max()
                .orElse(0);
    }

    static long[] getByShard(List<PositionsByStore> shards, int store) {
        return shards.stream()
                .mapToLong(shard -> store < shard.getPositionsCount() ? shard.getPositions(store) : 0)
                .toArray();
    }

    static long getLowest(List<PositionsByStore> shards, int store) {
        return Arrays.stream(getByShard(shards, store)).min().orElseThrow();
    }

    /** Returns each store's highest position in {@code shards}. */
    static PositionsByStore mergeHighest(List<PositionsByStore> shards) {
        long[] positions = new long[getStoreLimit(shards)];
        Arrays.setAll(positions, store -> getHighest(shards, store));
        return of(positions);
    }

    static long getHighest(List<PositionsByStore> shards, int store) {
        return Arrays.stream(getByShard(shards, store)).max().orElseThrow();
    }
}
