package com.valmere.escrow.hub.archive.transfer;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.backup.HistoryBackup;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.BlockSource;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.Chunk;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A hub node's end of the archive protocol. It announces its positions to the same shard's nodes at the other hubs,
 * serves their fetches, downloads what others announce, and tells each store what two hubs have fsynced.
 *
 * <p>Confined to the event loop.
 */
public final class ArchiveReplicator {
    private static final long CHANGE_ANNOUNCE_DELAY_MS = 50;
    /** Repairs the effect of lost announcements, and informs a peer that has restarted. */
    private static final long FULL_ANNOUNCE_INTERVAL_MS = 1_000;

    private static final long ANNOUNCE_TIMEOUT_MS = 2_000;
    private static final int MAX_CONCURRENT_READS = 4;
    private static final int MAX_WAITING_READS = 1_024;

    /** A store's announcement that waits for two hubs to reach {@code position}. */
    private record PendingAnnouncement(long position, CompletableFuture<ArchiveResponse> response) {}

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final SourcePositions sources;
    private final HistoryFence fence;
    private final HistoryBackup backup;
    private final Rpc<ArchiveRequest, ArchiveResponse> rpc;
    private final Downloader downloader;
    private final TaskQueue reads = new TaskQueue(MAX_CONCURRENT_READS);
    private final Int2ObjectOpenHashMap<PendingAnnouncement> pendingByStore = new Int2ObjectOpenHashMap<>();
    private final IntSortedSet changedStores = new IntAVLTreeSet();
    private @Nullable BiFunction<NodeId, ByteString, CompletableFuture<Void>> pageHandler;

    public ArchiveReplicator(
            NodeContext context,
            ArchiveStorage storage,
            SourcePositions sources,
            HistoryFence fence,
            HistoryBackup backup) {
        this.context = context;
        this.storage = storage;
        this.sources = sources;
        this.fence = fence;
        this.backup = backup;
        this.rpc = new Rpc<>(context, Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser());
        this.downloader = new Downloader(context, rpc, storage, sources, fence);
        rpc.serve(this::handleRequest);
        storage.addPositionListener(this::handlePositionChange);
        backup.setProgressListener(() -> announceToPeers(new int[0], backup.getKnownPositions()));
        context.loop()
                .scheduleRepeatedly(
                        FULL_ANNOUNCE_INTERVAL_MS,
                        () -> announceToPeers(storage.getStores(), backup.getKnownPositions()));
    }

    /** Sets the handler of a store's {@code retain_page}. */
    public void setPageHandler(BiFunction<NodeId, ByteString, CompletableFuture<Void>> handler) {
        pageHandler = handler;
    }

    public Downloader getDownloader() {
        return downloader;
    }

    private CompletableFuture<ArchiveResponse> handleRequest(NodeId sender, ArchiveRequest request) {
        if (sender.role() == NodeId.Role.STORE) {
            if (request.hasGetHistoryEnd() && isArchivedHere(sender.group())) {
                return getHistoryEnd(sender.group());
            }
            if (request.hasRetainPage() && isArchivedHere(sender.group()) && pageHandler != null) {
                return pageHandler
                        .apply(sender, request.getRetainPage())
                        .thenApply(_ -> ArchiveResponse.getDefaultInstance());
            }
            if (request.hasAnnounceStore()
                    && isArchivedHere(sender.group())
                    && request.getIncarnation() == fence.getIncarnation()) {
                return handleStoreAnnouncement(sender, request.getAnnounceStore());
            }
        } else if (sender.group() == context.id().group()) {
            if (request.hasAnnounceHub()) {
                backup.addPeerPositions(request.getBackedUpPositions());
                handlePeerAnnouncement(sender, request.getAnnounceHub());
                return CompletableFuture.completedFuture(ArchiveResponse.getDefaultInstance());
            }
            if (request.hasGetHistoryEnd()) {
                return readHistoryEnd(request.getGetHistoryEnd());
            }
            if (request.hasFetch()) {
                return serveFetch(request.getFetch());
            }
        }
        return CompletableFuture.failedFuture(
                new UnavailableException(context.id() + " takes no " + request.getKindCase() + " from " + sender));
    }

    private boolean isArchivedHere(int store) {
        return store >= 1
                && store <= Limits.MAX_STORE_COUNT
                && Keys.getHomeShard(store, context.shardCount())
                        == context.id().group();
    }

