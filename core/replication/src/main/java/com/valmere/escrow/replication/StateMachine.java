package com.valmere.escrow.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;

/**
 * The deterministic core that a {@link Replica} drives, on the node's event loop. An exception halts the node,
 * unless it is caused by a {@link CorruptStateException}.
 *
 * <p>At start the replica calls {@link #restoreSnapshot} or {@link #reset}, then applies the commands that follow. It
 * does so again when a peer's snapshot replaces the state; the files may then have been replaced under open handles.
 *
 * @param <R> the result of a command, which goes to the caller of {@link Replica#submit}
 */
public interface StateMachine<R> {
    /** Applies a committed command. Commands that were batched into one Raft entry share its {@code index}. */
    R apply(long index, ByteString command);

    /** Returns the highest command format version that {@link #apply} accepts. It is constant for a release. */
    default int getMaxFormatVersion() {
        return 1;
    }

    /** Returns true during a burst of commands. The next snapshot then waits, until the log has at most two intervals. */
    default boolean isBusy() {
        return false;
    }

    /** Captures the current state in a few milliseconds at most. One snapshot is open at a time. */
    Snapshot captureSnapshot();

    /**
     * Replaces the whole state. The snapshot's files are in {@link Replica#STATE_DIRECTORY}, each at least as long as
     * the snapshot says; the state machine discards longer tails and other files. No {@link #apply} overlaps the call.
     */
    void restoreSnapshot(InputStream input) throws IOException;

    /** Returns the check of the files that a snapshot names. A state machine that has files must override it. */
    default StateFileVerifier getFileVerifier() {
        return (_, _, _, _) -> {};
    }

    /** Starts from the empty state, and discards any files in {@link Replica#STATE_DIRECTORY}. */
    void reset() throws IOException;

    /** Learns that the snapshot captured or restored last is durable, so files that it omits may be deleted. */
    default void onSnapshotDurable() throws IOException {}
}
