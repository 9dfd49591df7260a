package com.valmere.escrow.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of one {@link SimulatedDisk} by path, the directory changes that are not yet durable, and its faults. */
final class Volume {
    /** A create (no source), a delete (no target) or a move. */
    private record Change(
            @Nullable String sourcePath, @Nullable String targetPath, FileContent content) {
        Set<String> getDirectories() {
            Set<String> directories = new HashSet<>();
            if (sourcePath != null) {
                directories.add(getDirectory(sourcePath));
            }
            if (targetPath != null) {
                directories.add(getDirectory(targetPath));
            }
            return directories;
        }

        void applyTo(NavigableMap<String, FileContent> filesByPath) {
            if (sourcePath != null) {
                filesByPath.remove(sourcePath);
            }
            if (targetPath != null) {
                filesByPath.put(targetPath, content);
            }
        }
    }

    final SplittableRandom random;
    final NavigableMap<String, FileContent> files = new TreeMap<>();
    boolean shouldFailNextSync;

    private final NavigableMap<String, FileContent> durableFiles = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private boolean isFull;
    private boolean isOffline;
    private int operationCountUntilPowerLoss;
    private Runnable powerLossListener = () -> {};
    private long syncCount;
    private Runnable syncListener = () -> {};

    Volume(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns {@code path} up to and including its last slash. */
    static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    String createIdentity() {
        return Long.toHexString(random.nextLong());
    }

    void addDurableFile(String path, FileContent content) {
        files.put(path, content);
        durableFiles.put(path, content);
    }

    void changeDirectory(@Nullable String sourcePath, @Nullable String targetPath, FileContent content)
            throws IOException {
        beginChange(sourcePath == null);
        Change change = new Change(sourcePath, targetPath, content);
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    /** Commits the changes of {@code directory}, and the earlier changes of any directory that shares a move with it. */
    void syncDirectory(String directory) throws IOException {
        beginChange(false);
        Set<String> directories = new HashSet<>(Set.of(directory));
        List<Change> committed = new ArrayList<>();
        for (int i = unsyncedChanges.size() - 1; i >= 0; i--) {
            Set<String> changedDirectories = unsyncedChanges.get(i).getDirectories();
            if (changedDirectories.stream().anyMatch(directories::contains)) {
                directories.addAll(changedDirectories);
                committed.add(unsyncedChanges.remove(i));
            }
        }
        committed.reversed().forEach(change -> change.applyTo(durableFiles));
    }

    /** Keeps a random prefix of each directory's unsynced changes, then tears the files. */
    void losePower() {
        Set<String> stoppedDirectories = new HashSet<>();
        for (Change change : unsyncedChanges) {
            if (random.nextInt(3) == 0 || change.getDirectories().stream().anyMatch(stoppedDirectories::contains)) {
                stoppedDirectories.addAll(change.getDirectories());
            } else {
                change.applyTo(durableFiles);
            }
        }
        unsyncedChanges.clear();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(content -> content.losePower(random));
        operationCountUntilPowerLoss = 0;
    }

    void schedulePowerLoss(int operationCount, Runnable listener) {
        operationCountUntilPowerLoss = operationCount;
        powerLossListener = listener;
    }

    void recordSync() {
        syncCount++;
        syncListener.run();
    }

    long getSyncCount() {
        return syncCount;
    }

    void setSyncListener(Runnable listener) {
        syncListener = listener;
    }

    void restorePower() {
        isOffline = false;
    }

    void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    void beginChange(boolean needsSpace) throws IOException {
        if (operationCountUntilPowerLoss > 0 && --operationCountUntilPowerLoss == 0) {
            isOffline = true;
            powerLossListener.run();
            losePower();
        }
        if (isOffline) {
            throw new IOException("the disk has no power");
        }
        if (isFull && needsSpace) {
            throw new IOException("No space left on device");
        }
    }
}
