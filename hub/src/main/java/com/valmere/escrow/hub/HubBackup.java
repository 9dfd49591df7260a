package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.backup.HistoryRestore;
import com.valmere.escrow.hub.backup.ActionObjects;
import com.valmere.escrow.hub.backup.LogBackup;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.hub.backup.Version4Log;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;

/** A shard's log, snapshots, history and administrative actions in a repository, which have passed their verification. Blocking. */
public final class HubBackup {
    /**
     * What a restore of the shard would read.
     *
     * @param snapshotIndex 0 if the whole log is replayed
     * @param operationCount that of the history
     * @param sizeBytes that of the history
     */
    public record ShardSummary(
            int shard,
            long lastIndex,
            long lastUploadTimeMs,
            long snapshotIndex,
            long segmentCount,
            boolean isSealed,
            long operationCount,
            long sizeBytes) {}

    private final VerifiedRepository repository;
    private final int shard;
    private final LogBackup log;
    private final HistoryRestore.Summary history;

    /** Reads all that a restore needs, and writes nothing. See {@link LogBackup#verify}. */
    public HubBackup(VerifiedRepository repository, int shard, boolean allowsOlderSnapshot) throws IOException {
        this.repository = repository;
        this.shard = shard;
        this.log = LogBackup.verify(repository, shard, allowsOlderSnapshot);
        this.history = HistoryRestore.verifyHistory(repository.repository(), shard);
        // Only a restore allows an older snapshot, and it omits damaged actions too.
        if (!allowsOlderSnapshot) {
            for (NodeId origin : NodeId.ofHub(1, shard).getGroupMembers()) {
                new ActionObjects(repository, origin).verifyLog();
            }
        }
    }

    public ShardSummary getSummary() {
        LogBackup.Summary summary = log.getSummary();
        return new ShardSummary(
                shard,
                summary.lastIndex(),
                summary.lastUploadTimeMs(),
                summary.snapshotIndex(),
                summary.segmentCount(),
                summary.isSealed(),
                history.operationCount(),
                history.sizeBytes());
    }

    public LogBackup getLog() {
        return log;
    }

    /** Fills the empty data directory of a node of the shard. The node can vote only if this has returned. */
    public void restoreNode(Disk disk, NodeId id, Version4Log.LedgerOpener opener) throws IOException {
        log.requireSeal();
        HistoryRestore.restoreArchive(repository.repository(), shard, disk);
        for (NodeId origin : id.getGroupMembers()) {
            new ActionObjects(repository, origin).restoreLog(disk);
        }
        log.restoreReplica(disk, id, opener);
    }
}
