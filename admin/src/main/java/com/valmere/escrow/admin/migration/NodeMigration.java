package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.migration.LogPosition.DiskState;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.node.DataDirectoryLock;
import com.valmere.escrow.node.DataFormatFile;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.replication.replica.StoppedReplica;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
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
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The migration of one stopped hub node, whose data directory it locks. Until {@link #finishMigration}, it changes only what
 * a start of the node would. That method first records the decision, and each later step can be repeated after a crash.
 */
final class NodeMigration implements Closeable {
    static final String DECISION_FILE = "migration.json";

    /** Holds the log and the state of a node that is not the source. */
    private static final String OLD_DATA_DIRECTORY = "before-migration";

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
    private final Disk disk;
    private final DataDirectoryLock lock;
    private @Nullable ConvertedSnapshot convertedSnapshot;

    NodeMigration(NodeConfig config) throws IOException {
        this.config = config;
        dataDirectory = Path.of(config.dataDirectory());
        disk = LocalDisk.open(dataDirectory);
        lock = new DataDirectoryLock(dataDirectory);
    }

    /** Returns the position of a node that needs no migration, and which may therefore be running. */
    static LogPosition readFinishedPosition(NodeConfig config) throws IOException {
        Path decisionFile = Path.of(config.dataDirectory(), DECISION_FILE);
        return Files.exists(decisionFile)
                ? ConfigFiles.readJson(decisionFile, LogPosition.class)
                : createUntrustedPosition(config.id());
    }

    static boolean isPending(NodeConfig config) throws IOException {
        Path dataDirectory = Path.of(config.dataDirectory());
        return DataFormatFile.needsMigration(dataDirectory)
                || (Files.exists(dataDirectory.resolve(DECISION_FILE))
                        && !Files.exists(dataDirectory.resolve(DataFormatFile.FILE_NAME)));
    }

    LogPosition readPosition() throws IOException {
        if (disk.exists(DECISION_FILE)) {
            return readFinishedPosition(config);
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
    String convertLedger(Version3Library library, LogPosition position) throws IOException {
        Path imageFile = dataDirectory.resolve(IMAGE_FILE);
        try (StoppedReplica replica = new StoppedReplica(disk)) {
            if (replica.getSnapshots().getManifest().getIndex() > position.index()) {
                return null;
            }
            convertedSnapshot = writeImage(library, replica, imageFile);
        }
        Ledger ledger = new Ledger(
                config.id().group(),
                config.settings().shardCount(),
                config.settings().initialStoreCount(),
                openRecordFile());
        try (InputStream image = new BufferedInputStream(Files.newInputStream(imageFile))) {
            ledger.restoreSnapshot(image);
            return null;
        } catch (IOException e) {
            return Objects.requireNonNullElse(e.getMessage(), e.toString());
        }
    }

    /** @param position this node's, with the shard's source, for which {@link #convertLedger} must have been called */
    void finishMigration(LogPosition position) throws IOException {
        ConfigFiles.writeJson(dataDirectory.resolve(DECISION_FILE), position);
        if (config.id().equals(position.source())) {
            if (convertedSnapshot != null) {
                writeSnapshot(convertedSnapshot, position);
            }
            // The log lacks the snapshot's index, so opening it discards every entry.
            RaftReplicaFactory.promoteDisk(disk, config.id());
        } else {
            new DiskTrust(disk, config.id()).revokeTrust();
            Disk oldData = disk.openDirectory(OLD_DATA_DIRECTORY);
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

    private ConvertedSnapshot writeImage(Version3Library library, StoppedReplica replica, Path imageFile)
            throws IOException {
        Version3Ledger ledger = new Version3Ledger(library, config);
        replica.replayLog(ledger);
        ledger.expireSessions(replica.getLog().getLastIndex() + 1, System.currentTimeMillis());
        try (Snapshot snapshot = ledger.captureSnapshot();
                OutputStream output = new BufferedOutputStream(Files.newOutputStream(imageFile))) {
            snapshot.writeTo(output);
            return new ConvertedSnapshot(imageFile, snapshot.getFiles());
        }
    }

    private void writeSnapshot(Snapshot snapshot, LogPosition position) throws IOException {
        try (StoppedReplica replica = new StoppedReplica(disk)) {
            SnapshotManifest header = SnapshotManifest.newBuilder()
                    .setIndex(position.index() + 1)
                    .setTerm(position.term())
                    .addAllLineage(replica.getLog().getLineage().getRangesThrough(position.index()))
                    .build();
            SnapshotStore store = replica.getSnapshots();
            store.writeSnapshot(snapshot, openRecordFile(), store.getManifest(), header, new SecureRandom().nextLong());
        }
    }

    private RecordFile openRecordFile() throws IOException {
        return new RecordFile(disk.openDirectory(Replica.STATE_DIRECTORY), _ -> {});
    }

    private static LogPosition createUntrustedPosition(NodeId node) {
        return new LogPosition(node, DiskState.UNTRUSTED, 0, 0, null, null);
    }
}
