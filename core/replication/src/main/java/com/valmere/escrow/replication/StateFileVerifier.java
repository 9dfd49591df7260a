package com.valmere.escrow.replication;

import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;

/**
 * Checks a file of {@link Replica#STATE_DIRECTORY} against the checksums that the state machine wrote into it. A
 * snapshot's block checksums are computed from the disk, so they would otherwise include earlier damage. Thread-safe.
 */
public interface StateFileVerifier {
    /**
     * Throws {@link CorruptStateException} if the range is damaged. Blocking.
     *
     * @param startOffset 0, or the file's size in an earlier snapshot
     * @param endOffset the file's size in a snapshot
     */
    void verifyFile(String name, DiskFile file, long startOffset, long endOffset) throws IOException;
}
