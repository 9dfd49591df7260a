package com.valmere.escrow.hub.ledger.records;

import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.protocol.wire.SupplierCharge;

/**
 * Marks the external actions that the lost ledger of a lossy restore may have sent. After any other restore, the log has every
 * attempt, because a request waits for the backup of its attempt.
 */
record LostActions(Restores restores) {
    private static final String DETAIL = "the hubs were restored from a backup, and may have sent it before";
    private static final long MAX_CLOCK_ERROR_MS = 7 * 24 * 3_600_000L;

    /** Returns the new {@code action}, marked as possibly attempted if the lost ledger can have had the same action. */
    ExternalAction reviseNewAction(ExternalAction action) {
        if (action.hasSupplierCharge()) {
            if (!mayHaveBeenSent(action.getStore(), action.getSupplierCharge())) {
                return action;
            }
            // The key of a reused identity depends on the order in which the two charges were merged.
            ActionProgress progress = action.getProgress();
            return action.toBuilder()
                    .setProgress(action.getIsReusedIdentity() ? markInDoubt(progress) : openLostAttempt(progress))
                    .build();
        }
        // The lost ledger's notice of the same overrun had another idempotency key, so no receiver can deduplicate it.
        return restores.isLossy()
                        && restores.isRestoredEpoch(
                                action.getStore(),
                                action.getCompensationNotice().getEpoch())
                ? action.toBuilder()
                        .setProgress(markInDoubt(action.getProgress()))
                        .build()
                : action;
    }

    /** Returns {@code action}, marked as possibly attempted by the lost ledger if it is unfinished in the backup. */
    ExternalAction reviseBackedUpAction(ExternalAction action) {
        ActionProgress progress = action.getProgress();
        boolean isPending = progress.getState() == ActionProgress.State.STATE_PENDING;
        // An operator may have retried a failed action.
        boolean isFailed = progress.getState() == ActionProgress.State.STATE_FAILED && !progress.getIsResolved();
        if (action.getId() >= restores.getEndActionId() || !(isPending || isFailed)) {
            return action;
        }
        return action.toBuilder()
                .setRevision(action.getRevision() + 1)
                .setProgress(isPending ? openLostAttempt(progress) : markInDoubt(progress))
                .build();
    }

    /** A store releases its queued charges only after its backlog. A disk may be salvaged long after the restore. */
    private boolean mayHaveBeenSent(int store, SupplierCharge charge) {
        long restoreTimeMs = restores.getLossyRestoreTimeMs();
        long recordTimeMs = charge.getSalvagedRecordTimeMs();
        boolean mayPrecedeRestore =
                restoreTimeMs != 0 && recordTimeMs != 0 && recordTimeMs <= restoreTimeMs + MAX_CLOCK_ERROR_MS;
        return !charge.getIsQueued() && (mayPrecedeRestore || (restores.isLossy() && restores.isMissing(store)));
    }

    /** Dates the attempt at the backup, so the outbox repeats it only if the receiver remembers keys for that long. */
    private ActionProgress openLostAttempt(ActionProgress progress) {
        return progress.getIsAttemptOpen()
                ? progress
                : progress.toBuilder()
                        .setIsAttemptOpen(true)
                        .setFirstAttemptAtMs(restores.getBackupTimeMs())
                        .setDetail(DETAIL)
                        .build();
    }

    private static ActionProgress markInDoubt(ActionProgress progress) {
        return progress.toBuilder()
                .setState(ActionProgress.State.STATE_IN_DOUBT)
                .setDetail(DETAIL)
                .build();
    }
}
