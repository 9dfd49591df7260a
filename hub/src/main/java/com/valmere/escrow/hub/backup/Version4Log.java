package com.valmere.escrow.hub.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.replica.ReplicaWriter;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.LogSlice;
import java.io.IOException;

/** The start of a restored log that hubs of release 0.4.0 have uploaded. Only that release's ledger can apply it. */
public final class Version4Log {
    public interface LedgerOpener {
        /** Returns the ledger of 0.4.0, on the state files of the directory that is being restored. */
        StateMachine<?> openLedger() throws IOException;
    }

    private final long snapshotIndex;

    /** 0 if no command of version 4 follows the snapshot. */
    private long lastSequence;

    Version4Log(long snapshotIndex) {
        this.snapshotIndex = snapshotIndex;
    }

    /** Takes each segment of the restore, in any order. One release writes a whole segment. Thread-safe. */
    synchronized void inspectSegment(StoredSegment segment) throws InvalidProtocolBufferException {
        ByteString command = segment.slice().getEntriesList().stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .findFirst()
                .orElse(ByteString.EMPTY);
        if (!segment.isSeal()
                && segment.getLastIndex() > snapshotIndex
                && LedgerCommand.parseFrom(command).getFormatVersion() == FormatVersion.V4) {
            lastSequence = Math.max(lastSequence, segment.sequence());
        }
    }

    synchronized long getLastSequence() {
        return lastSequence;
    }

    /** Replaces the inspection with the result of an earlier one. */
    synchronized void setLastSequence(long sequence) {
        lastSequence = sequence;
    }

    synchronized boolean isEmpty() {
        return lastSequence == 0;
    }

    /** Appends the next segment of the restore, and replaces this log with a snapshot once it is complete. */
    synchronized void appendSegment(StoredSegment segment, ReplicaWriter writer, LedgerOpener opener)
            throws IOException {
        writer.appendSlice(
                segment.isSeal() && segment.sequence() > lastSequence ? upgradeSeal(segment.slice()) : segment.slice());
        if (segment.sequence() == lastSequence) {
            writer.replaceLogWithSnapshot(opener.openLedger(), segment.createdAtMs());
        }
    }

    /** An operator's machine that still ran 0.4.0 may have written the seal, whose commands are the same in both versions. */
    private static LogSlice upgradeSeal(LogSlice seal) throws InvalidProtocolBufferException {
        LogSlice.Builder upgraded = seal.toBuilder();
        for (Entry.Builder entry : upgraded.getEntriesBuilderList()) {
            for (int index = 0; index < entry.getCommandsCount(); index++) {
                LedgerCommand.Builder command = LedgerCommand.parseFrom(entry.getCommands(index)).toBuilder();
                if (command.getFormatVersion() == FormatVersion.V4) {
                    entry.setCommands(
                            index,
                            command.setFormatVersion(FormatVersion.V5).build().toByteString());
                }
            }
        }
        return upgraded.build();
    }
}
