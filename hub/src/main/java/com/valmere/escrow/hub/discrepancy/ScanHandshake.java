package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.Reversals;
import com.valmere.escrow.hub.wire.ScanCursor;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds where a {@link ReversalScanner} resumes: at the lowest cursors of its hub's finders. A finder whose cursor is not
 * in this node's archive, as after a refill or a restore, may hold reversals of a lost history, and must start over.
 * Confined to the event loop.
 */
record ScanHandshake(NodeContext context, ArchiveStorage storage, HistoryClient client) {
    static final long CALL_TIMEOUT_MS = 5_000;

    /** One incarnation of the finder of {@code shard}, and its cursors of this node's stores at the handshake. */
    record Finder(int shard, long incarnation, Map<Integer, ScanCursor> cursorByStore) {
        ScanCursor getCursor(int store) {
            return cursorByStore.getOrDefault(
                    store, ScanCursor.newBuilder().setStore(store).build());
        }
    }

    /** Returns the finders in shard order, with verified cursors. */
    CompletableFuture<List<Finder>> connectFinders() {
        TaskQueue verifications = new TaskQueue(1);
        HistoryRequest request = HistoryRequest.newBuilder()
                .setAddReversals(
                        Reversals.newBuilder().setRequestingShard(context.id().group()))
                .build();
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> client.callThisHub(shard, request, CALL_TIMEOUT_MS)
                        .thenCompose(response -> verifications.submit(() -> verifyFinder(shard, response)))));
    }

    /** Returns the recorded time of the last operation of {@code extent} through {@code position}, or 0. Blocking. */
    long readLastTimeMs(Extent extent, BlockHeader header, long position) throws IOException {
        if (header.getLastPosition() <= position) {
            return header.getLastTimeMs();
        }
        long[] timeMs = {0};
        new BlockDecoder(storage.readBlock(extent), extent.afterPosition(), position)
                .forEachRemaining(recorded -> timeMs[0] = recorded.recordedAtMs());
        return timeMs[0];
    }

    private CompletableFuture<Finder> verifyFinder(int shard, HistoryResponse response) {
        Map<Integer, ScanCursor> cursorByStore = new HashMap<>();
        Map<ScanCursor, List<Extent>> historyByCursor = new LinkedHashMap<>();
        for (ScanCursor cursor : response.getScanCursors().getCursorsList()) {
            cursorByStore.put(cursor.getStore(), cursor);
            historyByCursor.put(cursor, storage.getExtents(cursor.getStore(), 0, cursor.getPosition()));
        }
        return context.loop()
                .runInBackground(() -> areArchived(historyByCursor))
                .thenCompose(isValid -> isValid
                        ? CompletableFuture.completedFuture(new Finder(shard, response.getIncarnation(), cursorByStore))
                        : resetFinder(shard, response.getIncarnation()));
    }

    /** Returns the discarded incarnation, so that the next batch is ignored and causes another handshake. */
    private CompletableFuture<Finder> resetFinder(int shard, long incarnation) {
        HistoryRequest request =
                HistoryRequest.newBuilder().setDiscardIncarnation(incarnation).build();
        return client.callThisHub(shard, request, CALL_TIMEOUT_MS)
                .thenApply(_ -> new Finder(shard, incarnation, Map.of()));
    }

    private boolean areArchived(Map<ScanCursor, List<Extent>> historyByCursor) throws IOException {
        try {
            for (Map.Entry<ScanCursor, List<Extent>> entry : historyByCursor.entrySet()) {
                if (!isArchived(entry.getKey(), entry.getValue())) {
                    return false;
                }
            }
            return true;
        } catch (MalformedBlockException _) {
            // The block's checksums are valid, so no repair will replace it, and every retry would fail.
            return false;
        }
    }

    private boolean isArchived(ScanCursor cursor, List<Extent> history) throws IOException {
        if (history.isEmpty() || history.getLast().lastPosition() < cursor.getPosition()) {
            return cursor.getPosition() == 0;
        }
        long timeMs = 0;
        for (int index = history.size() - 1; index >= 0 && timeMs == 0; index--) {
            Extent extent = history.get(index);
            timeMs = readLastTimeMs(extent, storage.readHeader(extent), cursor.getPosition());
        }
        return timeMs == cursor.getLastTimeMs();
    }
}
