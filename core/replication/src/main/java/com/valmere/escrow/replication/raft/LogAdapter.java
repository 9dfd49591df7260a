package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.log.RecordWrite;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores MicroRaft's state in a {@link RaftLog}. MicroRaft keeps only indexes and terms on the heap: an entry's commands
 * move to the log when it is persisted, and MicroRaft's own snapshots are empty and never stored.
 *
 * <p>A new term or vote is not flushed at once. {@link Consensus} flushes before a message depends on it, so that a
 * term and its vote share one fsync.
 */
final class LogAdapter implements RaftStore {

    /** MicroRaft's operation: it carries an entry from its proposer or its message to the log. */
    static final class Operation {
        private @Nullable Entry entry;

        Operation(@Nullable Entry entry) {
            this.entry = entry;
        }
    }

    private final NodeContext context;

    private final RaftLog log;
    private final DoubleConsumer syncDurations;
    private final SyncTimes syncTimes = new SyncTimes();

    LogAdapter(NodeContext context, RaftLog log, DoubleConsumer syncDurations) {
        this.context = context;

        this.log = log;
        this.syncDurations = syncDurations;
    }

    /** Presents the committed entries as a snapshot, since the replica applies them itself. */
    RestoredRaftState createRestoredState(RaftModelFactory models) {
        List<NodeId> nodeIds = context.id().getGroupMembers();
        List<RaftEndpoint> members =
                nodeIds.stream().<RaftEndpoint>map(Member::new).toList();
        RaftGroupMembersView view = models.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(members)
                .setVotingMembers(members)
                .build();
        List<LogEntry> uncommittedEntries = new ArrayList<>();
        for (long index = log.getCommitIndex() + 1; index <= log.getLastIndex(); index++) {
            uncommittedEntries.add(models.createLogEntryBuilder()
                    .setIndex(index)
                    .setTerm(log.getEntryTerm(index))
                    .setOperation(new Operation(null))
                    .build());
        }
        return new RestoredRaftState(
                models.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Member(context.id()))
                        .setVoting(true)
                        .build(),
                view,
                models.createRaftTermPersistentStateBuilder()
                        .setTerm(log.getTerm())
                        .setVotedFor(log.getVotedFor() == 0 ? null : members.get(log.getVotedFor() - 1))
                        .build(),
                models.createSnapshotEntryBuilder()
                        .setIndex(log.getCommitIndex())
                        .setTerm(log.getEntryTerm(log.getCommitIndex()))
                        .setSnapshotChunks(List.of())
                        .setGroupMembersView(view)
                        .build(),
                uncommittedEntries);
    }

    SyncTimes getSyncTimes() {
        return syncTimes;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint votedFor = state.getVotedFor();
        log.setTermAndVote(
                state.getTerm(),
                votedFor == null ? 0 : Member.toNodeId(votedFor).replica());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry logEntry : entries) {
            Operation operation = (Operation) logEntry.getOperation();
            Entry entry = Objects.requireNonNull(operation.entry);
            if (logEntry.getIndex() != log.getLastIndex() + 1 || logEntry.getTerm() != entry.getTerm()) {
                throw new IllegalStateException(logEntry + " does not follow index " + log.getLastIndex());
            }
            log.appendEntry(entry);
            operation.entry = null;
        }
    }

    @Override
    public void truncateLogEntriesFrom(long index) throws IOException {
        try {
            TruncatedEntries.saveEntriesAfter(context, log, index - 1);
        } catch (IOException e) {
            haltOnWriteFailure(e);
            throw e;
        }
        log.truncateAfter(index - 1);
    }

    @Override
    public void flush() throws IOException {
        try {
            log.finishFlush();
            if (log.isDirty()) {
                // A leader's appends need not wait while it encodes and writes its own record.
                context.network().flush();
                recordSyncTime(completeWrite(log.startFlush()));
                log.finishFlush();
            }
        } catch (IOException e) {
            haltOnWriteFailure(e);
            throw e;
        }
    }

    /** Flushes on another thread, and completes on the loop. See {@code EventLoop.runLogWrite} for {@code isAwaited}. */
    CompletableFuture<?> flushInBackground(BooleanSupplier isAwaited) throws IOException {
        RecordWrite write = log.startFlush();
        return context.loop().runLogWrite(() -> completeWrite(write), isAwaited).whenComplete((durationMs, failure) -> {
            if (failure == null) {
                recordSyncTime(durationMs);
            } else {
                haltOnWriteFailure(failure);
            }
        });
    }

    /** Returns the duration in milliseconds. */
    private long completeWrite(RecordWrite write) throws IOException {
        long startTimeMs = context.loop().getMonotonicTimeMs();
        write.complete();
        return context.loop().getMonotonicTimeMs() - startTimeMs;
    }

    /** A failed fsync cannot be retried: the kernel may have dropped the pages. */
    private void haltOnWriteFailure(Throwable failure) {
        context.loop().halt("cannot write the Raft log: " + failure.getMessage(), failure);
    }

    private void recordSyncTime(long durationMs) {
        syncDurations.accept(durationMs / 1000.0);
        syncTimes.recordDuration(durationMs);
        log.setSyncTimeMs(syncTimes.getUpperBoundMs());
    }

    // The members never change, and snapshots and compaction belong to the replica.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}
}
