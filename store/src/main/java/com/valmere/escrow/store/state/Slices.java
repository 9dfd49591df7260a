package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.store.wire.EncodedRequest;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.stream.LongStream;

/**
 * The store's slice of each key: an exclusive part and, for an item, a standby part that only a partitioned session may
 * spend. Items are dense; only a few accounts and gift cards have a slice here.
 */
public final class Slices {
    private final ItemColumn exclusiveParts;
    private final ItemColumn standbyParts = new ItemColumn();
    private final Long2LongOpenHashMap sparseSlices = new Long2LongOpenHashMap();

    Slices(ItemColumn exclusiveParts) {
        this.exclusiveParts = exclusiveParts;
    }

    /** Returns the sum of both parts. */
    public long getSlice(long key) {
        return getExclusive(key) + getStandby(key);
    }

    public long getExclusive(long key) {
        return Keys.isItem(key) ? exclusiveParts.getValue(key) : sparseSlices.get(key);
    }

    public long getStandby(long key) {
        return Keys.isItem(key) ? standbyParts.getValue(key) : 0;
    }

    /** Returns whether the whole slices have the items of {@code request}, as a partitioned store needs them. */
    public boolean coversItems(EncodedRequest request) {
        for (Long2LongMap.Entry debit : Long2LongMaps.fastIterable(Coverage.sumDebits(request))) {
            if (Keys.isItem(debit.getLongKey()) && getSlice(debit.getLongKey()) < debit.getLongValue()) {
                return false;
            }
        }
        return true;
    }

    void addExclusive(long key, long quantity) {
        long exclusive = requireNonNegative("exclusive", key, Math.addExact(getExclusive(key), quantity));
        if (Keys.isItem(key)) {
            exclusiveParts.setValue(key, exclusive);
        } else if (exclusive == 0) {
            sparseSlices.remove(key);
        } else {
            sparseSlices.put(key, exclusive);
        }
    }

    void addStandby(long itemKey, long quantity) {
        standbyParts.setValue(
                itemKey, requireNonNegative("standby", itemKey, Math.addExact(getStandby(itemKey), quantity)));
    }

    /** Returns the accounts and gift cards that have a slice. */
    LongStream streamSparseKeys() {
        return sparseSlices.keySet().longStream();
    }

    void readFrom(CodedInputStream input, boolean hasStandbyParts) throws IOException {
        exclusiveParts.readFrom(input);
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            sparseSlices.put(input.readFixed64(), input.readUInt64());
        }
        if (hasStandbyParts) {
            standbyParts.readFrom(input);
        }
    }

    SnapshotPart captureSnapshot(boolean hasStandbyParts) {
        return SnapshotPart.concatenateParts(
                exclusiveParts.captureSnapshot(),
                captureSparseSlices(),
                hasStandbyParts ? standbyParts.captureSnapshot() : SnapshotPart.EMPTY);
    }

    private SnapshotPart captureSparseSlices() {
        Long2LongOpenHashMap sparse = sparseSlices.clone();
        return output -> {
            output.writeUInt32NoTag(sparse.size());
            for (Long2LongMap.Entry slice : Long2LongMaps.fastIterable(sparse)) {
                output.writeFixed64NoTag(slice.getLongKey());
                output.writeUInt64NoTag(slice.getLongValue());
            }
        };
    }

    private static long requireNonNegative(String part, long key, long quantity) {
        if (quantity < 0) {
            throw new IllegalStateException("the " + part + " part of key " + key + " would fall to " + quantity);
        }
        return quantity;
    }
}
