package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.AllowanceMessage;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A node's copy of every shard's roaming allowances. Hub nodes and store nodes alike fetch the pages that follow their
 * cursors, and serve the pages that they have. Confined to the event loop, except for {@link #getLedgerIndex} and {@link #getIncarnation}.
 */
public final class AllowanceReplica {
    private static final String DIRECTORY_NAME = "allowances";

    private final NodeContext context;
    private final PageServer server;
    private final List<ShardAllowances> shards = new ArrayList<>();
    private final List<Subscription> subscriptions = new ArrayList<>();

    public AllowanceReplica(NodeContext context) {
        this.context = context;
        MergeSettings settings = context.id().role() == NodeId.Role.HUB ? MergeSettings.HUB : MergeSettings.STORE;
        try {
            for (int shard = 1; shard <= context.shardCount(); shard++) {
                SegmentLog log =
                        new SegmentLog(openShardDirectory(context.disk(), shard), context.shardCount(), settings);
                shards.add(
                        new ShardAllowances(context.loop(), shard, log, () -> settings.drawDelayMs(context.random())));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the directory " + DIRECTORY_NAME, e);
        }
        this.server = new PageServer(context, shards);
        context.network().subscribe(Channel.ALLOWANCES, this::handleMessage);
    }

    /** Durably deletes every page in the data directory {@code disk} of a stopped node. */
    public static void deleteFiles(Disk disk, int shardCount) throws IOException {
        for (int shard = 1; shard <= shardCount; shard++) {
            Disk shardDirectory = openShardDirectory(disk, shard);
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

    /** Returns the incarnation of {@code shard} that its pages describe. */
    public long getIncarnation(int shard) {
        return getShard(shard).getIncarnation();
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
        server.setFallbackBarrier(barrier);
    }

    /** Stores {@code pages} and passes them on. Completes with whether any of them was new. */
    public CompletableFuture<Boolean> append(int shard, long incarnation, List<Page> pages) {
        return getShard(shard).append(incarnation, pages).whenComplete((_, _) -> answerLongPolls());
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
        server.answerLongPolls();
    }

    private static Disk openShardDirectory(Disk disk, int shard) throws IOException {
        return disk.openDirectory(DIRECTORY_NAME).openDirectory("shard-" + shard);
    }

    private void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        CodedInputStream input = payload.newCodedInput();
        input.enableAliasing(true);
        AllowanceMessage message = AllowanceMessage.parser().parseFrom(input);
        if (message.hasRequest()) {
            server.handleRequest(sender, message.getRequest());
        } else if (sender.role() == NodeId.Role.HUB || context.id().role() == NodeId.Role.STORE) {
            for (Subscription subscription : subscriptions) {
                subscription.handleResponse(sender, message.getResponse());
            }
        }
    }
}
