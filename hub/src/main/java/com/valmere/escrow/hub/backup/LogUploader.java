package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.HistoryPositions;
import com.valmere.escrow.hub.wire.LogSegment;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends one leader's committed entries to the repository, with one request in flight. Confined to the event loop.
 *
 * <p>It first reads the repository's last segment, and does so again after a conflict or a failure. It continues only a log whose
 * last entry it has committed. Each sequence can be created once, so a repository holds one branch whatever the leaders believe.
 */
final class LogUploader {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogUploader.class);

    /** Bounds the time for which the event loop reads the log. */
    private static final int MAX_SEGMENT_SIZE_BYTES = 4 << 20;

    /** How long a repository that has lost objects can go unnoticed. */
    private static final long CHECK_INTERVAL_MS = 10_000;

    private static final long MAX_CHECK_AGE_MS = Duration.ofHours(1).toMillis();

    /** How long reads wait for the fence. They must not depend on the repository, and time out after 1.5 s. */
    static final long FENCE_TIMEOUT_MS = 1_000;

    interface Listener {
        /** The repository's log, which ends at {@code lastIndex}, is a prefix of this node's. */
        void handleOpenedLog(long repositoryId, long lastIndex);

        void handleUpload(StoredSegment segment, boolean followsSnapshot);

        /** The repository's log has an entry that this node lacks. */
        void handleFence(StoredSegment lastSegment);
    }

    private record OpenedLog(
            ShardObjects shard,
            @Nullable StoredSegment lastSegment,
            @Nullable StoredSnapshot lastSnapshot) {}

    private final NodeContext context;
    private final BackupSettings settings;
    private final BackupConfiguration configuration;
    private final RepositoryChange change;
    private final long changeIndex;
    private final Supplier<HistoryPositions> historyPositions;
    private final CommittedLog log;
    private final ShardLineage lineage;
    private final SnapshotUploader snapshots;
    private final UploadLatency latency;
    private final Listener listener;
    private final CompletableFuture<Void> fence = new CompletableFuture<>();

    /** Null until the repository's log is known to be a prefix of this node's. */
    private @Nullable ShardObjects shard;

    private @Nullable StoredSegment lastSegment;
    private @Nullable String error;
    private boolean isRunning;
    private boolean isChecking;
    private boolean isFenced;
    private boolean isStopped;
    private boolean isRetryDue = true;
    private long requestedIndex;
    private long nextCheckTimeMs = Long.MIN_VALUE;
    private long checkTimeMs;
    private long checkWallTimeMs;

    /** The last time at which every entry that was committed then is known to be in the repository. */
    private long completeTimeMs;

    LogUploader(
            NodeContext context,
            BackupSettings settings,
            Ledger ledger,
            Replica<?> replica,
            Supplier<HistoryPositions> historyPositions,
            UploadLatency latency,
            Listener listener) {
        this.latency = latency;
        this.context = context;
        this.settings = settings;
        this.configuration = ledger.getBackupConfiguration();
        this.change = ledger.getLastRepositoryChange();
        this.changeIndex = ledger.getLastRepositoryChangeIndex();
        this.historyPositions = historyPositions;
        this.log = replica.getCommittedLog();
        this.lineage = new ShardLineage(log, ledger);
        this.snapshots = new SnapshotUploader(context, settings.connector(), replica);
        this.listener = listener;
        this.completeTimeMs = context.loop().getMonotonicTimeMs();
        log.retainEntriesAfter(log.getBaseIndex());
        context.loop().schedule(FENCE_TIMEOUT_MS, this::endFenceWait);
    }

    BackupConfiguration getConfiguration() {
        return configuration;
    }

    long getBackedUpIndex() {
        return lastSegment == null ? 0 : lastSegment.getLastIndex();
    }

    long getLagMs() {
        return isComplete() ? 0 : context.loop().getMonotonicTimeMs() - completeTimeMs;
    }

    long getSnapshotAgeMs() {
        return snapshots.getAgeMs();
    }

    @Nullable
    String getError() {
        return error;
    }

    /** Returns null until this node may write to the repository. */
    @Nullable
    VerifiedRepository findRepository() {
        return shard == null ? null : shard.objects();
    }

    /** See {@link BackupGate#awaitFence}. */
    CompletableFuture<Void> awaitFence() {
        return fence;
    }

    void stop() {
        isStopped = true;
        context.loop().execute(() -> fence.complete(null));
        log.retainEntriesAfter(Long.MAX_VALUE);
    }

    /** Uploads all committed entries, and repeats a request that has failed. */
    void handleTimer() {
        if (isComplete()) {
            completeTimeMs = context.loop().getMonotonicTimeMs();
        }
        if (shard != null && lastSegment != null && !isStopped) {
            snapshots.uploadIfDue(shard, lastSegment);
            if (context.loop().getMonotonicTimeMs() >= nextCheckTimeMs && !isChecking && !isCheckOverdue()) {
                checkSegments(shard, lastSegment.sequence());
            }
        }
        if (lastSegment != null && getBackedUpIndex() < log.getBaseIndex() && !isRunning) {
            // Compaction has passed the upload, so the remaining entries are of no use without a snapshot.
            log.retainEntriesAfter(Long.MAX_VALUE);
        }
        isRetryDue = true;
        requestUpload(log.getCommitIndex());
    }

    /** Uploads the entries through {@code index} without waiting for the timer. */
    void requestUpload(long index) {
        requestedIndex = Math.max(requestedIndex, index);
        if (isRunning || isStopped) {
            return;
        }
        if (isCheckOverdue()) {
            shard = null;
        }
        if (shard == null) {
            if (isRetryDue) {
                isRetryDue = false;
                openLog();
            }
        } else if (getBackedUpIndex() < Math.min(requestedIndex, log.getCommitIndex())
                || (lastSegment != null && lastSegment.isEnd())) {
            uploadNextSegment(shard);
        }
    }

    private boolean isComplete() {
        return shard != null && getBackedUpIndex() >= log.getCommitIndex();
    }

    /** The retention may free the next sequence of a suspended machine, whose monotonic clock may stand still. */
    private boolean isCheckOverdue() {
        return context.loop().getMonotonicTimeMs() - checkTimeMs >= MAX_CHECK_AGE_MS
                || context.loop().getWallTimeMs() - checkWallTimeMs >= MAX_CHECK_AGE_MS;
    }

    private void recordCheck() {
        checkTimeMs = context.loop().getMonotonicTimeMs();
        checkWallTimeMs = context.loop().getWallTimeMs();
    }

    /** Lists the segments that a restore needs, beside the uploads. A new snapshot makes a missing one unnecessary. */
    private void checkSegments(ShardObjects objects, long lastSequence) {
        long firstSequence = snapshots.getFirstNeededSequence();
        recordCheck();
        nextCheckTimeMs = checkTimeMs + CHECK_INTERVAL_MS;
        isChecking = true;
        runTask(() -> {
                    objects.objects().requireHeader();
                    return objects.listSequences(firstSequence);
                })
                .whenComplete((sequences, failure) -> {
                    isChecking = false;
                    if (failure != null) {
                        handleFailure(failure);
                    } else if (!sequences.contains(lastSequence)
                            || sequences.getLast() > getNextSequence() - (isRunning ? 0 : 1)) {
                        shard = null;
                    } else if (sequences.indexOf(lastSequence) < lastSequence - firstSequence) {
                        LOGGER.error("{} uploads a snapshot, because the repository has lost a segment", context.id());
                        snapshots.requestUpload();
                    }
                });
    }

    private long getNextSequence() {
        return lastSegment == null ? 1 : lastSegment.sequence() + 1;
    }

    private void openLog() {
        long newRepositoryId = context.random().nextLong() | 1;
        runStep(runTask(() -> readLog(newRepositoryId)), opened -> {
            StoredSegment last = opened.lastSegment();
            if (last != null && !lineage.continuesSegment(last)) {
                error = last.isEnd()
                        ? "this node lacks the entries after which " + last.endReason()
                        : "the repository holds entry " + last.getLastIndex() + ", which this node lacks";
                isFenced = true;
                listener.handleFence(last);
                return;
            }
            recordCheck();
            snapshots.resumeAfter(opened.lastSnapshot());
            shard = opened.shard();
            endFenceWait();
            recordProgress(last);
            listener.handleOpenedLog(opened.shard().objects().repositoryId(), getBackedUpIndex());
        });
    }

    /** Blocking. */
    private OpenedLog readLog(long newRepositoryId) throws IOException {
        ShardObjects objects = new ShardObjects(
                settings.openRepository(configuration, context.shardCount(), newRepositoryId),
                context.id().group());
        objects.createChange(change);
        List<StoredSnapshot.Name> names = objects.listSnapshots();
        StoredSegment last = objects.findLastSegment(names);
        try {
            return new OpenedLog(objects, last, names.isEmpty() ? null : objects.readSnapshot(names.getLast()));
        } catch (IOException e) {
            LOGGER.warn("{} replaces the repository's last snapshot: {}", context.id(), e.getMessage());
            return new OpenedLog(objects, last, null);
        }
    }

    private void uploadNextSegment(ShardObjects objects) {
        long sequence = getNextSequence();
        if (lastSegment == null ? log.getSnapshotIndex() == 0 : canReadAfter(getBackedUpIndex())) {
            uploadSegment(objects, sequence, getBackedUpIndex());
            return;
        }
        log.retainEntriesAfter(log.getSnapshotIndex());
        runStep(snapshots.upload(objects, sequence), index -> {
            if (canReadAfter(index)) {
                uploadSegment(objects, sequence, index);
            }
        });
    }

    private boolean canReadAfter(long index) {
        return index >= log.getBaseIndex() && log.findRange(index) != null;
    }

    private void uploadSegment(ShardObjects objects, long sequence, long previousIndex) {
        LogSegment metadata = LogSegment.newBuilder()
                .setCreatedAtMs(context.loop().getWallTimeMs())
                .putAllHistoryPositions(computeRequiredHistory())
                .build();
        StoredSegment segment =
                new StoredSegment(sequence, metadata, log.readSlice(previousIndex, MAX_SEGMENT_SIZE_BYTES));
        long newCompleteTimeMs =
                segment.getLastIndex() == log.getCommitIndex() ? context.loop().getMonotonicTimeMs() : completeTimeMs;
        runStep(latency.measureUpload(runTask(() -> objects.createSegment(segment))), isCreated -> {
            if (!isCreated) {
                shard = null;
                return;
            }
            if (error != null) {
                LOGGER.info("{} backs up its log again, from index {}", context.id(), previousIndex + 1);
                error = null;
            }
            completeTimeMs = newCompleteTimeMs;
            boolean followsSnapshot = previousIndex != getBackedUpIndex();
            recordProgress(segment);
            listener.handleUpload(segment, followsSnapshot);
        });
    }

    /**
     * Returns the history that a restore from the next segment needs: what the repository has had, and what was archived before the
     * shard came to it. The stores may have deleted both.
     */
    private Map<Integer, Long> computeRequiredHistory() {
        HistoryPositions positions = historyPositions.get();
        boolean precedesChange = lastSegment == null || getBackedUpIndex() < changeIndex;
        Map<Integer, Long> required =
                new TreeMap<>(precedesChange ? positions.getArchivedMap() : positions.getBackedUpMap());
        if (lastSegment != null) {
            lastSegment
                    .metadata()
                    .getHistoryPositionsMap()
                    .forEach((store, position) -> required.merge(store, position, Math::max));
        }
        return required;
    }

    private void recordProgress(@Nullable StoredSegment last) {
        lastSegment = last;
        if (isComplete()) {
            error = null;
        }
        log.retainEntriesAfter(getBackedUpIndex());
    }

    private <T> CompletableFuture<T> runTask(Callable<T> task) {
        return settings.connector().runTask(context.loop(), task);
    }

    /** Handles the result in a task of its own, so that a bug halts the node, and then starts the next step. */
    private <T> void runStep(CompletableFuture<T> step, Consumer<T> onSuccess) {
        isRunning = true;
        step.whenComplete((result, failure) -> context.loop().execute(() -> {
            isRunning = false;
            if (isStopped) {
                return;
            }
            try {
                if (failure == null) {
                    onSuccess.accept(result);
                } else {
                    handleFailure(failure);
                }
            } catch (BackupUnavailableException e) {
                handleFailure(e);
            }
            requestUpload(requestedIndex);
        }));
    }

    private void handleFailure(Throwable failure) {
        if (error == null) {
            LOGGER.warn("{} cannot back up its log: {}", context.id(), Futures.describeFailure(failure));
        }
        error = Futures.describeFailure(failure);
        shard = null;
        endFenceWait();
    }

    /** A leader that has failed the fence holds its reads until its shard is superseded, or it is deposed. */
    private void endFenceWait() {
        if (!isFenced) {
            fence.complete(null);
        }
    }
}
