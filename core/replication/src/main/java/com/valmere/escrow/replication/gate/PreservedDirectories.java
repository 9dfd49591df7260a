package com.valmere.escrow.replication.gate;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The histories that a node has abandoned because they had forked from its group's or were too old to compare with it,
 * because their log was damaged, or because their download was not completed. Each is laid out like a data directory. The
 * replica never deletes one. Blocking and thread-safe.
 *
 * <p>An empty file beside each directory says whether it is pending, complete or salvaged.
 */
public final class PreservedDirectories {
    public static final String DIRECTORY = "preserved";

    private static final String DAMAGED_SUFFIX = "-damaged";
    private static final String DOWNLOAD_SUFFIX = "-download";
    private static final String UNVERIFIED_SUFFIX = "-unverified";
    private static final String PENDING_SUFFIX = ".pending";
    private static final String COMPLETE_SUFFIX = ".complete";
    /** Followed by the wall time of the salvage, in milliseconds. */
    private static final String SALVAGED_INFIX = ".salvaged-";

    private static final List<String> SUBDIRECTORIES = List.of(
            RaftLog.DIRECTORY,
            RaftLog.QUARANTINE_DIRECTORY,
            SnapshotStore.DIRECTORY,
            SnapshotStore.QUARANTINE_DIRECTORY,
            Replica.STATE_DIRECTORY);

    private final Disk dataDirectory;
    private final Disk parent;

    public PreservedDirectories(Disk dataDirectory) throws IOException {
        this.dataDirectory = dataDirectory;
        this.parent = dataDirectory.openDirectory(DIRECTORY);
    }

    /** Changes {@code copy}, from which no node will run, so that it lists every history besides its own. */
    public static PreservedDirectories ofStoppedCopy(Disk copy) throws IOException {
        PreservedDirectories directories = new PreservedDirectories(copy);
        directories.completePendingMove();
        directories.preserveDownload(0);
        return directories;
    }

    /** Returns the names of the complete directories. A name starts with the wall time of the move, in milliseconds. */
    public List<String> listNames() throws IOException {
        return listNamesWithSuffix(COMPLETE_SUFFIX);
    }

    public Disk openDirectory(String name) throws IOException {
        if (!listNames().contains(name) && !readSalvageTimes().containsKey(name)) {
            throw new IOException("no preserved directory is named " + name + "; the names are " + listNames());
        }
        return parent.openDirectory(name);
    }

    /** Returns false for a directory that was preserved only because it may have forked. */
    public static boolean isFork(String name) {
        return !name.endsWith(DAMAGED_SUFFIX) && !name.endsWith(DOWNLOAD_SUFFIX) && !name.endsWith(UNVERIFIED_SUFFIX);
    }

    /** Removes a complete directory from {@link #listNames}, but keeps its files. */
    public void markSalvaged(String name, long wallTimeMs) throws IOException {
        parent.move(name + COMPLETE_SUFFIX, parent, name + SALVAGED_INFIX + wallTimeMs);
        parent.syncDirectory();
    }

    /** Returns the wall time of {@link #markSalvaged} by directory name. */
    public Map<String, Long> readSalvageTimes() throws IOException {
        Map<String, Long> timeMsByName = new TreeMap<>();
        for (String fileName : parent.listFiles()) {
            String[] parts = fileName.split(Pattern.quote(SALVAGED_INFIX), -1);
            if (parts.length == 2 && parts[1].matches("\\d{1,18}")) {
                timeMsByName.put(parts[0], Long.parseLong(parts[1]));
            }
        }
        return timeMsByName;
    }

    /** Deletes a directory whose commands have been recovered. */
    public void deleteDirectory(String name) throws IOException {
        Disk directory = openDirectory(name);
        Long salvageTimeMs = readSalvageTimes().get(name);
        // First, so that a crash cannot leave a listed directory without some of its files.
        parent.delete(name + (salvageTimeMs == null ? COMPLETE_SUFFIX : SALVAGED_INFIX + salvageTimeMs));
        parent.syncDirectory();
        for (String subdirectory : SUBDIRECTORIES) {
            Directories.deleteDirectory(directory, subdirectory);
        }
    }

    /** Moves the log, the snapshot and the state files to a new directory. Nothing may write to them meanwhile. */
    public void preserveData(long wallTimeMs, boolean isForkProven) throws IOException {
        String intactSuffix = isForkProven ? "" : UNVERIFIED_SUFFIX;
        moveToNewDirectory(wallTimeMs, RaftLog.hasQuarantinedFiles(dataDirectory) ? DAMAGED_SUFFIX : intactSuffix);
    }

    /** Moves the state files of an incomplete snapshot download, if any, to a new directory. */
    public void preserveDownload(long wallTimeMs) throws IOException {
        if (new SnapshotStore(dataDirectory).hasIncompleteDownload()) {
            moveToNewDirectory(wallTimeMs, DOWNLOAD_SUFFIX);
        }
    }

    private void moveToNewDirectory(long wallTimeMs, String suffix) throws IOException {
        long number = wallTimeMs;
        while (parent.exists(number + suffix + COMPLETE_SUFFIX)) {
            number++;
        }
        parent.openFile(number + suffix + PENDING_SUFFIX).close();
        parent.syncDirectory();
        completePendingMove();
    }

    /** Finishes a move that a crash has interrupted. Call it before the log is opened. */
    public void completePendingMove() throws IOException {
        for (String name : listNamesWithSuffix(PENDING_SUFFIX)) {
            Disk target = parent.openDirectory(name);
            if (name.endsWith(DOWNLOAD_SUFFIX)) {
                new SnapshotStore(dataDirectory)
                        .moveDownloadedStateFiles(target.openDirectory(Replica.STATE_DIRECTORY));
            } else {
                for (String subdirectory : SUBDIRECTORIES) {
                    Directories.moveFiles(
                            dataDirectory.openDirectory(subdirectory), target.openDirectory(subdirectory));
                }
            }
            parent.move(name + PENDING_SUFFIX, parent, name + COMPLETE_SUFFIX);
            parent.syncDirectory();
        }
    }

    private List<String> listNamesWithSuffix(String suffix) throws IOException {
        return parent.listFiles().stream()
                .filter(fileName -> fileName.endsWith(suffix))
                .map(fileName -> fileName.substring(0, fileName.length() - suffix.length()))
                .toList();
    }
}
