package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.NodeContext;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the actions of a shard whose nodes run on old disks, in which an action that has run can be pending. Without a
 * repository, or if the shard has left it while it was down, only a store's report reveals that. Confined to the node's event loop.
 */
final class RollbackGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackGuard.class);

    private static final long ERROR_INTERVAL_MS = 60_000;

    private final NodeContext context;
    private final Ledger ledger;
    private final BackupGate gate;
    private final IntPredicate hasReported;
    private final long startWallTimeMs;
    private boolean hasLed;
    private boolean hasStartedInOutage;
    private long nextErrorTimeMs = Long.MIN_VALUE;

    RollbackGuard(NodeContext context, Ledger ledger, BackupGate gate, IntPredicate hasReported) {
        this.gate = gate;
        this.hasReported = hasReported;
        this.context = context;
        this.ledger = ledger;
        this.startWallTimeMs = context.loop().getWallTimeMs();
        context.metrics()
                .registerGauge(
                        "escrow_hub_rollback_detected",
                        "1 if a store has shown that the shard runs on old disks, so that it sends no external action.",
                        () -> ledger.getRollbackReportingStore() == 0 ? 0 : 1);
    }

    /** Returns whether the repository or a store has shown that the ledger is an old copy. */
    boolean isRolledBack() {
        return ledger.isSuperseded() || ledger.getRollbackReportingStore() != 0;
    }

    /** Returns whether {@code action} predates this process. */
    boolean mayHaveRunBeforeStart(ExternalAction action) {
        return action.getRecordedAtMs() < startWallTimeMs;
    }

    /** Disks from an outage may precede a change of the repository that the old one has no mark of. */
    void handleElection() {
        if (!hasLed) {
            hasLed = true;
            hasStartedInOutage = ledger.isBackupStalled();
        }
    }

    /**
     * Returns whether {@code action} is a charge that {@code receiver} might not recognize, and that only its store can show to have
     * run. Without a repository, each attempt sends that store a directive, so it must be live.
     */
    boolean awaitsStore(ExternalAction action, Receiver receiver) {
        if (!action.hasSupplierCharge()
                || AttemptRules.remembersKey(
                        receiver, action.getRecordedAtMs(), context.loop().getWallTimeMs())
                || (gate.isEnabled() && !hasStartedInOutage)) {
            return false;
        }
        SessionView session = ledger.getSession(action.getStore());
        // An open attempt becomes in_doubt, and is not sent.
        if (session == null || session.getIsRetiring() || action.getProgress().getIsAttemptOpen()) {
            return false;
        }
        return (mayHaveRunBeforeStart(action) && !hasReported.test(action.getStore()))
                || (!gate.isEnabled() && session.getMode() == SessionMode.SESSION_MODE_PARTITIONED);
    }

    void logRollbackIfDue() {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (ledger.getRollbackReportingStore() != 0 && nowMs >= nextErrorTimeMs) {
            nextErrorTimeMs = nowMs + ERROR_INTERVAL_MS;
            LOGGER.error(
                    "Store {} has received a later state of shard {}, so its nodes run on old disks. The shard sends no"
                            + " external action until you stop its nodes, run 'escrow host trust', and start them",
                    ledger.getRollbackReportingStore(),
                    context.id().group());
        }
    }
}
