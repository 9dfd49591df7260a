package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.replication.wire.LogSlice;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.TrustRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import java.io.Closeable;
import java.io.IOException;

/**
 * Fills an empty data directory with a snapshot and the committed entries after it. The node may vote with it only after
 * {@link #markTrusted}. Blocking; one thread at a time.
 */
public final class ReplicaWriter implements Closeable {
    private final Disk disk;
    private final NodeId id;
    private final RaftLog log;

    public ReplicaWriter(Disk disk, NodeId id) throws IOException {
        if (DiskTrust.isFormatted(disk)) {
            throw new IOException("the data directory of " + id + " is already formatted");
        }
        this.disk = disk;
        this.id = id;
        this.log = RaftLog.open(disk, 0);
    }

    /** Must precede the first entry. */
    public void writeSnapshot(SnapshotReader snapshot) throws IOException {
        new SnapshotStore(disk).importSnapshot(snapshot);
        log.alignWithSnapshot(snapshot.getManifest());
    }

    /** Appends the entries of {@code slice} that the directory lacks. */
    public void appendSlice(LogSlice slice) throws IOException {
        if (slice.getPreviousIndex() > log.getLastIndex()) {
            throw new IllegalArgumentException("the slice follows index " + slice.getPreviousIndex()
                    + ", but the log ends at " + log.getLastIndex());
        }
        for (long i = log.getLastIndex() - slice.getPreviousIndex(); i < slice.getEntriesCount(); i++) {
            log.appendEntry(slice.getEntries((int) i));
        }
        log.advanceCommitIndex(log.getLastIndex());
        if (log.getUnflushedBytes() >= RaftSettings.SHARD.maxBatchBytes()) {
            log.createSpareSegment(RaftSettings.SHARD.segmentSizeBytes());
            log.flush();
        }
    }

    /**
     * Replaces the entries so far with a snapshot of {@code stateMachine}, so that no node applies them.
     *
     * @param stateMachine keeps its files in this directory's {@code Replica.STATE_DIRECTORY}
     */
    public void replaceLogWithSnapshot(StateMachine<?> stateMachine, long imageId) throws IOException {
        long index = log.getLastIndex();
        SnapshotStore snapshots = new SnapshotStore(disk);
        SnapshotManifest previous = snapshots.loadManifest();
        log.flush();
        StoppedReplica.replayLog(log, snapshots, stateMachine, index);
        SnapshotManifest header = SnapshotManifest.newBuilder()
                .setIndex(index)
                .setTerm(log.getEntryTerm(index))
                .addAllLineage(log.getLineage().getRangesThrough(index))
                .build();
        try (Snapshot snapshot = stateMachine.captureSnapshot()) {
            snapshots.writeSnapshot(snapshot, stateMachine.getFileVerifier(), previous, header, imageId);
        }
        log.resetTo(index, header.getTerm());
        log.alignWithSnapshot(header);
    }

    /** Makes the directory durable, as that of a member which has not voted since the last entry. */
    public void markTrusted() throws IOException {
        log.setTermAndVote(log.getEntryTerm(log.getLastIndex()), id.replica());
        // An old directory may have witnessed any earlier record number, and would close this node's gate with it.
        // A restore raises the term by more than the number of gaps that the lost log can have had.
        log.skipRecordNumbers(log.getTerm() * RaftLog.RECORD_NUMBER_GAP);
        new DiskTrust(disk, id).markTrusted(TrustRecord.Role.ROLE_MEMBER, log.getRecordNumber());
    }

    @Override
    public void close() throws IOException {
        log.close();
    }
}
