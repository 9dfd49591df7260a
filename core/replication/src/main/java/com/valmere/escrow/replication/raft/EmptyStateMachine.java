package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.Entry;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * MicroRaft's state machine, which only records the commit index. The replica applies entries outside MicroRaft's
 * tasks, because MicroRaft swallows exceptions and takes snapshots on its own thread.
 */
final class EmptyStateMachine implements StateMachine {
    private final RaftLog log;
    private final LongSupplier rangeIds;

    EmptyStateMachine(RaftLog log, LongSupplier rangeIds) {
        this.log = log;
        this.rangeIds = rangeIds;
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        log.advanceCommitIndex(commitIndex);
        return operation;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
        return new LogAdapter.Operation(Entry.newBuilder()
                .setTerm(log.getTerm())
                .setRangeId(rangeIds.getAsLong())
                .build());
    }
}
