package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.BackupSnapshot;
import com.valmere.escrow.hub.wire.LogSegment;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import com.valmere.escrow.replication.wire.LogSlice;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log, snapshots and chunks of one shard in a repository. Blocking and thread-safe. */
record ShardObjects(VerifiedRepository objects, int shard) {
    /** Bounds the size of a directory. */
    private static final int SEGMENTS_PER_DIRECTORY = 10_000;

    private static final Pattern SEGMENT_KEY = Pattern.compile(".*/log/(\\d{8})/(\\d{4})");
    private static final Pattern SNAPSHOT_KEY = Pattern.compile(".*/snapshots/(\\d{16})-(\\d{12})");
    private static final Pattern CHANGE_KEY = Pattern.compile(".*/changes/\\d{19}-\\d{10}");
    private static final Pattern CHUNK_KEY = Pattern.compile(".*/chunks/(\\d{16})-.+");

    /** Records the change by which the shard has come to this repository. */
    void createChange(RepositoryChange change) throws IOException {
        String key = getPrefix()
                + String.format(Locale.ROOT, "changes/%019d-%010d", change.getIncarnation(), change.getNumber());
        if (change.getNumber() > 0 && objects.repository().read(key) == null) {
            objects.createObject(key, change.toByteArray());
        }
    }

    /** Returns the default instance if the repository has none. */
    RepositoryChange readLastChange() throws IOException {
        List<Matcher> keys = listMatches("changes/", "", CHANGE_KEY).toList();
        return keys.isEmpty()
                ? RepositoryChange.getDefaultInstance()
                : RepositoryChange.parseFrom(objects.readObject(keys.getLast().group()));
    }

    /** Returns false if another writer has taken the segment's sequence. */
    boolean createSegment(StoredSegment segment) throws IOException {
        LogSegment content = segment.metadata().toBuilder()
                .setSlice(segment.slice().toByteString())
                .setContinuation(segment.continuation().toByteString())
                .build();
        return objects.createObject(getSegmentKey(segment.sequence()), content.toByteArray());
    }

    StoredSegment readSegment(long sequence) throws IOException {
        LogSegment content = LogSegment.parseFrom(objects.readObject(getSegmentKey(sequence)));
        return new StoredSegment(
                sequence,
                content.toBuilder().clearSlice().clearContinuation().build(),
                LogSlice.parseFrom(content.getSlice()),
                LogSlice.parseFrom(content.getContinuation()));
    }

    /** Returns null if the log is empty. It lists only the segments since the last of {@code snapshots}, if there are any. */
    @Nullable
    StoredSegment findLastSegment(List<StoredSnapshot.Name> snapshots) throws IOException {
        long minSequence = snapshots.isEmpty() ? 0 : snapshots.getLast().sequence() - 1;
        List<Long> sequences = listSequences(minSequence);
        if (sequences.isEmpty() && minSequence > 0) {
            sequences = listSequences(0);
        }
        return sequences.isEmpty() ? null : readSegment(sequences.getLast());
    }

    List<Long> listSequences(long minSequence) throws IOException {
        String startAfter = minSequence <= 1 ? "" : getSegmentKey(minSequence - 1);
        return listMatches("log/", startAfter, SEGMENT_KEY)
                .map(key -> Long.parseLong(key.group(1)) * SEGMENTS_PER_DIRECTORY + Long.parseLong(key.group(2)))
                .toList();
    }

    /**
     * Returns the sequence of the segment that continues {@code snapshot}. There is none if its writer failed or was superseded
     * before the log had reached it.
     */
    OptionalLong findContinuation(StoredSnapshot snapshot, long lastSequence) throws IOException {
        long index = snapshot.manifest().getIndex();
        StoredSegment segment = readSegment(Math.min(snapshot.name().sequence(), lastSequence));
        while (segment.getPreviousIndex() > index && segment.sequence() > 1) {
            segment = readSegment(segment.sequence() - 1);
        }
        while (segment.getLastIndex() < index && segment.sequence() < lastSequence) {
            segment = readSegment(segment.sequence() + 1);
        }
        return segment.continuesEntry(index, snapshot.findLastRange())
                ? OptionalLong.of(segment.sequence())
                : OptionalLong.empty();
    }

    /** Returns the snapshots in the order of their indexes. */
    List<StoredSnapshot.Name> listSnapshots() throws IOException {
        return listMatches("snapshots/", "", SNAPSHOT_KEY)
                .map(key -> new StoredSnapshot.Name(
                        key.group(), Long.parseLong(key.group(1)), Long.parseLong(key.group(2))))
                .toList();
    }

    /** Throws if another branch has a snapshot with the same key. */
    StoredSnapshot createSnapshot(SnapshotManifest manifest, long sequence, BackupSnapshot content) throws IOException {
        String key = getPrefix() + String.format(Locale.ROOT, "snapshots/%016d-%012d", manifest.getIndex(), sequence);
        StoredSnapshot snapshot =
                new StoredSnapshot(new StoredSnapshot.Name(key, manifest.getIndex(), sequence), manifest, content);
        if (objects.createObject(key, content.toByteArray())) {
            return snapshot;
        }
        StoredSnapshot existing = readSnapshot(snapshot.name());
        if (!StoredSegment.isSameRange(existing.findLastRange(), snapshot.findLastRange())) {
            throw new IOException(key + " holds the snapshot of another branch");
        }
        return existing;
    }

    StoredSnapshot readSnapshot(StoredSnapshot.Name name) throws IOException {
        BackupSnapshot content = BackupSnapshot.parseFrom(objects.readObject(name.key()));
        return new StoredSnapshot(name, SnapshotManifest.parseFrom(content.getManifest()), content);
    }

    /** An image's name is unique, so equal keys have equal content. */
    String getChunkKey(SnapshotManifest manifest, int fileIndex, int chunkIndex) {
        return getPrefix()
                + String.format(
                        Locale.ROOT,
                        "chunks/%016d-%s-%d-%d",
                        manifest.getIndex(),
                        manifest.getImage().getName(),
                        fileIndex,
                        chunkIndex);
    }

    /** Returns the keys of the chunks that snapshots before {@code index} have uploaded. */
    List<String> listChunksBefore(long index) throws IOException {
        return listMatches("chunks/", "", CHUNK_KEY)
                .filter(key -> Long.parseLong(key.group(1)) < index)
                .map(Matcher::group)
                .toList();
    }

    String getSegmentKey(long sequence) {
        return getPrefix()
                + String.format(
                        Locale.ROOT,
                        "log/%08d/%04d",
                        sequence / SEGMENTS_PER_DIRECTORY,
                        sequence % SEGMENTS_PER_DIRECTORY);
    }

    private Stream<Matcher> listMatches(String directory, String startAfter, Pattern pattern) throws IOException {
        return objects.repository().list(getPrefix() + directory, startAfter).stream()
                .map(pattern::matcher)
                .filter(Matcher::matches);
    }

    private String getPrefix() {
        return "shard-" + shard + "/";
    }
}
