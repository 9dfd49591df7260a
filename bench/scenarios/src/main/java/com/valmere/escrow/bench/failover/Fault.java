package com.valmere.escrow.bench.failover;

import java.util.Locale;

/** A fault of the failover scenario. Its name in lower case is the prefix of its figures. */
public enum Fault {
    KILL(Target.STORE_LEADER, Effect.KILL),
    PAUSE(Target.STORE_LEADER, Effect.PAUSE),
    STALLS(Target.STORE_LEADER, Effect.STALLS),
    DELAY(Target.STORE_LEADER, Effect.DELAY),
    PACKET_LOSS(Target.STORE_LEADER, Effect.PACKET_LOSS),
    INBOUND_CUT(Target.STORE_LEADER, Effect.INBOUND_CUT),
    UPLINK_CUT(Target.STORE_LEADER, Effect.UPLINK_CUT),
    SLOW_DISK(Target.STORE_LEADER, Effect.SLOW_DISK),
    DISK_HANG(Target.STORE_LEADER, Effect.DISK_HANG),
    STORE_CUT(Target.STORE, Effect.CUT),
    STORE_SLOW_LINK(Target.STORE, Effect.SLOW_LINK),
    SHARD_KILL(Target.SHARD_LEADER, Effect.KILL),
    SHARD_PAUSE(Target.SHARD_LEADER, Effect.PAUSE),
    SHARD_STALLS(Target.SHARD_LEADER, Effect.STALLS),
    SHARD_DELAY(Target.SHARD_LEADER, Effect.DELAY),
    SHARD_PACKET_LOSS(Target.SHARD_LEADER, Effect.PACKET_LOSS),
    SHARD_INBOUND_CUT(Target.SHARD_LEADER, Effect.INBOUND_CUT),
    SHARD_SLOW_DISK(Target.SHARD_LEADER, Effect.SLOW_DISK),
    SHARD_DISK_HANG(Target.SHARD_LEADER, Effect.DISK_HANG),
    FOLLOWER_STALLS(Target.SHARD_FOLLOWER, Effect.STALLS),
    FOLLOWER_DISK_HANG(Target.SHARD_FOLLOWER, Effect.DISK_HANG),
    GATEWAY_DISK_HANG(Target.GATEWAY, Effect.DISK_HANG),
    HUB_LOSS(Target.HUB, Effect.KILL),
    HUB_PAUSE(Target.HUB, Effect.PAUSE),
    HUB_CUT(Target.HUB, Effect.CUT),
    HUB_DELAY(Target.HUB, Effect.DELAY),
    HUB_DISK_HANG(Target.HUB, Effect.DISK_HANG),
    LARGE_BASKETS(Target.STORE_LEADER, Effect.BULK_WORK),
    IMPORT(Target.HUB, Effect.BULK_WORK),
    BLOCKS(Target.HUB, Effect.BULK_WORK),
    AUDIT(Target.HUB, Effect.BULK_WORK);

    /** The shard is the home shard of the round's store, and the hub is that of the shard's leader. */
    enum Target {
        STORE_LEADER,
        STORE,
        SHARD_LEADER,
        SHARD_FOLLOWER,
        GATEWAY,
        HUB
    }

    enum Effect {
        KILL,
        PAUSE,
        /** Pauses for {@link Fault#getStallMs} of every {@link Fault#getStallPeriodMs}. */
        STALLS,
        CUT,
        INBOUND_CUT,
        UPLINK_CUT,
        DELAY,
        PACKET_LOSS,
        SLOW_LINK,
        SLOW_DISK,
        DISK_HANG,
        /** Requests of {@link BulkWork}, which need no {@link FaultInjector}. */
        BULK_WORK
    }

    static final long SLOW_LINK_ROUND_TRIP_MS = 600;

    final Target target;
    final Effect effect;

    Fault(Target target, Effect effect) {
        this.target = target;
        this.effect = effect;
    }

    /** Returns whether the sales of {@code store} count, in a round whose fault is at {@code targetStore}. */
    boolean isMeasuredAt(int store, int targetStore) {
        return switch (target) {
            case STORE_LEADER -> store == targetStore;
            case STORE -> store != targetStore;
            case SHARD_LEADER, SHARD_FOLLOWER, GATEWAY, HUB -> true;
        };
    }

    boolean mustKeepLease(int store, int targetStore) {
        return this != STORE_CUT || store != targetStore;
    }

    long getStallMs() {
        return target == Target.STORE_LEADER ? 100 : 800;
    }

    long getStallPeriodMs() {
        return target == Target.STORE_LEADER ? 120 : 900;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
