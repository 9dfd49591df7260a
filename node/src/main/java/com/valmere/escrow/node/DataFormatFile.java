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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Records the format version of the commands in a hub node's log. Releases before 0.4.0 wrote no such file. */
public final class DataFormatFile {
    public static final String FILE_NAME = "data-format";

    private DataFormatFile() {}

    /** Throws if the directory of a hub node needs a migration, and otherwise marks it. The caller holds its lock. */
    public static void requireCurrent(NodeConfig config) throws IOException {
        if (config.id().role() != NodeId.Role.HUB) {
            return;
        }
        Path dataDirectory = Path.of(config.dataDirectory());
        int version = readVersion(dataDirectory);
        if (version < FormatVersion.CURRENT) {
            throw new IOException(dataDirectory + " has the data of release "
                    + (version == FormatVersion.V4 ? "0.4.0" : "0.3.0 or earlier") + ". Stop all three hubs, and"
                    + " run 'escrow host migrate', or 'escrow cluster up' for a local cluster: see docs/upgrade.md.");
        }
        if (!Files.exists(dataDirectory.resolve(FILE_NAME))) {
            markCurrent(dataDirectory);
        }
    }

    /** Returns 3 for versions 1 to 3, and the current version for an empty directory. Throws for a later one. Changes no file. */
    public static int readVersion(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return hasFiles(dataDirectory.resolve(RaftLog.DIRECTORY))
                            || hasFiles(dataDirectory.resolve(SnapshotStore.DIRECTORY))
                    ? FormatVersion.V3
                    : FormatVersion.CURRENT;
        }
        String text = Files.readString(file).strip();
        return IntStream.rangeClosed(FormatVersion.V4, FormatVersion.CURRENT)
                .filter(version -> text.equals(Integer.toString(version)))
                .findFirst()
                .orElseThrow(() -> new IOException(file + " has format version '" + text + "', expected "
                        + FormatVersion.V4 + " to " + FormatVersion.CURRENT + ". Use the release that wrote it."));
    }

    public static void markCurrent(Path dataDirectory) throws IOException {
        ConfigFiles.writeText(dataDirectory.resolve(FILE_NAME), FormatVersion.CURRENT + "\n");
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
