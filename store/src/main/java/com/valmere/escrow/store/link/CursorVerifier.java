package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects an old copy of the store that has passed one shard's cursor during a cut. Its position looks valid, but its
 * event at the cursor is not the one that the shard has. Confined to the event loop.
 */
final class CursorVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(CursorVerifier.class);

    private final StoreState state;
    private final Committer committer;
    private int verifiedFingerprint;

    CursorVerifier(StoreState state, Committer committer) {
        this.state = state;
        this.committer = committer;
    }

    /** Returns false if no report may start at the cursor of {@code reply}. A mismatch also supersedes the store. */
    boolean verifyCursor(Reply reply) {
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
        if (fingerprint == 0 || fingerprint == reply.getCursorFingerprint()) {
            verifiedFingerprint = fingerprint;
            return true;
        }
        if (!state.isSuperseded()) {
            LOGGER.error(
                    "shard {} has a different event at position {}, so this store is an old copy; run 'escrow store"
                            + " rebuild'",
                    reply.getShard(),
                    reply.getCursor());
            committer.submitCommand(StoreCommand.newBuilder().setSupersede(true));
        }
        return false;
    }
}
