package com.valmere.escrow.hub.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.LeaderAnnouncement;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which node leads each shard, from the announcements that every leader sends to every hub node. The answer is
 * a hint: a wrong one costs a retry, never a wrong result.
 */
public final class ShardLeaders {
    private static final long ANNOUNCEMENT_INTERVAL_MS = 250;
    private static final long ANNOUNCEMENT_TTL_MS = 2_000;

    private record Announcement(NodeId leader, long ledgerIndex, long receivedAtMs) {}

    private final NodeContext context;
    private final EventLoop gatewayLoop;
    private final Replica<?> replica;
    private final LongSupplier ledgerIndex;
    private final Map<Integer, Announcement> announcementsByShard = new ConcurrentHashMap<>();

    /** @param gatewayContext receives the announcements, so that they do not expire while the ledger's loop applies a long log */
    public ShardLeaders(NodeContext context, NodeContext gatewayContext, Replica<?> replica, LongSupplier ledgerIndex) {
        this.context = context;
        this.replica = replica;
        this.ledgerIndex = ledgerIndex;
        this.gatewayLoop = gatewayContext.loop();
        gatewayLoop.execute(() -> gatewayContext.network().subscribe(Channel.SHARD_LEADER, this::handleAnnouncement));
        context.loop().scheduleRepeatedly(ANNOUNCEMENT_INTERVAL_MS, this::announceIfLeader);
        replica.addLeadershipListener(this::announceIfLeader);
    }

    /** Returns null during an election, and while this node is cut off from the leader. Thread-safe. */
    public @Nullable NodeId getLeader(int shard) {
        if (shard == context.id().group()) {
            return replica.getLeader();
        }
        Announcement announcement = getUnexpiredAnnouncement(shard);
        return announcement == null ? null : announcement.leader();
    }

    private @Nullable Announcement getUnexpiredAnnouncement(int shard) {
        Announcement announcement = announcementsByShard.get(shard);
        long nowMs = gatewayLoop.getMonotonicTimeMs();
        return announcement != null && nowMs - announcement.receivedAtMs() < ANNOUNCEMENT_TTL_MS ? announcement : null;
    }

    private void announceIfLeader() {
        if (!replica.isLeader()) {
            return;
        }
        ByteString payload = LeaderAnnouncement.newBuilder()
                .setLedgerIndex(ledgerIndex.getAsLong())
                .build()
                .toByteString();
        for (int shard = 1; shard <= context.shardCount(); shard++) {
            if (shard != context.id().group()) {
                for (int hub = 1; hub <= NodeId.REPLICA_COUNT; hub++) {
                    context.network().send(NodeId.ofHub(hub, shard), Channel.SHARD_LEADER, payload);
                }
            }
        }
    }

    private void handleAnnouncement(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        long announcedIndex = LeaderAnnouncement.parseFrom(payload).getLedgerIndex();
        int shard = sender.group();
        if (shard > context.shardCount()) {
            return;
        }
        Announcement known = getUnexpiredAnnouncement(shard);
        if (known == null || announcedIndex >= known.ledgerIndex()) {
            announcementsByShard.put(shard, new Announcement(sender, announcedIndex, gatewayLoop.getMonotonicTimeMs()));
        }
    }
}
