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
    SHARD_KILL(Target.SHARD_LEADER, Effect.KILL),
    SHARD_PAUSE(Target.SHARD_LEADER, Effect.PAUSE),
    SHARD_STALLS(Target.SHARD_LEADER, Effect.STALLS),
    SHARD_INBOUND_CUT(Target.SHARD_LEADER, Effect.INBOUND_CUT),
    SHARD_DISK_HANG(Target.SHARD_LEADER, Effect.DISK_HANG),
    FOLLOWER_STALLS(Target.SHARD_FOLLOWER, Effect.STALLS),
    FOLLOWER_DISK_HANG(Target.SHARD_FOLLOWER, Effect.DISK_HANG),
    HUB_LOSS(Target.HUB, Effect.KILL),
    HUB_PAUSE(Target.HUB, Effect.PAUSE),
    HUB_CUT(Target.HUB, Effect.CUT),
    HUB_DELAY(Target.HUB, Effect.DELAY);

    /** The store is store 1, the shard is its home shard, and the hub is that of the shard's leader. */
    enum Target {
        STORE_LEADER,
        SHARD_LEADER,
        SHARD_FOLLOWER,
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
        DISK_HANG
    }

    final Target target;
    final Effect effect;

    Fault(Target target, Effect effect) {
        this.target = target;
        this.effect = effect;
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
