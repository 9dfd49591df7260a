package com.valmere.escrow.allowances;

import com.valmere.escrow.allowances.wire.AllowanceMessage;
import com.valmere.escrow.allowances.wire.PageRequest;
import com.valmere.escrow.allowances.wire.PageResponse;
import com.valmere.escrow.allowances.wire.PageResponse.ShardPages;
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
import java.util.stream.Collectors;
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

    /**
     * Limits a paced store to 640 KB/s, about twice the highest rate of changes. All three nodes handle each page, and every store that
     * a heal reconnects is behind. See journal/heal-on-shared-cores.md.
     */
    static final long MIN_STORE_REQUEST_INTERVAL_MS = 400;

    /** How long the parts of a response are collected for one write, unless its last part arrives earlier. */
    private static final long MAX_WRITE_DELAY_MS = 500;

    /** A part needs this long at 9 kbit/s. */
    private static final long MAX_PART_TIMEOUT_MS = 30_000;

    /** The pages of further writes are dropped, which bounds the memory while a disk hangs. */
    private static final int MAX_WAITING_WRITE_COUNT = 4;

    /**
     * {@code primary} pushes changes as they happen; {@code fallbacks} are asked only when nothing arrives.
     *
     * @param isPaced whether {@link #MIN_STORE_REQUEST_INTERVAL_MS} applies. Pages are in ledger order, so a new change waits for it too.
     */
    public record Sources(@Nullable NodeId primary, List<NodeId> fallbacks, boolean isPaced) {
        public Sources(@Nullable NodeId primary, List<NodeId> fallbacks) {
            this(primary, fallbacks, false);
        }
    }

    private final NodeContext context;
    private final AllowanceReplica replica;
    private final int firstShard;
    private final int lastShard;
    private final Supplier<Sources> sources;
    private final TaskQueue writes = new TaskQueue(1);
    private List<ShardPages> unwrittenPages = new ArrayList<>();
    private EventLoop.Timer writeTimer = () -> {};
    private long lastRequestTimeMs;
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

    void handleResponse(NodeId server, PageResponse response) {
        boolean isFirstPart = unwrittenPages.isEmpty();
        if (!unwrittenPages.addAll(response.getShardsList().stream()
                .filter(pages -> pages.getShard() >= firstShard && pages.getShard() <= lastShard)
                .toList())) {
            return;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        long partTimeoutMs = Math.min(RETRY_INTERVAL_MS + 3 * (nowMs - lastPartTimeMs), MAX_PART_TIMEOUT_MS);
        lastPartTimeMs = nowMs;
        if (response.getIsContinued()) {
            // A request between two parts would queue the rest of the response again, so even a duplicate postpones it.
            setTimer(partTimeoutMs, this::requestFromAllSources);
            if (isFirstPart) {
                writeTimer = context.loop().schedule(MAX_WRITE_DELAY_MS, this::writePages);
            }
            return;
        }
        boolean hasMore = response.getHasMore();
        writePages().thenAccept(hasAdvanced -> {
            if (hasAdvanced) {
                replica.answerLongPolls();
                requestNextPages(server, hasMore);
            }
        });
    }

    /** Completes with whether any page was new. */
    private CompletableFuture<Boolean> writePages() {
        Map<ShardAllowances, List<ShardPages>> pagesByShard = unwrittenPages.stream()
                .collect(Collectors.groupingBy(
                        pages -> replica.getShard(pages.getShard()), LinkedHashMap::new, Collectors.toList()));
        unwrittenPages = new ArrayList<>();
        writeTimer.cancel();
        return writes.submitUnlessFull(
                MAX_WAITING_WRITE_COUNT, () -> ShardAllowances.appendToShards(context.loop(), pagesByShard));
    }

    private void requestNextPages(NodeId server, boolean hasMore) {
        boolean isStoreLink = server.role() != context.id().role();
        if (hasMore && isStoreLink && sources.get().isPaced()) {
            long delayMs = lastRequestTimeMs
                    + MIN_STORE_REQUEST_INTERVAL_MS
                    - context.loop().getMonotonicTimeMs();
            setTimer(Math.max(0, delayMs), this::requestFromPrimary);
        } else if (hasMore) {
            sendRequest(server);
            setTimer(RETRY_INTERVAL_MS, this::requestFromAllSources);
        } else if (isStoreLink) {
            setTimer(STORE_LINK_PAUSE_MS, this::requestFromPrimary);
        } else {
            requestFromPrimary();
        }
    }

    private void requestFromAllSources() {
        sources.get().fallbacks().forEach(this::sendRequest);
        requestFromPrimary();
    }

    private void sendRequest(NodeId server) {
        lastRequestTimeMs = context.loop().getMonotonicTimeMs();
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
