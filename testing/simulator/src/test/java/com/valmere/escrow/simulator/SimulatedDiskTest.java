package com.valmere.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static byte[] createBytes(int size, int value) {
        byte[] bytes = new byte[size];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }

    private static byte[] readAll(DiskFile file) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate((int) file.getSize());
        file.read(0, buffer);
        return buffer.array();
    }

    @Test
    void powerLossKeepsSyncedBytesAndTearsTheRest() throws IOException {
        Set<ByteBuffer> distinctContents = new HashSet<>();
        for (long seed = 0; seed < 100; seed++) {
            SimulatedDisk disk = new SimulatedDisk(seed);
            DiskFile file = disk.openFile("log");
            file.write(0, ByteBuffer.wrap(createBytes(3_000, 1)));
            file.sync();
            disk.syncDirectory();
            file.write(3_000, ByteBuffer.wrap(createBytes(3_000, 2)));
            disk.losePower();

            byte[] content = readAll(disk.openFile("log"));
            assertThat(content).startsWith(createBytes(3_000, 1));
            distinctContents.add(ByteBuffer.wrap(content));
        }
        assertThat(distinctContents).hasSizeGreaterThan(10);
    }

    @Test
    void unsyncedMoveIsAtomic() throws IOException {
        Set<List<String>> listings = new HashSet<>();
        for (long seed = 0; seed < 30; seed++) {
            SimulatedDisk disk = new SimulatedDisk(seed);
            disk.openFile("temporary").close();
            disk.syncDirectory();
            disk.move("temporary", disk.openDirectory("state"), "final");
            disk.losePower();
            listings.add(disk.listAllPaths());
        }
        assertThat(listings).containsExactlyInAnyOrder(List.of("temporary"), List.of("state/final"));
    }

    @Test
    void copyHasEqualBytesAndNewIdentity() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(1);
        disk.openFile("log").write(0, ByteBuffer.wrap(createBytes(2, 1)));
        SimulatedDisk copy = disk.copy();
        disk.flipBit("log", 9);

        assertThat(readAll(copy.openFile("log"))).containsExactly(1, 1);
        assertThat(readAll(disk.openFile("log"))).containsExactly(1, 3);
        assertThat(copy.getFileIdentity("log")).isNotEqualTo(disk.getFileIdentity("log"));
    }

    @Test
    void fullDiskRefusesGrowth() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(1);
        DiskFile file = disk.openFile("log");
        disk.setFull(true);

        assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1))).isInstanceOf(IOException.class);
    }
}
