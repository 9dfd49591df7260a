package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.backup.BackupRepository.Results;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LogSegment;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.replica.ReplicaWriter;
import com.valmere.escrow.replication.snapshot.SnapshotChunks;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.LogSlice;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies, seals and restores one shard's log and snapshots. Blocking. An {@link IOException} names what is wrong. */
public final class LogBackup {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogBackup.class);

    /** A restored log wins every election against a node of the lost hubs that is started by mistake. */
    private static final int SEAL_TERM_INCREMENT = 1 << 16;

    /**
     * What a restore would read.
     *
     * @param snapshotIndex 0 if the whole log is replayed
     */
    public record Summary(
            long lastIndex, long lastUploadTimeMs, long snapshotIndex, long segmentCount, boolean isSealed) {}

    private interface SegmentVisitor {
        void visitSegment(StoredSegment segment) throws IOException;
    }

    private final ShardObjects shard;
    private final @Nullable StoredSnapshot snapshot;
    private final long firstSequence;
    private final StoredSegment lastSegment;
    private final Version4Log version4Log;

    private LogBackup(
            ShardObjects shard, @Nullable StoredSnapshot snapshot, long firstSequence, StoredSegment lastSegment) {
        this.shard = shard;
        this.snapshot = snapshot;
        this.firstSequence = firstSequence;
        this.lastSegment = lastSegment;
        this.version4Log =
                new Version4Log(snapshot == null ? 0 : snapshot.name().index());
    }

    /**
     * Reads and checks every object that a restore needs.
     *
     * @param allowsOlderSnapshot whether a damaged snapshot is replaced by an earlier one and a longer log
     */
    public static LogBackup verify(VerifiedRepository repository, int shardNumber, boolean allowsOlderSnapshot)
            throws IOException {
        ShardObjects shard = new ShardObjects(repository, shardNumber);
        List<StoredSnapshot.Name> names = shard.listSnapshots();
        StoredSegment last = readLastSegment(shard, names);
        List<IOException> failures = new ArrayList<>();
        // The position before the first snapshot stands for the empty state.
        for (int i = names.size() - 1; i >= -1 && (allowsOlderSnapshot || failures.isEmpty()); i--) {
            try {
                LogBackup backup = findBackup(shard, i < 0 ? null : names.get(i), last);
                if (backup != null) {
                    backup.visitSegments(backup.version4Log::inspectSegment);
                    backup.verifyChunks();
                    failures.forEach(
                            e -> LOGGER.warn("an earlier snapshot replaces an unusable one: {}", e.getMessage()));
                    return backup;
                }
            } catch (IOException e) {
                failures.add(e);
            }
        }
        throw failures.getFirst();
    }

    /**
     * Opens the log from the snapshot that its seal has verified. {@link #restoreReplica} then reads and checks each object once. Throws
     * unless the log ends with a seal: only then can no hub have voted or committed after it.
     */
    public static LogBackup openSealed(VerifiedRepository repository, int shardNumber) throws IOException {
        ShardObjects shard = new ShardObjects(repository, shardNumber);
        List<StoredSnapshot.Name> names = shard.listSnapshots();
        StoredSegment last = readLastSegment(shard, names);
        if (!last.isSeal()) {
            throw new IOException("the log of shard " + shardNumber + " does not end with a seal. Run 'escrow backup"
                    + " restore' first, and install this host's files from a new export, in case they name an earlier repository."
                    + " If the restored hubs already run, start this host with empty data directories"
                    + " instead: it refills from them");
        }
        if (!last.metadata().hasSnapshotIndex()) {
            return verify(repository, shardNumber, true);
        }
        long snapshotIndex = last.metadata().getSnapshotIndex();
        LogBackup backup = snapshotIndex == 0 ? findBackup(shard, null, last) : null;
        for (StoredSnapshot.Name name : names.reversed()) {
            if (backup == null && name.index() == snapshotIndex) {
                backup = findBackup(shard, name, last);
            }
        }
        if (backup == null) {
            throw new IOException("the backup repository is incomplete: the snapshot of shard " + shardNumber
                    + " at index " + snapshotIndex + " is missing. Repeat 'escrow backup restore'");
        }
        backup.version4Log.setLastSequence(last.metadata().getLastVersion4Sequence());
        return backup;
    }

    /** Returns the repository to which the end of the shard's log refers, or null. */
    public static @Nullable BackupLocation findSuccessor(VerifiedRepository repository, int shardNumber)
            throws IOException {
        ShardObjects shard = new ShardObjects(repository, shardNumber);
        return BackupSettings.NONE.findLocation(
                readLastSegment(shard, shard.listSnapshots()).metadata().getSuccessor());
    }

    /** Returns null if the log does not continue the snapshot {@code name}. */
    private static @Nullable LogBackup findBackup(
            ShardObjects shard, StoredSnapshot.@Nullable Name name, StoredSegment last) throws IOException {
        StoredSnapshot snapshot = name == null ? null : shard.readSnapshot(name);
        OptionalLong first = snapshot == null ? OptionalLong.of(1) : shard.findContinuation(snapshot, last.sequence());
        return first.isPresent() ? new LogBackup(shard, snapshot, first.getAsLong(), last) : null;
    }

    /** Returns the position that the repository's history must reach, by store. */
    public Map<Integer, Long> getRequiredHistory() {
        return lastSegment.metadata().getHistoryPositionsMap();
    }

    public Summary getSummary() {
        return new Summary(
                lastSegment.getLastIndex(),
                lastSegment.createdAtMs(),
                snapshot == null ? 0 : snapshot.name().index(),
                lastSegment.sequence() - firstSequence + 1,
                lastSegment.isSeal());
    }

    /**
     * Ends the log with an entry that begins a new incarnation. A hub that still runs is superseded by its next upload. A repeat
     * adds another entry, because hubs may have run from the first without reaching the repository.
     *
     * @param historyPositions those of the repository's history, by store
     */
    public void seal(boolean isLossy, Map<Integer, Long> historyPositions, long nowMs, RandomGenerator random)
            throws IOException {
        LogSegment metadata = LogSegment.newBuilder()
                .setCreatedAtMs(nowMs)
                .setIsSeal(true)
                .putAllHistoryPositions(historyPositions)
                .setSnapshotIndex(getSummary().snapshotIndex())
                .setLastVersion4Sequence(version4Log.getLastSequence())
                .build();
        StoredSegment last = lastSegment;
        while (!shard.createSegment(
                new StoredSegment(last.sequence() + 1, metadata, createSeal(last, isLossy, nowMs, random)))) {
            last = readLastSegment(shard, shard.listSnapshots());
            // The new segments are not verified.
            metadata = metadata.toBuilder().clearSnapshotIndex().build();
        }
    }

    /** Throws if the log records that its shard has run on without it. */
    public void requireComplete() throws IOException {
        if (lastSegment.isEnd()) {
            throw new IOException(
                    "the log of shard " + shard.shard() + " is out of date: " + lastSegment.endReason() + " at "
                            + Instant.ofEpochMilli(lastSegment.createdAtMs())
                            + ". Only a restore with --lossy can use it, and loses every later write");
        }
    }

    /** Returns whether {@link #restoreReplica} opens the ledger of release 0.4.0. */
    public boolean hasVersion4Commands() {
        return !version4Log.isEmpty();
    }

    /** Writes the snapshot and the log to the empty data directory of node {@code id}, and trusts it. See {@link #openSealed}. */
    public void restoreReplica(Disk disk, NodeId id, Version4Log.LedgerOpener opener) throws IOException {
        try (ReplicaWriter writer = new ReplicaWriter(disk, id)) {
            if (snapshot != null) {
                writer.writeSnapshot(new ChunkReader(shard, snapshot));
            }
            visitSegments(segment -> version4Log.appendSegment(segment, writer, opener));
            writer.markTrusted();
        }
    }

    private static StoredSegment readLastSegment(ShardObjects shard, List<StoredSnapshot.Name> snapshots)
            throws IOException {
        StoredSegment last = shard.findLastSegment(snapshots);
        if (last == null) {
            throw new IOException("the backup repository has no log of shard " + shard.shard());
        }
        for (StoredSnapshot.Name name : snapshots) {
            if (name.sequence() > last.sequence() + 1 && name.index() > last.getLastIndex()) {
                throw new IOException("the backup repository is incomplete: " + shard.getSegmentKey(last.sequence() + 1)
                        + " is missing, and precedes " + name.key());
            }
        }
        return last;
    }

    private LogSlice createSeal(StoredSegment last, boolean isLossy, long nowMs, RandomGenerator random) {
        EntryRange range = EntryRange.newBuilder()
                .setFirstIndex(last.getLastIndex() + 1)
                .setTerm(Math.addExact(last.getLastRange().getTerm(), SEAL_TERM_INCREMENT))
                .setId(Lineage.createRangeId(nowMs, random))
                .build();
        LedgerCommand.Builder command = LedgerCommand.newBuilder()
                .setFormatVersion(FormatVersion.CURRENT)
                .setTimeMs(nowMs);
        // The repository may have moved, so the restored hubs use the one that their node.json names.
        BackupConfiguration configuration = BackupConfiguration.newBuilder()
                .setMode(BackupConfiguration.Mode.MODE_ENABLED)
                .setRepositoryId(shard.objects().repositoryId())
                .build();
        Entry entry = Entry.newBuilder()
                .setTerm(range.getTerm())
                .setRangeId(range.getId())
                .addCommands(command.setBeginIncarnation(
                                BeginIncarnation.newBuilder().setIsLossy(isLossy))
                        .build()
                        .toByteString())
                .addCommands(command.setConfigureBackup(configuration).build().toByteString())
                .build();
        return LogSlice.newBuilder()
                .setPreviousIndex(last.getLastIndex())
                .addEntries(entry)
                .addLineage(last.getLastRange())
                .addLineage(range)
                .build();
    }

    private void visitSegments(SegmentVisitor visitor) throws IOException {
        long index = snapshot == null ? 0 : snapshot.name().index();
        EntryRange range = snapshot == null ? EntryRange.getDefaultInstance() : snapshot.findLastRange();
        List<Long> sequences = LongStream.rangeClosed(firstSequence, lastSegment.sequence())
                .boxed()
                .toList();
        Results<StoredSegment> segments = shard.objects().repository().readAll(sequences, shard::readSegment);
        for (long sequence : sequences) {
            StoredSegment segment = segments.takeNext();
            if (!segment.continuesEntry(index, range)) {
                throw new IOException("the backup repository is incomplete: " + shard.getSegmentKey(sequence)
                        + " follows index " + segment.getPreviousIndex() + ", for which it has no snapshot or entry");
            }
            visitor.visitSegment(segment);
            index = segment.getLastIndex();
            range = segment.getLastRange();
        }
    }

    private void verifyChunks() throws IOException {
        if (snapshot == null) {
            return;
        }
        ChunkReader reader = new ChunkReader(shard, snapshot);
        List<SnapshotFile> files = SnapshotChunks.listFiles(snapshot.manifest());
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            for (int chunkIndex = 0; chunkIndex < SnapshotChunks.countChunks(files.get(fileIndex)); chunkIndex++) {
                reader.readChunk(fileIndex, chunkIndex);
            }
        }
    }

    /** The chunks must be read in order. One that is not fails its checksum. */
    private record ChunkReader(StoredSnapshot snapshot, Results<byte[]> chunks) implements SnapshotReader {
        ChunkReader(ShardObjects shard, StoredSnapshot snapshot) {
            this(
                    snapshot,
                    shard.objects()
                            .repository()
                            .readAll(
                                    snapshot.content().getFilesList().stream()
                                            .flatMap(file -> file.getKeysList().stream())
                                            .toList(),
                                    shard.objects()::readObject));
        }

        @Override
        public SnapshotManifest getManifest() {
            return snapshot.manifest();
        }

        @Override
        public byte[] readChunk(int fileIndex, int chunkIndex) throws IOException {
            String key = snapshot.content().getFiles(fileIndex).getKeys(chunkIndex);
            byte[] chunk = chunks.takeNext();
            if (!SnapshotChunks.isChunkIntact(
                    SnapshotChunks.listFiles(getManifest()).get(fileIndex), chunkIndex, chunk)) {
                throw new IOException("the backup repository is damaged: " + key + " does not match "
                        + snapshot.name().key());
            }
            return chunk;
        }

        @Override
        public void close() {}
    }
}
