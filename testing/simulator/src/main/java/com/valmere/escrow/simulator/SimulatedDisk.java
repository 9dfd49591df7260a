package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BiFunction;

/**
 * An in-memory {@link Disk} that loses whatever the contract allows it to lose. It also works without a {@link
 * Simulator}. The fault methods act on the whole disk, and their paths start at its root: {@code raft/log-1}.
 */
public final class SimulatedDisk implements Disk {
    private final Volume volume;
    private final String directory;

    public SimulatedDisk(long seed) {
        this(new Volume(seed), "");
    }

    private SimulatedDisk(Volume volume, String directory) {
        this.volume = volume;
        this.directory = directory;
    }

    @Override
    public Disk openDirectory(String name) {
        return new SimulatedDisk(volume, directory + name + "/");
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        if (!hasFile(name)) {
            volume.changeDirectory(null, directory + name, new FileContent(volume.createIdentity()));
        }
        return new SimulatedFile(volume, getContent(directory + name));
    }

    @Override
    public boolean exists(String name) {
        String prefix = directory + name + "/";
        return hasFile(name) || volume.files.keySet().stream().anyMatch(path -> path.startsWith(prefix));
    }

    private boolean hasFile(String name) {
        return volume.files.containsKey(directory + name);
    }

    @Override
    public List<String> listFiles() {
        return volume.files.keySet().stream()
                .filter(path -> Volume.getDirectory(path).equals(directory))
                .map(path -> path.substring(directory.length()))
                .toList();
    }

    @Override
    public void delete(String name) throws IOException {
        if (hasFile(name)) {
            volume.changeDirectory(directory + name, null, getContent(directory + name));
        }
    }

    @Override
    public void move(String name, Disk targetDirectory, String targetName) throws IOException {
        String targetPath = ((SimulatedDisk) targetDirectory).directory + targetName;
        volume.changeDirectory(directory + name, targetPath, getContent(directory + name));
    }

    @Override
    public void syncDirectory() throws IOException {
        volume.syncDirectory(directory);
    }

    @Override
    public String getFileIdentity(String name) throws IOException {
        return getContent(directory + name).getIdentity();
    }

    @Override
    public String getChangeStamp(String name) throws IOException {
        return getContent(directory + name).getChangeStamp();
    }

    /** Drops or tears whatever was not synced. Files that were open must not be used afterwards. */
    public void losePower() {
        volume.losePower();
    }

    /** While the disk is full, creating or extending a file throws {@link IOException}. */
    public void setFull(boolean isFull) {
        volume.setFull(isFull);
    }

    /** Returns the path of every file on the disk, in sorted order. */
    public List<String> listAllPaths() {
        return List.copyOf(volume.files.keySet());
    }

    public long getSizeBytes(String path) throws NoSuchFileException {
        return getContent(path).getSizeBytes();
    }

    public void flipBit(String path, long bitOffset) throws NoSuchFileException {
        getContent(path).flipBit(bitOffset);
    }

    /** Makes every read of the file that includes the byte at {@code offset} fail, even after it is written again. */
    public void makeUnreadable(String path, long offset) throws NoSuchFileException {
        getContent(path).makeUnreadable(offset);
    }

    /** Fails the next sync of a file. As on Linux, its unsynced pages stay readable, and later syncs skip them. */
    public void failNextSync() {
        volume.shouldFailNextSync = true;
    }

    /** Returns a backup: a new disk with the same bytes, all durable, and new file identities. */
    public SimulatedDisk copy() {
        return copyFiles((copy, _) -> copy.createIdentity());
    }

    /** Like {@link #copy}, but keeps file identities and change stamps, as the snapshot of a virtual machine does. */
    public SimulatedDisk copyBlockDevice() {
        return copyFiles((_, content) -> content.getIdentity());
    }

    private SimulatedDisk copyFiles(BiFunction<Volume, FileContent, String> identities) {
        Volume copy = new Volume(volume.random.nextLong());
        volume.files.forEach(
                (path, content) -> copy.addDurableFile(path, content.copy(identities.apply(copy, content))));
        return new SimulatedDisk(copy, "");
    }

    void schedulePowerLoss(int operationCount, Runnable listener) {
        volume.schedulePowerLoss(operationCount, listener);
    }

    /** Returns how many times a file has been synced. */
    public long getSyncCount() {
        return volume.getSyncCount();
    }

    void setSyncListener(Runnable listener) {
        volume.setSyncListener(listener);
    }

    void restorePower() {
        volume.restorePower();
    }

    private FileContent getContent(String path) throws NoSuchFileException {
        FileContent content = volume.files.get(path);
        if (content == null) {
            throw new NoSuchFileException(path);
        }
        return content;
    }
}
