package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.TrustMarkerFile;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The file through which a shard learns that an operator has trusted a disk that may lack committed entries. Confined to the
 * event loop.
 *
 * <p>Without a backup, the shard begins a lossy incarnation. With one, the fence decides whether the disk is an old copy, and only
 * a promotion begins an incarnation: its disk may lack reports that were not yet uploaded.
 */
public final class TrustMarker {
    private static final String FILE_NAME = "trust-marker";
    private static final long CHECK_INTERVAL_MS = 100;

    private final NodeContext context;
    private final Ledger ledger;
    private final Replica<?> replica;
    private @Nullable TrustMarkerFile content;
    private boolean isRequestRunning;

    TrustMarker(NodeContext context, Ledger ledger, Replica<?> replica) {
        this.context = context;
        this.ledger = ledger;
        this.replica = replica;
        try {
            if (context.disk().exists(FILE_NAME)) {
                // A damaged file counts as the stronger kind.
                content = Objects.requireNonNullElse(
                        MessageFiles.readMessage(context.disk(), FILE_NAME, TrustMarkerFile.parser()),
                        TrustMarkerFile.newBuilder().setIsPromoted(true).build());
                if (!content.hasIncarnation()) {
                    content = content.toBuilder()
                            .setIncarnation(ledger.getIncarnation())
                            .build();
                    MessageFiles.writeMessage(context.disk(), FILE_NAME, content);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot update the file " + FILE_NAME + " of " + context.id(), e);
        }
    }

    /** Marks the disk of a stopped hub node. */
    public static void write(Disk disk, boolean isPromoted) throws IOException {
        MessageFiles.writeMessage(
                disk,
                FILE_NAME,
                TrustMarkerFile.newBuilder().setIsPromoted(isPromoted).build());
    }

    /** Returns the command that must precede this shard's next output, if any. */
    @Nullable
    LedgerCommand findDueCommand() {
        if (content == null || ledger.getIncarnation() > content.getIncarnation()) {
            return null;
        }
        boolean isEnabled = ledger.getBackupConfiguration().getMode() == BackupConfiguration.Mode.MODE_ENABLED;
        return isEnabled && (!content.getIsPromoted() || ledger.isSuperseded())
                ? null
                : LedgerCommand.newBuilder()
                        .setBeginIncarnation(
                                BeginIncarnation.newBuilder().setMaxPreviousIncarnation(content.getIncarnation()))
                        .build();
    }

    /**
     * Acts on the file until it can be deleted. It also runs on a follower, because the leader may have started empty.
     *
     * @param leaderSubmitter submits a command at the shard's leader
     */
    void resolve(BackupGate gate, Function<LedgerCommand, CompletableFuture<CommandResult>> leaderSubmitter) {
        if (content == null) {
            return;
        }
        if (ledger.getIncarnation() > content.getIncarnation()) {
            deleteFile();
            return;
        }
        context.loop().schedule(CHECK_INTERVAL_MS, () -> resolve(gate, leaderSubmitter));
        if (isRequestRunning || !replica.isReady()) {
            return;
        }
        isRequestRunning = true;
        LedgerCommand command = findDueCommand();
        // A ready node has committed an entry of a leader from after the copy, whose upload passes the fence.
        CompletableFuture<?> request = command != null
                ? leaderSubmitter.apply(command)
                : gate.awaitBackedUp(replica.getCommittedLog().getCommitIndex());
        Futures.runAfter(
                context.loop(),
                request,
                _ -> {
                    isRequestRunning = false;
                    if (command == null) {
                        deleteFile();
                    }
                },
                () -> isRequestRunning = false);
    }

    private void deleteFile() {
        content = null;
        IoTask.runOrHalt(context.loop(), () -> {
            context.disk().delete(FILE_NAME);
            context.disk().syncDirectory();
        });
    }
}
