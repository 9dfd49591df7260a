package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.backup.HistoryRestore;
import com.valmere.escrow.hub.backup.ActionObjects;
import com.valmere.escrow.hub.backup.LogBackup;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.hub.backup.Version4Log;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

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
    private final long requiredLogIndex;
    private final LogBackup log;
    private final HistoryRestore.Summary history;

    /**
     * Reads all that a restore needs, and writes nothing.
     *
     * @param isRestore whether an older snapshot may replace a damaged one, and the history that a restore defers is only listed
     */
    public HubBackup(VerifiedRepository repository, int shard, boolean isRestore) throws IOException {
        this.repository = repository;
        this.shard = shard;
        // The log and the history each name what the other had before them, so this order suits running hubs.
        this.requiredLogIndex = HistoryRestore.readLogIndex(repository.repository(), shard);
        this.log = LogBackup.verify(repository, shard, isRestore);
        this.history = isRestore
                ? HistoryRestore.verifyRecentHistory(repository.repository(), shard)
                : HistoryRestore.verifyHistory(repository.repository(), shard);
        // A restore omits damaged actions.
        if (!isRestore) {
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

    /** Throws if the repository shows that it lacks something that the hubs had acknowledged. */
    public void requireComplete() throws IOException {
        log.requireComplete();
        long lastIndex = log.getSummary().lastIndex();
        if (lastIndex < requiredLogIndex) {
            throw new IOException(
                    "the backup repository is incomplete: the log of shard " + shard + " ends at index " + lastIndex
                            + ", but its history was uploaded after index " + requiredLogIndex
                            + ". Only a restore with --lossy can use it, and loses every later write");
        }
        requireHistory(log, history, shard);
    }

    private static void requireHistory(LogBackup log, HistoryRestore.Summary history, int shard) throws IOException {
        for (Map.Entry<Integer, Long> required : new TreeMap<>(log.getRequiredHistory()).entrySet()) {
            long position = history.positionByStore().getOrDefault(required.getKey(), 0L);
            if (position < required.getValue()) {
                throw new IOException("the backup repository is incomplete: the history of store " + required.getKey()
                        + " ends at position " + position + ", but the log of shard " + shard + " requires position "
                        + required.getValue()
                        + ". Its first upload has not finished, or objects of shard-" + shard + "/history/ are lost."
                        + " Only a restore with --lossy can use it, and loses the operations that no store has kept");
            }
        }
    }

    /** See {@link LogBackup#seal}. With {@code isLossy}, the repository counts as complete afterwards. */
    public void seal(boolean isLossy, long nowMs, RandomGenerator random) throws IOException {
        if (!isLossy) {
            requireComplete();
        }
        log.seal(isLossy, history.positionByStore(), nowMs, random);
        if (log.getSummary().lastIndex() < requiredLogIndex) {
            HistoryRestore.lowerLogIndex(
                    repository.repository(), shard, log.getSummary().lastIndex());
        }
    }

    /**
     * Fills the empty data directory of a node from a sealed repository, and checks each object as it does. The node can vote only if
     * this has returned.
     */
    public static void restoreNode(VerifiedRepository repository, Disk disk, NodeId id, Version4Log.LedgerOpener opener)
            throws IOException {
        LogBackup log = LogBackup.openSealed(repository, id.group());
        requireHistory(log, HistoryRestore.restoreArchive(repository.repository(), id.group(), disk), id.group());
        for (NodeId origin : id.getGroupMembers()) {
            new ActionObjects(repository, origin).restoreLog(disk);
        }
        log.restoreReplica(disk, id, opener);
    }
}
