package com.valmere.escrow.store.history;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.Chunk;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's end of the archive protocol: announces the verified position to the gateway, and serves its fetches.
 *
 * <p>The hub holds the cursor and paces the transfer, so a new leader has nothing to recover. Confined to the event
 * loop.
 */
public final class HistoryUploader {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryUploader.class);
    private static final long ANNOUNCE_INTERVAL_MS = 1_000;
    /** A store with nothing new still announces, so that hubs which have lost their archives fetch it again. */
    private static final long IDLE_ANNOUNCE_INTERVAL_MS = 10_000;

    private static final long ANNOUNCE_TIMEOUT_MS = 15_000;
    /** The depth of a hub's pipeline. */
    private static final int MAX_CACHED_BLOCK_COUNT = 3;

    private final NodeContext context;

    private final HistoryBlocks blocks;
    private final Supplier<NodeId> gateway;

    private final ArchiveStallDetector stallDetector;
    private final Rpc<ArchiveRequest, ArchiveResponse> rpc;
    private final Long2ObjectLinkedOpenHashMap<CompletableFuture<Block>> blockByAfterPosition =
            new Long2ObjectLinkedOpenHashMap<>();
    private EventLoop.@Nullable Timer announceTimer;
    /** Only this node may fetch. An earlier gateway would fetch the same blocks, and halve the link's rate. */
    private @Nullable NodeId announcedGateway;

    /** Null unless this node leads. */
    private @Nullable UploadCursor cursor;

    private long incarnation;
    private long announcedPosition;
    private long archivedPosition;
    private long backedUpPosition;
    private long lastAnnounceTimeMs;
    private boolean isVerified;

    /** The highest position that this leader has verified or served. */
    private long knownPosition;

    /** @param onStall runs when the gateway has archived nothing for too long */
    public HistoryUploader(NodeContext context, HistorySource source, Supplier<NodeId> gateway, Runnable onStall) {
        this.context = context;

        this.blocks = new HistoryBlocks(context, source);
        this.gateway = gateway;

        this.stallDetector = new ArchiveStallDetector(onStall);
        this.rpc = new Rpc<>(context, Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser());
        rpc.serve(this::serveFetch);
    }

    public HistoryBlocks getBlocks() {
        return blocks;
    }

    /** Sends {@code bytes} as {@code ArchiveRequest.retain_page}. */
    public CompletableFuture<ArchiveResponse> sendPage(NodeId hubNode, ByteString bytes, long timeoutMs) {
        return rpc.call(
                hubNode, ArchiveRequest.newBuilder().setRetainPage(bytes).build(), timeoutMs);
    }

    /** Starts announcing, when this node becomes the leader. Nothing is uploaded until the log is known to continue the archive. */
    public void start(UploadCursor newCursor) {
        stop();
        cursor = newCursor;
        incarnation = newCursor.getIncarnation();
        announcedPosition = 0;
        archivedPosition = 0;
        backedUpPosition = 0;
        isVerified = false;
        stallDetector.recordProgress();
        announceTimer = context.loop().scheduleRepeatedly(ANNOUNCE_INTERVAL_MS, () -> handleTick(newCursor));
        verifyHistoryEnd(newCursor);
    }

    public void stop() {
        if (announceTimer != null) {
            announceTimer.cancel();
            announceTimer = null;
            cursor = null;
            blockByAfterPosition.clear();
        }
    }

    /**
     * Call it after each message of a hub. Announces at once if a recovery waits, or the gateway has changed, as it does after
     * a heal. The earlier gateway may no longer fetch.
     */
    public void handleHubMessage() {
        stallDetector.recordHubMessage();
        UploadCursor current = cursor;
        if (current == null) {
            return;
        }
        if (current.getIncarnation() != incarnation) {
            start(current);
        } else if (!gateway.get().equals(announcedGateway)
                || (isVerified && current.isUploadAwaited() && current.getVerifiedPosition() > announcedPosition)) {
            announceIfDue(current);
        }
    }

    public void handleBulkDirectives() {
        stallDetector.recordBulkDirectives();
    }

    private void handleTick(UploadCursor current) {
        if (current.getIncarnation() != incarnation) {
            start(current);
            return;
        }
        if (current.getVerifiedPosition() > archivedPosition) {
            stallDetector.recordWait(ANNOUNCE_INTERVAL_MS);
        }
        announceIfDue(current);
    }

    /** Drops the response if the term or the incarnation has ended. A lost request needs no handling: the next one replaces it. */
    private void callGateway(UploadCursor current, ArchiveRequest.Builder request, Consumer<ArchiveResponse> handler) {
        NodeId currentGateway = gateway.get();
        if (!currentGateway.equals(announcedGateway)) {
            announcedGateway = currentGateway;
            stallDetector.restartTimeout();
        }
        long requestIncarnation = incarnation;
        rpc.call(currentGateway, request.setIncarnation(incarnation).build(), ANNOUNCE_TIMEOUT_MS)
                .thenAccept(response -> {
                    if (current.equals(cursor) && current.getIncarnation() == requestIncarnation) {
                        handler.accept(response);
                    }
                });
    }

    private void verifyHistoryEnd(UploadCursor current) {
        callGateway(
                current,
                ArchiveRequest.newBuilder().setGetHistoryEnd(context.id().group()),
                response -> {
                    stallDetector.recordProgress();
                    if (!isVerified && current.verifyHistoryEnd(response.getHistoryEnd())) {
                        isVerified = true;
                        knownPosition = response.getHistoryEnd().getPosition();
                        announceIfDue(current);
                    }
                });
    }

    private void announceIfDue(UploadCursor current) {
        if (!isVerified) {
            verifyHistoryEnd(current);
            return;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        long position = current.getVerifiedPosition();
        if (position <= backedUpPosition
                && gateway.get().equals(announcedGateway)
                && nowMs - lastAnnounceTimeMs < IDLE_ANNOUNCE_INTERVAL_MS) {
            return;
        }
        lastAnnounceTimeMs = nowMs;
        announcedPosition = position;
        callGateway(
                current,
                ArchiveRequest.newBuilder().setAnnounceStore(position),
                response -> handleArchived(current, position, response));
    }

    private void handleArchived(UploadCursor current, long requestedPosition, ArchiveResponse response) {
        long position = Math.min(response.getArchivedPosition(), requestedPosition);
        if (position > archivedPosition) {
            archivedPosition = position;
            stallDetector.recordProgress();
            blockByAfterPosition.keySet().removeIf(afterPosition -> afterPosition < position);
        }
        if (response.getDefersBacklogs()) {
            stallDetector.recordDeferral();
        }
        backedUpPosition = Math.max(backedUpPosition, Math.min(response.getBackedUpPosition(), position));
        current.handleArchived(archivedPosition, backedUpPosition, response.getIsBackupStalled());
    }

    private CompletableFuture<ArchiveResponse> serveFetch(NodeId sender, ArchiveRequest request) {
        Fetch fetch = request.getFetch();
        UploadCursor current = cursor;
        boolean isCurrent = isVerified && sender.equals(announcedGateway) && request.getIncarnation() == incarnation;
        // The gateway has fetched history from a peer that it could not reach before, which may be another branch.
        if (current != null && isCurrent && fetch.getAfterPosition() > knownPosition) {
            isVerified = false;
            isCurrent = false;
            verifyHistoryEnd(current);
        }
        if (current == null
                || !isCurrent
                || current.getIncarnation() != incarnation
                || fetch.getStore() != context.id().group()
                || fetch.getAfterPosition() < 0
                || fetch.getAfterPosition() >= current.getVerifiedPosition()) {
            return CompletableFuture.failedFuture(
                    new UnavailableException(context.id() + " serves no block after " + fetch.getAfterPosition()));
        }
        stallDetector.recordFetch(fetch);
        long startTimeMs = context.loop().getMonotonicTimeMs();
        return getBlock(fetch.getAfterPosition(), current.getVerifiedPosition()).thenApply(block -> {
            knownPosition = Math.max(knownPosition, block.getLastPosition());
            Chunk chunk = block.createChunk(fetch, context.loop().getMonotonicTimeMs() - startTimeMs);
            return ArchiveResponse.newBuilder().setChunk(chunk).build();
        });
    }

    private CompletableFuture<Block> getBlock(long afterPosition, long maxPosition) {
        CompletableFuture<Block> block = blockByAfterPosition.get(afterPosition);
        if (block == null || block.isCompletedExceptionally()) {
            block = blocks.getBlock(afterPosition, maxPosition);
            block.exceptionally(failure -> {
                LOGGER.warn("Cannot read the history after position {}: {}", afterPosition, failure.toString());
                return null;
            });
            blockByAfterPosition.putAndMoveToLast(afterPosition, block);
            if (blockByAfterPosition.size() > MAX_CACHED_BLOCK_COUNT) {
                blockByAfterPosition.removeFirst();
            }
        }
        return block;
    }
}
