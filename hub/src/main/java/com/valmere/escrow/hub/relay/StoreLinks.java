package com.valmere.escrow.hub.relay;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.wire.RelayRequest;
import com.valmere.escrow.protocol.wire.RelayResponse;
import com.valmere.escrow.protocol.wire.RelayResponse.LinkState;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Passes relayed writes to the store nodes that have last reported to this gateway. Soft state, confined to the gateway's loop. */
final class StoreLinks {
    /** A store reports about once a second. */
    static final long MAX_SILENCE_MS = 3_000;

    /** Longer than a borrow and an election together. */
    static final long STORE_TIMEOUT_MS = 3_000;

    /** Keeps the relay far below the store's own limits, so that it never makes the store refuse a till. */
    static final int MAX_PENDING_SIZE_BYTES = 2 << 20;

    private static final int MIN_REQUEST_SIZE_BYTES = 2 << 10;

    private static final class Link {
        final Map<Long, CompletableFuture<RelayResponse>> pendingResponses = new LinkedHashMap<>();
        long nextCallId;
        int replica;
        long reportedAtMs;
        int formatVersion;
        boolean isClosed;
        int pendingSizeBytes;
    }

    private final EventLoop loop;
    private final Rpc<RelayRequest, RelayResponse> rpc;
    private final Int2ObjectOpenHashMap<Link> linkByStore = new Int2ObjectOpenHashMap<>();

    StoreLinks(NodeContext context) {
        this.loop = context.loop();
        this.rpc = new Rpc<>(context, Channel.STORE_RELAY, RelayRequest.parser(), RelayResponse.parser());
        context.network().addDisconnectListener(this::handleDisconnect);
    }

    void recordReport(NodeId storeNode, int formatVersion) {
        Link link = linkByStore.computeIfAbsent(storeNode.group(), _ -> new Link());
        link.replica = storeNode.replica();
        link.reportedAtMs = loop.getMonotonicTimeMs();
        link.formatVersion = formatVersion;
        link.isClosed = false;
    }

    /** Fails if the request was sent to the store, and no response has arrived. */
    CompletableFuture<RelayResponse> serveRequest(RelayRequest request) {
        Link link = linkByStore.get(request.getStore());
        LinkState state = link == null ? LinkState.LINK_STATE_SILENT : getState(link);
        if (link == null || state != LinkState.LINK_STATE_CONNECTED || request.getIsProbe()) {
            return CompletableFuture.completedFuture(
                    RelayResponse.newBuilder().setLinkState(state).build());
        }
        int sizeBytes = Math.max(MIN_REQUEST_SIZE_BYTES, request.getBody().size());
        CompletableFuture<RelayResponse> response =
                rpc.call(NodeId.ofStore(request.getStore(), link.replica), request, STORE_TIMEOUT_MS);
        link.pendingSizeBytes += sizeBytes;
        long callId = link.nextCallId++;
        link.pendingResponses.put(callId, response);
        return response.whenComplete((_, _) -> {
                    link.pendingSizeBytes -= sizeBytes;
                    link.pendingResponses.remove(callId);
                })
                .thenApply(answer -> answer.toBuilder().clearLinkState().build());
    }

    private LinkState getState(Link link) {
        if (loop.getMonotonicTimeMs() - link.reportedAtMs > MAX_SILENCE_MS) {
            return LinkState.LINK_STATE_SILENT;
        }
        if (link.isClosed) {
            return LinkState.LINK_STATE_CLOSED;
        }
        if (!FormatFeature.ORDERS.isSupportedBy(link.formatVersion)) {
            // A new store reports no version until a shard has answered it.
            return link.formatVersion == 0 ? LinkState.LINK_STATE_CLOSED : LinkState.LINK_STATE_UNSUPPORTED;
        }
        return link.pendingSizeBytes >= MAX_PENDING_SIZE_BYTES
                ? LinkState.LINK_STATE_OVERLOADED
                : LinkState.LINK_STATE_CONNECTED;
    }

    private void handleDisconnect(NodeId peer) {
        Link link = peer.role() == NodeId.Role.STORE ? linkByStore.get(peer.group()) : null;
        if (link != null && link.replica == peer.replica()) {
            link.isClosed = true;
            List.copyOf(link.pendingResponses.values())
                    .forEach(response ->
                            response.completeExceptionally(new UnavailableException(peer + " closed its connection")));
        }
    }
}
