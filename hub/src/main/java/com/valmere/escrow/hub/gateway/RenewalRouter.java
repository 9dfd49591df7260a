package com.valmere.escrow.hub.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;

/**
 * Passes stores' renewal requests to their shards, and the grants back. A request goes to all nodes of its shard, because the
 * announcements of leaders wait for two ledgers' event loops. Confined to the gateway's event loop.
 */
public final class RenewalRouter {
    public static final long BATCH_INTERVAL_MS = 10;

    private final NodeContext context;
    private final PeerBatcher requests;
    private final PeerBatcher grants;
    private boolean isFlushScheduled;

    private RenewalRouter(NodeContext context) {
        this.context = context;
        this.requests = new PeerBatcher(context, Channel.SHARD_RENEWAL_REQUEST);
        this.grants = new PeerBatcher(context, Channel.RENEWAL);
    }

    static void start(NodeContext context) {
        RenewalRouter router = new RenewalRouter(context);
        context.network().subscribe(Channel.RENEWAL, router::routeRequests);
        context.network().subscribe(Channel.SHARD_RENEWAL_GRANT, (_, payload) -> router.routeGrants(payload));
    }

    private void routeRequests(NodeId storeNode, ByteString payload) throws InvalidProtocolBufferException {
        RenewalBatch batch = RenewalBatch.parseFrom(payload);
        if (batch.getRenewalsCount() > context.shardCount()) {
            throw new InvalidProtocolBufferException(
                    batch.getRenewalsCount() + " renewal requests for " + context.shardCount() + " shards");
        }
        for (Renewal request : batch.getRenewalsList()) {
            if (request.getShard() >= 1 && request.getShard() <= context.shardCount()) {
                // A copy of the known fields, because unknown ones may have any size.
                ByteString message = encodeRenewal(Renewal.newBuilder()
                        .setShard(request.getShard())
                        .setEpoch(request.getEpoch())
                        .setIncarnation(request.getIncarnation())
                        .setSendTimeMs(request.getSendTimeMs())
                        .setStore(storeNode.group())
                        .setReplica(storeNode.replica())
                        .build());
                NodeId.ofHub(1, request.getShard())
                        .getGroupMembers()
                        .forEach(member -> requests.deferMessage(member, message));
            }
        }
        scheduleFlush();
    }

    private void routeGrants(ByteString payload) throws InvalidProtocolBufferException {
        for (Renewal grant : RenewalBatch.parseFrom(payload).getRenewalsList()) {
            grants.deferMessage(NodeId.ofStore(grant.getStore(), grant.getReplica()), encodeRenewal(grant));
        }
        scheduleFlush();
    }

    private static ByteString encodeRenewal(Renewal renewal) {
        return RenewalBatch.newBuilder().addRenewals(renewal).build().toByteString();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.loop().schedule(BATCH_INTERVAL_MS, () -> {
                isFlushScheduled = false;
                requests.flushAllBatches();
                grants.flushAllBatches();
            });
        }
    }
}
