package com.valmere.escrow.replication;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** A state machine's state at one index. It is written on a background thread while later commands are applied. */
public interface Snapshot extends AutoCloseable {
    /** The first {@code sizeBytes} of an append-only file in {@link Replica#STATE_DIRECTORY}. */
    record FilePrefix(String name, long sizeBytes) {}

    /** Writes the in-memory state. The replica adds compression and checksums. */
    void writeTo(OutputStream output) throws IOException;

    /**
     * Returns the files that belong to the state, after {@link #writeTo}. The replica syncs them in place, and sends
     * them to a peer together with the snapshot. Their bytes must be equal on every replica.
     */
    default List<FilePrefix> getFiles() {
        return List.of();
    }

    /** Called on the event loop when the snapshot has been written or abandoned. */
    @Override
    default void close() {}
}
