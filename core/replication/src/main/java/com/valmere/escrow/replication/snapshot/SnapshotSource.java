package com.valmere.escrow.replication.snapshot;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.SnapshotRequest;
import com.valmere.escrow.replication.wire.SnapshotResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.util.concurrent.CompletableFuture;

/**
 * The client of one peer's {@link SnapshotServer}. Its timeouts and its number of concurrent requests adapt to the link,
 * so that a transfer finishes at any bandwidth. Confined to the event loop.
 */
final class SnapshotSource {
    private static final int MAX_WINDOW_BLOCKS = 16;
    private static final long MIN_TIMEOUT_MS = 5_000;

    /** A manifest request also times out while the peer is down, so this bounds the delay after its restart. */
    private static final long MAX_MANIFEST_TIMEOUT_MS = 40_000;

    /** A block needs this long at 3.5 kbit/s. */
    private static final long MAX_BLOCK_TIMEOUT_MS = 600_000;

    /** A slower response shrinks the window, because the blocks delay every other message of the connection. */
    private static final long MAX_BLOCK_LATENCY_MS = 1_000;

    private static final long KEEPALIVE_INTERVAL_MS = SnapshotServer.IDLE_TIMEOUT_MS / 3;

    /** Names no image, so a server of any release refuses it in a few bytes, but counts it as a use of the transfer. */
    private static final SnapshotRequest KEEPALIVE_REQUEST = SnapshotRequest.newBuilder()
            .setBlock(SnapshotRequest.Block.getDefaultInstance())
            .build();

    private final EventLoop loop;
    private final Rpc<SnapshotRequest, SnapshotResponse> rpc;
    private final NodeId peer;
    private long manifestTimeoutMs = MIN_TIMEOUT_MS;
    private long blockTimeoutMs = MIN_TIMEOUT_MS;
    private int windowBlocks = 1;

    SnapshotSource(EventLoop loop, Rpc<SnapshotRequest, SnapshotResponse> rpc, NodeId peer) {
        this.loop = loop;
        this.rpc = rpc;
        this.peer = peer;
    }

    NodeId getPeer() {
        return peer;
    }

    /** Returns the limit of concurrent calls of {@link #fetchBlock}. */
    int getWindowBlocks() {
        return windowBlocks;
    }

    /** Opens a transfer. */
    CompletableFuture<SnapshotManifest> fetchManifest(long minIndex) {
        long deadlineMs = loop.getMonotonicTimeMs() + manifestTimeoutMs;
        return rpc.call(peer, SnapshotRequest.newBuilder().setMinIndex(minIndex).build(), manifestTimeoutMs)
                .whenComplete((_, _) -> {
                    if (loop.getMonotonicTimeMs() >= deadlineMs) {
                        manifestTimeoutMs = Math.min(2 * manifestTimeoutMs, MAX_MANIFEST_TIMEOUT_MS);
                    }
                })
                .thenApply(SnapshotResponse::getManifest);
    }

    CompletableFuture<ByteString> fetchBlock(SnapshotRequest.Block block) {
        long startTimeMs = loop.getMonotonicTimeMs();
        return rpc.callWithProbes(
                        peer, SnapshotRequest.newBuilder().setBlock(block).build(), KEEPALIVE_REQUEST, blockTimeoutMs)
                .whenComplete((_, _) -> recordBlockLatency(loop.getMonotonicTimeMs() - startTimeMs))
                .thenApply(SnapshotResponse::getBlock);
    }

    /** Keeps the peer's transfer and log until {@code download} completes, also while it needs no block. */
    void keepTransferOpen(CompletableFuture<?> download) {
        loop.schedule(KEEPALIVE_INTERVAL_MS, () -> {
            if (!download.isDone()) {
                rpc.call(peer, KEEPALIVE_REQUEST, MIN_TIMEOUT_MS);
                keepTransferOpen(download);
            }
        });
    }

    private void recordBlockLatency(long latencyMs) {
        blockTimeoutMs = Math.clamp(2 * latencyMs, blockTimeoutMs, MAX_BLOCK_TIMEOUT_MS);
        windowBlocks = latencyMs > MAX_BLOCK_LATENCY_MS
                ? Math.max(windowBlocks / 2, 1)
                : Math.min(windowBlocks + 1, MAX_WINDOW_BLOCKS);
    }
}
