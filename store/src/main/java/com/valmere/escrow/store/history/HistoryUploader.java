package com.valmere.escrow.store.history;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.Chunk;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's end of the archive protocol: announces the last position to the gateway, and serves its fetches.
 *
 * <p>The hub holds the cursor and paces the transfer, so a new leader has nothing to recover. Confined to the event
 * loop.
 */
public final class HistoryUploader {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryUploader.class);
    private static final long ANNOUNCE_INTERVAL_MS = 1_000;
    /** A store with nothing new still announces, so that hubs restored from a backup fetch what they lost. */
    private static final long IDLE_ANNOUNCE_INTERVAL_MS = 10_000;

    private static final long ANNOUNCE_TIMEOUT_MS = 15_000;
    /** The depth of a hub's pipeline. */
    private static final int MAX_CACHED_BLOCK_COUNT = 3;

    private final NodeContext context;
    private final HistorySource source;
    private final HistoryBlocks blocks;
    private final Supplier<NodeId> gateway;
    private final Predicate<HistoryEnd> continuesHistory;
    private final LongConsumer onArchived;
    private final ArchiveStallDetector stallDetector;
    private final Rpc<ArchiveRequest, ArchiveResponse> rpc;
    private final Long2ObjectLinkedOpenHashMap<CompletableFuture<Block>> blockByAfterPosition =
            new Long2ObjectLinkedOpenHashMap<>();
    private EventLoop.@Nullable Timer announceTimer;
    /** Only this node may fetch. An earlier gateway would fetch the same blocks, and halve the link's rate. */
    private @Nullable NodeId announcedGateway;

    private long archivedPosition;
    private long lastAnnounceTimeMs;
    private boolean isVerified;

    /** The highest position that this leader has verified or served. */
    private long knownPosition;

    /**
     * @param continuesHistory says whether the log continues the archive; after each start, nothing is uploaded until it does
     * @param onArchived gets, while started, each higher position that two hubs have fsynced
     * @param onStall runs when the gateway has archived nothing for too long
     */
    public HistoryUploader(
            NodeContext context,
            HistorySource source,
            Supplier<NodeId> gateway,
            Predicate<HistoryEnd> continuesHistory,
            LongConsumer onArchived,
            Runnable onStall) {
        this.context = context;
        this.source = source;
        this.blocks = new HistoryBlocks(context, source);
        this.gateway = gateway;
        this.continuesHistory = continuesHistory;
        this.onArchived = onArchived;
        this.stallDetector = new ArchiveStallDetector(onStall);
        this.rpc = new Rpc<>(context, Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser());
        rpc.serve(this::serveFetch);
    }

    public HistoryBlocks getBlocks() {
        return blocks;
    }

    /** Starts announcing, when this node becomes the leader. */
    public void start() {
        if (announceTimer == null) {
            archivedPosition = 0;
            isVerified = false;
            stallDetector.recordProgress();
            announceTimer = context.loop().scheduleRepeatedly(ANNOUNCE_INTERVAL_MS, this::handleTick);
            verifyHistoryEnd();
        }
    }

    public void stop() {
        if (announceTimer != null) {
            announceTimer.cancel();
            announceTimer = null;
            blockByAfterPosition.clear();
        }
    }

    /** Announces at once if the gateway has changed, as it does after a heal. The earlier one may no longer fetch. */
    public void handleHubMessage() {
        stallDetector.recordHubMessage();
        if (announceTimer != null && !gateway.get().equals(announcedGateway)) {
            announceIfDue();
        }
    }

    public void handleBulkDirectives() {
        stallDetector.recordBulkDirectives();
    }

    private void handleTick() {
        if (source.getLastPosition() > archivedPosition) {
            stallDetector.recordWait(ANNOUNCE_INTERVAL_MS);
        }
        announceIfDue();
    }

    private CompletableFuture<ArchiveResponse> callGateway(ArchiveRequest request) {
        NodeId currentGateway = gateway.get();
        if (!currentGateway.equals(announcedGateway)) {
            announcedGateway = currentGateway;
            stallDetector.restartTimeout();
        }
        return rpc.call(currentGateway, request, ANNOUNCE_TIMEOUT_MS);
    }

    private void verifyHistoryEnd() {
        EventLoop.Timer requestingTimer = announceTimer;
        ArchiveRequest request = ArchiveRequest.newBuilder()
                .setGetHistoryEnd(context.id().group())
                .build();
        callGateway(request).thenAccept(response -> {
            stallDetector.recordProgress();
            if (!isVerified
                    && Objects.equals(announceTimer, requestingTimer)
                    && continuesHistory.test(response.getHistoryEnd())) {
                isVerified = true;
                knownPosition = response.getHistoryEnd().getPosition();
                announceIfDue();
            }
        });
    }

    private void announceIfDue() {
        if (!isVerified) {
            verifyHistoryEnd();
            return;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        long lastPosition = source.getLastPosition();
        if (lastPosition <= archivedPosition && nowMs - lastAnnounceTimeMs < IDLE_ANNOUNCE_INTERVAL_MS) {
            return;
        }
        lastAnnounceTimeMs = nowMs;
        ArchiveRequest request =
                ArchiveRequest.newBuilder().setAnnounceStore(lastPosition).build();
        // A lost announcement needs no handling: the next one replaces it.
        callGateway(request)
                .thenAccept(
                        response -> advanceArchivedPosition(Math.min(response.getArchivedPosition(), lastPosition)));
    }

    private void advanceArchivedPosition(long position) {
        if (announceTimer != null && position > archivedPosition) {
            archivedPosition = position;
            stallDetector.recordProgress();
            blockByAfterPosition.keySet().removeIf(afterPosition -> afterPosition < position);
            onArchived.accept(position);
        }
    }

    private CompletableFuture<ArchiveResponse> serveFetch(NodeId sender, ArchiveRequest request) {
        Fetch fetch = request.getFetch();
        // The gateway has fetched history from a peer that it could not reach before, which may be another branch.
        if (announceTimer != null
                && isVerified
                && sender.equals(announcedGateway)
                && fetch.getAfterPosition() > knownPosition) {
            isVerified = false;
            verifyHistoryEnd();
        }
        if (announceTimer == null
                || !isVerified
                || !sender.equals(announcedGateway)
                || fetch.getStore() != context.id().group()
                || fetch.getAfterPosition() < 0
                || fetch.getAfterPosition() >= source.getLastPosition()) {
            return CompletableFuture.failedFuture(
                    new UnavailableException(context.id() + " serves no block after " + fetch.getAfterPosition()));
        }
        stallDetector.recordFetch(fetch);
        long startTimeMs = context.loop().getMonotonicTimeMs();
        return getBlock(fetch.getAfterPosition()).thenApply(block -> {
            knownPosition = Math.max(knownPosition, block.getLastPosition());
            Chunk chunk = block.createChunk(fetch, context.loop().getMonotonicTimeMs() - startTimeMs);
            return ArchiveResponse.newBuilder().setChunk(chunk).build();
        });
    }

    private CompletableFuture<Block> getBlock(long afterPosition) {
        CompletableFuture<Block> block = blockByAfterPosition.get(afterPosition);
        if (block == null || block.isCompletedExceptionally()) {
            block = blocks.getBlock(afterPosition);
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
