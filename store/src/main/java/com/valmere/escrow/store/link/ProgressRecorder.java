package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.RepositoryChanges;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.UnreflectedSpending;
import com.valmere.escrow.store.wire.Progress;
import com.valmere.escrow.store.wire.StoreCommand;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Commits what the hubs have acknowledged, which lets every replica forget spending and expire segments. It does so
 * rarely, because each command costs three fsyncs and no sale waits for it.
 */
final class ProgressRecorder {
    private static final long SPENDING_INTERVAL_MS = 2_000;
    private static final long POSITION_INTERVAL_MS = 30_000;

    /** An idle store still advances its retention clock. */
    private static final long IDLE_INTERVAL_MS = Duration.ofMinutes(30).toMillis();

    /** Spending is forgotten this long after the leader's allowance table reflects it, when the followers' do too. */
    private static final long ALLOWANCE_LAG_MS = 30_000;

    private final EventLoop loop;
    private final StoreState state;
    private final Committer committer;
    private final Reporter reporter;
    private final ArchiveCursor archive;
    private final IntToLongFunction allowanceIndexOfShard;
    private final RepositoryChange[] repositoryChanges;
    private long[] laggedAllowanceIndexes;
    private long[] sampledAllowanceIndexes;
    private long sampleTimeMs;
    private long commitTimeMs;

    ProgressRecorder(
            EventLoop loop,
            StoreState state,
            Committer committer,
            Reporter reporter,
            ArchiveCursor archive,
            IntToLongFunction allowanceIndexOfShard) {
        this.loop = loop;
        this.state = state;
        this.committer = committer;
        this.reporter = reporter;
        this.allowanceIndexOfShard = allowanceIndexOfShard;
        this.laggedAllowanceIndexes = new long[state.getShardCount()];
        this.sampledAllowanceIndexes = laggedAllowanceIndexes;
        this.sampleTimeMs = loop.getMonotonicTimeMs();
        this.commitTimeMs = sampleTimeMs;
        this.archive = archive;
        this.repositoryChanges = new RepositoryChange[state.getShardCount()];
        Arrays.fill(repositoryChanges, RepositoryChange.getDefaultInstance());
    }

    /** Commits a new change of the repository at once, because it alone may reveal that the shard's disks are reverted. */
    void recordRepositoryChange(Reply reply) {
        if (RepositoryChanges.isLater(reply.getRepositoryChange(), repositoryChanges[reply.getShard() - 1])) {
            repositoryChanges[reply.getShard() - 1] = reply.getRepositoryChange();
            if (hasNewRepositoryChange()) {
                commitProgress();
            }
        }
    }

    private boolean hasNewRepositoryChange() {
        return FormatFeature.REPOSITORY_CHANGES.isSupportedBy(state.getFormatVersion())
                && IntStream.range(0, repositoryChanges.length)
                        .anyMatch(i -> RepositoryChanges.isLater(
                                repositoryChanges[i], state.getSession(i + 1).getRepositoryChange()));
    }

    /** Forgets the ledger indexes of a lost incarnation of {@code shard}. */
    void clearAllowanceIndexes(int shard) {
        laggedAllowanceIndexes[shard - 1] = 0;
        sampledAllowanceIndexes[shard - 1] = 0;
    }

    void recordProgressIfDue() {
        long nowMs = loop.getMonotonicTimeMs();
        if (nowMs - sampleTimeMs >= ALLOWANCE_LAG_MS) {
            sampleTimeMs = nowMs;
            laggedAllowanceIndexes = sampledAllowanceIndexes;
            sampledAllowanceIndexes = new long[state.getShardCount()];
            Arrays.setAll(sampledAllowanceIndexes, i -> allowanceIndexOfShard.applyAsLong(i + 1));
        }
        if (nowMs - commitTimeMs >= getIntervalMs()) {
            commitProgress();
        }
    }

    /** Commits at once if that frees part of an allowance, which matters from the moment a session is partitioned. */
    void flushSpending() {
        if (getIntervalMs() == SPENDING_INTERVAL_MS) {
            commitProgress();
        }
    }

    private long getIntervalMs() {
        if (state.findStepPositionToExpire() > 0) {
            return SPENDING_INTERVAL_MS;
        }
        boolean hasAdvanced = hasNewRepositoryChange()
                || archive.getArchivedPosition() > state.getArchivedPosition()
                || getBackedUpPosition() > state.getLog().getBackedUpPosition();
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            UnreflectedSpending spending = state.getSpending(shard);
            if (spending.hasUnmergedThrough(getMergedPosition(shard))) {
                return SPENDING_INTERVAL_MS;
            }
            hasAdvanced |= getMergedPosition(shard) > state.getSession(shard).getMergedPosition()
                    || spending.hasMergedThrough(laggedAllowanceIndexes[shard - 1]);
        }
        return hasAdvanced ? POSITION_INTERVAL_MS : IDLE_INTERVAL_MS;
    }

    /** Returns the position that every shard and the archive have backed up, or 0 if the state does not record it. */
    private long getBackedUpPosition() {
        if (!FormatFeature.BACKED_UP_RETENTION.isSupportedBy(state.getFormatVersion())) {
            return 0;
        }
        return IntStream.rangeClosed(1, state.getShardCount())
                .mapToLong(shard -> reporter.getWindow(shard).getBackedUpPosition())
                .reduce(archive.getBackedUpPosition(), Math::min);
    }

    private long getMergedPosition(int shard) {
        return reporter.getWindow(shard).getMergedPosition();
    }

    private void commitProgress() {
        commitTimeMs = loop.getMonotonicTimeMs();
        Progress.Builder progress = Progress.newBuilder()
                .setArchivedPosition(archive.getArchivedPosition())
                .setBackedUpPosition(getBackedUpPosition())
                .setExpiredStepPosition(state.findStepPositionToExpire());
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            progress.addMergedPositions(getMergedPosition(shard))
                    .addLedgerIndexes(reporter.getWindow(shard).getLedgerIndex())
                    .addAllowanceIndexes(laggedAllowanceIndexes[shard - 1]);
        }
        if (hasNewRepositoryChange()) {
            progress.addAllRepositoryChanges(Arrays.asList(repositoryChanges));
        }
        committer.submitCommand(StoreCommand.newBuilder().setProgress(progress));
    }
}
