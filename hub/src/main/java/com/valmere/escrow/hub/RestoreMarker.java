package com.valmere.escrow.hub;

import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.RecordRestore;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The file through which a shard learns that it was restored. The shard cannot wait for a store to tell it: by then it
 * would have sent the backup's pending actions again. Confined to the node's event loop.
 */
public final class RestoreMarker {
    private static final String FILE_NAME = "restore-marker";
    private static final long RETRY_DELAY_MS = 100;

    private final NodeContext context;
    private final LedgerClient ledger;
    private final LedgerCommand command;
    private boolean isRecorded;

    private RestoreMarker(NodeContext context, LedgerClient ledger, StorePositions archivedPositions) {
        this.context = context;
        this.ledger = ledger;
        try {
            RecordRestore.Builder restore = readCommand(context.disk());
            // After a restart, the archive may already have uploads from after the restore.
            if (!restore.hasArchivedPositions()) {
                writeCommand(context.disk(), restore.setArchivedPositions(archivedPositions));
            }
            this.command = LedgerCommand.newBuilder().setRecordRestore(restore).build();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot update the file " + FILE_NAME + " of " + context.id(), e);
        }
    }

    /** Marks the disk of a stopped hub node that will vote although it may lack committed commands. */
    public static void write(Disk disk, long wallTimeMs) throws IOException {
        writeCommand(disk, RecordRestore.newBuilder().setTrustedAtMs(wallTimeMs));
    }

    /** Like {@link #write}, for the one replica that is kept of those that have diverged. */
    public static void writeDiverged(Disk disk, long wallTimeMs) throws IOException {
        writeCommand(disk, RecordRestore.newBuilder().setTrustedAtMs(wallTimeMs).setIsDiverged(true));
    }

    private static RecordRestore.Builder readCommand(Disk disk) throws IOException {
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            return RecordRestore.parseFrom(DiskFiles.readAllBytes(file)).toBuilder();
        }
    }

    private static void writeCommand(Disk disk, RecordRestore.Builder command) throws IOException {
        byte[] content = command.build().toByteArray();
        DiskFiles.replaceFile(disk, FILE_NAME, FILE_NAME + ".tmp", file -> file.write(0, ByteBuffer.wrap(content)));
    }

    /** Has the shard record the restore. If this node becomes the leader, that is its first command. */
    static void recordIfPresent(
            NodeContext context,
            Replica<?> replica,
            CommandSubmitter submitter,
            LedgerClient ledger,
            StorePositions archivedPositions) {
        if (!context.disk().exists(FILE_NAME)) {
            return;
        }
        RestoreMarker marker = new RestoreMarker(context, ledger, archivedPositions);
        replica.addLeadershipListener(() -> {
            if (replica.isLeader() && !marker.isRecorded) {
                submitter.submit(marker.command);
            }
        });
        marker.submitUntilRecorded();
    }

    /** Also runs on a follower, because the leader may be the node that started empty, and so has no marker. */
    private void submitUntilRecorded() {
        Futures.runAfter(
                context.loop(),
                ledger.submit(context.id().group(), command),
                _ -> deleteFile(),
                () -> context.loop().schedule(RETRY_DELAY_MS, this::submitUntilRecorded));
    }

    private void deleteFile() {
        isRecorded = true;
        try {
            context.disk().delete(FILE_NAME);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete the file " + FILE_NAME + " of " + context.id(), e);
        }
    }
}
