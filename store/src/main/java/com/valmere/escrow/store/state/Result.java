package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;

/** What a command returns to the leader that submitted it. */
public sealed interface Result {
    /** The identity has a final outcome, a success or a refusal. */
    record Recorded(LogRecord record, boolean isReplayed) implements Result {}

    /** Nothing was recorded. {@code debits} holds the exclusive part to borrow of each key that is short. */
    record NeedsBorrow(Long2LongMap debits) implements Result {}

    /** Nothing was recorded. The store is partitioned, and accepts the operation once its sessions with {@code shards} are too. */
    record NeedsPartition(List<Integer> shards) implements Result {}

    /** Nothing was recorded. The write-off exceeds the stock records in {@code lines}, so it needs their unlocated stock. */
    record NeedsUnlocatedStock(List<Line> lines) implements Result {}

    /** An intent is logged, and {@code shard} has not decided it. */
    record Undecided(int shard, boolean isReplayed) implements Result {}

    /** Nothing was recorded. */
    enum Rejected implements Result {
        IDEMPOTENCY_CONFLICT,
        IDENTITY_EXPIRED,
        TOO_MANY_TILLS,
        QUEUE_FULL,
        HUB_UNAVAILABLE,
        SPECULATIVE_REFUSAL,
        /** Too many events follow the {@code checked_position} of a node's own retry. */
        OUTDATED_CHECK,
        SUPERSEDED
    }

    /** The result of any command but an attempt. {@code decidedIntents} are the outcomes that it recorded. */
    record Applied(List<LogRecord> decidedIntents) implements Result {
        static final Applied NO_DECISIONS = new Applied(List.of());
    }
}
