package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.routing.LedgerRouter;
import com.valmere.escrow.hub.wire.AvailabilityRequest;
import com.valmere.escrow.hub.wire.AvailabilityResponse;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Routes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Connects the parts of the availability read. They run on the loop of its context, and do nothing between requests. */
public final class AvailabilityService {
    private final NodeContext context;
    private final ReplicaServer server;
    private final Rpc<AvailabilityRequest, AvailabilityResponse> rpc;

    /** {@code ledger}, {@code replica} and {@code router} belong to {@code ledgerLoop}, on which this must be called. */
    public AvailabilityService(
            NodeContext context, EventLoop ledgerLoop, Ledger ledger, Replica<?> replica, LedgerRouter router) {
        EventLoop loop = context.loop();
        LinkSampler links = new LinkSampler(
                loop,
                () -> Futures.callOnLoop(
                        ledgerLoop,
                        loop,
                        () -> readLeaderLinks(router, context.id().group())
                                .thenCompose(list -> awaitSampledState(list, ledger, replica))));
        this.context = context;
        this.server = new ReplicaServer(loop, new ReadPermits(loop, ledgerLoop, ledger, replica, links), links);
        this.rpc =
                new Rpc<>(context, Channel.AVAILABILITY, AvailabilityRequest.parser(), AvailabilityResponse.parser());
        rpc.serve((_, request) -> server.handleRequest(request));
    }

    public void registerRoutes(Routes routes) {
        routes.add(
                "POST",
                "/v1/availability",
                Routes.Access.READ,
                QueryParameters.READ,
                new AvailabilityEndpoint(context.loop(), createClients(false), createClients(true)));
    }

    /** Unlike a follower's read barrier, the query waits until a restarted leader has compared its log with the backup. */
    private static CompletableFuture<LinkList> readLeaderLinks(LedgerRouter router, int shard) {
        return router.query(shard, LedgerQuery.getDefaultInstance(), false)
                .thenCombine(router.listLinks(shard), (_, links) -> links);
    }

    /** Delays {@code links} until this replica has merged the reports whose ages they state. */
    private static CompletableFuture<LinkList> awaitSampledState(LinkList links, Ledger ledger, Replica<?> replica) {
        return ledger.getAppliedIndex() >= links.getLedgerIndex()
                ? CompletableFuture.completedFuture(links)
                : replica.awaitReadBarrier().thenApply(_ -> links);
    }

    private List<ShardClient> createClients(boolean allowsStale) {
        return IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> new ShardClient(
                        context.loop(), NodeId.ofHub(context.id().replica(), shard), allowsStale, this::callReplica))
                .toList();
    }

    private CompletableFuture<AvailabilityResponse> callReplica(NodeId node, AvailabilityRequest request) {
        if (!node.equals(context.id())) {
            return rpc.call(node, request, ReplicaServer.TIMEOUT_MS);
        }
        CompletableFuture<AvailabilityResponse> response = server.handleRequest(request);
        EventLoop.Timer timeout = context.loop()
                .schedule(
                        ReplicaServer.TIMEOUT_MS,
                        () -> response.completeExceptionally(
                                new UnavailableException(node + " did not answer in time")));
        return response.whenComplete((_, _) -> timeout.cancel());
    }
}
