package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.AllowanceMessage;
import com.valmere.escrow.allowances.wire.PageRequest;
import com.valmere.escrow.allowances.wire.PageResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.TaskQueue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a range of shards with long polls. A page carries its own key range and index range, so a response may be
 * lost, repeated or late. Confined to the event loop.
 */
public final class Subscription {
    /** How long a subscription goes without an update before it repeats its request, to the fallbacks as well. */
    public static final long RETRY_INTERVAL_MS = 2_000;

    /** How long a store lets changes accumulate at its gateway, which bounds its nodes' wake-ups and writes. */
    public static final long STORE_LINK_PAUSE_MS = 1_000;

    /** A part needs this long at 9 kbit/s. */
    private static final long MAX_PART_TIMEOUT_MS = 30_000;

    /** The parts of one response. Further ones are dropped, which bounds the memory while a disk hangs. */
    private static final int MAX_WAITING_MESSAGE_COUNT = 8;

    /** {@code primary} pushes changes as they happen; {@code fallbacks} are asked only when nothing arrives. */
    public record Sources(@Nullable NodeId primary, List<NodeId> fallbacks) {}

    private record ShardPages(long incarnation, List<Page> pages) {}

    private final NodeContext context;
    private final AllowanceReplica replica;
    private final int firstShard;
    private final int lastShard;
    private final Supplier<Sources> sources;
    private final TaskQueue messageWrites = new TaskQueue(1);
    private EventLoop.Timer timer;
    private long lastPartTimeMs;

    Subscription(
            NodeContext context, AllowanceReplica replica, int firstShard, int lastShard, Supplier<Sources> sources) {
        this.context = context;
        this.replica = replica;
        this.firstShard = firstShard;
        this.lastShard = lastShard;
        this.sources = sources;
        this.lastPartTimeMs = context.loop().getMonotonicTimeMs() - MAX_PART_TIMEOUT_MS;
        this.timer = context.loop().schedule(0, this::requestFromAllSources);
    }

    /** Asks the primary source now. Call it when that source changes. */
    public void requestFromPrimary() {
        NodeId primary = sources.get().primary();
        if (primary != null) {
            sendRequest(primary);
        }
        setTimer(RETRY_INTERVAL_MS, this::requestFromAllSources);
    }

    void handleResponse(NodeId server, PageResponse response) throws InvalidProtocolBufferException {
        Map<Integer, ShardPages> pagesByShard = new LinkedHashMap<>();
        for (PageResponse.ShardPages shardPages : response.getShardsList()) {
            if (shardPages.getShard() >= firstShard && shardPages.getShard() <= lastShard) {
                List<Page> pages = new ArrayList<>();
                for (ByteString frame : shardPages.getFramesList()) {
                    pages.add(Page.parse(frame));
                }
                pagesByShard.put(shardPages.getShard(), new ShardPages(shardPages.getIncarnation(), pages));
            }
        }
        if (pagesByShard.isEmpty()) {
            return;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        long partTimeoutMs = Math.min(RETRY_INTERVAL_MS + 3 * (nowMs - lastPartTimeMs), MAX_PART_TIMEOUT_MS);
        lastPartTimeMs = nowMs;
        // A request between two parts would queue the rest of the response again, so even a duplicate postpones it.
        if (response.getIsContinued()) {
            setTimer(partTimeoutMs, this::requestFromAllSources);
        }
        messageWrites
                .submitUnlessFull(MAX_WAITING_MESSAGE_COUNT, () -> appendPages(pagesByShard))
                .thenAccept(hasAdvanced -> {
                    if (hasAdvanced && response.getIsContinued()) {
                        setTimer(partTimeoutMs, this::requestFromAllSources);
                    } else if (hasAdvanced) {
                        replica.answerLongPolls();
                        requestNextPages(server, response.getHasMore());
                    }
                });
    }

    /** Completes with whether any page was new. */
    private CompletableFuture<Boolean> appendPages(Map<Integer, ShardPages> pagesByShard) {
        CompletableFuture<Boolean> writes = CompletableFuture.completedFuture(false);
        for (Map.Entry<Integer, ShardPages> entry : pagesByShard.entrySet()) {
            writes = writes.thenCompose(hasAdvanced -> replica.getShard(entry.getKey())
                    .append(entry.getValue().incarnation(), entry.getValue().pages())
                    .thenApply(hasShardAdvanced -> hasAdvanced || hasShardAdvanced));
        }
        return writes;
    }

    private void requestNextPages(NodeId server, boolean hasMore) {
        if (hasMore) {
            sendRequest(server);
            setTimer(RETRY_INTERVAL_MS, this::requestFromAllSources);
        } else if (server.role() == context.id().role()) {
            requestFromPrimary();
        } else {
            setTimer(STORE_LINK_PAUSE_MS, this::requestFromPrimary);
        }
    }

    private void requestFromAllSources() {
        sources.get().fallbacks().forEach(this::sendRequest);
        requestFromPrimary();
    }

    private void sendRequest(NodeId server) {
        PageRequest.Builder request = PageRequest.newBuilder()
                .setMaxPageVersion(Page.VERSION)
                .setIsLongPoll(server.equals(sources.get().primary()));
        for (int shard = firstShard; shard <= lastShard; shard++) {
            request.addCursors(replica.getShard(shard)
                    .getCursor()
                    .toShardCursor(shard)
                    .setIncarnation(replica.getIncarnation(shard)));
        }
        context.network()
                .send(
                        server,
                        Channel.ALLOWANCES,
                        AllowanceMessage.newBuilder()
                                .setRequest(request)
                                .build()
                                .toByteString());
    }

    private void setTimer(long delayMs, Runnable task) {
        timer.cancel();
        timer = context.loop().schedule(delayMs, task);
    }
}
