package com.valmere.escrow.allowances;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.Keys;
import java.util.Arrays;

/**
 * Converts between a page's ascending keys and the gaps between them. A hash assigns accounts to shards, so even consecutive
 * accounts have random gaps in each shard, which take 4.4 bits at 8 shards. A gap that counts only the shard's keys is then 1.
 */
final class KeyGaps {
    /** Counting hashes every key in a page's range, so it is limited to ranges of so many keys for each entry. */
    private static final int MAX_COUNTED_MEAN_GAP = 32;

    private KeyGaps() {}

    static boolean isDense(long[] keys) {
        return keys.length > 1
                && Long.compareUnsigned(keys[keys.length - 1] - keys[0], (long) MAX_COUNTED_MEAN_GAP * keys.length)
                        <= 0;
    }

    /** @param shardCount 0 for plain differences. Otherwise all {@code keys} must belong to one shard. */
    static long[] computeGaps(long[] keys, int shardCount) {
        long[] gaps = new long[Math.max(0, keys.length - 1)];
        for (int i = 0; i < gaps.length; i++) {
            gaps[i] = shardCount == 0 ? keys[i + 1] - keys[i] : countShardKeys(keys[i], keys[i + 1], shardCount);
        }
        return gaps;
    }

    static long[] computeKeys(long firstKey, long[] gaps, int shardCount) throws InvalidProtocolBufferException {
        long[] keys = new long[gaps.length + 1];
        keys[0] = firstKey;
        if (shardCount == 0) {
            Arrays.setAll(keys, i -> i == 0 ? firstKey : keys[i - 1] + gaps[i - 1]);
            return keys;
        }
        int shard = Keys.getShard(firstKey, shardCount);
        long key = firstKey;
        for (int i = 0; i < gaps.length; i++) {
            for (long remaining = gaps[i];
                    remaining != 0;
                    remaining -= Keys.getShard(key, shardCount) == shard ? 1 : 0) {
                if (++key - firstKey > (long) MAX_COUNTED_MEAN_GAP * keys.length) {
                    throw new InvalidProtocolBufferException("the counted gaps of an allowance page are too large");
                }
            }
            keys[i + 1] = key;
        }
        return keys;
    }

    private static long countShardKeys(long afterKey, long lastKey, int shardCount) {
        int shard = Keys.getShard(afterKey, shardCount);
        if (Keys.getShard(lastKey, shardCount) != shard) {
            throw new IllegalArgumentException("keys " + afterKey + " and " + lastKey + " belong to different shards");
        }
        long keyCount = 1;
        for (long key = afterKey + 1; key != lastKey; key++) {
            keyCount += Keys.getShard(key, shardCount) == shard ? 1 : 0;
        }
        return keyCount;
    }
}
