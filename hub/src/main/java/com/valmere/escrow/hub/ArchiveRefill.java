package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tracks whether a node that rejoins its shard, as with an empty disk or an old copy, has fetched its peers' archive. Its
 * ledger replica catches up much sooner, and would otherwise make the disk look like a complete copy. Confined to the
 * archive's event loop, except for the writes of the marker.
 */
public final class ArchiveRefill {
    private static final String MARKER_FILE_NAME = "archive-refilling";
    private static final long RETRY_DELAY_MS = 200;
    private static final long PEER_TIMEOUT_MS = 1_000;
    private static final long CATCH_UP_TIMEOUT_MS = 5_000;

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final Rpc<HistoryRequest, HistoryResponse> rpc;

    /** A peer's positions still count while the transfer from it delays its answers. */
    private final Map<NodeId, HistoryResponse> lastResponseByPeer = new LinkedHashMap<>();

    private final AtomicInteger rejoinCount = new AtomicInteger();
    private volatile boolean isRefilling;
    private boolean isPolling;

    ArchiveRefill(NodeContext context, ArchiveStorage storage, Rpc<HistoryRequest, HistoryResponse> rpc) {
        this.context = context;
        this.storage = storage;
        this.rpc = rpc;
        this.isRefilling = hasMarker(context.disk());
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

    /** Call it on the replica's event loop, before the replica handles its first message. */
    void start(Replica<?> replica) {
        replica.addRejoinListener(() -> {
            IoTask.runOrHalt(context.loop(), this::writeMarker);
            context.loop().execute(() -> pollPeers(replica));
        });
        context.loop().execute(() -> pollPeers(replica));
    }

    private synchronized void writeMarker() throws IOException {
        rejoinCount.incrementAndGet();
        isRefilling = true;
        DiskFiles.replaceFile(context.disk(), MARKER_FILE_NAME, MARKER_FILE_NAME + ".tmp", _ -> {});
    }

    /** Has no effect if the replica has begun another rejoin meanwhile. */
    private synchronized void completeRefill(int expectedRejoinCount) throws IOException {
        if (rejoinCount.get() == expectedRejoinCount) {
            deleteMarker(context.disk());
            isRefilling = false;
        }
    }

    private void pollPeers(Replica<?> replica) {
        if (!isRefilling) {
            lastResponseByPeer.clear();
        } else if (!isPolling) {
            isPolling = true;
            Runnable scheduleNextPoll = () -> context.loop().schedule(RETRY_DELAY_MS, () -> {
                isPolling = false;
                pollPeers(replica);
            });
            Futures.runAfter(context.loop(), finishRefill(replica), _ -> scheduleNextPoll.run(), scheduleNextPoll);
        }
    }

    /**
     * Fails unless this node reaches the positions of a complete peer, or of both peers, in time. It also fails without a
     * quorum, because the peers may then be the empty replacements of the nodes that had the history.
     */
    private CompletableFuture<?> finishRefill(Replica<?> replica) {
        int expectedRejoinCount = rejoinCount.get();
        boolean wasReplicaReady = replica.isReady();
        HistoryRequest request =
                HistoryRequest.newBuilder().setGetPositions(true).build();
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                        .filter(node -> !node.equals(context.id()))
                        .map(peer -> rpc.call(peer, request, PEER_TIMEOUT_MS)
                                .thenAccept(response -> lastResponseByPeer.put(peer, response))
                                .handle((_, _) -> peer)))
                .thenCompose(peers -> {
                    Collection<HistoryResponse> responses = lastResponseByPeer.values();
                    if (!wasReplicaReady || !replica.hasQuorum()) {
                        throw new UnavailableException("the ledger replica is not ready");
                    }
                    if (responses.size() < peers.size()
                            && responses.stream().allMatch(HistoryResponse::getIsRefilling)) {
                        throw new UnavailableException("no peer with a complete archive answers");
                    }
                    return Futures.awaitAll(responses.stream()
                            .map(HistoryResponse::getPositions)
                            .flatMap(this::awaitPositions));
                })
                .thenCompose(_ -> context.loop().runInBackground(() -> {
                    completeRefill(expectedRejoinCount);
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
