package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Commits one shard's directives in order, a batch at a time. Whatever it drops, the shard sends again. */
final class DirectiveFeed {
    private static final int MAX_BATCH_SIZE_BYTES = 128 << 10;
    private static final int MAX_QUEUE_SIZE_BYTES = 4 << 20;

    private final int shard;
    private final Session session;
    private final Committer committer;
    private final Consumer<List<Directive>> submissionListener;
    private final BiConsumer<List<Directive>, Result.Applied> batchListener;
    private final ArrayDeque<Directive> queue = new ArrayDeque<>();
    private long queueSizeBytes;
    private long epoch;
    private long lastNumber;
    private boolean isCommitting;

    /**
     * @param submissionListener runs after each batch is submitted, so that its own commands share the batch's commit
     * @param batchListener runs after each batch is applied, and before the next one is submitted
     */
    DirectiveFeed(
            int shard,
            Session session,
            Committer committer,
            Consumer<List<Directive>> submissionListener,
            BiConsumer<List<Directive>, Result.Applied> batchListener) {
        this.shard = shard;
        this.session = session;
        this.committer = committer;
        this.submissionListener = submissionListener;
        this.batchListener = batchListener;
    }

    static boolean lowersExclusiveParts(Directive directive) {
        return directive.hasRecall() || directive.hasDemotion();
    }

    /** Takes the directives of a reply in the session's current epoch. */
    void addDirectives(Reply reply) {
        if (epoch != reply.getEpoch()) {
            epoch = reply.getEpoch();
            clearQueue();
        }
        for (Directive directive : reply.getDirectivesList()) {
            if (directive.getNumber() == lastNumber + 1 && queueSizeBytes < MAX_QUEUE_SIZE_BYTES) {
                queue.addLast(directive);
                queueSizeBytes += directive.getSerializedSize();
                lastNumber++;
            }
        }
        commitNextBatch();
    }

    private void commitNextBatch() {
        if (isCommitting || queue.isEmpty()) {
            return;
        }
        DirectiveBatch batch = takeBatch();
        isCommitting = true;
        committer.submitCommand(StoreCommand.newBuilder().setDirectives(batch)).whenComplete((result, _) -> {
            isCommitting = false;
            boolean isUnfenced = session.isLive() && session.getEpoch() == batch.getEpoch();
            if (result instanceof Result.Applied applied && isUnfenced && !committer.isStopped()) {
                batchListener.accept(batch.getDirectivesList(), applied);
                commitNextBatch();
            } else {
                clearQueue();
            }
        });
        if (isCommitting) {
            submissionListener.accept(batch.getDirectivesList());
        }
    }

    /** Ends the batch where exclusive parts fall after a rise, so that the waiting sales are retried in between. */
    private DirectiveBatch takeBatch() {
        DirectiveBatch.Builder batch =
                DirectiveBatch.newBuilder().setShard(shard).setEpoch(epoch);
        long sizeBytes = 0;
        boolean hasGrant = false;
        while (!queue.isEmpty()
                && sizeBytes < MAX_BATCH_SIZE_BYTES
                && !(hasGrant && lowersExclusiveParts(queue.getFirst()))) {
            Directive directive = queue.removeFirst();
            batch.addDirectives(directive);
            sizeBytes += directive.getSerializedSize();
            hasGrant |= directive.hasGrant() || directive.hasPromotion();
        }
        queueSizeBytes -= sizeBytes;
        return batch.build();
    }

    private void clearQueue() {
        queue.clear();
        queueSizeBytes = 0;
        lastNumber = session.getAppliedDirective();
    }
}
