package com.valmere.escrow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @TempDir
    Path root;

    @Test
    void reportsASyncOfASubdirectoryOnlyWhileItRuns() throws IOException {
        List<LocalDisk> disks = new ArrayList<>();
        List<Boolean> observations = new ArrayList<>();
        LocalDisk disk = LocalDisk.open(
                root,
                () -> disks.forEach(observed -> {
                    observations.add(observed.hasSyncOlderThan(Duration.ZERO));
                    observations.add(observed.hasSyncOlderThan(Duration.ofHours(1)));
                }));

        try (DiskFile file = disk.openDirectory("archive").openFile("journal")) {
            disks.add(disk);
            file.sync();
        }

        assertThat(observations).containsExactly(true, false);
        assertThat(disk.hasSyncOlderThan(Duration.ZERO)).isFalse();
    }

    /** Linux refuses to open a running program for writing, with an error that the JDK reports like EIO. */
    @Test
    void treatsAFileThatCannotBeOpenedAsUnreadable() throws IOException {
        Path program = Files.copy(Path.of("/bin/sh"), root.resolve("sh"), StandardCopyOption.COPY_ATTRIBUTES);
        Process process = new ProcessBuilder(program.toString()).start();
        try (DiskFile file = LocalDisk.open(root).openFile("sh")) {
            assertThat(file.getSize()).isEqualTo(Files.size(program));
            assertThatThrownBy(() -> file.read(0, ByteBuffer.allocate(1))).isInstanceOf(UnreadableDataException.class);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void readsBackALargeWriteAndFailsPastTheEnd() throws IOException {
        byte[] content = new byte[1_000_001];
        new Random(1).nextBytes(content);
        ByteBuffer readContent = ByteBuffer.allocate(content.length);

        try (DiskFile file = LocalDisk.open(root.resolve("a/b")).openFile("log")) {
            file.write(7, ByteBuffer.wrap(content));
            file.read(7, readContent);

            assertThat(readContent.array()).isEqualTo(content);
            assertThatThrownBy(() -> file.read(8, readContent.clear())).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void movesAndListsFiles() throws IOException {
        Disk disk = LocalDisk.open(root);
        Disk subdirectory = disk.openDirectory("state");
        for (String name : new String[] {"c", "a", "b"}) {
            disk.openFile(name).close();
        }

        disk.move("b", subdirectory, "d");

        assertThat(disk.listFiles()).containsExactly("a", "c");
        assertThat(subdirectory.listFiles()).containsExactly("d");
    }

    @Test
    void keepsAFileIdentityThroughWritesButNotThroughACopy() throws IOException {
        Disk disk = LocalDisk.open(root);
        Path file = Files.writeString(root.resolve("marker"), "first");
        String identity = disk.getFileIdentity("marker");

        Files.writeString(file, "second");
        assertThat(disk.getFileIdentity("marker")).isEqualTo(identity);

        Files.copy(file, root.resolve("backup"), StandardCopyOption.COPY_ATTRIBUTES);
        disk.move("backup", disk, "marker");
        assertThat(disk.getFileIdentity("marker")).isNotEqualTo(identity);
    }

    @Test
    void keepsTheChangeStampOfAnEarlierReleaseThroughMetadataChangesButNotThroughAWrite() throws IOException {
        Disk disk = LocalDisk.open(root);
        Path file = Files.writeString(root.resolve("marker"), "first");
        Object changeTime = Files.getAttribute(file, "unix:ctime");
        String earlierStamp = disk.getFileIdentity("marker") + "@" + changeTime;

        Files.createLink(root.resolve("link"), file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        do {
            Files.setOwner(file, Files.getOwner(file));
        } while (changeTime.equals(Files.getAttribute(file, "unix:ctime")));
        assertThat(disk.getChangeStamp("marker")).isEqualTo(earlierStamp);

        Files.writeString(file, "first");
        assertThat(disk.getChangeStamp("marker")).isNotEqualTo(earlierStamp);
    }

    /** Like NFS and older formats of ext4 and XFS, ramfs records no birth time. */
    @Test
    void keepsAFileIdentityThroughWritesWithoutABirthTime() throws Exception {
        assumeTrue(runCommand("mount -t ramfs ramfs " + root), "mounting ramfs needs root");
        try {
            Disk disk = LocalDisk.open(root);
            Path file = Files.writeString(root.resolve("log"), "first");
            String identity = disk.getFileIdentity("log");

            Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(60)));

            assertThat(disk.getFileIdentity("log")).isEqualTo(identity);
            assertThat(disk.listFiles()).containsExactly("log");
        } finally {
            runCommand("umount " + root);
        }
    }

    private static boolean runCommand(String command) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", command).start().waitFor() == 0;
    }
}
