package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.AllowanceMessage;
import com.valmere.escrow.allowances.wire.PageRequest;
import com.valmere.escrow.allowances.wire.PageResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers requests for pages from a node's files, and keeps the long polls. Confined to the event loop. */
final class PageServer {
    /** A client has one response in flight, so this bounds what a transfer queues on a link. */
    private static final int MAX_RESPONSE_SIZE_BYTES = 256 << 10;

    /** Directives overtake pages only between two messages. This is 90 ms at 3 Mbit/s. */
    private static final int MESSAGE_SIZE_BYTES = 32 << 10;

    /** 1.5 Gbit/s for all nodes of a hub together, which sends 12 million consecutive accounts to 600 stores in 25 s. */
    private static final long HUB_BYTES_PER_MS = 187_500;

    /** 32 kbit/s. */
    private static final int SLOWEST_LINK_BYTES_PER_MS = 4;

    private record Answer(PageRequest request, long latestArrivalTimeMs) {}

    private final NodeContext context;
    private final List<ShardAllowances> shards;
    private final SendBudget budget;
    private final Map<NodeId, PageRequest> longPolls = new LinkedHashMap<>();
    private final Map<NodeId, Answer> lastAnswerByStoreNode = new HashMap<>();
    private Supplier<CompletableFuture<Void>> fallbackBarrier = () -> CompletableFuture.completedFuture(null);

    PageServer(NodeContext context, List<ShardAllowances> shards) {
        this.context = context;
        this.shards = shards;
        this.budget = new SendBudget(context.loop(), HUB_BYTES_PER_MS / context.shardCount());
        context.network().addDisconnectListener(lastAnswerByStoreNode::remove);
    }

    void setFallbackBarrier(Supplier<CompletableFuture<Void>> barrier) {
        fallbackBarrier = barrier;
    }

    void answerLongPolls() {
        Map<NodeId, PageRequest> polls = new LinkedHashMap<>(longPolls);
        longPolls.clear();
        polls.forEach(this::serveRequest);
    }

    void handleRequest(NodeId client, PageRequest request) throws InvalidProtocolBufferException {
        if (request.getCursorsCount() > shards.size()
                || request.getCursorsList().stream().anyMatch(c -> c.getShard() < 1 || c.getShard() > shards.size())) {
            throw new InvalidProtocolBufferException("a page request names a shard outside 1 to " + shards.size());
        }
        if (mayAnswerBeInTransit(client, request)) {
            return;
        }
        longPolls.remove(client);
        if (request.getIsLongPoll()) {
            serveRequest(client, request);
        } else {
            fallbackBarrier.get().thenRun(() -> serveRequest(client, request));
        }
    }

    /** A store repeats its request long before a slow link has delivered the answer. */
    private boolean mayAnswerBeInTransit(NodeId client, PageRequest request) {
        Answer answer = lastAnswerByStoreNode.get(client);
        return answer != null
                && answer.request().equals(request)
                && context.loop().getMonotonicTimeMs() < answer.latestArrivalTimeMs();
    }

    private void serveRequest(NodeId client, PageRequest request) {
        if (client.role() == context.id().role()) {
            sendPages(client, request);
            return;
        }
        budget.runWhenAllowed(client, () -> {
            int sizeBytes = sendPages(client, request);
            budget.chargeBytes(sizeBytes);
            // After the first part, which ends with a whole page, the client waits for the others without a request.
            long transitTimeMs = Math.min(sizeBytes, 2 * MESSAGE_SIZE_BYTES) / SLOWEST_LINK_BYTES_PER_MS;
            lastAnswerByStoreNode.put(client, new Answer(request, context.loop().getMonotonicTimeMs() + transitTimeMs));
        });
    }

    /** Returns the size of the pages sent. Without any, a long poll waits for the next. */
    private int sendPages(NodeId client, PageRequest request) {

        PageResponse.Builder part = PageResponse.newBuilder();
        int sizeBytes = 0;
        int sentSizeBytes = 0;
        // A store's own connections carry no directives, and each message wakes its recipient.
        boolean isSentInParts = context.id().role() == NodeId.Role.HUB;
        for (PageRequest.ShardCursor requested : request.getCursorsList()) {
            int shard = requested.getShard();
            PageResponse.ShardPages.Builder pages = null;
            for (ByteString frame : readNextFrames(requested, MAX_RESPONSE_SIZE_BYTES - sizeBytes)) {
                if (isSentInParts && sizeBytes - sentSizeBytes >= MESSAGE_SIZE_BYTES) {
                    sendResponse(client, part.setIsContinued(true));
                    part.clear();
                    pages = null;
                    sentSizeBytes = sizeBytes;
                }
                if (pages == null) {
                    pages = part.addShardsBuilder()
                            .setShard(shard)
                            .setIncarnation(shards.get(shard - 1).getIncarnation());
                }
                pages.addFrames(frame);
                sizeBytes += frame.size();
            }
        }
        if (sizeBytes > 0) {
            sendResponse(client, part.setHasMore(sizeBytes >= MAX_RESPONSE_SIZE_BYTES));
        } else if (request.getIsLongPoll()) {
            longPolls.put(client, request);
        }
        return sizeBytes;
    }

    /** A client of an earlier incarnation starts again. One of release 0.3.0 cannot, so it gets nothing. */
    private List<ByteString> readNextFrames(PageRequest.ShardCursor requested, int sizeBytes) {
        ShardAllowances shard = shards.get(requested.getShard() - 1);
        if (requested.getIncarnation() == shard.getIncarnation()) {
            return shard.readNextFrames(
                    new Cursor(
                            requested.getLedgerIndex(), requested.getAfterKey(), requested.getIsFull(), Long.MAX_VALUE),
                    sizeBytes);
        }
        return requested.hasIncarnation() && requested.getIncarnation() < shard.getIncarnation()
                ? shard.readNextFrames(Cursor.ofIndex(0), sizeBytes)
                : List.of();
    }

    private void sendResponse(NodeId client, PageResponse.Builder response) {
        context.network()
                .send(
                        client,
                        Channel.ALLOWANCES,
                        AllowanceMessage.newBuilder()
                                .setResponse(response)
                                .build()
                                .toByteString());
    }
}
