package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupProgress;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the answers of a {@link LedgerServer} until a restore would keep what they confirm. Confined to the node's event loop. */
public final class OutputGate {
    /** Below the timeout of a read, which would otherwise be taken for a failure of this node. */
    private static final long INDEX_WAIT_MS = 1_000;

    private final EventLoop loop;
    private final Ledger ledger;
    private final CommandSubmitter submitter;
    private final BackupGate gate;
    private final Supplier<@Nullable String> url;
    private Supplier<BackupProgress> historyProgress = BackupProgress::getDefaultInstance;

    /** @param url supplies the URL of this node's repository, or null */
    public OutputGate(
            EventLoop loop,
            Ledger ledger,
            CommandSubmitter submitter,
            BackupGate gate,
            Supplier<@Nullable String> url) {
        this.loop = loop;
        this.ledger = ledger;
        this.submitter = submitter;
        this.gate = gate;
        this.url = url;
    }

    public void setHistoryProgress(Supplier<BackupProgress> progress) {
        historyProgress = progress;
    }

    /** Returns the answer to the committed {@code command}. It first runs the command if the ledger has only staged it. */
    CompletableFuture<LedgerResponse> releaseResult(LedgerCommand command, CommandResult result) {
        LedgerResponse response =
                LedgerResponse.newBuilder().setCommandResult(result).build();
        if (result.hasStaged()) {
            LedgerCommand execution = LedgerCommand.newBuilder()
                    .setExecuteStaged(result.getStaged())
                    .build();
            return awaitIndex(
                    result.getStaged().getLedgerIndex(),
                    () -> submitter
                            .submit(execution)
                            .thenCompose(executed -> isRepeatedByRestore(command, executed)
                                    ? CompletableFuture.completedFuture(LedgerResponse.newBuilder()
                                            .setCommandResult(executed)
                                            .build())
                                    : releaseResult(execution, executed)));
        }
        // A hold protects nothing that outlasts a restore, and a write-off must not wait for the repository.
        if (command.hasHoldUnlocated()) {
            return CompletableFuture.completedFuture(response);
        }
        if (!gate.isEnabled()) {
            return submitter.recordCommitIndex().thenApply(_ -> response);
        }
        if (result.getStatus() == CommandResult.Status.STATUS_UNAVAILABLE && gate.isStalled()) {
            return CompletableFuture.completedFuture(createErrorResponse(result.getDetail()));
        }
        // A token only orders a later command, and a repository that is down must remain replaceable.
        return command.hasIssueFencingToken() || command.hasConfigureBackup()
                ? CompletableFuture.completedFuture(response)
                : awaitIndex(ledger.getAppliedIndex(), () -> CompletableFuture.completedFuture(response));
    }

    /** Returns whether the backup of the staged {@code command} implies {@code result}, because that depends on no report. */
    private static boolean isRepeatedByRestore(LedgerCommand command, CommandResult result) {
        return result.getStatus() == CommandResult.Status.STATUS_CREATED
                && command.getAdjustItem().getQuantity() > 0
                && command.getAdjustItem().getReverses().isEmpty()
                && command.getAdjustItem().getEffectiveAtMs() == 0;
    }

    /** See {@link BackupGate#awaitFence}. */
    CompletableFuture<Void> awaitFence() {
        return gate.awaitFence();
    }

    /** Call it after a read barrier. */
    CompletableFuture<LedgerResponse> awaitAppliedIndex() {
        return awaitIndex(
                ledger.getAppliedIndex(), () -> CompletableFuture.completedFuture(LedgerResponse.getDefaultInstance()));
    }

    /** Answers with the backed-up index, as soon as that reaches {@code index} or after {@link #INDEX_WAIT_MS}. */
    CompletableFuture<LedgerResponse> getBackedUpIndex(long index) {
        CompletableFuture<Boolean> isReached = gate.awaitBackedUp(index).handle((_, failure) -> failure == null);
        return Futures.awaitOrElse(loop, isReached, INDEX_WAIT_MS, false)
                .thenApply(hasIndex -> LedgerResponse.newBuilder()
                        .setBackedUpIndex(
                                gate.isEnabled()
                                        ? Math.max(gate.getBackedUpIndex(), hasIndex ? index : 0)
                                        : Long.MAX_VALUE)
                        .build());
    }

    LedgerResponse getProgress() {
        BackupProgress.Builder progress = historyProgress.get().toBuilder();
        if (gate.isEnabled()) {
            progress.setUrl(Objects.requireNonNullElse(url.get(), ""))
                    .setBackedUpIndex(gate.getBackedUpIndex())
                    .setLagMs(gate.getLagMs());
        }
        Optional.ofNullable(gate.getError()).ifPresent(progress::setError);
        return LedgerResponse.newBuilder().setBackupProgress(progress).build();
    }

    private CompletableFuture<LedgerResponse> awaitIndex(long index, Supplier<CompletableFuture<LedgerResponse>> next) {
        return gate.awaitBackedUp(index)
                .handle((_, failure) -> failure == null
                        ? next.get()
                        : CompletableFuture.completedFuture(createErrorResponse(Futures.describeFailure(failure))))
                .thenCompose(response -> response);
    }

    private static LedgerResponse createErrorResponse(String reason) {
        return LedgerResponse.newBuilder().setBackupError(reason).build();
    }
}
