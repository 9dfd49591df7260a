package com.valmere.escrow.protocol;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A fingerprint of all the slices that one store holds of one shard's keys. The store and the shard must compute the
 * same {@code digest} whenever they are at the same {@code position} and {@code appliedDirective}.
 */
public record SliceDigest(int store, int shard, long position, long appliedDirective, long digest) {
    /** Returns one slice's term. A digest is the wrapping sum of the terms, so order and empty slices do not matter. */
    public static long hashSlice(long key, long quantity) {
        return (HashCommon.murmurHash3(key + 1) | 1) * quantity;
    }

    public boolean isComparableWith(SliceDigest other) {
        return store == other.store
                && shard == other.shard
                && position == other.position
                && appliedDirective == other.appliedDirective;
    }
}
