package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.store.history.UploadCursor;
import com.valmere.escrow.store.state.StoreState;

/**
 * How far the store's history is verified, archived and backed up, in the current incarnation of its home shard. Soft state,
 * for one term of leadership, confined to the event loop.
 */
final class ArchiveCursor implements UploadCursor {
    private final StoreState state;
    private final int homeShard;
    private final CursorVerifier verifier;
    private final Runnable archivedListener;
    private long incarnation;
    private long verifiedPosition;
    private long archivedPosition;
    private long backedUpPosition;
    private long confirmedPosition;

    ArchiveCursor(StoreState state, int homeShard, CursorVerifier verifier, Runnable archivedListener) {
        this.state = state;
        this.homeShard = homeShard;
        this.verifier = verifier;
        this.archivedListener = archivedListener;
        this.incarnation = state.getSession(homeShard).getIncarnation();
        this.archivedPosition = state.getArchivedPosition();
    }

    /** Takes a reply of the current incarnation whose cursor matches the log. */
    void handleVerifiedReply(Reply reply) {
        // New nodes and a superseded store also accept the cursor of a restart point that they have not adopted.
        if (reply.getShard() == homeShard && reply.getCursor() <= state.getLog().getPosition()) {
            verifiedPosition = Math.max(verifiedPosition, reply.getCursor());
        }
    }

    void adoptIncarnation(int shard, long newIncarnation) {
        if (shard == homeShard) {
            incarnation = newIncarnation;
            verifiedPosition = 0;
            archivedPosition = 0;
            backedUpPosition = 0;
            confirmedPosition = 0;
        }
    }

    /** Returns the position that two hubs have fsynced. */
    long getArchivedPosition() {
        return archivedPosition;
    }

    long getBackedUpPosition() {
        return backedUpPosition;
    }

    /** Returns the value of {@code Report.confirmed_position}. */
    long getConfirmedPosition() {
        return confirmedPosition;
    }

    @Override
    public long getIncarnation() {
        return incarnation;
    }

    @Override
    public long getVerifiedPosition() {
        return verifiedPosition;
    }

    @Override
    public boolean verifyHistoryEnd(HistoryEnd end) {
        return verifier.verifyHistoryEnd(end);
    }

    @Override
    public boolean isUploadAwaited() {
        return state.getMode() == Mode.RECOVERY;
    }

    @Override
    public void handleArchived(long newArchivedPosition, long newBackedUpPosition, boolean isBackupStalled) {
        archivedPosition = Math.max(archivedPosition, newArchivedPosition);
        backedUpPosition = Math.max(backedUpPosition, newBackedUpPosition);
        // The shards keep each unconfirmed report in memory, so an outage of the repository must not stop the
        // confirmations.
        confirmedPosition = Math.max(confirmedPosition, isBackupStalled ? newArchivedPosition : newBackedUpPosition);
        archivedListener.run();
    }
}
