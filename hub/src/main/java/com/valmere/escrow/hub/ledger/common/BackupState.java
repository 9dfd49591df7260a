package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupImage;
import com.valmere.escrow.hub.wire.BackupStall;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import java.util.Optional;

/** What the shard's log has recorded about its backup. */
public final class BackupState {
    private final RepositoryHistory repositoryHistory;
    private BackupConfiguration configuration = BackupConfiguration.getDefaultInstance();
    private BackupStall lastStall = BackupStall.getDefaultInstance();
    private long backedUpIndex;
    private boolean isStalled;
    private boolean isSuperseded;

    public BackupState(RepositoryHistory repositoryHistory) {
        this.repositoryHistory = repositoryHistory;
    }

    public RepositoryHistory getRepositoryHistory() {
        return repositoryHistory;
    }

    /** Returns the last change for the stores, unless a restore from the present repository would lack it. */
    public Optional<RepositoryChange> findPublishedChange() {
        long ledgerIndex = repositoryHistory.getLedgerIndex();
        return ledgerIndex == 0 || isSuperseded || (isEnabled() && backedUpIndex < ledgerIndex)
                ? Optional.empty()
                : Optional.of(repositoryHistory.getLastChange());
    }

    /** Returns whether {@code change} shows that the shard has run on without this state's repository. */
    public boolean isSupersededBy(RepositoryChange change) {
        return isEnabled() && !isSuperseded && repositoryHistory.lacksChange(change);
    }

    public BackupConfiguration getConfiguration() {
        return configuration;
    }

    public void setConfiguration(BackupConfiguration value) {
        configuration = value;
        isStalled &= isEnabled();
    }

    /** Returns whether outputs wait for the backup. */
    public boolean isEnabled() {
        return configuration.getMode() == BackupConfiguration.Mode.MODE_ENABLED;
    }

    public long getBackedUpIndex() {
        return backedUpIndex;
    }

    /** Records that the repository has the log through {@code ledgerIndex}, which also ends a stall. */
    public void confirmIndex(long ledgerIndex) {
        backedUpIndex = Math.max(backedUpIndex, ledgerIndex);
        isStalled = false;
    }

    public boolean isStalled() {
        return isStalled;
    }

    public BackupStall getLastStall() {
        return lastStall;
    }

    public void markStalled(BackupStall stall) {
        lastStall = stall;
        isStalled = isEnabled();
    }

    /** Returns whether the repository has another branch of the log, so that this state must not be served. */
    public boolean isSuperseded() {
        return isSuperseded;
    }

    public void setSuperseded(boolean value) {
        isSuperseded = value;
    }

    public void saveTo(LedgerImage.Builder image) {
        image.getBackupBuilder()
                .setConfiguration(configuration)
                .setBackedUpIndex(backedUpIndex)
                .setIsStalled(isStalled)
                .setIsSuperseded(isSuperseded);
        if (!lastStall.getLineage().isEmpty()) {
            image.getBackupBuilder().setLastStall(lastStall);
        }
        if (repositoryHistory.toImage().getSecret() != 0) {
            image.getBackupBuilder().setRepositoryHistory(repositoryHistory.toImage());
        }
    }

    public void restoreFrom(LedgerImage image) {
        BackupImage backup = image.getBackup();
        configuration = backup.getConfiguration();
        backedUpIndex = backup.getBackedUpIndex();
        lastStall = backup.getLastStall();
        isStalled = backup.getIsStalled();
        isSuperseded = backup.getIsSuperseded();
        repositoryHistory.restoreFrom(backup.getRepositoryHistory());
    }
}
