package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.AllowanceMessage;
import com.valmere.escrow.allowances.wire.PageRequest;
import com.valmere.escrow.allowances.wire.PageResponse;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A node's copy of every shard's roaming allowances. Hub nodes and store nodes alike fetch the pages that follow their
 * cursors, and serve the pages that they have. Confined to the event loop.
 */
public final class AllowanceReplica {
    private static final String DIRECTORY_NAME = "allowances";

    /** A client has one response in flight, so this bounds what a transfer queues on a link. */
    private static final int MAX_RESPONSE_SIZE_BYTES = 256 << 10;

    /** 1 Gbit/s for all nodes of a hub together: about three times what 1,800 stores fetch at the peak rate. */
    private static final double HUB_BYTES_PER_MS = 125_000;

    private final NodeContext context;
    private final SendBudget budget;
    private final List<ShardAllowances> shards = new ArrayList<>();
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final Map<NodeId, PageRequest> longPolls = new LinkedHashMap<>();
    private Supplier<CompletableFuture<Void>> fallbackBarrier = () -> CompletableFuture.completedFuture(null);

    public AllowanceReplica(NodeContext context) {
        this.context = context;
        this.budget = new SendBudget(context.loop(), HUB_BYTES_PER_MS / context.shardCount());
        try {
            for (int shard = 1; shard <= context.shardCount(); shard++) {
                shards.add(new ShardAllowances(context.loop(), openShardAllowances(context.disk(), shard), shard));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the directory " + DIRECTORY_NAME, e);
        }
        context.network().subscribe(Channel.ALLOWANCES, this::handleMessage);
    }

    /** Durably deletes every page in the data directory {@code disk} of a stopped node. */
    public static void deleteFiles(Disk disk, int shardCount) throws IOException {
        for (int shard = 1; shard <= shardCount; shard++) {
            Disk shardDirectory = openShardAllowances(disk, shard);
            for (String name : shardDirectory.listFiles()) {
                shardDirectory.delete(name);
            }
            shardDirectory.syncDirectory();
        }
    }

    /**
     * Returns 0 for an account that the allowance table does not list. Reads one page of each segment, newest first.
     */
    public long getAllowance(long accountKey) {
        return getShard(Keys.getShard(accountKey, shards.size())).getAllowance(accountKey);
    }

    /** Returns a Raft index of {@code shard} that every allowance reflects. It drops when files are lost or damaged. */
    public long getLedgerIndex(int shard) {
        return getShard(shard).getCursor().ledgerIndex();
    }

    /** Keeps the shards from {@code firstShard} to {@code lastShard} up to date from {@code sources}. */
    public Subscription subscribe(int firstShard, int lastShard, Supplier<Subscription.Sources> sources) {
        Subscription subscription = new Subscription(context, this, firstShard, lastShard, sources);
        subscriptions.add(subscription);
        return subscription;
    }

    /**
     * Answers a client whose fallback this node is only after {@code barrier} completes, and not at all if it fails.
     */
    public void setFallbackBarrier(Supplier<CompletableFuture<Void>> barrier) {
        fallbackBarrier = barrier;
    }

    /** Stores {@code pages} and passes them on. Completes with whether any of them was new. */
    public CompletableFuture<Boolean> append(int shard, List<Page> pages) {
        return getShard(shard).append(pages).whenComplete((_, _) -> answerLongPolls());
    }

    /** Deletes every page, so that the subscriptions fetch the allowance table from its start. */
    public CompletableFuture<Void> clear() {
        return CompletableFuture.allOf(
                shards.stream().map(ShardAllowances::clear).toArray(CompletableFuture<?>[]::new));
    }

    ShardAllowances getShard(int shard) {
        return shards.get(shard - 1);
    }

    void answerLongPolls() {
        Map<NodeId, PageRequest> polls = new LinkedHashMap<>(longPolls);
        longPolls.clear();
        polls.forEach(this::serveRequest);
    }

    private static Disk openShardAllowances(Disk disk, int shard) throws IOException {
        return disk.openDirectory(DIRECTORY_NAME).openDirectory("shard-" + shard);
    }

    private void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        AllowanceMessage message = AllowanceMessage.parseFrom(payload);
        if (message.hasRequest()) {
            handleRequest(sender, message.getRequest());
        } else if (sender.role() == NodeId.Role.HUB || context.id().role() == NodeId.Role.STORE) {
            for (Subscription subscription : subscriptions) {
                subscription.handleResponse(sender, message.getResponse());
            }
        }
    }

    private void handleRequest(NodeId client, PageRequest request) throws InvalidProtocolBufferException {
        if (request.getCursorsCount() > shards.size()
                || request.getCursorsList().stream().anyMatch(c -> c.getShard() < 1 || c.getShard() > shards.size())) {
            throw new InvalidProtocolBufferException("a page request names a shard outside 1 to " + shards.size());
        }
        longPolls.remove(client);
        if (!request.getIsLongPoll()) {
            fallbackBarrier.get().thenRun(() -> serveRequest(client, request));
        } else {
            serveRequest(client, request);
        }
    }

    private void serveRequest(NodeId client, PageRequest request) {
        Runnable answer = () -> {
            if (!tryAnswer(client, request) && request.getIsLongPoll()) {
                longPolls.put(client, request);
            }
        };
        if (crossesStoreLink(client)) {
            budget.runWhenAllowed(client, answer);
        } else {
            answer.run();
        }
    }

    private boolean crossesStoreLink(NodeId client) {
        return client.role() != context.id().role();
    }

    private boolean tryAnswer(NodeId client, PageRequest request) {
        PageResponse.Builder response = PageResponse.newBuilder();
        int sizeBytes = 0;
        for (PageRequest.ShardCursor requested : request.getCursorsList()) {
            ShardAllowances shard = getShard(requested.getShard());
            PageResponse.ShardPages.Builder pages = PageResponse.ShardPages.newBuilder();
            Cursor cursor = new Cursor(
                    requested.getLedgerIndex(), requested.getAfterKey(), requested.getIsFull(), Long.MAX_VALUE);
            for (Page page; sizeBytes < MAX_RESPONSE_SIZE_BYTES && (page = shard.findNextPage(cursor)) != null; ) {
                pages.addFrames(page.getFrame());
                sizeBytes += page.getFrame().size();
                cursor = cursor.advance(page);
            }
            if (pages.getFramesCount() > 0) {
                response.addShards(pages.setShard(requested.getShard()));
            }
        }
        if (crossesStoreLink(client)) {
            budget.chargeBytes(sizeBytes);
        }
        if (sizeBytes > 0) {
            response.setHasMore(sizeBytes >= MAX_RESPONSE_SIZE_BYTES);
            context.network()
                    .send(
                            client,
                            Channel.ALLOWANCES,
                            AllowanceMessage.newBuilder()
                                    .setResponse(response)
                                    .build()
                                    .toByteString());
        }
        return sizeBytes > 0;
    }
}
