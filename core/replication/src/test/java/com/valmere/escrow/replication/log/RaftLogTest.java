package com.valmere.escrow.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    private static final String DIRECTORY = "raft-log";
    private static final int SEGMENT_SIZE_BYTES = 4_096;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofStore(1, 1));
    private final EventLoop loop = host.start().loop();
    private final SimulatedDisk disk = host.getDisk();

    @Test
    void recoversTermVoteAndReplacedEntries() throws IOException {
        RaftLog log = RaftLog.open(disk, 0);
        appendEntries(log, 1, 5);
        log.truncateAfter(3);
        log.setTermAndVote(2, 3);
        log.advanceCommitIndex(2);
        appendEntries(log, 2, 1);
        disk.losePower();

        RaftLog recovered = RaftLog.open(disk, 0);

        assertThat(recovered.isOriginal()).isTrue();
        assertThat(List.of(recovered.getTerm(), recovered.getVotedFor())).containsExactly(2, 3);
        assertThat(recovered.getCommitIndex()).isEqualTo(2);
        assertThat(recovered.getLastIndex()).isEqualTo(4);
        assertThat(recovered.readEntry(3)).isEqualTo(createEntry(3, 1));
        assertThat(recovered.readEntry(4)).isEqualTo(createEntry(4, 2));
    }

    @Test
    void refusesToTruncateCommittedEntries() throws IOException {
        RaftLog log = RaftLog.open(disk, 0);
        appendEntries(log, 1, 3);
        log.advanceCommitIndex(3);

        assertThatThrownBy(() -> log.truncateAfter(2)).hasMessageContaining("committed entry 3");
    }

    @Test
    void continuesAfterASnapshotThatConflictsWithTheOldEntries() throws IOException {
        RaftLog log = RaftLog.open(disk, 0);
        appendEntries(log, 1, 10);
        log.resetTo(7, 2);
        appendEntries(log, 2, 1);

        RaftLog recovered = RaftLog.open(disk, 0);

        assertThat(List.of(recovered.getBaseIndex(), recovered.getLastIndex())).containsExactly(7L, 8L);
        assertThat(recovered.containsEntry(7, 2)).isTrue();
    }

    @Test
    void deletesOnlySegmentsThatWereDiscarded() throws IOException {
        RaftLog log = RaftLog.open(disk, 0);
        appendEntries(log, 1, 300);
        int segmentCount = disk.listAllPaths().size();

        log.discardThrough(250);
        log.runMaintenance(loop, SEGMENT_SIZE_BYTES);
        simulator.runFor(1_000);

        assertThat(disk.listAllPaths()).hasSizeLessThan(segmentCount / 2);
        assertThat(RaftLog.open(disk, 0).readEntry(251)).isEqualTo(createEntry(251, 1));
    }

    @Test
    void neverMistakesAPowerLossForCorruption() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 1_000; round++) {
            host.crash();
            EventLoop roundLoop = host.start().loop();
            RaftLog log = RaftLog.open(disk, 0);
            long durableIndex = log.getLastIndex();
            log.appendEntry(createEntry(durableIndex + 1, 1).toBuilder()
                    .addCommands(ByteString.copyFromUtf8("x".repeat(random.nextInt(1_500))))
                    .build());
            log.flush();
            log.discardThrough(durableIndex);
            log.runMaintenance(roundLoop, SEGMENT_SIZE_BYTES);
            simulator.runFor(random.nextInt(10));
            log.appendEntry(Entry.newBuilder()
                    .setTerm(1)
                    .addCommands(ByteString.copyFromUtf8("y".repeat(random.nextInt(3_000))))
                    .build());
            host.losePowerAtDiskOperation(2);
            assertThatThrownBy(log::flush).hasMessageContaining("no power");

            host.start();
            assertThat(RaftLog.open(disk, 0).getLastIndex()).isBetween(durableIndex + 1, durableIndex + 2);
        }
    }

    @Test
    void detectsEveryFlippedBitOfARecordEvenInTheLastOne() throws IOException {
        appendEntries(RaftLog.open(disk, 0), 1, 3);
        String path = disk.listAllPaths().getFirst();
        int detectedCount = 0;

        for (long bit = 0; bit < disk.getSizeBytes(path) * Byte.SIZE; bit++) {
            SimulatedDisk damaged = disk.copy();
            damaged.flipBit(path, bit);
            try {
                assertThat(RaftLog.open(damaged, 0).getLastIndex()).isEqualTo(3);
            } catch (CorruptLogException e) {
                detectedCount++;
            }
        }

        assertThat(detectedCount).isGreaterThan(3 * createEntry(1, 1).getSerializedSize() * Byte.SIZE);
    }

    @Test
    void detectsAMissingOrShortenedSegment() throws IOException {
        appendEntries(RaftLog.open(disk, 0), 1, 100);
        List<String> names = disk.openDirectory(DIRECTORY).listFiles();

        for (int first = 1; first < names.size() - 1; first++) {
            Disk withGap = disk.copy();
            withGap.openDirectory(DIRECTORY).delete(names.get(first));
            Disk withoutEnd = disk.copy();
            for (String name : names.subList(first, names.size())) {
                withoutEnd.openDirectory(DIRECTORY).delete(name);
            }
            Disk shortened = disk.copy();
            shortened.openDirectory(DIRECTORY).openFile(names.get(first)).truncate(1_000);

            for (Disk damaged : List.of(withGap, withoutEnd, shortened)) {
                assertThatThrownBy(() -> RaftLog.open(damaged, 0)).isInstanceOf(CorruptLogException.class);
            }
        }
    }

    @Test
    void recognizesACopy() throws IOException {
        appendEntries(RaftLog.open(disk, 0), 1, 1);

        assertThat(RaftLog.open(disk.copy(), 0).isOriginal()).isFalse();
    }

    @Test
    void refusesANewerFormatInsteadOfDiscardingIt() throws IOException {
        appendEntries(RaftLog.open(disk, 0), 1, 1);
        DiskFile file = disk.openDirectory(DIRECTORY).openFile(Segment.formatName(1));
        ByteBuffer header = ByteBuffer.allocate(16);
        file.read(0, header);
        header.putInt(4, 2).putInt(12, Checksums.computeChecksum(header.array(), 0, 12));
        file.write(0, header.flip());

        assertThatThrownBy(() -> RaftLog.open(disk, 0))
                .isNotInstanceOf(CorruptLogException.class)
                .hasMessageContaining("format version 2");
    }

    private void appendEntries(RaftLog log, int term, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            log.appendEntry(createEntry(log.getLastIndex() + 1, term));
            log.flush();
            log.runMaintenance(loop, SEGMENT_SIZE_BYTES);
            simulator.runFor(5);
        }
    }

    private static Entry createEntry(long index, int term) {
        return Entry.newBuilder()
                .setTerm(term)
                .addCommands(ByteString.copyFromUtf8(("entry " + index + ";").repeat(20)))
                .build();
    }
}
