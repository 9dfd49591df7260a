package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.LogSegment;
import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.wire.LogSlice;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends the log of a repository that its shard no longer uses, so that no restore takes it for complete. Every replica tries until
 * one succeeds, because the leader may fail, and the repository may be down. Confined to the event loop.
 */
final class LogTerminator {
    private static final long RETRY_DELAY_MS = 2_000;

    private record LogEnd(ShardObjects shard, @Nullable StoredSegment lastSegment) {}

    private final NodeContext context;
    private final BackupSettings settings;
    private final Ledger ledger;
    private final CommittedLog log;
    private BackupConfiguration observedConfiguration;

    LogTerminator(NodeContext context, BackupSettings settings, Ledger ledger, CommittedLog log) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.log = log;
        this.observedConfiguration = ledger.getBackupConfiguration();
    }

    /** Starts to end the last repository's log if the configuration has changed. */
    void checkConfiguration() {
        BackupConfiguration previous = observedConfiguration;
        observedConfiguration = ledger.getBackupConfiguration();
        if (previous.getRepositoryId() != 0 && !previous.equals(observedConfiguration)) {
            endLog(previous);
        }
    }

    private void endLog(BackupConfiguration previous) {
        if (isInUse(previous)) {
            return;
        }
        Runnable retry = () -> context.loop().schedule(RETRY_DELAY_MS, () -> endLog(previous));
        BackupConfiguration current = ledger.getBackupConfiguration();
        String probeKey = "probes/" + Long.toHexString(context.random().nextLong());
        Futures.runAfter(
                context.loop(),
                settings.connector()
                        .runTask(context.loop(), () -> readEnd(previous, current, probeKey))
                        .thenCompose(end -> current.equals(ledger.getBackupConfiguration())
                                ? appendMarker(previous, end)
                                : CompletableFuture.completedFuture(false)),
                isDone -> {
                    if (!isDone) {
                        retry.run();
                    }
                },
                retry);
    }

    /** The result has no last segment if {@code current} continues the log. Blocking. */
    private LogEnd readEnd(BackupConfiguration previous, BackupConfiguration current, String probeKey)
            throws IOException {
        ShardObjects shard = new ShardObjects(
                settings.openRepository(previous, context.shardCount(), 0),
                context.id().group());
        return new LogEnd(
                shard,
                isSameStorage(shard.objects(), current, probeKey)
                        ? null
                        : shard.findLastSegment(shard.listSnapshots()));
    }

    /** Distinguishes another URL of {@code previous} from a copy of it, which has the same id. Blocking. */
    private boolean isSameStorage(VerifiedRepository previous, BackupConfiguration current, String probeKey)
            throws IOException {
        if (current.getRepositoryId() != previous.repositoryId()) {
            return false;
        }
        BackupRepository repository =
                settings.openRepository(current, context.shardCount(), 0).repository();
        previous.createObject(probeKey, new byte[1]);
        try {
            return repository.read(probeKey) != null;
        } finally {
            previous.repository().delete(probeKey);
        }
    }

    /** Completes with false after a conflict. A log with an entry that this node lacks is another's to end. */
    private CompletableFuture<Boolean> appendMarker(BackupConfiguration previous, LogEnd end) {
        StoredSegment last = end.lastSegment();
        if (last == null
                || last.isEnd()
                || isInUse(previous)
                || !new ShardLineage(log, ledger).continuesSegment(last)) {
            return CompletableFuture.completedFuture(true);
        }
        LogSlice emptySlice = LogSlice.newBuilder()
                .setPreviousIndex(last.getLastIndex())
                .addLineage(last.getLastRange())
                .build();
        long commitIndex = log.getCommitIndex();
        LogSlice continuation = LogSlice.newBuilder()
                .setPreviousIndex(commitIndex)
                .addLineage(Objects.requireNonNull(log.findRange(commitIndex)))
                .build();
        String url = findUrl(ledger.getBackupConfiguration());
        LogSegment.Builder metadata = LogSegment.newBuilder()
                .setCreatedAtMs(context.loop().getWallTimeMs())
                .setEndReason(url == null ? "the backup was disabled" : "the backup moved to " + url)
                .putAllHistoryPositions(last.metadata().getHistoryPositionsMap());
        if (url != null) {
            metadata.setSuccessor(ledger.getBackupConfiguration());
        }
        StoredSegment marker = new StoredSegment(last.sequence() + 1, metadata.build(), emptySlice, continuation);
        return settings.connector().runTask(context.loop(), () -> end.shard().createSegment(marker));
    }

    private boolean isInUse(BackupConfiguration previous) {
        return Objects.equals(findUrl(previous), findUrl(ledger.getBackupConfiguration()));
    }

    private @Nullable String findUrl(BackupConfiguration configuration) {
        BackupLocation location = settings.findLocation(configuration);
        return location == null || configuration.getMode() == BackupConfiguration.Mode.MODE_DISABLED
                ? null
                : location.url();
    }
}
