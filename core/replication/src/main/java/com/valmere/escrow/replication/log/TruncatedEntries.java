package com.valmere.escrow.replication.log;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the uncommitted entries that a store node has removed from its log, one file per truncation. If the node failed
 * just before it recorded their commit, and its peer was rolled back, they were acknowledged, but no disk shows that.
 * Blocking; one thread at a time.
 */
public final class TruncatedEntries {
    public static final String DIRECTORY = "raft-truncated";

    private static final String PENDING_SUFFIX = ".pending";
    private static final String UNAPPLIED_SUFFIX = ".unapplied";

    private final NodeContext context;
    private @Nullable Disk directory;

    public TruncatedEntries(NodeContext context) {
        this.context = context;
    }

    /** Durably copies a store node's entries after {@code index}, if any of them has a command. Idempotent. */
    public void saveEntriesAfter(RaftLog log, long index) throws IOException {
        if (context.id().role() != NodeId.Role.STORE) {
            return;
        }
        LogRecord.Builder record =
                LogRecord.newBuilder().setPreviousIndex(index).setPreviousTerm(log.getEntryTerm(index));
        for (long entryIndex = index + 1; entryIndex <= log.getLastIndex(); entryIndex++) {
            record.addEntries(log.readEntry(entryIndex));
        }
        if (!listCommands(record.build()).isEmpty()) {
            String name = (index + 1) + "-" + log.getLastIndex() + "-"
                    + Long.toHexString(log.getLineage().getLastRange().getId());
            MessageFiles.writeMessage(openDirectory(), name + PENDING_SUFFIX, record.build());
        }
    }

    public Optional<String> findPendingName() throws IOException {
        return openDirectory().listFiles().stream()
                .filter(name -> name.endsWith(PENDING_SUFFIX))
                .findFirst();
    }

    /** Throws if the file is damaged, after {@link #markUnapplied}. */
    public List<ByteString> readCommands(String name) throws IOException {
        LogRecord record = MessageFiles.readMessage(openDirectory(), name, LogRecord.parser());
        if (record == null) {
            markUnapplied(name);
            throw new IOException(name + " is unreadable or fails its checksum");
        }
        return listCommands(record);
    }

    public void deleteFile(String name) throws IOException {
        openDirectory().delete(name);
    }

    /** Keeps the file for an operator, under a name that {@link #findPendingName} omits. */
    public void markUnapplied(String name) throws IOException {
        openDirectory().move(name, openDirectory(), name.replace(PENDING_SUFFIX, UNAPPLIED_SUFFIX));
    }

    private Disk openDirectory() throws IOException {
        if (directory == null) {
            directory = context.disk().openDirectory(DIRECTORY);
        }
        return directory;
    }

    private static List<ByteString> listCommands(LogRecord record) {
        return record.getEntriesList().stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .toList();
    }
}