    private CompletableFuture<ArchiveResponse> handleStoreAnnouncement(NodeId sender, long position) {
        int store = sender.group();
        PendingAnnouncement announcement = new PendingAnnouncement(position, new CompletableFuture<>());
        PendingAnnouncement previous = pendingByStore.put(store, announcement);
        if (previous != null) {
            answerAnnouncement(store, previous);
        }
        sources.putSource(store, sender, position);
        answerIfReplicated(store);
        downloader.downloadStore(store);
        return announcement.response();
    }

    /** Asks the peer that is furthest, because this node fetches from the store only what follows that peer's history. */
    private CompletableFuture<ArchiveResponse> getHistoryEnd(int store) {
        SourcePositions.Source peer = sources.findLeadingPeer(store, storage.getPosition(store));
        return peer == null
                ? readHistoryEnd(store)
                : rpc.call(
                        peer.node(),
                        ArchiveRequest.newBuilder().setGetHistoryEnd(store).build(),
                        ANNOUNCE_TIMEOUT_MS);
    }

    private CompletableFuture<ArchiveResponse> readHistoryEnd(int store) {
        return reads.submitUnlessFull(MAX_WAITING_READS, () -> storage.readHistoryEnd(store))
                .thenApply(
                        end -> ArchiveResponse.newBuilder().setHistoryEnd(end).build());
    }

    private void handlePeerAnnouncement(NodeId peer, StorePositions positions) {
        for (int i = 0; i < Math.min(positions.getStoresCount(), positions.getPositionsCount()); i++) {
            int store = positions.getStores(i);
            if (isArchivedHere(store)) {
                sources.putSource(store, peer, positions.getPositions(i));
                answerIfReplicated(store);
                downloader.downloadStore(store);
            }
        }
    }

    private void handlePositionChange(int store) {
        if (changedStores.isEmpty()) {
            context.loop().schedule(CHANGE_ANNOUNCE_DELAY_MS, () -> {
                announceToPeers(changedStores.toIntArray(), StorePositions.getDefaultInstance());
                changedStores.clear();
            });
        }
        changedStores.add(store);
        answerIfReplicated(store);
    }

    private void answerIfReplicated(int store) {
        PendingAnnouncement announcement = pendingByStore.get(store);
        if (announcement != null && getReplicatedPosition(store) >= announcement.position()) {
            answerAnnouncement(store, pendingByStore.remove(store));
        }
    }

    private void answerAnnouncement(int store, PendingAnnouncement announcement) {
        long position = getReplicatedPosition(store);
        announcement
                .response()
                .complete(ArchiveResponse.newBuilder()
                        .setArchivedPosition(position)
                        .setBackedUpPosition(Math.min(position, backup.getBackedUpPosition(store)))
                        .setIsBackupStalled(backup.isStalled(store))
                        .setDefersBacklogs(fence.defersBulkTransfers())
                        .build());
    }

    private long getReplicatedPosition(int store) {
        return sources.getReplicatedPosition(store, storage.getPosition(store));
    }

    private void announceToPeers(int[] stores, StorePositions backedUpPositions) {
        ArchiveRequest request = ArchiveRequest.newBuilder()
                .setAnnounceHub(storage.getPositions(stores))
                .setBackedUpPositions(backedUpPositions)
                .build();
        for (NodeId member : context.id().getGroupMembers()) {
            if (!member.equals(context.id())) {
                rpc.call(member, request, ANNOUNCE_TIMEOUT_MS);
            }
        }
    }

    private CompletableFuture<ArchiveResponse> serveFetch(Fetch fetch) {
        long startTimeMs = context.loop().getMonotonicTimeMs();
        return getBlock(fetch.getStore(), fetch.getAfterPosition()).thenApply(block -> {
            Chunk chunk = block.createChunk(fetch, context.loop().getMonotonicTimeMs() - startTimeMs);
            return ArchiveResponse.newBuilder().setChunk(chunk).build();
        });
    }

    /** Returns a block that starts exactly at {@code afterPosition}. */
    private CompletableFuture<Block> getBlock(int store, long afterPosition) {
        BlockSource.PendingBlock block = new BlockSource(storage).findBlock(store, afterPosition, Long.MAX_VALUE);
        if (block == null) {
            return CompletableFuture.failedFuture(new UnavailableException(
                    context.id() + " serves no block of store " + store + " after " + afterPosition));
        }
        List<Extent> extents = storage.getExtents(store, afterPosition, Long.MAX_VALUE);
        Block tailBlock = extents.getFirst().tailBlock();
        if (tailBlock != null && extents.size() == 1 && tailBlock.getAfterPosition() == afterPosition) {
            return CompletableFuture.completedFuture(tailBlock);
        }
        return reads.submitUnlessFull(MAX_WAITING_READS, () -> context.loop().runInBackground(block::readBlock));
    }
}
