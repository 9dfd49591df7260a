package com.valmere.escrow.node;

import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Marks a hub node's data directory whose log has no command of a format version below 4. */
public final class DataFormatFile {
    public static final String FILE_NAME = "data-format";

    private DataFormatFile() {}

    /** Throws if the directory of a hub node needs a migration, and otherwise marks it. The caller holds its lock. */
    public static void requireCurrent(NodeConfig config) throws IOException {
        if (config.id().role() != NodeId.Role.HUB) {
            return;
        }
        Path dataDirectory = Path.of(config.dataDirectory());
        if (needsMigration(dataDirectory)) {
            throw new IOException(dataDirectory + " has the data of release 0.3.0 or earlier. Stop all three hubs, and"
                    + " run 'escrow host migrate', or 'escrow cluster up' for a local cluster: see docs/upgrade.md.");
        }
        markCurrent(dataDirectory);
    }

    /** Changes no file. */
    public static boolean needsMigration(Path dataDirectory) throws IOException {
        return !Files.exists(dataDirectory.resolve(FILE_NAME))
                && (hasFiles(dataDirectory.resolve(RaftLog.DIRECTORY))
                        || hasFiles(dataDirectory.resolve(SnapshotStore.DIRECTORY)));
    }

    public static void markCurrent(Path dataDirectory) throws IOException {
        if (!Files.exists(dataDirectory.resolve(FILE_NAME))) {
            ConfigFiles.writeText(dataDirectory.resolve(FILE_NAME), FormatVersion.V4 + "\n");
        }
    }

    private static boolean hasFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.findAny().isPresent();
        }
    }
}
