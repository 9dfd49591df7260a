package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.migration.LogPosition.DiskState;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.node.DataDirectoryLock;
import com.valmere.escrow.node.DataFormatFile;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.replication.replica.StoppedReplica;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.TrustRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.LocalDisk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The migration of one stopped hub node, whose data directory it locks. Until {@link #finishMigration}, it changes only what
 * a start of the node would. That method first records the decision, and each later step can be repeated after a crash.
 */
final class NodeMigration implements Closeable {
    private static final String IMAGE_FILE = "migration-image.tmp";

    private record ConvertedSnapshot(Path imageFile, List<FilePrefix> files) implements Snapshot {
        @Override
        public void writeTo(OutputStream output) throws IOException {
            Files.copy(imageFile, output);
        }

        @Override
        public List<FilePrefix> getFiles() {
            return files;
        }
    }

    private final NodeConfig config;
    private final Path dataDirectory;
    private final EarlierRelease release;
    private final Disk disk;
    private final DataDirectoryLock lock;
    private @Nullable ConvertedSnapshot convertedSnapshot;

    /** Requires a node whose migration is pending, or has recorded a decision. */
    NodeMigration(NodeConfig config) throws IOException {
        this.config = config;
        dataDirectory = Path.of(config.dataDirectory());
        release = switch (DataFormatFile.readVersion(dataDirectory)) {
            case FormatVersion.V3 -> EarlierRelease.VERSION_3;
            case FormatVersion.V4 -> EarlierRelease.VERSION_4;
            default -> findLastDecision(dataDirectory).orElseThrow();
        };
        disk = LocalDisk.open(dataDirectory);
        lock = new DataDirectoryLock(dataDirectory);
    }

    /** Returns the position of a node that needs no migration, and which may therefore be running. */
    static LogPosition readFinishedPosition(NodeConfig config) throws IOException {
        Path dataDirectory = Path.of(config.dataDirectory());
        Optional<EarlierRelease> release = findLastDecision(dataDirectory);
        LogPosition position =
                release.isPresent() ? readDecision(dataDirectory, release.get()) : createUntrustedPosition(config.id());
        Path manifest = getManifestFile(dataDirectory);
        // An interrupted replaceLostSource leaves a copy of the node's own conversion.
        Path ownManifest = release.map(earlier -> getManifestFile(dataDirectory.resolve(earlier.oldDataDirectory)))
                .filter(Files::exists)
                .orElse(null);
        boolean isRefilled = !config.id().equals(position.source())
                && Files.exists(manifest)
                && (ownManifest == null || Files.mismatch(manifest, ownManifest) >= 0);
        return isRefilled ? position.withDiskState(DiskState.REFILLED) : position;
    }

    static boolean isPending(NodeConfig config) throws IOException {
        Path dataDirectory = Path.of(config.dataDirectory());
        return DataFormatFile.readVersion(dataDirectory) < FormatVersion.CURRENT
                || (findLastDecision(dataDirectory).isPresent()
                        && !Files.exists(dataDirectory.resolve(DataFormatFile.FILE_NAME)));
    }

    LogPosition readPosition() throws IOException {
        if (disk.exists(release.decisionFile)) {
            return readDecision(dataDirectory, release);
        }
        DiskTrust diskTrust = new DiskTrust(disk, config.id());
        try (StoppedReplica replica = new StoppedReplica(disk)) {
            RaftLog log = replica.getLog();
            TrustRecord trust = log.isOriginal() ? diskTrust.findTrustRecord(log.getRecordNumber()) : null;
            if (trust == null
                    || trust.getRole() == TrustRecord.Role.ROLE_REFILLING
                    || !replica.getSnapshots().verifySnapshot()) {
                return createUntrustedPosition(config.id());
            }
            DiskState state = trust.getRole() == TrustRecord.Role.ROLE_SOURCE ? DiskState.PROMOTED : DiskState.INTACT;
            return new LogPosition(
                    config.id(), state, log.getEntryTerm(log.getLastIndex()), log.getLastIndex(), null, null);
        } catch (CorruptLogException | CorruptStateException _) {
            return createUntrustedPosition(config.id());
        }
    }

    /** Replays the log, which ends at {@code position}, into a temporary image. Returns why this release refuses that, or null. */
    @Nullable
    String convertLedger(EarlierLibraries libraries, LogPosition position) throws IOException {
        Path ledgerDirectory = getLedgerDirectory(position);
        if (position.awaitsRefill() && isPending(config)) {
            finishMigration(position, Objects.requireNonNull(position.source()));
        }
        Disk ledgerDisk = LocalDisk.open(ledgerDirectory);
        try (StoppedReplica replica = new StoppedReplica(ledgerDisk)) {
            if (replica.getSnapshots().getManifest().getIndex() > position.index()) {
                return null;
            }
            if (replica.getLog().getLastIndex() != position.index()) {
                return "the log in " + ledgerDirectory + " ends at index "
                        + replica.getLog().getLastIndex() + ", expected " + position.index();
            }
            EarlierLedger earlierLedger = new EarlierLedger(libraries.loadLibrary(release), config, ledgerDirectory);
            replica.replayLog(earlierLedger);
            if (release == EarlierRelease.VERSION_3) {
                earlierLedger.expireSessions(position.index() + 1, System.currentTimeMillis());
            }
            writeImage(earlierLedger);
        }
        Ledger ledger = new Ledger(
                config.id().group(),
                config.settings().shardCount(),
                config.settings().initialStoreCount(),
                openRecordFile(ledgerDisk));
        try (InputStream image = new BufferedInputStream(Files.newInputStream(dataDirectory.resolve(IMAGE_FILE)))) {
            ledger.restoreSnapshot(image);
        } catch (IOException e) {
            return Objects.requireNonNullElse(e.getMessage(), e.toString());
        }
        // In the current format, so that the earlier release cannot append commands to the migrated log.
        convertedSnapshot = writeImage(ledger);
        return null;
    }

    /**
     * @param position this node's
     * @param source the shard's; if that is this node, {@link #convertLedger} must have been called
     */
    void finishMigration(LogPosition position, NodeId source) throws IOException {
        boolean isSource = config.id().equals(source);
        if (isSource && position.awaitsRefill()) {
            replaceLostSource(position);
            return;
        }
        writeDecision(position, source);
        if (isSource) {
            writeSnapshot(disk, position);
            // The log lacks the snapshot's index, so opening it discards every entry.
            RaftReplicaFactory.promoteDisk(disk, config.id());
        } else {
            new DiskTrust(disk, config.id()).revokeTrust();
            Disk oldData = disk.openDirectory(release.oldDataDirectory);
            for (String name : List.of(RaftLog.DIRECTORY, SnapshotStore.DIRECTORY, Replica.STATE_DIRECTORY)) {
                Directories.moveFiles(disk.openDirectory(name), oldData.openDirectory(name));
            }
            new SnapshotStore(disk).deleteDownload();
        }
        DataFormatFile.markCurrent(dataDirectory);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            Files.deleteIfExists(dataDirectory.resolve(IMAGE_FILE));
        }
    }

    /** Copies the converted snapshot back. The node may have started meanwhile, so it keeps its new, empty log. */
    private void replaceLostSource(LogPosition position) throws IOException {
        Disk oldData = disk.openDirectory(release.oldDataDirectory);
        writeSnapshot(oldData, position);
        SnapshotStore converted = new SnapshotStore(oldData);
        converted.loadManifest();
        SnapshotStore snapshots = new SnapshotStore(disk);
        snapshots.deleteDownload();
        try (SnapshotReader reader = converted.openReader()) {
            snapshots.importSnapshot(reader);
        }
        RaftReplicaFactory.promoteDisk(disk, config.id());
        writeDecision(position, config.id());
    }

    private Path getLedgerDirectory(LogPosition position) {
        return position.awaitsRefill() ? dataDirectory.resolve(release.oldDataDirectory) : dataDirectory;
    }

    private void writeDecision(LogPosition position, NodeId source) throws IOException {
        ConfigFiles.writeJson(dataDirectory.resolve(release.decisionFile), position.withSource(source));
    }

    private ConvertedSnapshot writeImage(StateMachine<?> ledger) throws IOException {
        Path imageFile = dataDirectory.resolve(IMAGE_FILE);
        try (Snapshot snapshot = ledger.captureSnapshot();
                OutputStream output = new BufferedOutputStream(Files.newOutputStream(imageFile))) {
            snapshot.writeTo(output);
            return new ConvertedSnapshot(imageFile, snapshot.getFiles());
        }
    }

    /** Does nothing if an interrupted run has written it. */
    private void writeSnapshot(Disk ledgerDisk, LogPosition position) throws IOException {
        if (convertedSnapshot == null) {
            return;
        }
        SecureRandom random = new SecureRandom();
        try (StoppedReplica replica = new StoppedReplica(ledgerDisk)) {
            // The index needs a range of its own. If this disk is an old copy, the repository has a real entry there.
            EntryRange range = EntryRange.newBuilder()
                    .setFirstIndex(position.index() + 1)
                    .setTerm(position.term())
                    .setId(Lineage.createRangeId(System.currentTimeMillis(), random))
                    .build();
            SnapshotManifest header = SnapshotManifest.newBuilder()
                    .setIndex(range.getFirstIndex())
                    .setTerm(range.getTerm())
                    .addAllLineage(replica.getLog().getLineage().getRangesThrough(position.index()))
                    .addLineage(range)
                    .build();
            SnapshotStore store = replica.getSnapshots();
            store.writeSnapshot(
                    convertedSnapshot, openRecordFile(ledgerDisk), store.getManifest(), header, random.nextLong());
        }
    }

    private static Path getManifestFile(Path ledgerDirectory) {
        return ledgerDirectory.resolve(SnapshotStore.DIRECTORY, SnapshotStore.MANIFEST_FILE);
    }

    private static RecordFile openRecordFile(Disk ledgerDisk) throws IOException {
        return new RecordFile(ledgerDisk.openDirectory(Replica.STATE_DIRECTORY), _ -> {});
    }

    /** Returns the release of the node's latest migration. */
    private static Optional<EarlierRelease> findLastDecision(Path dataDirectory) {
        return Stream.of(EarlierRelease.values())
                .filter(release -> Files.exists(dataDirectory.resolve(release.decisionFile)))
                .max(Comparator.naturalOrder());
    }

    private static LogPosition readDecision(Path dataDirectory, EarlierRelease release) throws IOException {
        return ConfigFiles.readJson(dataDirectory.resolve(release.decisionFile), LogPosition.class);
    }

    private static LogPosition createUntrustedPosition(NodeId node) {
        return new LogPosition(node, DiskState.UNTRUSTED, 0, 0, null, null);
    }
}
