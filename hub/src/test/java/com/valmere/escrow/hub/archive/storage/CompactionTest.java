package com.valmere.escrow.hub.archive.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Store 1 has a sale at every position. */
class CompactionTest {
    private static final int RUN_SALE_COUNT = 4_000;
    private static final long COMPACTION_INTERVAL_MS = 120_000;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofHub(1, 1));
    private ArchiveStorage storage;
    private int lineCount = 1;

    @BeforeEach
    void startStorage() throws IOException {
        storage = new ArchiveStorage(host.start());
    }

    @Test
    void aRunIsNotRewrittenUntilTheRunsFillABlock() throws IOException {
        archiveRuns(3);
        assertThat(listFiles()).map(Extent::lastPosition).containsExactly(4_000L, 8_000L, 12_000L);

        archiveRuns(6);
        assertThat(storage.readHeaders(listFiles())).map(BlockHeader::getIsFull).containsExactly(true, false);
        assertThat(host.getDisk().openDirectory("archive/blocks").listFiles())
                .containsExactly("1-0.block", "1-32000.block");
        assertHistory(listFiles(), 36_000);
    }

    @Test
    void aReaderOfReplacedRunsGetsEachOperationOnce() throws IOException {
        List<Extent> corruptedFiles = new ArrayList<>();
        storage.setCorruptionListener(corruptedFiles::add);
        archiveRuns(8);
        List<Extent> runs = listFiles();
        archiveRuns(1);

        assertHistory(runs, 32_000);
        simulator.runFor(1);
        assertThat(runs).hasSize(8);
        assertThat(corruptedFiles).isEmpty();
    }

    @Test
    void theLineLimitSplitsNoRun() throws IOException {
        lineCount = 15;
        archiveRuns(9);

        assertThat(listFiles()).map(Extent::lastPosition).containsExactly(24_000L, 28_000L, 32_000L, 36_000L);
        assertHistory(listFiles(), 36_000);
    }

    @Test
    void aPowerLossAtAnyStepOfAMergeLosesNothing() throws IOException {
        archiveRuns(4);
        SimulatedDisk disk = host.getDisk().copy();
        Block fullBlock = encodeSales().markFull();
        boolean isComplete = false;
        for (int step = 1; !isComplete; step++) {
            host.crash();
            host.replaceDisk(disk.copy());
            startStorage();
            host.losePowerAtDiskOperation(step);
            storage.append(fullBlock);
            simulator.runFor(1_000);
            isComplete = host.isRunning();
            if (!isComplete) {
                startStorage();
            }
            assertThat(storage.getPosition(1)).isIn(16_000L, 20_000L);
            assertHistory(listFiles(), storage.getPosition(1));
        }
        assertThat(listFiles()).map(Extent::lastPosition).containsExactly(16_000L, 20_000L);
    }

    @Test
    void aPeerGetsALargeTailBlockUnchangedAndTheSmallOnesMerged() throws IOException {
        for (int saleCount : new int[] {10, 10, RUN_SALE_COUNT, 10, 10}) {
            simulator.await(storage.append(encodeSales(saleCount)));
        }

        assertThat(readBlockAfter(0).getLastPosition()).isEqualTo(20);
        assertThat(readBlockAfter(20)).isSameAs(listFiles().get(2).tailBlock());
        assertThat(readBlockAfter(4_020).getLastPosition()).isEqualTo(4_040);
        assertThat(readBlockAfter(100).getHeader().getOperationCount()).isEqualTo(3_920);
    }

    private Block readBlockAfter(long afterPosition) throws IOException {
        return requireNonNull(new BlockSource(storage).findBlock(1, afterPosition, Long.MAX_VALUE))
                .readBlock();
    }

    private void archiveRuns(int runCount) {
        for (int run = 0; run < runCount; run++) {
            simulator.await(storage.append(encodeSales()));
            simulator.runFor(COMPACTION_INTERVAL_MS + 1_000);
        }
    }

    private Block encodeSales() {
        return encodeSales(RUN_SALE_COUNT);
    }

    private Block encodeSales(int saleCount) {
        List<Line> lines = IntStream.range(0, lineCount)
                .mapToObj(item -> new Line(item, 1, Line.NO_PRICE))
                .toList();
        Operation sale = new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, null);
        BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
        for (int index = 0; index < saleCount; index++) {
            long position = encoder.getLastPosition() + 1;
            TillRequest request = new TillRequest(new Identity("t", position), sale, null, null);
            encoder.add(new RecordedOperation(position, position, Mode.CONNECTED, request, null));
        }
        return encoder.finish(encoder.getLastPosition());
    }

    private List<Extent> listFiles() {
        return storage.getExtents(1, 0, Long.MAX_VALUE);
    }

    private void assertHistory(List<Extent> extents, long lastPosition) throws IOException {
        LongStream.Builder positions = LongStream.builder();
        for (Extent extent : extents) {
            storage.openExtent(extent, 0).forEachRemaining(recorded -> positions.add(recorded.position()));
        }
        assertThat(positions.build().toArray())
                .isEqualTo(LongStream.rangeClosed(1, lastPosition).toArray());
    }
}
