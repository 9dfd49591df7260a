package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDigest;
import java.util.List;
import java.util.stream.IntStream;

/** Computes what an audit compares with each shard's view of this store. */
public final class SliceDigests {
    private SliceDigests() {}

    public static List<SliceDigest> computeDigests(int store, StoreState state) {
        return IntStream.rangeClosed(1, state.getShardCount())
                .mapToObj(shard -> new SliceDigest(
                        store,
                        shard,
                        state.getLog().getPosition(),
                        state.getSession(shard).getAppliedDirective(),
                        state.streamKeys(shard).map(key -> hashKey(state, key)).sum()))
                .toList();
    }

    private static long hashKey(StoreState state, long key) {
        return SliceDigest.hashSlice(key, state.getSlices().getSlice(key))
                + SliceDigest.hashStandby(key, state.getSlices().getStandby(key))
                + (Keys.isItem(key)
                        ? SliceDigest.hashStock(key, state.getStockRecords().getStock(key))
                        : 0);
    }
}
