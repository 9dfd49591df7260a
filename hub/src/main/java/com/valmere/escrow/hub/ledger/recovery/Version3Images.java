package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RestoreImage;
import com.valmere.escrow.hub.wire.RestorePositions;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.io.IOException;

/** Converts the sessions and the repair state in a snapshot of release 0.3.0. */
public final class Version3Images {
    /** A value of {@code RestoreImage.first_epochs}: the store had not been resynced. Version 3 assumed it of an absent store. */
    private static final long REPLAYING = Long.MAX_VALUE;

    private Version3Images() {}

    /**
     * Returns {@code image} as version 4 has it. The undo logs are empty, and the incarnation is 0.
     *
     * @throws IOException if a restore or a salvage is unfinished, because only release 0.3.0 can continue it
     */
    public static LedgerImage convertImage(LedgerImage image) throws IOException {
        LedgerImage.Builder converted = image.toBuilder();
        for (SessionImage.Builder session : converted.getSessionsBuilderList()) {
            requireNoRepair(image, session.getView());
            // Release 0.3.0 knew this only at the leader, from the store's last report.
            session.getViewBuilder().setDefersCharges(session.getView().getEpoch() > 0);
            session.setStoreFormatVersion(session.getHasStockRecords() ? FormatVersion.V3 : FormatVersion.NONE);
        }
        RestoreImage restore = image.getRestore();
        long restoreTimeMs = restore.getRestoresList().stream()
                .mapToLong(RestorePositions::getRecordedAtMs)
                .reduce(restore.getRecordedAtMs(), Math::max);
        return converted
                .setRestore(RestoreImage.newBuilder()
                        .setRecordedAtMs(restoreTimeMs)
                        .setBackupTimeMs(restore.getBackupTimeMs())
                        .setEndActionId(restore.getEndActionId()))
                .build();
    }

    private static void requireNoRepair(LedgerImage image, SessionView session) throws IOException {
        if (session.getIsRetired() || session.getEpoch() == 0) {
            return;
        }
        if (getFirstEpoch(image.getRestore(), session.getStore()) == REPLAYING) {
            throw new IOException(
                    "store " + session.getStore() + " has not reconnected since the hubs were restored or moved; with"
                            + " release 0.3.0, reconnect it and run 'escrow store resync', or retire it");
        }
        boolean hasRestartPoint = image.getRebuilds().getRebuildsList().stream()
                .anyMatch(rebuild -> rebuild.getStore() == session.getStore()
                        && rebuild.getRestartPoint().getEpoch() == session.getEpoch()
                        && rebuild.getRestartPoint().getTarget() != RestartPoint.Target.TARGET_NONE);
        if (Generations.isFencedEpoch(session.getEpoch()) && !hasRestartPoint) {
            throw new IOException("the salvage of store " + session.getStore()
                    + " is unfinished; with release 0.3.0, repeat 'escrow store salvage' or 'escrow store rebuild'");
        }
    }

    private static long getFirstEpoch(RestoreImage restore, int store) {
        return restore.getFirstEpochsList().stream()
                .filter(first -> first.getStore() == store)
                .mapToLong(SessionEpoch::getEpoch)
                .findAny()
                .orElse(restore.getRecordedAtMs() == 0 ? 0 : REPLAYING);
    }
}
