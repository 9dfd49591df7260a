package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDigest;
import java.util.List;
import java.util.stream.IntStream;

/** Computes what an audit compares with each shard's view of this store, from a copy of the state at one moment. */
public final class SliceDigests {
    private final StoreState state;
    private final int store;
    private final long position;
    private final long[] appliedDirectives;
    private final int[] itemCounts;
    private final Slices slices;
    private final StockRecords stockRecords;

    /** Captures {@code state} without copying its pages. Call {@link #releasePages} afterwards. */
    public SliceDigests(int store, StoreState state) {
        this.state = state;
        this.store = store;
        this.position = state.getLog().getPosition();
        this.appliedDirectives = IntStream.rangeClosed(1, state.getShardCount())
                .mapToLong(shard -> state.getSession(shard).getAppliedDirective())
                .toArray();
        this.itemCounts = IntStream.rangeClosed(1, state.getShardCount())
                .map(state.getCatalog()::getItemCount)
                .toArray();
        this.slices = state.getSlices().createFrozenCopy();
        this.stockRecords = state.getStockRecords().createFrozenCopy();
    }

    /** Blocks for a time that grows with the catalog, so it is not for a node that serves tills. */
    public static List<SliceDigest> computeDigests(int store, StoreState state) {
        SliceDigests captured = new SliceDigests(store, state);
        List<SliceDigest> digests = captured.hashShards();
        captured.releasePages();
        return digests;
    }

    /** Confined to the event loop. */
    public void releasePages() {
        state.getSlices().releaseFrozenCopy();
        state.getStockRecords().releaseFrozenCopy();
    }

    /** May run on any thread. */
    public List<SliceDigest> hashShards() {
        return IntStream.rangeClosed(1, itemCounts.length)
                .mapToObj(shard -> new SliceDigest(
                        store,
                        shard,
                        position,
                        appliedDirectives[shard - 1],
                        slices.streamKeys(shard, itemCounts.length, itemCounts[shard - 1])
                                .map(this::hashKey)
                                .sum()))
                .toList();
    }

    private long hashKey(long key) {
        return SliceDigest.hashSlice(key, slices.getSlice(key))
                + SliceDigest.hashStandby(key, slices.getStandby(key))
                + (Keys.isItem(key) ? SliceDigest.hashStock(key, stockRecords.getStock(key)) : 0);
    }
}
