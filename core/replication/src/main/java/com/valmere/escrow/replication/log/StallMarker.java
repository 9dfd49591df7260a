package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that proves, after a crash, that a store's leader has answered none of its entries from some index on. The leader
 * writes it when its commit index stalls, and durably deletes it before it applies another entry. Confined to the event loop.
 */
public final class StallMarker {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallMarker.class);
    private static final String FILE_NAME = "raft-stall";

    /** On a fast disk, a stall is recorded after one to two intervals. */
    private static final long CHECK_INTERVAL_MS = 100;

    /** A commit may wait for two fsyncs of an equally slow follower, and the marker's own fsyncs block the event loop. */
    private static final int SYNC_TIME_FACTOR = 4;

    private final NodeContext context;
    private final RaftLog log;
    private boolean isCheckScheduled;

    /** The first index of the file that this process may have written, or 0. */
    private long markedIndex;

    public StallMarker(NodeContext context, RaftLog log) {
        this.context = context;
        this.log = log;
    }

    /** Call it after every change of the log, and before any committed entry is applied. */
    public void updateMarker() throws IOException {
        if (markedIndex > 0 && log.getCommitIndex() + 1 != markedIndex) {
            deleteFile(context.disk());
            markedIndex = 0;
        }
        scheduleCheck();
    }

    /** Returns whether the file covers every entry of {@code log} from {@code index} on. */
    static boolean coversSuffix(Disk disk, RaftLog log, long index) throws IOException {
        EntryRange marker = MessageFiles.readMessage(disk, FILE_NAME, EntryRange.parser());
        return marker != null
                && marker.getId() == log.getLineage().getLastRange().getId()
                && marker.getFirstIndex() <= index;
    }

    static void deleteFile(Disk disk) throws IOException {
        disk.delete(FILE_NAME);
        disk.syncDirectory();
    }

    private boolean hasOwnUncommittedEntries() {
        return log.getLastIndex() > log.getCommitIndex() && log.getLineage().isOwnSuffix(log.getCommitIndex() + 1);
    }

    private void scheduleCheck() {
        if (isCheckScheduled
                || markedIndex > 0
                || context.id().role() != NodeId.Role.STORE
                || !hasOwnUncommittedEntries()) {
            return;
        }
        isCheckScheduled = true;
        long commitIndex = log.getCommitIndex();
        long delayMs = Math.max(CHECK_INTERVAL_MS, SYNC_TIME_FACTOR * log.getSyncTimeMs());
        context.loop().schedule(delayMs, () -> {
            isCheckScheduled = false;
            boolean isOwnDiskSlow = log.hasRunningWrite() || SYNC_TIME_FACTOR * log.getSyncTimeMs() > delayMs;
            if (log.getCommitIndex() == commitIndex && hasOwnUncommittedEntries() && !isOwnDiskSlow) {
                writeFile();
            }
            scheduleCheck();
        });
    }

    private void writeFile() {
        markedIndex = log.getCommitIndex() + 1;
        EntryRange marker = log.getLineage().getLastRange().toBuilder()
                .setFirstIndex(markedIndex)
                .build();
        try {
            MessageFiles.writeMessage(context.disk(), FILE_NAME, marker);
        } catch (IOException e) {
            LOGGER.warn(
                    "cannot write {}, so a crash leaves the entries from {} on in doubt", FILE_NAME, markedIndex, e);
        }
    }
}
