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

/**
 * Copies of the uncommitted entries that a store node has removed from its log, one file per truncation. If the node failed
 * just before it recorded their commit, and its peer was rolled back, they were acknowledged, but no disk shows that.
 * Blocking and thread-safe.
 */
public final class TruncatedEntries {
    public static final String DIRECTORY = "raft-truncated";

    private static final String SUFFIX = ".entries";
    private static final String UNANSWERED_SUFFIX = "-unanswered" + SUFFIX;

    private final Disk directory;

    public TruncatedEntries(Disk dataDirectory) throws IOException {
        this.directory = dataDirectory.openDirectory(DIRECTORY);
    }

    /**
     * Durably copies a store node's entries after {@code index}, if any of them has a command. Idempotent.
     *
     * <p>It omits entries that this process has created itself. It has answered none of them, and a later leader can have
     * done so only if both peers held them.
     */
    public static void saveEntriesAfter(NodeContext context, RaftLog log, long index) throws IOException {
        if (context.id().role() != NodeId.Role.STORE || log.getLineage().isOwnSuffix(index + 1)) {
            return;
        }
        boolean isUnanswered = StallMarker.coversSuffix(context.disk(), log, index + 1);
        LogRecord.Builder record =
                LogRecord.newBuilder().setPreviousIndex(index).setPreviousTerm(log.getEntryTerm(index));
        for (long entryIndex = index + 1; entryIndex <= log.getLastIndex(); entryIndex++) {
            record.addEntries(log.readEntry(entryIndex));
        }
        if (!listCommands(record.build()).isEmpty()) {
            String name = (index + 1) + "-" + log.getLastIndex() + "-"
                    + Long.toHexString(log.getLineage().getLastRange().getId());
            MessageFiles.writeMessage(
                    context.disk().openDirectory(DIRECTORY),
                    name + (isUnanswered ? UNANSWERED_SUFFIX : SUFFIX),
                    record.build());
        }
        if (isUnanswered) {
            StallMarker.deleteFile(context.disk());
        }
    }

    /** Returns whether a {@link StallMarker} has proved that the leader which created the entries of file {@code name} answered none. */
    public static boolean isUnanswered(String name) {
        return name.endsWith(UNANSWERED_SUFFIX);
    }

    public List<String> listNames() throws IOException {
        return directory.listFiles().stream()
                .filter(name -> name.endsWith(SUFFIX))
                .toList();
    }

    /** Returns nothing if the file is damaged. */
    public Optional<List<ByteString>> readCommands(String name) throws IOException {
        return Optional.ofNullable(MessageFiles.readMessage(directory, name, LogRecord.parser()))
                .map(TruncatedEntries::listCommands);
    }

    public void deleteFile(String name) throws IOException {
        directory.delete(name);
        directory.syncDirectory();
    }

    private static List<ByteString> listCommands(LogRecord record) {
        return record.getEntriesList().stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .toList();
    }
}
