package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.replication.PagedLongs;
import com.valmere.escrow.store.log.Effects;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.stream.LongStream;

/** What the store may spend of each key. Items are dense; only a few accounts and gift cards have a slice here. */
public final class Slices implements Effects.Sink {
    private final PagedLongs itemSlices = new PagedLongs();
    private final Long2LongOpenHashMap sparseSlices = new Long2LongOpenHashMap();

    static Slices readFrom(CodedInputStream input) throws IOException {
        Slices slices = new Slices();
        slices.itemSlices.append(input.readUInt32());
        for (int key = 0; key < slices.itemSlices.getSize(); key++) {
            slices.itemSlices.set(key, input.readUInt64());
        }
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            slices.sparseSlices.put(input.readFixed64(), input.readUInt64());
        }
        return slices;
    }

    public long getSlice(long key) {
        if (Keys.isItem(key)) {
            return key < itemSlices.getSize() ? itemSlices.get((int) key) : 0;
        }
        return sparseSlices.get(key);
    }

    @Override
    public void addEffect(Effects.Sum sum, long key, long quantity) {
        switch (sum) {
            case SPENT, RELEASED -> addQuantity(key, -quantity);
            case RETAINED -> addQuantity(key, quantity);
            case CREDITED, OVERDRAFT, UNSOLD -> {}
        }
    }

    void addQuantity(long key, long quantity) {
        long slice = Math.addExact(getSlice(key), quantity);
        if (slice < 0) {
            throw new IllegalStateException("the slice of key " + key + " would fall to " + slice);
        }
        if (Keys.isItem(key)) {
            if (key >= itemSlices.getSize()) {
                itemSlices.append(Math.toIntExact(key + 1) - itemSlices.getSize());
            }
            itemSlices.set((int) key, slice);
        } else if (slice == 0) {
            sparseSlices.remove(key);
        } else {
            sparseSlices.put(key, slice);
        }
    }

    /** Returns the keys with a positive slice, in an order that is equal on every replica. */
    LongStream streamKeys() {
        return LongStream.concat(
                LongStream.range(0, itemSlices.getSize()).filter(key -> itemSlices.get((int) key) > 0),
                sparseSlices.keySet().longStream().sorted());
    }

    /** Shares the items' pages with the result, until {@link #releaseSnapshot}. */
    SnapshotPart captureSnapshot() {
        PagedLongs items = itemSlices.freeze();
        Long2LongOpenHashMap sparse = sparseSlices.clone();
        return output -> {
            output.writeUInt32NoTag(items.getSize());
            for (int key = 0; key < items.getSize(); key++) {
                output.writeUInt64NoTag(items.get(key));
            }
            output.writeUInt32NoTag(sparse.size());
            for (Long2LongMap.Entry slice : Long2LongMaps.fastIterable(sparse)) {
                output.writeFixed64NoTag(slice.getLongKey());
                output.writeUInt64NoTag(slice.getLongValue());
            }
        };
    }

    void releaseSnapshot() {
        itemSlices.releaseFrozenCopy();
    }
}
