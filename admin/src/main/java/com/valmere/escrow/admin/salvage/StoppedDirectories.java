package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.salvage.DirectoryReader;
import com.valmere.escrow.store.salvage.SurvivingLog;
import com.valmere.escrow.transport.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Reads store data directories that no node runs from. A replay writes, so it works on temporary copies. */
public final class StoppedDirectories implements Closeable {
    private static final Duration HUB_TIMEOUT = Duration.ofSeconds(60);

    private final int shardCount;

    private final Path temporaryDirectory = Files.createTempDirectory("escrow-salvage-");
    private final List<StoppedLog> logs = new ArrayList<>();

    public StoppedDirectories(int shardCount) throws IOException {
        this.shardCount = shardCount;
    }

    public List<StoppedLog> getLogs() {
        return logs;
    }

    public List<Integer> listStores() {
        return logs.stream().map(stopped -> stopped.log().getStore()).distinct().toList();
    }

    /** Adds the log of {@code dataDirectory}, and those that it preserves. It is left unchanged. */
    public void addDirectory(Path dataDirectory, boolean isDiscarded) throws IOException {
        List<String> unreadableParts = new ArrayList<>();
        Path copy = copyDirectory(dataDirectory.toRealPath(), unreadableParts);
        Disk disk = LocalDisk.open(copy);
        NodeId owner = DiskTrust.findOwner(disk);
        if (owner == null && DiskTrust.isFormatted(disk)) {
            owner = parseOwner(dataDirectory);
        }
        if (owner == null || owner.role() != NodeId.Role.STORE) {
            throw new IOException(dataDirectory + " is not the data directory of a store node");
        }
        PreservedDirectories preserved = PreservedDirectories.ofStoppedCopy(disk);
        List<String> names = new ArrayList<>(preserved.listNames());
        // Hubs that were restored from before its salvage lack such a log's operations.
        names.addAll(preserved.readSalvageTimes().keySet());
        for (String name : names) {
            Path source = dataDirectory.resolve(PreservedDirectories.DIRECTORY, name);
            logs.add(new StoppedLog(
                    source.toString(), readLog(source, preserved.openDirectory(name), owner.group()), isDiscarded));
        }
        logs.add(new StoppedLog(
                dataDirectory.toString(),
                readLog(dataDirectory, disk, owner.group()).withDamagedParts(unreadableParts),
                isDiscarded));
    }

    /** Returns whether one of the logs from {@code firstIndex} on issued its gift cards with {@code secret}, which proves its chain. */
    public boolean matchesGiftCardSecret(byte[] secret, int firstIndex) throws IOException {
        GiftCardHasher hasher = new GiftCardHasher(secret);
        for (StoppedLog stopped : logs.subList(firstIndex, logs.size())) {
            if (stopped.log().matchesGiftCardSecret(hasher)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the hubs have an operation of one of the logs from {@code firstIndex} on, which proves its chain. */
    public boolean sharesOperationWithHubs(NodeAccess access, int firstIndex) throws IOException {
        SalvageClient client = new SalvageClient(access, HUB_TIMEOUT);
        for (StoppedLog stopped : logs.subList(firstIndex, logs.size())) {
            if (LoggedOperations.sharesOperation(client, stopped.log())) {
                return true;
            }
        }
        return false;
    }

    private static NodeId parseOwner(Path dataDirectory) throws IOException {
        try {
            return NodeId.parse(String.valueOf(dataDirectory.getFileName()).split("\\.", -1)[0]);
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    dataDirectory + " has a damaged raft-seal. Pass a link to it that is named after its node, such as "
                            + NodeId.ofStore(1, 1),
                    e);
        }
    }

    private SurvivingLog readLog(Path source, Disk copy, int store) throws IOException {
        try {
            Disk workDirectory = LocalDisk.open(Files.createTempDirectory(temporaryDirectory, "work-"));
            return DirectoryReader.readDirectory(copy, workDirectory, store, shardCount, LogSettings.DEFAULT);
        } catch (IOException | UncheckedIOException e) {
            throw new IOException("cannot read " + source + ": " + e.getMessage(), e);
        }
    }

    /** Adds to {@code unreadableParts}, because zeros at the end of a log look like a torn write, which is no damage. */
    private Path copyDirectory(Path source, List<String> unreadableParts) throws IOException {
        Path copy = Files.createTempDirectory(temporaryDirectory, "copy-");
        Files.walkFileTree(source, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                Path target = copy.resolve(source.relativize(file));
                Files.createDirectories(target.getParent());
                long unreadableBytes = BlockCopier.copyFile(file, target);
                if (unreadableBytes > 0) {
                    unreadableParts.add(
                            "file " + source.relativize(file) + " with " + unreadableBytes + " unreadable bytes");
                }
                return FileVisitResult.CONTINUE;
            }

            // Only root can read lost+found, which the root of a dedicated ext4 volume holds.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return file.endsWith("lost+found") ? FileVisitResult.CONTINUE : super.visitFileFailed(file, failure);
            }
        });
        return copy;
    }

    @Override
    public void close() throws IOException {
        FileTrees.deleteRecursively(temporaryDirectory);
    }
}
