package com.valmere.escrow.hub.archive.backup;

import com.valmere.escrow.hub.archive.backup.HistoryObjects.BlockName;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.BlockSource;
import com.valmere.escrow.hub.archive.storage.BlockSource.PendingBlock;
import com.valmere.escrow.hub.wire.HistoryCompaction;
import com.valmere.escrow.hub.wire.HistoryPack;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces packs, whose small blocks compress badly, with the archive's own files, and pruned history with its pruned
 * blocks. It uploads the new objects, has the next pack record them, and only then deletes the old ones, so the repository
 * is complete at every step. Confined to the event loop.
 */
final class PackCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackCompactor.class);
    private static final long RETRY_DELAY_MS = 60_000;

    private final NodeContext context;
    private final ShardBackup shard;
    private final ArchiveStorage storage;
    private final int packsPerCompaction;

    /** Its objects exist, but no pack may have recorded it yet. */
    private HistoryCompaction uploaded = HistoryCompaction.getDefaultInstance();

    /** The last compaction whose replaced objects this leader has deleted. */
    private HistoryCompaction cleaned = HistoryCompaction.getDefaultInstance();

    /** A pack at or before this sequence is missing. */
    private long requiredSequence;

    /** Counts the calls of {@link #discardUploads}. */
    private int discardCount;

    private boolean isRunning;

    PackCompactor(NodeContext context, ShardBackup shard, ArchiveStorage storage, int packsPerCompaction) {
        this.context = context;
        this.shard = shard;
        this.storage = storage;
        this.packsPerCompaction = packsPerCompaction;
    }

    /** Returns the compaction that the pack after {@code head} records. */
    HistoryCompaction getLatestCompaction(HistoryPack head) {
        // Only the compaction that this one has extended may be replaced: another leader's may have deleted its
        // objects.
        return head.getCompaction().equals(cleaned) && uploaded.getLastSequence() > cleaned.getLastSequence()
                ? uploaded
                : head.getCompaction();
    }

    /** Forgets the objects that no pack has recorded, because the repository may have lost them. */
    void discardUploads() {
        discardCount++;
        uploaded = cleaned;
    }

    /** Makes a compaction due until one covers {@code sequence}. */
    void requireCompaction(long sequence) {
        requiredSequence = sequence;
    }

    /** Starts the step that is due, now that {@code head} is the last pack. */
    void handleHead(HistoryPack head) {
        HistoryCompaction recorded = head.getCompaction();
        if (isRunning || !getLatestCompaction(head).equals(recorded)) {
            return;
        }
        if (!recorded.equals(cleaned)) {
            uploaded = recorded;
            runStep(shard.callRepository(repository -> {
                        new HistoryObjects(repository, head.getShard()).deleteReplacedObjects(recorded);
                        return recorded;
                    })
                    .thenAccept(compaction -> cleaned = compaction));
        } else if (head.getSequence() - recorded.getLastSequence() >= packsPerCompaction
                || (recorded.getLastSequence() < requiredSequence && requiredSequence <= head.getSequence())
                || head.getPositionsMap().keySet().stream().anyMatch(store -> isNewlyPruned(head, store))) {
            int expectedDiscardCount = discardCount;
            runStep(uploadBlocks(head)
                    .thenAccept(compaction -> uploaded = discardCount == expectedDiscardCount ? compaction : uploaded));
        }
    }

    private void runStep(CompletableFuture<Void> step) {
        isRunning = true;
        step.whenComplete((_, failure) -> {
            if (failure != null) {
                LOGGER.warn(
                        "The compaction of the history's backup will be repeated: {}",
                        Futures.describeFailure(failure));
            }
            context.loop().schedule(failure == null ? 0 : RETRY_DELAY_MS, () -> isRunning = false);
        });
    }

    private boolean isNewlyPruned(HistoryPack head, int store) {
        long prunedPosition = storage.getPrunedPosition(store);
        return prunedPosition > head.getCompaction().getPrunedPositionsOrDefault(store, 0)
                && prunedPosition <= head.getPositionsOrThrow(store);
    }

    private CompletableFuture<HistoryCompaction> uploadBlocks(HistoryPack head) {
        HistoryCompaction.Builder next = head.getCompaction().toBuilder()
                .setLastSequence(head.getSequence())
                .putAllPositions(head.getPositionsMap());
        TaskQueue uploads = new TaskQueue(1);
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int store : new TreeSet<>(head.getPositionsMap().keySet())) {
            if (isNewlyPruned(head, store)) {
                long prunedPosition = storage.getPrunedPosition(store);
                next.putPrunedPositions(store, prunedPosition);
                results.add(uploads.submit(() -> uploadRange(store, 0, prunedPosition, prunedPosition)));
            }
            long afterPosition = Math.max(
                    head.getCompaction().getPositionsOrDefault(store, 0), next.getPrunedPositionsOrDefault(store, 0));
            results.add(uploads.submit(() -> uploadRange(store, afterPosition, head.getPositionsOrThrow(store), 0)));
        }
        return Futures.awaitAll(results.stream()).thenApply(_ -> next.build());
    }

    private CompletableFuture<Void> uploadRange(int store, long afterPosition, long lastPosition, long prunedPosition) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        uploadNextBlock(new BlockName(store, afterPosition, lastPosition, prunedPosition), result);
        return result;
    }

    /** Passes {@code result} along, because a chain of one future for each block could overflow the stack. */
    private void uploadNextBlock(BlockName range, CompletableFuture<Void> result) {
        if (range.afterPosition() >= range.lastPosition()) {
            result.complete(null);
            return;
        }
        PendingBlock pending =
                new BlockSource(storage).findBlock(range.store(), range.afterPosition(), range.lastPosition());
        if (pending == null) {
            result.completeExceptionally(new UnavailableException(
                    "this node's history of store " + range.store() + " ends at position " + range.afterPosition()));
            return;
        }
        context.loop()
                .runInBackground(pending::readBlock)
                .thenCompose(block -> shard.callRepository(repository -> {
                    new HistoryObjects(repository, context.id().group()).createBlock(block, range.prunedPosition());
                    return new BlockName(
                            range.store(), block.getLastPosition(), range.lastPosition(), range.prunedPosition());
                }))
                .whenComplete((rest, failure) -> {
                    if (failure == null) {
                        uploadNextBlock(rest, result);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }
}
