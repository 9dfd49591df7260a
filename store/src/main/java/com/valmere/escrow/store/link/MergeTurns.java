package com.valmere.escrow.store.link;

import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Lets a store begin the epochs of a long backlog one shard at a time. From the start of an epoch until its merge, every redemption in
 * that shard waits, whereas a partitioned session answers at once. So only one shard's share of them waits, however slow the hubs are.
 * See journal/heal-on-shared-cores.md. Soft state, for one term of leadership.
 */
final class MergeTurns {
    /** Bounds how long a slow shard delays the next one. */
    static final long MAX_TURN_MS = 4_000;

    /** A waiting shard that has answered no probe for this long loses its position. */
    static final long READY_TIMEOUT_MS = 1_000;

    private static final int NO_SHARD = 0;

    private final int firstShard;
    private final long[] readyExpiryTimesMs;
    private int currentShard = NO_SHARD;
    private long turnEndTimeMs = Long.MIN_VALUE;

    /** @param firstShard where the order of the waiting shards begins. It differs between stores, which keeps all shards busy. */
    MergeTurns(int shardCount, int firstShard) {
        this.firstShard = firstShard;
        this.readyExpiryTimesMs = new long[shardCount];
        Arrays.fill(readyExpiryTimesMs, Long.MIN_VALUE);
    }

    /** Returns whether {@code shard}, which has staged the backlog, may begin its epoch. Otherwise it waits. */
    boolean requestTurn(int shard, long nowMs) {
        if (nowMs < turnEndTimeMs && shard == currentShard) {
            return true;
        }
        readyExpiryTimesMs[shard - 1] = nowMs + READY_TIMEOUT_MS;
        if (nowMs < turnEndTimeMs || findNextShard(nowMs).orElseThrow() != shard) {
            return false;
        }
        readyExpiryTimesMs[shard - 1] = Long.MIN_VALUE;
        currentShard = shard;
        turnEndTimeMs = nowMs + MAX_TURN_MS;
        return true;
    }

    /** Call it when the epoch with {@code shard} is merged or has ended. If that was its turn, returns the next shard. */
    OptionalInt endTurn(int shard, long nowMs) {
        if (shard != currentShard) {
            return OptionalInt.empty();
        }
        currentShard = NO_SHARD;
        turnEndTimeMs = Long.MIN_VALUE;
        return findNextShard(nowMs);
    }

    private OptionalInt findNextShard(long nowMs) {
        int shardCount = readyExpiryTimesMs.length;
        return IntStream.range(0, shardCount)
                .map(offset -> (firstShard - 1 + offset) % shardCount + 1)
                .filter(shard -> nowMs < readyExpiryTimesMs[shard - 1])
                .findFirst();
    }
}
