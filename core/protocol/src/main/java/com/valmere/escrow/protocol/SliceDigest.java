package com.valmere.escrow.protocol;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A fingerprint of all the slices and stock records that one store has of one shard's keys. The store and the shard must compute the
 * same {@code digest} whenever they are at the same {@code position} and {@code appliedDirective}.
 */
public record SliceDigest(int store, int shard, long position, long appliedDirective, long digest) {
    private static final long STANDBY_SALT = 0xA5L << 56;
    private static final long STOCK_SALT = 0xB6L << 56;

    /** Returns one slice's term. A digest is the wrapping sum of the terms, so order and empty slices do not matter. */
    public static long hashSlice(long key, long quantity) {
        return (HashCommon.murmurHash3(key + 1) | 1) * quantity;
    }

    public static long hashStandby(long key, long quantity) {
        return hashSlice(key ^ STANDBY_SALT, quantity);
    }

    public static long hashStock(long itemKey, long quantity) {
        return hashSlice(itemKey ^ STOCK_SALT, quantity);
    }

    public boolean isComparableWith(SliceDigest other) {
        return store == other.store
                && shard == other.shard
                && position == other.position
                && appliedDirective == other.appliedDirective;
    }
}
