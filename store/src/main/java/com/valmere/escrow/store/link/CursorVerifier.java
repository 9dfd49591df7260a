package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects an old copy of the store: one shard's cursor is beyond its log or, if it has passed the cursor during a cut,
 * its event there is not the one that the shard has. Confined to the event loop.
 */
final class CursorVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(CursorVerifier.class);

    private final StoreState state;
    private final Committer committer;
    private int verifiedFingerprint;
    private long recordedCursor;

    CursorVerifier(StoreState state, Committer committer) {
        this.state = state;
        this.committer = committer;
    }

    /** Returns false if no report may start at the cursor of {@code reply}. A mismatch also supersedes the store. */
    boolean verifyCursor(Reply reply) {
        if (reply.getCursor() > state.getLog().getPosition()) {
            // New nodes have recorded nothing, and the seed for a superseded store follows its whole log.
            boolean mayTakeSeed = !state.hasConnected() || (state.isSuperseded() && reply.hasSeed());
            if (!mayTakeSeed) {
                recordDivergence(reply);
            }
            return mayTakeSeed;
        }
        if (reply.getCursorFingerprint() == 0 || reply.getCursorFingerprint() == verifiedFingerprint) {
            return true;
        }
        int fingerprint;
        try {
            fingerprint = state.getLog().createReader().readFingerprint(reply.getCursor());
        } catch (IOException | CorruptStateException e) {
            LOGGER.error("cannot read the event at cursor {} of shard {}", reply.getCursor(), reply.getShard(), e);
            return false;
        }
        // An expired event was merged before any copy of this state was made.
        if (fingerprint == 0 || fingerprint == reply.getCursorFingerprint()) {
            verifiedFingerprint = fingerprint;
            return true;
        }
        recordDivergence(reply);
        return false;
    }

    /** A deposed leader also finds a cursor beyond its log, but cannot commit. */
    private void recordDivergence(Reply reply) {
        if (state.isSuperseded() && reply.getCursor() == recordedCursor) {
            return;
        }
        LOGGER.error(
                "shard {} has events through position {} that this store lacks; if it is an old copy or was rebuilt, save"
                        + " GET /v1/unmerged-operations and run 'escrow store rebuild'",
                reply.getShard(),
                reply.getCursor());
        committer
                .submitCommand(StoreCommand.newBuilder().setSupersede(reply.getCursor()))
                .thenRun(() -> recordedCursor = reply.getCursor());
    }
}
