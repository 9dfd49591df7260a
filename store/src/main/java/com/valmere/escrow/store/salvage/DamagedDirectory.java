package com.valmere.escrow.store.salvage;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.store.log.IntactRecords;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.LogSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;

/**
 * What is left in a data directory whose snapshot or event log is damaged.
 *
 * @param description tells the operator what {@code log} may lack
 */
public record DamagedDirectory(SurvivingLog log, String description) {
    /** Blocking. {@code copy} is changed, and cannot be read a second time. */
    public static DamagedDirectory readDirectory(Disk copy, List<Disk> quarantinedLogs, int store, int shardCount)
            throws IOException {
        new SnapshotStore(copy).restoreQuarantinedFiles();
        Disk stateDirectory = copy.openDirectory(Replica.STATE_DIRECTORY);
        // Runs first, because even a replay that fails may truncate the files to the snapshot.
        LogReader stored = IntactRecords.copyRecords(stateDirectory, copy.openDirectory("stored-events"));
        try {
            SurvivingLog replayed =
                    SurvivingLog.replayDirectory(copy, quarantinedLogs, store, shardCount, LogSettings.DEFAULT);
            return new DamagedDirectory(
                    replayed.withReader(
                            IntactRecords.copyRecords(stateDirectory, copy.openDirectory("replayed-events"))),
                    "a damaged event log, whose damaged events are skipped");
        } catch (IOException | UncheckedIOException e) {
            String extent = stored.readStamp(stored.getEndPosition())
                    .map(stamp ->
                            "only its intact events up to " + Instant.ofEpochMilli(stamp.getRecordedAtMs()) + " are")
                    .orElse("no event is");
            return new DamagedDirectory(
                    SurvivingLog.ofEvents(store, stored),
                    "a damaged snapshot or event log (" + e.getMessage() + "), so " + extent + " read");
        }
    }
}
