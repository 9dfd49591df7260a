package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits one shard's directives in order, a batch at a time. Whatever it drops, the shard sends again. */
final class DirectiveFeed {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectiveFeed.class);

    /** A larger size is bulk work, which is served round-robin with that of the other shards. */
    private static final int MAX_SMALL_SIZE_BYTES = 2 << 10;

    /** About 1,500 keys, which delay a sale by less than a millisecond. */
    private static final int BULK_BATCH_SIZE_BYTES = 6 << 10;

    private static final int URGENT_BATCH_SIZE_BYTES = 128 << 10;
    private static final int MAX_QUEUE_SIZE_BYTES = 4 << 20;

    /** The rest of the link to one shard. */
    interface Listener {
        /** Returns whether a sale waits for a directive, which may be the last in the queue. */
        boolean hasWaitingSale();

        /** Runs after each batch is submitted, so that its own commands share the batch's commit. */
        void onBatchSubmitted(List<Directive> batch);

        /** Runs after each batch is applied, and before the next one is submitted. */
        void onBatchApplied(List<Directive> batch, Result.Applied result);
    }

    private final int store;
    private final int shard;
    private final StoreState state;
    private final Session session;
    private final Committer committer;
    private final TaskQueue bulkBatches;
    private final Listener listener;
    private final ArrayDeque<Directive> queue = new ArrayDeque<>();
    private Directive pendingBlock = Directive.getDefaultInstance();
    private long queueSizeBytes;
    private long epoch;
    private long lastNumber;
    /** That of the reply with the oldest directive in the queue, or of an earlier reply. */
    private long mergedPosition;

    private boolean isBlockDue;
    private boolean isCommitting;

    /** @param bulkBatches shared by the feeds of all shards */
    DirectiveFeed(
            int store, int shard, StoreState state, Committer committer, TaskQueue bulkBatches, Listener listener) {
        this.store = store;
        this.shard = shard;
        this.state = state;
        this.session = state.getSession(shard);
        this.committer = committer;
        this.bulkBatches = bulkBatches;
        this.listener = listener;
    }

    static boolean lowersExclusiveParts(Directive directive) {
        return directive.hasRecall() || directive.hasDemotion();
    }

    /** Takes a reply of any epoch. A change of mode that is submitted afterwards follows the blocks. */
    void commitBalanceBlocks(Reply reply, StoreState state) {
        if (reply.getPendingBalanceBlocksCount() == 0 || !state.supports(FormatFeature.EARLY_BALANCE_BLOCKS)) {
            return;
        }
        List<Long> keys = reply.getPendingBalanceBlocksList().stream()
                .filter(key -> !state.getBlockedBalances().isBlocked(key))
                .toList();
        if (!keys.isEmpty()) {
            committer.submitCommand(StoreCommand.newBuilder()
                    .setBlockBalances(KeyList.newBuilder().addAllKeys(keys)));
        }
    }

    /** Takes the directives of a reply in the session's current epoch. */
    void addDirectives(Reply reply) {
        if (epoch != reply.getEpoch()) {
            epoch = reply.getEpoch();
            clearQueue();
        }
        if (queue.isEmpty()) {
            mergedPosition = reply.getMergedPosition();
        }
        for (Directive directive : reply.getDirectivesList()) {
            if (directive.getNumber() == lastNumber + 1 && queueSizeBytes < MAX_QUEUE_SIZE_BYTES) {
                queue.addLast(directive);
                queueSizeBytes += directive.getSerializedSize();
                lastNumber++;
            }
        }
        if (reply.getPendingBlock().getNumber() > Math.max(pendingBlock.getNumber(), session.getAppliedDirective())) {
            pendingBlock = reply.getPendingBlock();
            isBlockDue = true;
        }
        commitNextBatch();
    }

    private void commitNextBatch() {
        if (isCommitting || (queue.isEmpty() && !isBlockDue)) {
            return;
        }
        isCommitting = true;
        if (listener.hasWaitingSale()) {
            commitBatch(URGENT_BATCH_SIZE_BYTES);
        } else if (queueSizeBytes > MAX_SMALL_SIZE_BYTES || queue.stream().anyMatch(Directive::hasSegment)) {
            bulkBatches.submit(() -> commitBatch(BULK_BATCH_SIZE_BYTES));
        } else {
            commitBatch(BULK_BATCH_SIZE_BYTES);
        }
    }

    private CompletableFuture<?> commitBatch(int maxSizeBytes) {
        DirectiveBatch batch = takeBatch(maxSizeBytes);
        CompletableFuture<?> commit = committer
                .submitCommand(StoreCommand.newBuilder().setDirectives(batch))
                .whenComplete((result, _) -> {
                    isCommitting = false;
                    boolean isUnfenced = session.isLive() && session.getEpoch() == batch.getEpoch();
                    if (result instanceof Result.Applied applied && isUnfenced && !committer.isStopped()) {
                        listener.onBatchApplied(batch.getDirectivesList(), applied);
                        commitNextBatch();
                    } else {
                        clearQueue();
                    }
                });
        if (!commit.isDone()) {
            listener.onBatchSubmitted(batch.getDirectivesList());
        }
        return commit;
    }

    /** Ends the batch where exclusive parts fall after a rise, so that the waiting sales are retried in between. */
    private DirectiveBatch takeBatch(int maxSizeBytes) {
        DirectiveBatch.Builder batch =
                DirectiveBatch.newBuilder().setShard(shard).setEpoch(epoch).setMergedPosition(mergedPosition);
        if (pendingBlock.getNumber() > session.getAppliedDirective()) {
            batch.setPendingBlock(pendingBlock);
        }
        isBlockDue = false;
        long sizeBytes = 0;
        boolean hasGrant = false;
        try {
            while (!queue.isEmpty()
                    && sizeBytes < maxSizeBytes
                    && !(hasGrant && lowersExclusiveParts(queue.getFirst()))) {
                StockRows rows = queue.getFirst().getStockRows();
                if (state.getImportReplays().needsAdvance(shard, rows)) {
                    batch.setUpcomingRowsPosition(rows.getMergedPosition());
                    break;
                }
                queueSizeBytes -= queue.getFirst().getSerializedSize();
                Directive directive = CatalogSegments.expandDirective(queue.removeFirst(), store);
                batch.addDirectives(directive);
                sizeBytes += directive.getSerializedSize();
                hasGrant |= directive.hasGrant() || directive.hasPromotion();
            }
        } catch (UncheckedIOException e) {
            LOGGER.error("shard {} sent an unreadable catalog segment", shard, e);
            clearQueue();
        }
        return batch.build();
    }

    private void clearQueue() {
        queue.clear();
        queueSizeBytes = 0;
        lastNumber = session.getAppliedDirective();
        pendingBlock = Directive.getDefaultInstance();
        isBlockDue = false;
    }
}
