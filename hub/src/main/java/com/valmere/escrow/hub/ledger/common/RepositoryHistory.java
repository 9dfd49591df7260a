package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.RepositoryHistoryImage;
import com.valmere.escrow.protocol.RepositoryChanges;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import java.nio.ByteBuffer;

/**
 * The last {@link RepositoryChange} of a shard. The repository that a shard has left cannot fence the disks from before that while it is
 * down, so the stores and the next repository keep this record.
 */
public final class RepositoryHistory {
    private final int shard;
    private final LedgerClock clock;
    private RepositoryHistoryImage state = RepositoryHistoryImage.getDefaultInstance();

    public RepositoryHistory(int shard, LedgerClock clock) {
        this.shard = shard;
        this.clock = clock;
    }

    public RepositoryChange getLastChange() {
        return state.getLastChange();
    }

    /** Returns the Raft index of the last change, or 0. */
    public long getLedgerIndex() {
        return state.getLedgerIndex();
    }

    /** A copy of a repository has the same id at another URL. A seal clears the URL, and continues the repository. */
    public void recordConfiguration(BackupConfiguration previous, BackupConfiguration next, long incarnation) {
        boolean hasOtherUrl = !next.getUrl().isEmpty() && !next.getUrl().equals(previous.getUrl());
        if (previous.getRepositoryId() != 0 && (next.getRepositoryId() != previous.getRepositoryId() || hasOtherUrl)) {
            recordChange(incarnation);
        }
        if (state.getSecret() == 0) {
            state = state.toBuilder().setSecret(next.getRepositoryId()).build();
        }
    }

    /** Does nothing if the shard has never had a repository. */
    public void recordChange(long incarnation) {
        if (state.getSecret() != 0) {
            RepositoryChange.Builder change = RepositoryChange.newBuilder()
                    .setIncarnation(incarnation)
                    .setNumber(getLastChange().getNumber() + 1);
            state = state.toBuilder()
                    .setLastChange(change.setAuthenticator(computeAuthenticator(change.build())))
                    .setLedgerIndex(clock.getLedgerIndex())
                    .build();
        }
    }

    /** Returns whether a later state of this shard has made {@code change}. */
    public boolean lacksChange(RepositoryChange change) {
        return state.getSecret() != 0
                && RepositoryChanges.isLater(change, getLastChange())
                && change.getAuthenticator() == computeAuthenticator(change);
    }

    private long computeAuthenticator(RepositoryChange change) {
        String message = state.getSecret() + "/" + shard + "/" + change.getIncarnation() + "/" + change.getNumber();
        return ByteBuffer.wrap(Sha256.computeDigest(message)).getLong();
    }

    RepositoryHistoryImage toImage() {
        return state;
    }

    void restoreFrom(RepositoryHistoryImage image) {
        state = image;
    }
}
