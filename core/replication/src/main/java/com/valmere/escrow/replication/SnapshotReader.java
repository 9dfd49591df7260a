package com.valmere.escrow.replication;

import com.valmere.escrow.replication.wire.SnapshotManifest;
import java.io.Closeable;
import java.io.IOException;

/** Reads one snapshot, also after a newer one has replaced it. Blocking and thread-safe. */
public interface SnapshotReader extends Closeable {
    SnapshotManifest getManifest();

    /**
     * Reads a chunk, as {@code SnapshotChunks} defines it. Throws {@link CorruptStateException} if it is damaged.
     *
     * @param fileIndex 0 is the image; the state files follow in manifest order
     */
    byte[] readChunk(int fileIndex, int chunkIndex) throws IOException;
}
