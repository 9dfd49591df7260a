package com.valmere.escrow.runtime.actions;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.wire.ActionRange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/**
 * Appends to this node's own log, with one fsync for all waiting entries. Each process starts a new segment, so an old or empty disk
 * never gives an offset a second meaning. Confined to the event loop.
 */
final class ActionWriter {
    private static final int MAX_BATCH_SIZE_BYTES = 256 << 10;

    /** {@code written} completes with the entry's batch when that is on this node's disk, and {@code copied} tells whether it is also on a peer's. */
    record Append(ByteString line, CompletableFuture<ActionRange> written, CompletableFuture<Boolean> copied) {}

    private final NodeContext context;
    private final ActionReplica replica;
    private final SegmentFiles files;
    private final int segmentSizeBytes;
    private final Queue<Append> waitingAppends = new ArrayDeque<>();
    private CompletableFuture<?> pendingCopies = CompletableFuture.completedFuture(true);
    private boolean isWriting;

    /** The current segment, or if {@code offset} is 0, a lower bound of the next. */
    private long generation;

    private int offset;
    private long latestGenerationAtPeers;

    ActionWriter(NodeContext context, ActionReplica replica, int segmentSizeBytes) {
        this.context = context;
        this.replica = replica;
        this.files = replica.getFiles(context.id().replica());
        this.segmentSizeBytes = segmentSizeBytes;
    }

    Append appendEntry(ObjectNode entry) {
        ByteString line = Lines.encodeLine(ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(entry)));
        Append append = new Append(line, new CompletableFuture<>(), new CompletableFuture<>());
        waitingAppends.add(append);
        startBatch();
        return append;
    }

    private void startBatch() {
        if (isWriting || waitingAppends.isEmpty()) {
            return;
        }
        isWriting = true;
        List<Append> batch = new ArrayList<>();
        ByteString.Output lines = ByteString.newOutput();
        while (!waitingAppends.isEmpty() && lines.size() < MAX_BATCH_SIZE_BYTES) {
            batch.add(waitingAppends.remove());
            lines.write(
                    batch.getLast().line().toByteArray(),
                    0,
                    batch.getLast().line().size());
        }
        selectSegment().thenCompose(_ -> writeLines(lines.toByteString())).whenComplete((range, failure) -> {
            isWriting = false;
            if (failure == null) {
                offset += range.getSizeBytes();
                copyBatch(batch, range);
                batch.forEach(append -> append.written().complete(range));
            } else {
                offset = 0;
                UnavailableException cause = new UnavailableException(context.id()
                        + " cannot write its log of administrative actions: " + Futures.describeFailure(failure));
                batch.forEach(append -> append.copied().completeExceptionally(cause));
                batch.forEach(append -> append.written().completeExceptionally(cause));
            }
            startBatch();
        });
    }

    /** A reader leaves a segment once it sees a later one, so no entry of the earlier one may be acknowledged after that. */
    private CompletableFuture<?> selectSegment() {
        boolean isLatest = generation >= Math.max(latestGenerationAtPeers, files.getLatestGeneration());
        if (offset > 0 && offset < segmentSizeBytes && offset == files.getSize(generation) && isLatest) {
            return CompletableFuture.completedFuture(true);
        }
        return pendingCopies
                .thenCompose(_ -> context.loop().runInBackground(files::loadSizes))
                .thenRun(() -> {
                    long latest = Math.max(generation, Math.max(latestGenerationAtPeers, files.getLatestGeneration()));
                    generation = Math.max(latest + 1, context.loop().getWallTimeMs());
                    offset = 0;
                });
    }

    private CompletableFuture<ActionRange> writeLines(ByteString lines) {
        ActionRange range = ActionRange.newBuilder()
                .setOriginReplica(context.id().replica())
                .setGeneration(generation)
                .setOffset(offset)
                .setSizeBytes(lines.size())
                .setLines(lines)
                .build();
        return context.loop().runInBackground(() -> {
            if (!files.appendLines(range.getGeneration(), range.getOffset(), lines)) {
                throw new IOException("segment " + range.getGeneration() + " ends before offset " + range.getOffset());
            }
            return range;
        });
    }

    private void copyBatch(List<Append> batch, ActionRange range) {
        CompletableFuture<Boolean> isCopied = new CompletableFuture<>();
        Futures.awaitAll(context.id().getPeers().stream()
                        .map(peer -> replica.sendCopy(peer, range).thenApply(reply -> {
                            // After the loss of this disk, with a clock that went back, readers may be beyond this
                            // generation.
                            latestGenerationAtPeers = Math.max(latestGenerationAtPeers, reply.getLatestGeneration());
                            return reply.getLatestGeneration() <= range.getGeneration() && isCopied.complete(true);
                        })))
                .whenComplete((_, _) -> isCopied.complete(false));
        pendingCopies = CompletableFuture.allOf(pendingCopies, isCopied);
        isCopied.thenAccept(result -> batch.forEach(append -> append.copied().complete(result)));
    }
}
