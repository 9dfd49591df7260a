package com.valmere.escrow.hub.session;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.gateway.RenewalRouter;
import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Renews leases while the answers to reports are late. It waits for no ledger's event loop, no log and no disk, here or at a follower.
 *
 * <p>A deposed leader must not renew a lease. As in a read barrier, a follower confirms the leader's term after the requests have
 * arrived, so any successor starts their sessions' timers later. Confined to the network's event loop.
 */
public final class RenewalServer {
    private record Requester(NodeId gateway, int store, int replica) {}

    private final NodeContext context;
    private final Replica<?> replica;
    private final RenewalPermits permits;
    private final Rpc<Empty, Int32Value> termRpc;
    private final LongConsumer grantCounter;
    private Map<Requester, Renewal> unconfirmedRequests = new LinkedHashMap<>();

    private RenewalServer(NodeContext context, Replica<?> replica, RenewalPermits permits) {
        this.context = context;
        this.replica = replica;
        this.permits = permits;
        this.termRpc = new Rpc<>(context, Channel.LEADER_TERM, Empty.parser(), Int32Value.parser());
        this.grantCounter = context.metrics()
                .createCounter("escrow_hub_direct_renewals_total", "Leases that were renewed without a report.");
    }

    public static void start(NodeContext context, Replica<?> replica, RenewalPermits permits) {
        RenewalServer server = new RenewalServer(context, replica, permits);
        server.termRpc.serve(
                (leader, _) -> CompletableFuture.completedFuture(Int32Value.of(replica.getTermOfLeader(leader))));
        context.network().subscribe(Channel.SHARD_RENEWAL_REQUEST, server::handleRequests);
    }

    private void handleRequests(NodeId gateway, ByteString payload) throws InvalidProtocolBufferException {
        if (!replica.isLeader()) {
            return;
        }
        for (Renewal request : RenewalBatch.parseFrom(payload).getRenewalsList()) {
            if (unconfirmedRequests.isEmpty()) {
                context.loop().schedule(RenewalRouter.BATCH_INTERVAL_MS, this::confirmRequests);
            }
            unconfirmedRequests.put(new Requester(gateway, request.getStore(), request.getReplica()), request);
        }
    }

    private void confirmRequests() {
        Map<Requester, Renewal> requests = unconfirmedRequests;
        unconfirmedRequests = new LinkedHashMap<>();
        int term = replica.getTermOfLeader(context.id());
        if (term == 0) {
            return;
        }
        for (NodeId follower : context.id().getPeers()) {
            termRpc.call(
                            follower,
                            Empty.getDefaultInstance(),
                            context.timeouts().leaseMs())
                    .thenAccept(followerTerm -> {
                        if (followerTerm.getValue() == term && replica.getTermOfLeader(context.id()) == term) {
                            grantRequests(requests);
                            requests.clear();
                        }
                    });
        }
    }

    private void grantRequests(Map<Requester, Renewal> requests) {
        long nowMs = context.loop().getMonotonicTimeMs();
        Map<NodeId, RenewalBatch.Builder> grantsByGateway = new LinkedHashMap<>();
        requests.forEach((requester, request) -> {
            long durationMs = permits.getDurationMs(request, nowMs);
            if (durationMs > 0) {
                grantCounter.accept(1);
                grantsByGateway
                        .computeIfAbsent(requester.gateway(), _ -> RenewalBatch.newBuilder())
                        .addRenewals(request.toBuilder().setDurationMs(Math.toIntExact(durationMs)));
            }
        });
        grantsByGateway.forEach((gateway, grants) -> context.network()
                .send(gateway, Channel.SHARD_RENEWAL_GRANT, grants.build().toByteString()));
    }
}
