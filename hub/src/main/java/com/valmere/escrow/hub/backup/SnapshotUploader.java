package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.BackupSnapshot;
import com.valmere.escrow.hub.wire.ChunkList;
import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.snapshot.SnapshotChunks;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads a leader's snapshots, one at a time, and applies the {@link Retention}. Confined to the event loop. */
final class SnapshotUploader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotUploader.class);
    private static final long INTERVAL_MS = Duration.ofMinutes(15).toMillis();
    private static final long RETRY_DELAY_MS = 10_000;
    private static final long RETENTION_INTERVAL_MS = Duration.ofHours(1).toMillis();

    /** Unchanged chunks are shared within such a period only, so a damaged chunk does not stay in every snapshot. */
    private static final long CHUNK_SHARING_PERIOD_MS = Duration.ofDays(1).toMillis();

    private final NodeContext context;
    private final RepositoryConnector connector;
    private final CommittedLog log;
    private final Consumer<CorruptStateException> corruptionListener;
    private final long startTimeMs;
    private @Nullable StoredSnapshot lastSnapshot;
    private boolean isRequested;
    private boolean isRunning;
    private boolean isDeleting;
    private long retryTimeMs = Long.MIN_VALUE;
    private long retentionTimeMs = Long.MIN_VALUE;

    SnapshotUploader(NodeContext context, RepositoryConnector connector, Replica<?> replica) {
        this.context = context;
        this.connector = connector;
        this.log = replica.getCommittedLog();
        this.corruptionListener = replica::reportCorruption;
        this.startTimeMs = context.loop().getWallTimeMs();
    }

    /** Continues after the repository's last snapshot, unless that is of another branch. */
    void resumeAfter(@Nullable StoredSnapshot snapshot) {
        boolean isOwnBranch = snapshot != null
                && snapshot.name().index() <= log.getCommitIndex()
                && StoredSegment.isSameRange(log.findRange(snapshot.name().index()), snapshot.findLastRange());
        lastSnapshot = isOwnBranch ? snapshot : null;
    }

    /** Returns the time since the last upload, or since this node began to lead if there was none. */
    long getAgeMs() {
        return context.loop().getWallTimeMs()
                - (lastSnapshot == null ? startTimeMs : lastSnapshot.content().getCreatedAtMs());
    }

    /** Returns the sequence of the first segment that a restore from the last snapshot reads. */
    long getFirstNeededSequence() {
        return lastSnapshot == null ? 1 : Math.max(1, lastSnapshot.name().sequence() - 1);
    }

    void requestUpload() {
        isRequested = true;
    }

    /** Starts an upload if one is due. The repository's log ends with {@code lastSegment}. */
    void uploadIfDue(ShardObjects shard, StoredSegment lastSegment) {
        long lastIndex = lastSnapshot == null ? 0 : lastSnapshot.name().index();
        boolean isDue =
                isRequested || Math.abs(getAgeMs()) >= INTERVAL_MS || (lastIndex == 0 && log.getSnapshotIndex() > 0);
        if (!isDue
                || isRunning
                || lastSegment.getLastIndex() <= lastIndex
                || context.loop().getMonotonicTimeMs() < retryTimeMs) {
            return;
        }
        isRunning = true;
        log.takeSnapshot()
                .thenCompose(_ -> upload(shard, lastSegment.sequence() + 1))
                .thenRun(() -> deleteExpiredObjects(shard, lastSegment.sequence()))
                .whenComplete((_, failure) -> {
                    isRunning = false;
                    if (failure != null) {
                        retryTimeMs = context.loop().getMonotonicTimeMs() + RETRY_DELAY_MS;
                        LOGGER.warn("{} cannot back up a snapshot: {}", context.id(), Futures.describeFailure(failure));
                    }
                });
    }

    /** Uploads the durable snapshot, and returns its index. {@code sequence} is that of the next segment. */
    CompletableFuture<Long> upload(ShardObjects shard, long sequence) {
        if (log.getSnapshotIndex() == 0) {
            return CompletableFuture.failedFuture(new BackupUnavailableException("the node has no snapshot"));
        }
        SnapshotReader reader = log.openSnapshot();
        long nowMs = context.loop().getWallTimeMs();
        StoredSnapshot previous = lastSnapshot != null
                        && lastSnapshot.content().getCreatedAtMs() / CHUNK_SHARING_PERIOD_MS
                                == nowMs / CHUNK_SHARING_PERIOD_MS
                ? lastSnapshot
                : null;
        return connector
                .runTask(context.loop(), () -> writeSnapshot(shard, reader, previous, sequence, nowMs))
                .whenComplete((_, failure) -> {
                    context.loop().runInBackground(() -> {
                        reader.close();
                        return reader;
                    });
                    if (failure != null && Futures.unwrapFailure(failure) instanceof CorruptStateException corruption) {
                        corruptionListener.accept(corruption);
                    }
                })
                .thenApply(snapshot -> {
                    lastSnapshot = snapshot;
                    isRequested = false;
                    return snapshot.name().index();
                });
    }

    /** The next snapshot does not wait for it, because a busy shard's deletions can take longer than {@link #INTERVAL_MS}. */
    private void deleteExpiredObjects(ShardObjects shard, long lastSequence) {
        long nowMs = context.loop().getWallTimeMs();
        if (nowMs < retentionTimeMs || isDeleting) {
            return;
        }
        retentionTimeMs = nowMs + RETENTION_INTERVAL_MS;
        isDeleting = true;
        connector
                .runTask(context.loop(), () -> {
                    Retention.deleteExpiredObjects(shard, lastSequence, nowMs);
                    return shard;
                })
                .whenComplete((_, failure) -> {
                    isDeleting = false;
                    if (failure != null) {
                        LOGGER.warn(
                                "{} cannot delete expired objects: {}", context.id(), Futures.describeFailure(failure));
                    }
                });
    }

    /** Blocking. The snapshot's object comes last, so it never lists a chunk that is missing. */
    private static StoredSnapshot writeSnapshot(
            ShardObjects shard, SnapshotReader reader, @Nullable StoredSnapshot previous, long sequence, long nowMs)
            throws IOException {
        SnapshotManifest manifest = reader.getManifest();
        BackupSnapshot.Builder content =
                BackupSnapshot.newBuilder().setCreatedAtMs(nowMs).setManifest(manifest.toByteString());
        List<SnapshotFile> files = SnapshotChunks.listFiles(manifest);
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            ChunkList.Builder chunks = content.addFilesBuilder();
            for (int chunkIndex = 0; chunkIndex < SnapshotChunks.countChunks(files.get(fileIndex)); chunkIndex++) {
                String key = previous == null ? null : findUnchangedChunk(previous, files.get(fileIndex), chunkIndex);
                if (key == null) {
                    key = shard.getChunkKey(manifest, fileIndex, chunkIndex);
                    shard.objects().createObject(key, reader.readChunk(fileIndex, chunkIndex));
                }
                chunks.addKeys(key);
            }
        }
        return shard.createSnapshot(manifest, sequence, content.build());
    }

    private static @Nullable String findUnchangedChunk(StoredSnapshot previous, SnapshotFile file, int chunkIndex) {
        List<SnapshotFile> previousFiles = SnapshotChunks.listFiles(previous.manifest());
        for (int fileIndex = 0; fileIndex < previousFiles.size(); fileIndex++) {
            if (SnapshotChunks.isChunkUnchanged(previousFiles.get(fileIndex), file, chunkIndex)) {
                return previous.content().getFiles(fileIndex).getKeys(chunkIndex);
            }
        }
        return null;
    }
}
