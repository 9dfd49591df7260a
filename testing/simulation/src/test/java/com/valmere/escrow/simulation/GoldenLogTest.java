package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays the store commands that releases 0.2.0 and 0.4.0 applied in their tests and simulations. Nodes of different releases share a Raft log, so
 * each command must leave the same bytes as it did there. A failure means that a change lacks its version gate: never record
 * these files again.
 *
 * <p>A file is a count of logs. A log is the arguments of its state machine, and a count of commands. A command is its index, its
 * size, its bytes, and the low byte of {@link #computeChecksum}.
 */
@Execution(ExecutionMode.CONCURRENT)
class GoldenLogTest {
    @ParameterizedTest
    @ValueSource(strings = {"store-logs-v2.gz", "store-logs-v4.gz"})
    void logsReplayToTheSameBytes(String fileName) throws IOException {
        try (DataInputStream input = new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(getClass().getResourceAsStream("/golden/" + fileName))))) {
            int logCount = input.readInt();
            for (int logIndex = 0; logIndex < logCount; logIndex++) {
                SimulatedDisk disk = new SimulatedDisk(0);
                StateMachine<?> machine = createMachine(input, disk);
                for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                    long index = input.readLong();
                    machine.apply(index, ByteString.copyFrom(input.readNBytes(input.readInt())));
                    assertThat(computeChecksum(machine, disk))
                            .as("the checksum after command %d of log %d", index, logIndex)
                            .isEqualTo(input.readByte());
                }
            }
            assertThat(logCount).isGreaterThan(100);
        }
    }

    private static StateMachine<?> createMachine(DataInputStream input, SimulatedDisk disk) throws IOException {
        int group = input.readInt();
        int shardCount = input.readInt();
        StateMachine<?> machine = new StoreStateMachine(
                group, shardCount, new LogFiles(disk, new LogSettings(input.readInt(), input.readLong()), _ -> {}));
        machine.reset();
        return machine;
    }

    /** Covers the snapshot and its files, which have the results. */
    private static byte computeChecksum(StateMachine<?> machine, SimulatedDisk disk) throws IOException {
        CRC32 checksum = new CRC32();
        try (Snapshot snapshot = machine.captureSnapshot()) {
            snapshot.writeTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
            for (Snapshot.FilePrefix prefix : snapshot.getFiles()) {
                try (DiskFile file = disk.openFile(prefix.name())) {
                    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(prefix.sizeBytes()));
                    file.read(0, content);
                    checksum.update(content.flip());
                }
            }
        }
        return (byte) checksum.getValue();
    }
}
