package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.accounts.Intents;
import com.valmere.escrow.hub.ledger.common.BackupState;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.settlement.SessionCommands;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupStall;
import com.valmere.escrow.hub.wire.BackupView;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.StagedCommandId;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.protocol.wire.CompensationCopies;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * The commands that release what waits for the backup, and that begin and finish a restore.
 *
 * @param executor runs a staged command
 */
public record BackupCommands(
        BackupState backup,
        StagedCommands stagedCommands,
        Function<LedgerCommand, CommandResult.Builder> executor,
        Intents intents,
        Restores restores,
        Resets resets,
        SessionCommands sessionCommands,
        Records records,
        LedgerClock clock) {

    /** Returns why the shard refuses {@code command}, if it does so because of its backup or a restore. */
    public Optional<CommandResult.Builder> findRefusal(LedgerCommand command) {
        if (backup.isSuperseded() && !command.hasBeginIncarnation() && !command.hasConfigureBackup()) {
            return Optional.of(
                    Results.ofUnavailable(
                            "the repository has a later branch of this shard's log; restore the hubs with 'escrow backup restore'"));
        }
        // The history names an item by its index, so a new item must not take that of one which a restore has lost.
        if (stagedCommands.createsItem(command)) {
            return restores.findStoreWithLostItems().stream()
                    .mapToObj(store -> Results.ofConflict(describeMissingStore(store, "may lack items that it knows")))
                    .findFirst()
                    .or(() -> restores.awaitsFirstReset()
                            ? Optional.of(
                                    Results.ofUnavailable(
                                            "no store that was connected when the hubs were lost has reconnected, so they may lack items"))
                            : Optional.empty());
        }
        return Optional.empty();
    }

    private static String describeMissingStore(int store, String consequence) {
        return "store " + store + " has not reconnected since the hubs were restored, so they " + consequence
                + "; reconnect, salvage, rebuild or retire it first, with --lost if it never reconnects";
    }

    /** Returns whether {@code report} is the first to show that the shard has lost a state which it had acknowledged. */
    public boolean revealsRollback(Report report) {
        return backup.isSupersededBy(report.getRepositoryChange())
                || (!backup.isSuperseded() && restores.revealsRollback(report));
    }

    /** With a repository, the fence then decides: the shard is superseded, or has lost only reports, which the stores repeat. */
    public void recordRollback(Report report) {
        if (!revealsRollback(report)) {
            return;
        }
        if (backup.isSupersededBy(report.getRepositoryChange())) {
            markSuperseded();
        } else if (restores.hasLowerIncarnation(report)) {
            sessionCommands.expireLiveSessions();
            restartSessions(true, report.getIncarnation() + 1);
            records.actions.reviseBackedUpActions();
        } else if (backup.isEnabled()) {
            restores.recordLostReports(report.getStore());
        } else {
            restores.recordRollback(report.getStore());
        }
    }

    /**
     * Applies a fragment of a store's reset. If it shows that the repository had lost its newest objects, the restore begins again as a
     * lossy one. The operator has not accepted that loss, so the lost ledger's changes of the repository still supersede this state.
     */
    public CommandResult.Builder applyReset(Report report) {
        if (!resets.revealsLostOutput(report)) {
            return resets.applyFragment(report);
        }
        sessionCommands.expireLiveSessions();
        restartSessions(true, 0);
        restores.backdateLoss();
        records.actions.reviseBackedUpActions();
        return Results.ofConflict(
                "the restored log lacks writes that store " + report.getStore() + " has received, so the"
                        + " restore is lossy; see \"Restore from an old copy\" in docs/operations.md");
    }

    public CommandResult.Builder configureBackup(BackupConfiguration configuration) {
        if (configuration.getRepositoryId() != backup.getConfiguration().getRepositoryId()) {
            restores.assumeLostOutputs();
        }
        backup.getRepositoryHistory()
                .recordConfiguration(backup.getConfiguration(), configuration, restores.getIncarnation());
        backup.setConfiguration(configuration);
        if (!backup.isEnabled() && !backup.isSuperseded()) {
            releaseOutputs(clock.getLedgerIndex());
        }
        return Results.ofOk();
    }

    public CommandResult.Builder confirmBackup(long ledgerIndex) {
        backup.confirmIndex(ledgerIndex);
        sessionCommands.sessions().getAll().forEach(restores::deactivateIfPartitioned);
        releaseOutputs(ledgerIndex);
        return Results.ofOk();
    }

    public CommandResult.Builder executeStaged(StagedCommandId id) {
        confirmBackup(id.getLedgerIndex());
        return stagedCommands.getResult(id);
    }

    private void releaseOutputs(long ledgerIndex) {
        restores.getReconnections().confirmThrough(ledgerIndex);
        intents.releaseDecisions(ledgerIndex);
        if (stagedCommands.executeCommands(ledgerIndex, executor)) {
            restores.getReconnections().sendBackedUpIndex();
        }
    }

    /** Without a repository, the store of a charge gets an empty directive for each attempt, by which it later reveals older disks. */
    public CommandResult.Builder updateAction(UpdateAction update) {
        CommandResult.Builder result = records.actions.updateAction(update);
        if (!backup.isEnabled()
                && result.getStatus() == CommandResult.Status.STATUS_OK
                && update.getProgress().getIsAttemptOpen()) {
            ExternalAction action = Objects.requireNonNull(records.actions.findAction(update.getId()));
            Session session = sessionCommands.sessions().get(action.getStore());
            if (action.hasSupplierCharge() && session.isLive() && session.keepsCompensations()) {
                session.getDirectives()
                        .add(Directive.newBuilder().setCompensations(CompensationCopies.getDefaultInstance()));
            }
        }
        return result;
    }

    public CommandResult.Builder markStalled(BackupStall stall) {
        backup.markStalled(stall);
        return Results.ofOk();
    }

    public CommandResult.Builder compareRepositoryChange(RepositoryChange change) {
        return backup.isSupersededBy(change) ? markSuperseded() : Results.ofOk();
    }

    public CommandResult.Builder markSuperseded() {
        backup.setSuperseded(true);
        sessionCommands.expireLiveSessions();
        return Results.ofOk();
    }

    /** The lost ledger may have released any output that waits here, so all of them are released, into expired sessions. */
    public CommandResult.Builder beginIncarnation(BeginIncarnation command) {
        if (command.hasMaxPreviousIncarnation() && restores.getIncarnation() > command.getMaxPreviousIncarnation()) {
            return Results.ofOk();
        }
        if (command.hasBackedUpIndex() && (backup.isSuperseded() || restores.getLostReportsStore() == 0)) {
            return Results.ofOk();
        }
        if (!backup.isSuperseded()) {
            restores.recordPartitionedStores();
        }
        backup.setSuperseded(false);
        sessionCommands.expireLiveSessions();
        releaseOutputs(command.hasBackedUpIndex() ? command.getBackedUpIndex() : clock.getLedgerIndex());
        boolean isLossy = command.getIsLossy() || !backup.isEnabled() || restores.getRollbackReportingStore() != 0;
        restartSessions(isLossy, 0);
        if (isLossy) {
            records.actions.reviseBackedUpActions();
            // The operator has accepted the loss, so the lost ledger's changes must not supersede this state.
            backup.getRepositoryHistory().recordChange(restores.getIncarnation());
        }
        return Results.ofOk();
    }

    private void restartSessions(boolean isLossy, long minIncarnation) {
        restores.beginIncarnation(isLossy, sessionCommands.table(), records.actions.getNextId(), minIncarnation);
        resets.clearProgress();
        sessionCommands.catalog().assumeBlocksSent();
        records.skipLostIds(restores.getIncarnation(), isLossy);
    }

    public CommandResult.Builder finishRestore() {
        OptionalInt store = restores.findStoreWithLostKeys();
        if (store.isPresent()) {
            return Results.ofConflict(describeMissingStore(store.getAsInt(), "may lack its operations"));
        }
        restores.finishRestore();
        return Results.ofOk();
    }

    public BackupView createView() {
        return BackupView.newBuilder()
                .setConfiguration(backup.getConfiguration())
                .setBackedUpIndex(backup.getBackedUpIndex())
                .setIncarnation(restores.getIncarnation())
                .setIsSuperseded(backup.isSuperseded())
                .setAwaitsFinishRestore(restores.awaitsFinishRestore())
                .addAllStoresAwaitingReset(
                        restores.streamStoresAwaitingReset().boxed().toList())
                .setLastLossyRestoreTimeMs(restores.getLossyRestoreTimeMs())
                .build();
    }
}
