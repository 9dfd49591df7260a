package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;

/**
 * Copies of the uncommitted entries that a store node removes from its log. If the node failed just before it recorded
 * their commit, and its peer was rolled back, they were acknowledged, but no disk shows that. Blocking.
 */
public final class TruncatedEntries {
    public static final String DIRECTORY = "raft-truncated";

    private TruncatedEntries() {}

    /** Durably copies the entries after {@code index}, if any of them has a command. Idempotent. */
    public static void saveEntriesAfter(NodeContext context, RaftLog log, long index) throws IOException {
        if (context.id().role() != NodeId.Role.STORE) {
            return;
        }
        LogRecord.Builder record =
                LogRecord.newBuilder().setPreviousIndex(index).setPreviousTerm(log.getEntryTerm(index));
        for (long entryIndex = index + 1; entryIndex <= log.getLastIndex(); entryIndex++) {
            record.addEntries(log.readEntry(entryIndex));
        }
        if (record.getEntriesList().stream().anyMatch(entry -> entry.getCommandsCount() > 0)) {
            String name = (index + 1) + "-" + log.getLastIndex() + "-"
                    + Long.toHexString(log.getLineage().getLastRange().getId());
            MessageFiles.writeMessage(context.disk().openDirectory(DIRECTORY), name, record.build());
        }
    }
}
