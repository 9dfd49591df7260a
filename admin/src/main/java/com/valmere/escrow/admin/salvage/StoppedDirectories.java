package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.salvage.DamagedDirectory;
import com.valmere.escrow.store.salvage.SurvivingLog;
import com.valmere.escrow.transport.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads store data directories that no node runs from. A replay writes, so it works on temporary copies. */
public final class StoppedDirectories implements Closeable {
    private final int shardCount;
    private final Consumer<String> damageListener;
    private final Path temporaryDirectory = Files.createTempDirectory("escrow-salvage-");
    private final List<StoppedLog> logs = new ArrayList<>();

    /** @param damageListener gets a sentence for each damaged file or directory */
    public StoppedDirectories(int shardCount, Consumer<String> damageListener) throws IOException {
        this.damageListener = damageListener;
        this.shardCount = shardCount;
    }

    public List<StoppedLog> getLogs() {
        return logs;
    }

    public List<Integer> listStores() {
        return logs.stream().map(stopped -> stopped.log().getStore()).distinct().toList();
    }

    /** Adds the log of {@code dataDirectory}, and those that it preserves. It is left unchanged. */
    public void addDirectory(Path dataDirectory) throws IOException {
        Path copy = copyDirectory(dataDirectory.toRealPath());
        Disk disk = LocalDisk.open(copy);
        NodeId owner = DiskTrust.findOwner(disk);
        if (owner == null && DiskTrust.isFormatted(disk)) {
            owner = parseOwner(dataDirectory);
        }
        if (owner == null || owner.role() != NodeId.Role.STORE) {
            throw new IOException(dataDirectory + " is not the data directory of a store node");
        }
        for (String name : new PreservedDirectories(disk).listNames()) {
            addLog(
                    dataDirectory.resolve(PreservedDirectories.DIRECTORY, name),
                    copy.resolve(PreservedDirectories.DIRECTORY, name),
                    owner.group());
        }
        addLog(dataDirectory, copy, owner.group());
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

    private void addLog(Path source, Path copy, int store) throws IOException {
        try {
            List<Disk> quarantinedLogs = quarantineDamagedLogs(copy);
            String name = source + (quarantinedLogs.isEmpty() ? "" : ", which has a damaged log");
            Disk disk = LocalDisk.open(copy);
            if (new SnapshotStore(disk).verifySnapshot()) {
                logs.add(new StoppedLog(
                        name,
                        SurvivingLog.replayDirectory(disk, quarantinedLogs, store, shardCount, LogSettings.DEFAULT)));
            } else {
                DamagedDirectory damaged = DamagedDirectory.readDirectory(disk, quarantinedLogs, store, shardCount);
                damageListener.accept(source + " has " + damaged.description() + ".");
                logs.add(new StoppedLog(name, damaged.log()));
            }
        } catch (IOException e) {
            throw new IOException("cannot read " + source + ": " + e.getMessage(), e);
        }
    }

    /** Does to a damaged Raft log what a start of the node would, and returns all quarantined logs, oldest first. */
    private static List<Disk> quarantineDamagedLogs(Path copy) throws IOException {
        Disk disk = LocalDisk.open(copy);
        try {
            RaftLog.open(disk, 0).close();
        } catch (CorruptLogException _) {
            RaftLog.quarantineFiles(disk, System.currentTimeMillis());
        }
        Disk parent = disk.openDirectory(RaftLog.QUARANTINE_DIRECTORY);
        List<Disk> quarantinedLogs = new ArrayList<>();
        try (Stream<Path> paths = Files.list(copy.resolve(RaftLog.QUARANTINE_DIRECTORY))) {
            for (Path path : paths.filter(Files::isDirectory).sorted().toList()) {
                quarantinedLogs.add(parent.openDirectory(path.getFileName().toString()));
            }
        }
        return quarantinedLogs;
    }

    private Path copyDirectory(Path source) throws IOException {
        Path copy = Files.createTempDirectory(temporaryDirectory, "copy-");
        Files.walkFileTree(source, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                Path target = copy.resolve(source.relativize(file));
                Files.createDirectories(target.getParent());
                long unreadableBytes = BlockCopier.copyFile(file, target);
                if (unreadableBytes > 0) {
                    damageListener.accept(file + " has " + unreadableBytes + " unreadable bytes.");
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
