package com.valmere.escrow.hub.archive.transfer;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.Chunk;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt to fetch the block that follows a position, from one node. Confined to the event loop. */
final class BlockTransfer {
    /** 44 ms of a 3 Mbit/s link: the granularity at which a store's link is paced, and an upload resumes. */
    private static final int STORE_CHUNK_SIZE_BYTES = 16 << 10;
    /** A checksum of this many bytes takes microseconds: less than a hand-off to a background thread. */
    private static final int MAX_INLINE_VERIFY_SIZE_BYTES = 16 << 10;

    private final EventLoop loop;
    private final FetchWindow window;
    private final NodeId source;
    private final int store;
    private final long afterPosition;
    private final int chunkSizeBytes;
    private final CompletableFuture<Long> lastPosition = new CompletableFuture<>();
    private final CompletableFuture<Block> block = new CompletableFuture<>();
    private final List<CompletableFuture<Chunk>> requests = new ArrayList<>();
    private @Nullable ByteString[] chunks = new ByteString[0];
    private int checksum;

    BlockTransfer(EventLoop loop, FetchWindow window, NodeId source, int store, long afterPosition) {
        this.loop = loop;
        this.window = window;
        this.source = source;
        this.store = store;
        this.afterPosition = afterPosition;
        // A hub sends whole blocks, so that it verifies what it reads from its disk, and keeps no state.
        this.chunkSizeBytes = source.role() == NodeId.Role.STORE ? STORE_CHUNK_SIZE_BYTES : Block.MAX_SIZE_BYTES;
        block.whenComplete((_, _) -> requests.forEach(request -> request.cancel(false)));
    }

    NodeId getSource() {
        return source;
    }

    /** Completes with the first chunk, when the block's end is known. */
    CompletableFuture<Long> getLastPosition() {
        return lastPosition;
    }

    /** Completes with the verified block. Cancelling it ends the transfer. */
    CompletableFuture<Block> getBlock() {
        return block;
    }

    /** Reuses the chunks that {@code failed} received, if the source turns out to send the same block. */
    void resumeFrom(BlockTransfer failed) {
        chunks = failed.chunks.clone();
        checksum = failed.checksum;
    }

    void start(long expectedSizeBytes) {
        if (block.isDone()) {
            return;
        }
        trackRequest(window.fetchFirstChunk(createFetch(0), (int) Math.min(expectedSizeBytes, chunkSizeBytes)))
                .thenCompose(this::fetchRemainingChunks)
                .thenCompose(_ -> verifyBlock())
                .whenComplete(this::finish);
    }

    private void finish(@Nullable Block verified, @Nullable Throwable failure) {
        if (failure == null) {
            block.complete(verified);
        } else {
            block.completeExceptionally(failure);
        }
    }

    private Fetch createFetch(int index) {
        return Fetch.newBuilder()
                .setStore(store)
                .setAfterPosition(afterPosition)
                .setOffset(index * chunkSizeBytes)
                .setMaxSizeBytes(chunkSizeBytes)
                .build();
    }

    private CompletableFuture<Chunk> trackRequest(CompletableFuture<Chunk> request) {
        requests.add(request);
        return request;
    }

    private CompletableFuture<Void> fetchRemainingChunks(Chunk first) {
        int sizeBytes = first.getBlockSizeBytes();
        if (sizeBytes <= 0 || sizeBytes > Block.MAX_SIZE_BYTES || first.getLastPosition() <= afterPosition) {
            throw new UnavailableException(source + " sent an invalid first chunk after position " + afterPosition);
        }
        int chunkCount = Math.ceilDiv(sizeBytes, chunkSizeBytes);
        if (first.getBlockChecksum() != checksum || chunkCount != chunks.length) {
            chunks = new ByteString[chunkCount];
            checksum = first.getBlockChecksum();
        }
        if (first.getData().size() >= Math.min(sizeBytes, chunkSizeBytes)) {
            storeChunk(0, first);
        }
        lastPosition.complete(first.getLastPosition());
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int i = 0; i < chunkCount; i++) {
            int index = i;
            if (chunks[index] == null) {
                results.add(trackRequest(window.fetchChunk(createFetch(index), chunkSizeBytes))
                        .thenAccept(chunk -> storeChunk(index, chunk)));
                results.getLast().exceptionally(failure -> {
                    block.completeExceptionally(failure);
                    return null;
                });
            }
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    }

    private void storeChunk(int index, Chunk chunk) {
        if (chunk.getBlockChecksum() != checksum || chunk.getData().size() > chunkSizeBytes) {
            throw new UnavailableException(source + " now sends another block after position " + afterPosition);
        }
        chunks[index] = chunk.getData();
    }

    private CompletableFuture<Block> verifyBlock() {
        ByteString bytes = ByteString.copyFrom(
                Arrays.stream(chunks).map(Objects::requireNonNull).toList());
        // If the verification fails, no chunk may be reused.
        chunks = new ByteString[0];
        long expectedLastPosition = lastPosition.resultNow();
        if (bytes.size() > MAX_INLINE_VERIFY_SIZE_BYTES) {
            return loop.runInBackground(() -> parseBlock(bytes, expectedLastPosition));
        }
        try {
            return CompletableFuture.completedFuture(parseBlock(bytes, expectedLastPosition));
        } catch (MalformedBlockException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Block parseBlock(ByteString bytes, long expectedLastPosition) throws MalformedBlockException {
        Block parsed = Block.parse(bytes);
        if (parsed.getStore() != store
                || parsed.getAfterPosition() != afterPosition
                || parsed.getLastPosition() != expectedLastPosition) {
            throw new MalformedBlockException(source + " sent " + parsed + " after position " + afterPosition);
        }
        return parsed;
    }
}
