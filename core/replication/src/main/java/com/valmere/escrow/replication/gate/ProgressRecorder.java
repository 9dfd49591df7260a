package com.valmere.escrow.replication.gate;

import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two lower bounds on the disk recent, without adding an fsync to a commit: the record number, by which {@link
 * DiskTrust} detects an old copy, and the commit index, by which {@link ForkDetector} distinguishes an acknowledged
 * entry from an abandoned one. Confined to the event loop.
 */
final class ProgressRecorder {
    /** Each record holds the commit index, so only the last commit before a pause needs a record of its own. */
    private static final long IDLE_DELAY_MS = 200;

    private final EventLoop loop;
    private final Network network;
    private final RaftLog log;
    private final DiskTrust diskTrust;
    private EventLoop.@Nullable Timer idleTimer;
    private long observedRecordNumber;
    private long observedCommitIndex;

    ProgressRecorder(NodeContext context, RaftLog log, DiskTrust diskTrust) {
        this.loop = context.loop();
        this.network = context.network();
        this.log = log;
        this.diskTrust = diskTrust;
    }

    void recordProgress() throws IOException {
        if (log.getRecordNumber() == observedRecordNumber && log.getCommitIndex() == observedCommitIndex) {
            return;
        }
        observedCommitIndex = log.getCommitIndex();
        renameProgressFile();
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        idleTimer = loop.schedule(IDLE_DELAY_MS, () -> IoTask.runOrHalt(loop, this::flushCommitIndex));
    }

    private void flushCommitIndex() throws IOException {
        if (log.hasUnflushedCommitIndex()) {
            log.flush();
            renameProgressFile();
        }
    }

    private void renameProgressFile() throws IOException {
        if (log.getRecordNumber() != observedRecordNumber) {
            // The record's acknowledgements and answers do not wait for the rename.
            network.flush();
        }
        observedRecordNumber = log.getRecordNumber();
        diskTrust.recordProgress(observedRecordNumber);
    }
}
