package com.valmere.escrow.runtime.actions;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.wire.ActionQuery;
import com.valmere.escrow.runtime.wire.ActionRange;
import com.valmere.escrow.runtime.wire.ActionReply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps the logs of a group's three nodes, fetches what it lacks from its peers, and serves reads. Confined to the event loop. */
final class ActionReplica {
    /** Above the largest line. */
    static final int MIN_READ_SIZE_BYTES = 64 << 10;

    static final int MAX_READ_SIZE_BYTES = 512 << 10;

    private static final long LIST_TIMEOUT_MS = 2_000;
    private static final long TRANSFER_TIMEOUT_MS = 5_000;
    private static final long FIRST_SYNC_INTERVAL_MS = 500;
    private static final long SYNC_INTERVAL_MS = 10_000;
    private static final int MAX_QUEUED_COPY_COUNT = 256;

    private final NodeContext context;
    private final List<SegmentFiles> filesByReplica;
    private final Rpc<ActionRange, ActionReply> copies;
    private final Rpc<ActionQuery, ActionReply> queries;
    private final Map<NodeId, CompletableFuture<?>> lastCopyBySender = new HashMap<>();
    private final Set<NodeId> synchronizedPeers = new HashSet<>();
    private int queuedCopyCount;

    ActionReplica(NodeContext context, long maxLogSizeBytes) {
        this.context = context;
        filesByReplica = context.id().getGroupMembers().stream()
                .map(origin -> new SegmentFiles(context.disk(), origin, maxLogSizeBytes))
                .toList();
        copies = new Rpc<>(context, Channel.ACTION_COPY, ActionRange.parser(), ActionReply.parser());
        queries = new Rpc<>(context, Channel.ACTION_QUERY, ActionQuery.parser(), ActionReply.parser());
        copies.serve(this::queueCopy);
        queries.serve(this::serveQuery);
        context.id().getPeers().forEach(this::scheduleSync);
    }

    SegmentFiles getFiles(int originReplica) {
        return filesByReplica.get(originReplica - 1);
    }

    /** Completes once {@code peer} has the segment durably, up to the end of {@code range}. */
    CompletableFuture<ActionReply> sendCopy(NodeId peer, ActionRange range) {
        return copies.call(peer, range, TRANSFER_TIMEOUT_MS);
    }

    CompletableFuture<ActionReply> listSegments(NodeId node) {
        return queries.call(node, ActionQuery.getDefaultInstance(), LIST_TIMEOUT_MS);
    }

    CompletableFuture<ByteString> fetchLines(NodeId node, ActionRange segment, int offset, int maxBytes) {
        ActionRange range = segment.toBuilder()
                .clearLines()
                .setOffset(offset)
                .setSizeBytes(maxBytes)
                .build();
        return queries.call(node, ActionQuery.newBuilder().setRead(range).build(), TRANSFER_TIMEOUT_MS)
                .thenApply(ActionReply::getLines);
    }

    private CompletableFuture<ActionReply> serveQuery(NodeId sender, ActionQuery query) {
        if (sender.role() != context.id().role()) {
            return CompletableFuture.failedFuture(new UnavailableException(sender + " may not read this log"));
        }
        ActionReply.Builder reply =
                ActionReply.newBuilder().setIsSynchronized(synchronizedPeers.size() == NodeId.REPLICA_COUNT - 1);
        ActionRange read = query.getRead();
        return context.loop().runInBackground(() -> {
            if (query.hasRead()) {
                int maxBytes = Math.clamp(read.getSizeBytes(), MIN_READ_SIZE_BYTES, MAX_READ_SIZE_BYTES);
                return reply.setLines(getFiles(read.getOriginReplica())
                                .readLines(read.getGeneration(), read.getOffset(), maxBytes))
                        .build();
            }
            for (NodeId origin : context.id().getGroupMembers()) {
                getFiles(origin.replica())
                        .loadSizes()
                        .forEach((generation, size) -> reply.addSegmentsBuilder()
                                .setOriginReplica(origin.replica())
                                .setGeneration(generation)
                                .setSizeBytes(size));
            }
            return reply.build();
        });
    }

    /** Appends one sender's copies in their order of arrival. */
    private CompletableFuture<ActionReply> queueCopy(NodeId sender, ActionRange range) {
        if (queuedCopyCount >= MAX_QUEUED_COPY_COUNT || range.getOriginReplica() != sender.replica()) {
            return CompletableFuture.failedFuture(new UnavailableException(context.id() + " refuses the copy"));
        }
        queuedCopyCount++;
        SegmentFiles files = getFiles(sender.replica());
        CompletableFuture<ActionReply> reply = lastCopyBySender
                .getOrDefault(sender, CompletableFuture.completedFuture(true))
                .handle((_, _) -> true)
                .thenCompose(_ -> appendLines(range, range.getOffset(), range.getLines()))
                .thenCompose(_ -> fetchSegment(sender, range))
                .thenApply(_ -> ActionReply.newBuilder()
                        .setLatestGeneration(files.getLatestGeneration())
                        .build())
                .whenComplete((_, _) -> queuedCopyCount--);
        lastCopyBySender.put(sender, reply);
        return reply;
    }

    private CompletableFuture<Boolean> appendLines(ActionRange segment, int offset, ByteString lines) {
        SegmentFiles files = getFiles(segment.getOriginReplica());
        return context.loop().runInBackground(() -> files.appendLines(segment.getGeneration(), offset, lines));
    }

    /** Completes once this node has the segment up to the end of {@code range}, or has pruned it. */
    private CompletableFuture<Boolean> fetchSegment(NodeId peer, ActionRange range) {
        SegmentFiles files = getFiles(range.getOriginReplica());
        int size = files.getSize(range.getGeneration());
        if (size >= range.getOffset() + range.getSizeBytes() || files.isPruned(range.getGeneration())) {
            return CompletableFuture.completedFuture(true);
        }
        return fetchLines(peer, range, size, MAX_READ_SIZE_BYTES)
                .thenCompose(lines -> appendLines(range, size, lines))
                .thenCompose(_ -> fetchSegment(peer, range));
    }

    private void scheduleSync(NodeId peer) {
        long delayMs = synchronizedPeers.contains(peer) ? SYNC_INTERVAL_MS : FIRST_SYNC_INTERVAL_MS;
        context.loop()
                .schedule(
                        delayMs,
                        () -> Futures.runAfter(
                                context.loop(),
                                fetchAllSegments(peer),
                                _ -> {
                                    synchronizedPeers.add(peer);
                                    scheduleSync(peer);
                                },
                                () -> scheduleSync(peer)));
    }

    private CompletableFuture<Boolean> fetchAllSegments(NodeId peer) {
        CompletableFuture<Boolean> loaded = context.loop().runInBackground(() -> {
            for (SegmentFiles files : filesByReplica) {
                files.loadSizes();
            }
            return true;
        });
        return loaded.thenCompose(_ -> listSegments(peer)).thenCompose(reply -> {
            CompletableFuture<Boolean> fetched = CompletableFuture.completedFuture(true);
            // Newest first, so that at most one segment is fetched only to be pruned.
            for (ActionRange segment : reply.getSegmentsList().reversed()) {
                fetched = fetched.thenCompose(_ -> fetchSegment(peer, segment));
            }
            return fetched;
        });
    }
}
