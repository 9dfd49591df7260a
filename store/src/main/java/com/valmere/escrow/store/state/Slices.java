package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.store.log.Effects;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.stream.LongStream;

/** What the store may spend of each key. Items are dense; only a few accounts and gift cards have a slice here. */
public final class Slices implements Effects.Sink {
    private long[] itemSlices = LongArrays.EMPTY_ARRAY;
    private final Long2LongOpenHashMap sparseSlices = new Long2LongOpenHashMap();

    static Slices readFrom(CodedInputStream input) throws IOException {
        Slices slices = new Slices();
        slices.itemSlices = new long[input.readUInt32()];
        for (int key = 0; key < slices.itemSlices.length; key++) {
            slices.itemSlices[key] = input.readUInt64();
        }
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            slices.sparseSlices.put(input.readFixed64(), input.readUInt64());
        }
        return slices;
    }

    public long getSlice(long key) {
        if (Keys.isItem(key)) {
            return key < itemSlices.length ? itemSlices[(int) key] : 0;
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
            if (key >= itemSlices.length) {
                itemSlices = LongArrays.grow(itemSlices, Math.toIntExact(key + 1));
            }
            itemSlices[(int) key] = slice;
        } else if (slice == 0) {
            sparseSlices.remove(key);
        } else {
            sparseSlices.put(key, slice);
        }
    }

    /** Returns the keys with a positive slice, in an order that is equal on every replica. */
    LongStream streamKeys() {
        return LongStream.concat(
                LongStream.range(0, itemSlices.length).filter(key -> itemSlices[(int) key] > 0),
                sparseSlices.keySet().longStream().sorted());
    }

    SnapshotPart captureSnapshot() {
        long[] items = itemSlices.clone();
        long[] sparseKeys = sparseSlices.keySet().toLongArray();
        long[] sparseValues = sparseSlices.values().toLongArray();
        return output -> {
            output.writeUInt32NoTag(items.length);
            for (long slice : items) {
                output.writeUInt64NoTag(slice);
            }
            output.writeUInt32NoTag(sparseKeys.length);
            for (int i = 0; i < sparseKeys.length; i++) {
                output.writeFixed64NoTag(sparseKeys[i]);
                output.writeUInt64NoTag(sparseValues[i]);
            }
        };
    }
}
