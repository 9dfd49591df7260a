package com.valmere.escrow.store.history;

import com.valmere.escrow.protocol.wire.HistoryEnd;

/** What a store's leader may upload, and what it learns from the archive. Confined to the event loop. */
public interface UploadCursor {
    /** Returns the incarnation of the store's home shard. */
    long getIncarnation();

    /**
     * Returns the last cursor of the home shard, in that incarnation, that matched the log. A shard follows one branch of the
     * log, so all archives are prefixes of that branch if no store uploads more.
     */
    long getVerifiedPosition();

    /** Returns whether the log continues the archive. */
    boolean verifyHistoryEnd(HistoryEnd end);

    /** Returns whether the end of a recovery waits for the upload. */
    boolean isUploadAwaited();

    /** Gets the fields of an {@code ArchiveResponse} of the current incarnation. */
    void handleArchived(long archivedPosition, long backedUpPosition, boolean isBackupStalled);
}
