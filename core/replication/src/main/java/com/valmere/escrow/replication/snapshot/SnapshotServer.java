package com.valmere.escrow.replication.snapshot;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.io.Failures;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.wire.SnapshotRequest;
import com.valmere.escrow.replication.wire.SnapshotResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Serves snapshots to peers, whether or not this node leads. A transfer keeps its files open, so it finishes however
 * many newer snapshots are taken. Confined to the event loop; blocks are read in the background.
 */
public final class SnapshotServer {
    static final long IDLE_TIMEOUT_MS = 30_000;

    /** The replica whose snapshots are served. */
    public interface Owner {
        /** Takes a snapshot soon, if the state machine has reached {@code minIndex}. */
        void requestSnapshot(long minIndex);

        /** Keeps the entries after {@code index} for {@code peer}, for a bounded time. */
        void retainLog(NodeId peer, long index);

        void reportCorruption(CorruptStateException cause);
    }

    private static final class Transfer {
        final OpenSnapshot snapshot;
        boolean hasRecentRequest;

        Transfer(OpenSnapshot snapshot) {
            this.snapshot = snapshot;
        }
    }

    private final EventLoop loop;
    private final SnapshotStore store;
    private final Owner owner;
    private final Map<NodeId, Transfer> transfers = new LinkedHashMap<>();

    public SnapshotServer(EventLoop loop, SnapshotStore store, Owner owner) {
        this.loop = loop;
        this.store = store;
        this.owner = owner;
    }

    public CompletableFuture<SnapshotResponse> handleRequest(NodeId peer, SnapshotRequest request) {
        if (request.hasMinIndex()) {
            IoTask.runOrHalt(loop, () -> openTransfer(peer, Math.max(1, request.getMinIndex())));
        }
        Transfer transfer = transfers.get(peer);
        if (transfer == null) {
            return CompletableFuture.failedFuture(new UnavailableException("no snapshot is ready"));
        }
        transfer.hasRecentRequest = true;
        owner.retainLog(peer, transfer.snapshot.getManifest().getIndex());
        return request.hasBlock()
                ? readBlock(peer, transfer, request.getBlock())
                : CompletableFuture.completedFuture(SnapshotResponse.newBuilder()
                        .setManifest(transfer.snapshot.getManifest())
                        .build());
    }

    /** Stops serving snapshots that belong to an abandoned history. */
    public void closeTransfers() {
        new LinkedHashMap<>(transfers).forEach(this::closeTransfer);
    }

    /** Keeps an open transfer if it is recent enough, so that the peer resumes where it stopped. */
    private void openTransfer(NodeId peer, long minIndex) throws IOException {
        Transfer existing = transfers.get(peer);
        if (existing != null) {
            if (existing.snapshot.getManifest().getIndex() >= minIndex) {
                return;
            }
            closeTransfer(peer, existing);
        }
        if (store.getManifest().getIndex() < minIndex) {
            owner.requestSnapshot(minIndex);
            return;
        }
        Transfer transfer = new Transfer(store.openSnapshot());
        transfers.put(peer, transfer);
        closeWhenIdle(peer, transfer);
    }

    private CompletableFuture<SnapshotResponse> readBlock(NodeId peer, Transfer transfer, SnapshotRequest.Block block) {
        OpenSnapshot snapshot = transfer.snapshot;
        if (!block.getImageName().equals(snapshot.getManifest().getImage().getName())) {
            return CompletableFuture.failedFuture(new UnavailableException(block.getImageName() + " is not open"));
        }
        return loop.runInBackground(() -> SnapshotResponse.newBuilder()
                        .setBlock(UnsafeByteOperations.unsafeWrap(
                                snapshot.readBlock(block.getFileIndex(), block.getBlockIndex())))
                        .build())
                .whenComplete((_, failure) -> {
                    CorruptStateException corruption = Failures.findCause(failure, CorruptStateException.class);
                    if (corruption != null && closeTransfer(peer, transfer)) {
                        owner.reportCorruption(corruption);
                    }
                });
    }

    private void closeWhenIdle(NodeId peer, Transfer transfer) {
        transfer.hasRecentRequest = false;
        loop.schedule(IDLE_TIMEOUT_MS, () -> {
            if (transfer.hasRecentRequest) {
                closeWhenIdle(peer, transfer);
            } else {
                closeTransfer(peer, transfer);
            }
        });
    }

    /** Returns whether the transfer was open. The last handle of a large deleted file is slow to close. */
    private boolean closeTransfer(NodeId peer, Transfer transfer) {
        boolean wasOpen = transfers.remove(peer, transfer);
        if (wasOpen) {
            loop.runInBackground(() -> {
                transfer.snapshot.close();
                return transfer;
            });
        }
        return wasOpen;
    }
}
