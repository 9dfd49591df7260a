package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.LogSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link CommittedLog} of a {@link RaftReplica}. A read failure is unchecked, and halts the node. */
final class RaftCommittedLog implements CommittedLog {
    private final RaftLog log;
    private final StateMachineDriver<?> state;
    private long retainedIndex = Long.MAX_VALUE;

    RaftCommittedLog(RaftLog log, StateMachineDriver<?> state) {
        this.log = log;
        this.state = state;
    }

    @Override
    public long getBaseIndex() {
        return log.getBaseIndex();
    }

    @Override
    public long getCommitIndex() {
        return log.getCommitIndex();
    }

    @Override
    public @Nullable EntryRange findRange(long index) {
        return log.getLineage().findRange(index);
    }

    @Override
    public LogSlice readSlice(long previousIndex, int maxSizeBytes) {
        LogSlice.Builder slice = LogSlice.newBuilder().setPreviousIndex(previousIndex);
        long index = previousIndex;
        try {
            for (long sizeBytes = 0; sizeBytes < maxSizeBytes && index < log.getCommitIndex(); ) {
                slice.addEntries(log.readEntry(++index));
                sizeBytes += log.getEntrySizeBytes(index);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read log entry " + index, e);
        }
        for (EntryRange range : log.getLineage().getRangesFrom(previousIndex)) {
            if (range.getFirstIndex() <= index) {
                slice.addLineage(range);
            }
        }
        return slice.build();
    }

    @Override
    public void retainEntriesAfter(long index) {
        retainedIndex = index;
    }

    long getRetainedIndex() {
        return retainedIndex;
    }

    @Override
    public long getSnapshotIndex() {
        return state.getSnapshotIndex();
    }

    @Override
    public CompletableFuture<Void> takeSnapshot() {
        return state.awaitSnapshot(state.getAppliedIndex());
    }

    @Override
    public SnapshotReader openSnapshot() {
        try {
            return state.openSnapshot();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open snapshot " + getSnapshotIndex(), e);
        }
    }
}
