package com.valmere.escrow.replication.replica;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;

/**
 * The data directory of a stopped node, or one of its {@code PreservedDirectories}. Blocking; one thread at a time.
 *
 * <p>A replay changes only what a start of the node would, so it may be repeated or interrupted. Damage causes a {@link
 * CorruptStateException} or an {@link IOException}.
 */
public final class StoppedReplica implements Closeable {
    private final RaftLog log;
    private final SnapshotStore snapshots;

    public StoppedReplica(Disk disk) throws IOException {
        snapshots = new SnapshotStore(disk);
        log = RaftLog.open(disk, 0);
        try {
            log.alignWithSnapshot(snapshots.loadManifest());
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
    }

    public RaftLog getLog() {
        return log;
    }

    public SnapshotStore getSnapshots() {
        return snapshots;
    }

    /** Replays every entry. Those after the commit index may have been acknowledged too. */
    public void replayLog(StateMachine<?> stateMachine) throws IOException {
        replayLog(stateMachine, log.getLastIndex());
    }

    /**
     * Restores the snapshot, and applies the entries up to {@code lastIndex}.
     *
     * @param stateMachine keeps its files in this directory's {@code Replica.STATE_DIRECTORY}
     */
    public void replayLog(StateMachine<?> stateMachine, long lastIndex) throws IOException {
        replayLog(log, snapshots, stateMachine, lastIndex);
    }

    static void replayLog(RaftLog log, SnapshotStore snapshots, StateMachine<?> stateMachine, long lastIndex)
            throws IOException {
        snapshots.restoreState(stateMachine);
        for (long index = snapshots.getManifest().getIndex() + 1; index <= lastIndex; index++) {
            for (ByteString command : log.readEntry(index).getCommandsList()) {
                stateMachine.apply(index, command);
            }
        }
    }

    @Override
    public void close() throws IOException {
        log.close();
    }
}
