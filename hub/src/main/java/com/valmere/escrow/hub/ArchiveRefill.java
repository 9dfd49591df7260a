package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tracks whether a node that started with an empty disk has fetched its peers' archive. Its ledger replica catches up much
 * sooner, and would otherwise make the disk look like a complete copy. Confined to the archive's event loop.
 */
public final class ArchiveRefill {
    private static final String MARKER_FILE_NAME = "archive-refilling";
    private static final long RETRY_DELAY_MS = 200;
    private static final long PEER_TIMEOUT_MS = 1_000;
    private static final long CATCH_UP_TIMEOUT_MS = 5_000;

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final Rpc<HistoryRequest, HistoryResponse> rpc;
    private volatile boolean isRefilling;

    ArchiveRefill(NodeContext context, ArchiveStorage storage, Rpc<HistoryRequest, HistoryResponse> rpc) {
        this.context = context;
        this.storage = storage;
        this.rpc = rpc;
        this.isRefilling = hasMarker(context.disk());
    }

    /** Must precede the start of the replica, which formats the disk once it has caught up. */
    static void writeMarkerIfEmpty(NodeContext context) {
        try {
            if (!DiskTrust.isFormatted(context.disk())) {
                DiskFiles.replaceFile(context.disk(), MARKER_FILE_NAME, MARKER_FILE_NAME + ".tmp", _ -> {});
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the file " + MARKER_FILE_NAME + " of " + context.id(), e);
        }
    }

    public static boolean hasMarker(Disk disk) {
        return disk.exists(MARKER_FILE_NAME);
    }

    public static void deleteMarker(Disk disk) throws IOException {
        disk.delete(MARKER_FILE_NAME);
        disk.syncDirectory();
    }

    /** Thread-safe. */
    boolean isRefilling() {
        return isRefilling;
    }

    void start() {
        if (isRefilling) {
            Futures.runAfter(
                    context.loop(),
                    finishRefill(),
                    _ -> isRefilling = false,
                    () -> context.loop().schedule(RETRY_DELAY_MS, this::start));
        }
    }

    /** Fails unless this node reaches the positions of a complete peer, or of both peers, in time. */
    private CompletableFuture<?> finishRefill() {
        HistoryRequest request =
                HistoryRequest.newBuilder().setGetPositions(true).build();
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                        .filter(node -> !node.equals(context.id()))
                        .map(peer -> rpc.call(peer, request, PEER_TIMEOUT_MS)
                                .handle((response, _) -> Optional.ofNullable(response))))
                .thenCompose(responses -> {
                    List<HistoryResponse> peers =
                            responses.stream().flatMap(Optional::stream).toList();
                    if (peers.size() < responses.size() && peers.stream().allMatch(HistoryResponse::getIsRefilling)) {
                        throw new UnavailableException("no peer with a complete archive answers");
                    }
                    return Futures.awaitAll(
                            peers.stream().map(HistoryResponse::getPositions).flatMap(this::awaitPositions));
                })
                .thenCompose(_ -> context.loop().runInBackground(() -> {
                    deleteMarker(context.disk());
                    return null;
                }));
    }

    private Stream<CompletableFuture<Void>> awaitPositions(StorePositions peer) {
        return IntStream.range(0, peer.getStoresCount())
                .mapToObj(index -> storage.awaitPosition(
                                peer.getStores(index), peer.getPositions(index), CATCH_UP_TIMEOUT_MS)
                        .thenAccept(position -> {
                            if (position < peer.getPositions(index)) {
                                throw new UnavailableException(
                                        "the history of store " + peer.getStores(index) + " is still in transfer");
                            }
                        }));
    }
}
