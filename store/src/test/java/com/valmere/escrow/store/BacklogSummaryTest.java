package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.createBasket;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The summaries that a store builds of its backlog during a cut. */
class BacklogSummaryTest {
    private static final int SUMMARY_MARKER = 1_000_000;
    private static final String CACHE_DIRECTORY = "summary-cache";

    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 1_000);
    private final ScriptedShard shard = store.hubs.getShardOfKey(milk);

    @Test
    void aBacklogThatWasSummedDuringTheCutIsReportedExactly() {
        store.cutLink();
        for (int i = 0; i < 200; i++) {
            store.sellItem("milk", 1);
            if (i % 20 == 0) {
                store.postOperation("/v1/deliveries", createBasket("milk", 2));
            }
            store.simulator.runFor(100);
        }

        store.reconnectStore();

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(200);
        assertThat(store.getMergedTotals(milk).credited).isEqualTo(20);
        assertThat(store.getMergedTotals(milk).retained).isEqualTo(20);
        assertThat(store.getMergedTotals(milk).standbyChange).isEqualTo(20);
        assertThat(store.getSlice("milk")).isEqualTo(800);
    }

    @Test
    void aLongCutStagesOnlyTheEventsBeforeItAndOneSummary() {
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(800));
        store.cutLink();
        store.sellItem("milk", 1);
        store.waitForPartition();
        for (int i = 0; i < 100; i++) {
            store.sellItem("milk", 2);
        }
        store.simulator.runFor(2_000);
        // A staged report of this sale would queue behind other stores' backlogs, while the new epoch's lease runs.
        store.sellItem("milk", 3);
        shard.acceptedReports.clear();

        store.reconnectStore();

        assertThat(shard.acceptedReports)
                .filteredOn(HubLinkTest::isStagedPart)
                .extracting(report -> report.getEndPosition() - report.getStartPosition())
                .containsExactly(1L, 100L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogOfManyKeysIsSealedInFilesAndMergedOnce(boolean areFilesDamaged) throws IOException {
        List<Long> items = IntStream.range(0, 320)
                .mapToObj(index -> store.addItem("item-" + index, 10))
                .toList();
        store.cutLink();
        store.simulator.runFor(5_000);
        IntStream.range(0, items.size()).forEach(index -> store.sellItem("item-" + index, 3));
        store.simulator.runFor(80_000);
        for (NodeId member : StoreFixture.MEMBERS) {
            assertThat(listSummaryFiles(member)).hasSizeGreaterThan(4);
            SimulatedDisk disk = store.getHost(member).getDisk();
            for (String path : listSummaryFiles(member)) {
                markSummaryFile(disk, path);
                if (areFilesDamaged) {
                    disk.flipBit(path, disk.getSizeBytes(path) * Byte.SIZE / 2);
                }
            }
        }
        int rangeCount = listSummaryFiles(StoreFixture.MEMBERS.getFirst()).size() / store.hubs.shards.size();

        store.reconnectStore();
        store.simulator.runFor(2_000);

        assertThat(shard.acceptedReports)
                .filteredOn(report -> report.getCatalogSize() == SUMMARY_MARKER)
                .hasSize(areFilesDamaged ? 0 : rangeCount);
        assertThat(items)
                .allSatisfy(
                        item -> assertThat(store.getMergedTotals(item).spent).isEqualTo(3));
        assertThat(StoreFixture.MEMBERS)
                .allSatisfy(member -> assertThat(listSummaryFiles(member)).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 320", "true, 1", "true, 320"})
    void aRestartKeepsTheIntactSummaries(boolean areFilesDamaged, int itemCount) throws IOException {
        List<Long> items = sellItemsInACut(itemCount, 640);
        for (NodeId member : StoreFixture.MEMBERS) {
            store.getHost(member).crash();
            SimulatedDisk disk = store.getHost(member).getDisk();
            for (String path : listCachedFiles(member)) {
                markSummaryFile(disk, path);
                if (areFilesDamaged) {
                    disk.flipBit(path, disk.getSizeBytes(path) * Byte.SIZE / 2);
                }
            }
        }

        StoreFixture.MEMBERS.forEach(store::startNode);
        store.simulator.runFor(5_000);
        IntStream.range(0, 10).forEach(_ -> store.sellItem("milk", 1));
        store.simulator.runFor(2_000);
        store.reconnectStore();
        store.simulator.runFor(2_000);

        long restoredEventCount = shard.acceptedReports.stream()
                .filter(report -> report.getCatalogSize() == SUMMARY_MARKER)
                .mapToLong(report -> report.getEndPosition() - report.getStartPosition())
                .sum();
        assertThat(restoredEventCount).isBetween(areFilesDamaged ? 0L : 630L, areFilesDamaged ? 0L : 650L);
        assertThat(items).allMatch(item -> store.getMergedTotals(item).spent == 640 / itemCount);
        assertThat(store.getMergedTotals(milk).spent).isEqualTo(10);
        assertThat(StoreFixture.MEMBERS)
                .allMatch(member -> listCachedFiles(member).isEmpty());
    }

    @Test
    void theSummariesOfAnotherBranchOfTheLogAreDeleted() throws IOException {
        StoreFixture other = new StoreFixture();
        other.addItem("milk", 1_000);
        for (StoreFixture branch : List.of(store, other)) {
            branch.cutLink();
            branch.waitForPartition();
            branch.sellItem("milk", branch.equals(store) ? 1 : 500);
            IntStream.range(0, 50).forEach(_ -> branch.sellItem("milk", 1));
            branch.simulator.runFor(3_000);
        }
        for (NodeId member : StoreFixture.MEMBERS) {
            store.getHost(member).crash();
            Disk source = other.getHost(member).getDisk().openDirectory(CACHE_DIRECTORY);
            Disk target = store.getHost(member).getDisk().openDirectory(CACHE_DIRECTORY);
            for (String name : target.listFiles()) {
                target.delete(name);
            }
            assertThat(source.listFiles()).isNotEmpty();
            for (String name : source.listFiles()) {
                try (DiskFile original = source.openFile(name);
                        DiskFile copy = target.openFile(name)) {
                    copy.write(0, ByteBuffer.wrap(DiskFiles.readAllBytes(original)));
                }
            }
        }

        StoreFixture.MEMBERS.forEach(store::startNode);
        store.simulator.runFor(5_000);
        store.reconnectStore();
        store.simulator.runFor(2_000);

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(51);
        assertThat(StoreFixture.MEMBERS)
                .allMatch(member -> listCachedFiles(member).isEmpty());
    }

    private List<Long> sellItemsInACut(int itemCount, int saleCount) {
        List<Long> items = IntStream.range(0, itemCount)
                .mapToObj(index -> store.addItem("item-" + index, saleCount))
                .toList();
        store.cutLink();
        store.waitForPartition();
        IntStream.range(0, saleCount).forEach(index -> store.sellItem("item-" + index % itemCount, 1));
        store.simulator.runFor(160_000);
        return items;
    }

    private List<String> listCachedFiles(NodeId member) {
        return store.getHost(member).getDisk().listAllPaths().stream()
                .filter(path -> path.startsWith(CACHE_DIRECTORY + "/"))
                .toList();
    }

    /** Sets a field that a partial report does not use, to distinguish the file from a new scan of its range. */
    private static void markSummaryFile(SimulatedDisk disk, String path) throws IOException {
        String[] names = path.split("/", -1);
        try (DiskFile file = disk.openDirectory(names[0]).openFile(names[1])) {
            ByteString summary =
                    ByteString.copyFrom(DiskFiles.readAllBytes(file)).substring(Integer.BYTES);
            StoreMessage.Builder fragments = StoreMessage.parseFrom(summary).toBuilder();
            fragments.getReportsBuilderList().forEach(report -> report.setCatalogSize(SUMMARY_MARKER));
            ByteString marked = fragments.build().toByteString();
            file.write(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, Checksums.computeChecksum(marked)));
            file.write(Integer.BYTES, marked.asReadOnlyByteBuffer());
        }
    }

    private List<String> listSummaryFiles(NodeId member) {
        return store.getHost(member).getDisk().listAllPaths().stream()
                .filter(path -> path.endsWith(".report"))
                .toList();
    }
}
