package com.valmere.escrow.node;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.hub.ArchiveRefill;
import com.valmere.escrow.hub.backup.TrustMarker;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** An operator's changes to the data directory of a stopped node. They run on the node's own host. */
public final class DataDirectories {
    private interface TrustWriter {
        void markTrusted(Disk disk, NodeId id) throws IOException;
    }

    private DataDirectories() {}

    /** Makes a node that has never run a founding member of its group. Fails unless its data directory is empty. */
    public static void formatDirectory(Path configFile) throws IOException {
        formatEmptyDirectory(configFile, RaftReplicaFactory::formatDisk);
    }

    /** Like {@link #formatDirectory}, if the node's peers may have run: see {@link RaftReplicaFactory#formatUnverifiedDisk}. */
    public static void formatUnverifiedDirectory(Path configFile) throws IOException {
        formatEmptyDirectory(configFile, RaftReplicaFactory::formatUnverifiedDisk);
    }

    private static void formatEmptyDirectory(Path configFile, TrustWriter trustWriter) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        Path directory = Path.of(config.dataDirectory());
        try (var _ = new DataDirectoryLock(directory)) {
            requireEmpty(config, "format");
            DataFormatFile.requireCurrent(config);
            trustWriter.markTrusted(LocalDisk.open(directory), config.id());
        }
    }

    /** @param action a verb, for the message */
    static void requireEmpty(NodeConfig config, String action) throws IOException {
        Path directory = Path.of(config.dataDirectory());
        try (Stream<Path> entries = Files.exists(directory) ? Files.list(directory) : Stream.empty()) {
            // The root of a dedicated ext4 volume holds lost+found.
            if (entries.anyMatch(
                    entry -> !entry.endsWith(DataDirectoryLock.FILE_NAME) && !entry.endsWith("lost+found"))) {
                throw new IOException("cannot " + action + " " + config.id() + ": " + directory + " is not empty");
            }
        }
    }

    /**
     * Lets a node vote with a copied or restored data directory: see {@link RaftReplicaFactory#trustDisk}.
     *
     * @param isMoved whether all hubs were stopped before the copy, and have not run since
     */
    public static void trustDirectory(Path configFile, boolean isMoved) throws IOException {
        markTrusted(configFile, (disk, id) -> {
            if (!isMoved && id.role() == NodeId.Role.HUB) {
                TrustMarker.write(disk, false);
            }
            RaftReplicaFactory.trustDisk(disk, id);
        });
    }

    /** Lets a node's peers refill from its data directory alone: see {@link RaftReplicaFactory#promoteDisk}. */
    public static void promoteDirectory(Path configFile) throws IOException {
        markTrusted(configFile, (disk, id) -> {
            if (id.role() == NodeId.Role.HUB) {
                TrustMarker.write(disk, true);
            }
            RaftReplicaFactory.promoteDisk(disk, id);
            ArchiveRefill.deleteMarker(disk);
        });
    }

    /** Throws if {@link #promoteDirectory} would, but does not mark a hub's directory as restored. */
    public static void verifySurvivingDirectory(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        try (var _ = new DataDirectoryLock(Path.of(config.dataDirectory()))) {
            RaftReplicaFactory.verifySurvivingDisk(openFormattedDisk(config), config.id());
        }
    }

    /** Returns whether the node is a hub's that stopped before it had copied its peers' archive. */
    public static boolean hasIncompleteArchive(Path configFile) throws IOException {
        Path directory = Path.of(NodeConfig.read(configFile).dataDirectory());
        return Files.isDirectory(directory) && ArchiveRefill.hasMarker(LocalDisk.open(directory));
    }

    private static LocalDisk openFormattedDisk(NodeConfig config) throws IOException {
        Path directory = Path.of(config.dataDirectory());
        LocalDisk disk = LocalDisk.open(directory);
        // Two empty nodes would outvote the one that has the group's data.
        if (!DiskTrust.isFormatted(disk)) {
            throw new IOException("cannot trust " + config.id() + ": " + directory + " holds no data of this node."
                    + " Move its data directory there, or start it empty without this command.");
        }
        return disk;
    }

    private static void markTrusted(Path configFile, TrustWriter trustWriter) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        try (var _ = new DataDirectoryLock(Path.of(config.dataDirectory()))) {
            LocalDisk disk = openFormattedDisk(config);
            if (config.id().role() == NodeId.Role.HUB) {
                // Its allowances come from other nodes too, so they may be ahead of every restored Raft log.
                AllowanceReplica.deleteFiles(disk, config.settings().shardCount());
            }
            trustWriter.markTrusted(disk, config.id());
        }
    }
}
