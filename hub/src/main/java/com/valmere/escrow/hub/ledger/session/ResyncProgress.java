package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.MissingRange;
import com.valmere.escrow.hub.wire.ResyncImage;
import com.valmere.escrow.hub.wire.ResyncView;
import com.valmere.escrow.hub.wire.UpdateResync;
import com.valmere.escrow.protocol.FormatVersion;

/** Tracks the resync that follows a restore, and decides which requests must wait for it. It has no effect below version 3. */
public final class ResyncProgress {
    private final Restores restores;
    private final Settings settings;
    private ResyncImage image = ResyncImage.getDefaultInstance();

    public ResyncProgress(Restores restores, Settings settings) {
        this.restores = restores;
        this.settings = settings;
    }

    /** Returns whether a store may know a lost item under the index that a new item would get. */
    public boolean isCatalogPending() {
        return !image.getIsCatalogRecovered() && isAnyStoreReplaying();
    }

    /**
     * Returns whether the resync has yet to merge the lost signups. A store that the resync left out does not count, because it
     * would otherwise stop the signups of the whole chain until it returns.
     */
    public boolean isMergePending() {
        return !image.getHasRestartedStore() && isAnyStoreReplaying();
    }

    private boolean isAnyStoreReplaying() {
        return settings.isAtLeast(FormatVersion.V3) && restores.hasRestore() && restores.isAnyStoreReplaying();
    }

    /** Starts over after a restore or a rollback. The missing ranges stay missing. */
    public void resetProgress() {
        image = image.toBuilder()
                .clearIsCatalogRecovered()
                .clearHasRestartedStore()
                .build();
    }

    /** A resync restarts its stores only after it has merged them all. */
    public void recordRestart() {
        if (isMergePending()) {
            image = image.toBuilder().setHasRestartedStore(true).build();
        }
    }

    public CommandResult.Builder applyUpdate(UpdateResync command) {
        if (command.hasMissingRange()) {
            putMissingRange(command.getMissingRange());
        } else {
            image = image.toBuilder()
                    .setIsCatalogRecovered(command.getIsCatalogRecovered())
                    .build();
        }
        return Results.ofOk();
    }

    private void putMissingRange(MissingRange range) {
        ResyncImage.Builder builder = image.toBuilder().clearMissingRanges();
        image.getMissingRangesList().stream()
                .filter(other ->
                        other.getStore() != range.getStore() || other.getLastPosition() != range.getLastPosition())
                .forEach(builder::addMissingRanges);
        if (range.getAfterPosition() < range.getLastPosition()) {
            builder.addMissingRanges(range);
        }
        image = builder.build();
    }

    public ResyncView toView() {
        return ResyncView.newBuilder()
                .setIsCatalogPending(isCatalogPending())
                .addAllMissingRanges(image.getMissingRangesList())
                .build();
    }

    public void saveTo(LedgerImage.Builder ledgerImage) {
        if (!image.equals(ResyncImage.getDefaultInstance())) {
            ledgerImage.setResync(image);
        }
    }

    public void restoreFrom(LedgerImage ledgerImage) {
        image = ledgerImage.getResync();
    }
}
