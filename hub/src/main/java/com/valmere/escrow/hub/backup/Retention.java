package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.ChunkList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/** Deletes the objects of a shard that no state of the retention period needs. Blocking. */
final class Retention {
    static final long PERIOD_MS = Duration.ofDays(7).toMillis();

    private Retention() {}

    /** Keeps the last usable snapshot from before the period, and all that follows. An interruption leaves only unused objects. */
    static void deleteExpiredObjects(ShardObjects shard, long lastSequence, long nowMs) throws IOException {
        List<StoredSnapshot.Name> names = shard.listSnapshots();
        List<StoredSnapshot> expired = new ArrayList<>();
        for (StoredSnapshot.Name name : names) {
            StoredSnapshot snapshot = shard.readSnapshot(name);
            if (snapshot.content().getCreatedAtMs() > nowMs - PERIOD_MS) {
                break;
            }
            expired.add(snapshot);
        }
        for (int i = expired.size() - 1; i >= 0; i--) {
            OptionalLong firstSequence = shard.findContinuation(expired.get(i), lastSequence);
            if (firstSequence.isPresent()) {
                deleteObjectsBefore(shard, names, i, firstSequence.getAsLong());
                return;
            }
        }
    }

    private static void deleteObjectsBefore(
            ShardObjects shard, List<StoredSnapshot.Name> names, int keptSnapshotIndex, long firstSequence)
            throws IOException {
        BackupRepository repository = shard.objects().repository();
        Set<String> unusedChunks = new TreeSet<>(
                shard.listChunksBefore(names.get(keptSnapshotIndex).index()));
        for (StoredSnapshot.Name name : names.subList(keptSnapshotIndex, names.size())) {
            for (ChunkList file : shard.readSnapshot(name).content().getFilesList()) {
                file.getKeysList().forEach(unusedChunks::remove);
            }
        }
        for (StoredSnapshot.Name name : names.subList(0, keptSnapshotIndex)) {
            repository.delete(name.key());
        }
        for (String key : unusedChunks) {
            repository.delete(key);
        }
        // A snapshot at the boundary of two segments may be continued through either.
        for (long sequence : shard.listSequences(0)) {
            if (sequence < firstSequence - 1) {
                repository.delete(shard.getSegmentKey(sequence));
            }
        }
    }
}
