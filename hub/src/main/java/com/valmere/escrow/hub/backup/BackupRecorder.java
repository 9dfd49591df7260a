package com.valmere.escrow.hub.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupStall;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.replication.wire.LogSlice;
import com.valmere.escrow.runtime.NodeId;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the commands by which a leader's {@link LogUploader} informs the ledger, one of a kind at a time. Confined to the
 * event loop.
 */
final class BackupRecorder implements LogUploader.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupRecorder.class);

    /** No command that is larger is a {@code confirm_backup}. */
    private static final int MAX_CONFIRMATION_SIZE_BYTES = 48;

    private final NodeId id;
    private final Ledger ledger;
    private final Function<LedgerCommand, CompletableFuture<CommandResult>> submitter;
    private final Supplier<BackupStall> stallFactory;
    private final Runnable progressListener;
    private final Set<LedgerCommand.KindCase> runningKinds = EnumSet.noneOf(LedgerCommand.KindCase.class);

    /** The end of the last segment with another command than a confirmation. An idle shard thus stops writing. */
    private long unconfirmedIndex;

    BackupRecorder(
            NodeId id,
            Ledger ledger,
            Function<LedgerCommand, CompletableFuture<CommandResult>> submitter,
            Supplier<BackupStall> stallFactory,
            Runnable progressListener) {
        this.stallFactory = stallFactory;
        this.id = id;
        this.ledger = ledger;
        this.submitter = submitter;
        this.progressListener = progressListener;
    }

    /** Must be a new chain's first command, so that the ledger holds its outputs from the start. */
    void enableDefaultRepository() {
        submitOnce(LedgerCommand.newBuilder()
                .setConfigureBackup(BackupConfiguration.newBuilder().setMode(BackupConfiguration.Mode.MODE_ENABLED)));
    }

    /** Confirms the uploaded index if an output needs that, or if {@code isPeriodic}. Also records a stall and its end. */
    void recordState(LogUploader uploader, boolean isStalled, boolean isPeriodic) {
        boolean hasUnconfirmedCommands =
                ledger.getBackedUpIndex() < Math.min(unconfirmedIndex, uploader.getBackedUpIndex());
        if (isStalled && !ledger.isBackupStalled()) {
            submitOnce(LedgerCommand.newBuilder().setMarkBackupStalled(stallFactory.get()));
        } else if ((hasUnconfirmedCommands && (isPeriodic || ledger.needsBackupConfirmation()))
                || (!isStalled
                        && ledger.isBackupStalled()
                        && uploader.getError() == null
                        && uploader.getBackedUpIndex() > 0)) {
            submitOnce(LedgerCommand.newBuilder().setConfirmBackup(uploader.getBackedUpIndex()));
        }
    }

    @Override
    public void handleOpenedLog(long repositoryId, long lastIndex) {
        BackupConfiguration configuration = ledger.getBackupConfiguration();
        if (configuration.getRepositoryId() == 0) {
            submitOnce(LedgerCommand.newBuilder()
                    .setConfigureBackup(configuration.toBuilder().setRepositoryId(repositoryId)));
        }
        unconfirmedIndex = lastIndex;
        progressListener.run();
    }

    @Override
    public void handleUpload(StoredSegment segment, boolean followsSnapshot) {
        if (followsSnapshot || hasOtherCommands(segment.slice())) {
            unconfirmedIndex = segment.getLastIndex();
        }
        progressListener.run();
    }

    /** A leader that was merely deposed gets here too, but can commit nothing. */
    @Override
    public void handleFence(StoredSegment lastSegment) {
        submitOnce(LedgerCommand.newBuilder().setMarkSuperseded(Tick.getDefaultInstance()))
                .thenRun(() ->
                        LOGGER.error("the shard of {} lacks entry {} of the backup", id, lastSegment.getLastIndex()));
    }

    private CompletableFuture<?> submitOnce(LedgerCommand.Builder command) {
        LedgerCommand.KindCase kind = command.getKindCase();
        return runningKinds.add(kind)
                ? submitter.apply(command.build()).whenComplete((_, _) -> runningKinds.remove(kind))
                : new CompletableFuture<>();
    }

    private static boolean hasOtherCommands(LogSlice slice) {
        return slice.getEntriesList().stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .anyMatch(command -> !isConfirmation(command));
    }

    private static boolean isConfirmation(ByteString command) {
        try {
            return command.size() <= MAX_CONFIRMATION_SIZE_BYTES
                    && LedgerCommand.parseFrom(command).hasConfirmBackup();
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }
}
