package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.store.wire.EncodedRequest;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The store's slice of each key: an exclusive part and, except for a gift card, a standby part that only a partitioned session may
 * spend. Items are dense; only a few accounts and gift cards have a slice here.
 */
public final class Slices {
    private final ItemColumn exclusiveParts;
    private final ItemColumn standbyParts;
    private final SparseColumn sparseExclusiveParts;
    private final SparseColumn sparseStandbyParts;

    Slices(ItemColumn exclusiveParts) {
        this(exclusiveParts, new ItemColumn(), new SparseColumn(), new SparseColumn());
    }

    private Slices(
            ItemColumn exclusiveParts,
            ItemColumn standbyParts,
            SparseColumn sparseExclusiveParts,
            SparseColumn sparseStandbyParts) {
        this.exclusiveParts = exclusiveParts;
        this.standbyParts = standbyParts;
        this.sparseExclusiveParts = sparseExclusiveParts;
        this.sparseStandbyParts = sparseStandbyParts;
    }

    /** Returns the sum of both parts. */
    public long getSlice(long key) {
        return getExclusive(key) + getStandby(key);
    }

    public long getExclusive(long key) {
        return Keys.isItem(key) ? exclusiveParts.getValue(key) : sparseExclusiveParts.getValue(key);
    }

    public long getStandby(long key) {
        return Keys.isItem(key) ? standbyParts.getValue(key) : sparseStandbyParts.getValue(key);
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
        } else {
            sparseExclusiveParts.setValue(key, exclusive);
        }
    }

    void addStandby(long key, long quantity) {
        long standby = requireNonNegative("standby", key, Math.addExact(getStandby(key), quantity));
        if (Keys.isItem(key)) {
            standbyParts.setValue(key, standby);
        } else {
            sparseStandbyParts.setValue(key, standby);
        }
    }

    /** Returns the items of {@code shard}, then its other keys that have a slice, in the same order on every replica. */
    public LongStream streamKeys(int shard, int shardCount, int itemCount) {
        return LongStream.concat(
                IntStream.range(0, itemCount).mapToLong(index -> Keys.ofItem(index, shard, shardCount)),
                streamSparseKeys()
                        .filter(key -> Keys.getShard(key, shardCount) == shard)
                        .sorted());
    }

    /** Returns the gift cards that have a slice. It skips the accounts' standby parts, which are far more. */
    public LongStream streamGiftCardKeys() {
        return sparseExclusiveParts.streamKeys().filter(Keys::isGiftCard);
    }

    /** Returns a read-only copy for another thread, which is valid until {@link #releaseFrozenCopy}. */
    Slices createFrozenCopy() {
        return new Slices(
                exclusiveParts.createFrozenCopy(),
                standbyParts.createFrozenCopy(),
                sparseExclusiveParts.createCopy(),
                sparseStandbyParts.createCopy());
    }

    void releaseFrozenCopy() {
        exclusiveParts.releaseFrozenCopy();
        standbyParts.releaseFrozenCopy();
    }

    /** Returns the accounts and gift cards that have a slice. */
    private LongStream streamSparseKeys() {
        return LongStream.concat(
                sparseExclusiveParts.streamKeys(),
                sparseStandbyParts.streamKeys().filter(key -> getExclusive(key) == 0));
    }

    void readFrom(CodedInputStream input, boolean hasStandbyParts) throws IOException {
        exclusiveParts.readFrom(input);
        sparseExclusiveParts.readFrom(input);
        if (hasStandbyParts) {
            standbyParts.readFrom(input);
            sparseStandbyParts.readFrom(input);
        }
    }

    SnapshotPart captureSnapshot(boolean hasStandbyParts) {
        return SnapshotPart.concatenateParts(
                exclusiveParts.captureSnapshot(),
                sparseExclusiveParts.captureSnapshot(),
                hasStandbyParts ? standbyParts.captureSnapshot() : SnapshotPart.EMPTY,
                hasStandbyParts ? sparseStandbyParts.captureSnapshot() : SnapshotPart.EMPTY);
    }

    private static long requireNonNegative(String part, long key, long quantity) {
        if (quantity < 0) {
            throw new IllegalStateException("the " + part + " part of key " + key + " would fall to " + quantity);
        }
        return quantity;
    }
}
