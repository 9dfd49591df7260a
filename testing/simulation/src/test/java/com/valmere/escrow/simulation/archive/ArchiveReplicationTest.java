package com.valmere.escrow.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Seeds;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.history.HistoryBlocks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveReplicationTest {
    private static final long COMPACTION_WAIT_MS = 130_000;
    private static final LinkConditions SLOW_LINK =
            LinkConditions.LOCAL.withRoundTripMs(600).withBytesPerSecond(375_000);

    private ArchiveCluster cluster = new ArchiveCluster(1, 2);

    @Test
    void confirmsAPositionOnlyWhenTwoHubsHaveIt() {
        SimulatedNetwork.Cut cut = getNetwork().isolate(node -> node.role() == NodeId.Role.HUB && node.replica() > 1);
        cluster.getLog(1).appendEvents(25);
        cluster.simulator.runFor(20_000);
        assertThat(cluster.getArchivedPosition(1, 1)).isEqualTo(25);
        assertThat(cluster.confirmedPositions[1]).isZero();

        cut.heal();

        cluster.simulator.runUntil(() -> cluster.confirmedPositions[1] == 25, 3_000);
    }

    @Test
    void archivesASaleAtEveryHubWithinTwoSeconds() {
        cluster.getLog(1).appendEvents(1);
        cluster.simulator.runFor(1_500);

        IntStream.rangeClosed(1, 3)
                .forEach(hub -> assertThat(cluster.getArchivedPosition(hub, 1)).isEqualTo(1));
    }

    @Test
    void compactsHistoryThatArrivesASecondAtATime() {
        for (int second = 0; second < 300; second++) {
            cluster.getLog(1).appendEvents(3);
            cluster.simulator.runFor(1_000);
        }
        cluster.simulator.runFor(COMPACTION_WAIT_MS);

        assertThat(cluster.getArchiveHost(2, 1).getDisk().listAllPaths())
                .filteredOn(path -> !path.endsWith("reversals.checkpoint"))
                .singleElement()
                .asString()
                .endsWith("1-0.block");
        cluster.assertCompleteHistory(2, 1);
    }

    @Test
    void fillsASlowLinkWithoutBuildingAQueue() throws IOException {
        getNetwork()
                .setConditions(
                        (sender, recipient) -> isStoreLink(sender, recipient) ? SLOW_LINK : LinkConditions.LOCAL);
        Simulator simulator = cluster.simulator;
        long[] sentBytes = {0};
        LongSummaryStatistics queueDelaysMs = recordQueueDelays(375);
        getNetwork().addFilter((sender, _, channel, payload) -> {
            if (sender.role() == NodeId.Role.STORE && channel == Channel.ARCHIVE) {
                sentBytes[0] += payload.size();
            }
            return true;
        });
        cluster.getLog(1).appendEvents(900_000);

        simulator.runUntil(() -> cluster.confirmedPositions[1] == 900_000, 120_000);

        long storedBytes = sumBlockFileSizes(cluster.getArchiveHost(1, 1).getDisk());
        assertThat(sentBytes[0]).isLessThan(storedBytes * 105 / 100);
        assertThat(sentBytes[0] * 1_000 / simulator.getTimeMs()).isGreaterThan(375_000 * 92 / 100);
        assertThat(queueDelaysMs.getMax()).isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_100, 5_000})
    void fillsALinkThatBecomesSlowDuringOrAfterATransfer(long fastDurationMs) {
        cluster.getLog(1).appendEvents(200_000);
        cluster.simulator.runFor(fastDurationMs);
        getNetwork()
                .setConditions(
                        (sender, recipient) -> isStoreLink(sender, recipient) ? SLOW_LINK : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(1_000_000);
        cluster.simulator.runFor(25_000);
        LongAdder sentBytes = countUploadedBytes();

        cluster.simulator.runFor(10_000);

        assertThat(sentBytes.sum() / 10).isGreaterThan(375_000 * 9 / 10);
    }

    /** After a heal, the backlog's reports delay the first fetches. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 2_000, 3_000})
    void fillsASlowLinkSoonAfterOtherTrafficHasDelayedIt(long delayedDurationMs) {
        LinkConditions[] link = {SLOW_LINK};
        getNetwork()
                .setConditions((sender, recipient) -> isStoreLink(sender, recipient) ? link[0] : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(200_000);
        cluster.simulator.runFor(2_000);
        link[0] = SLOW_LINK.withRoundTripMs(1_500);
        cluster.simulator.runFor(delayedDurationMs);
        link[0] = SLOW_LINK;
        cluster.simulator.runFor(1_000);
        LongAdder sentBytes = countUploadedBytes();

        cluster.simulator.runFor(4_000);

        assertThat(sentBytes.sum() / 4).isGreaterThan(375_000 * 3 / 4);
    }

    @Test
    void uploadsABacklogOnceWhenTheGatewayChanges() throws IOException {
        getNetwork()
                .setConditions(
                        (sender, recipient) -> isStoreLink(sender, recipient) ? SLOW_LINK : LinkConditions.LOCAL);
        LongAdder sentBytes = countUploadedBytes();
        cluster.getLog(1).appendEvents(400_000);
        cluster.simulator.runFor(2_500);

        cluster.gatewayHub = 2;

        cluster.awaitAllHubs(1);
        assertThat(sentBytes.sum())
                .isLessThan(sumBlockFileSizes(cluster.getArchiveHost(1, 1).getDisk()) * 11 / 10);
    }

    @Test
    void encodesABacklogDuringTheCutAndReplacesADamagedBlock() throws IOException {
        cluster.getLog(1).appendEvents(1_000);
        cluster.awaitAllHubs(1);
        SimulatedNetwork.Cut cut = getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
        cluster.getLog(1).appendEvents(200_000);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        HistoryBlocks blocks =
                cluster.startUploader(NodeId.ofStore(1, 2), () -> 1).getBlocks();
        for (int second = 0; second < 10; second++) {
            blocks.prepareBlock(500);
            cluster.simulator.runFor(1_000);
        }
        SimulatedDisk disk = cluster.simulator.getHost(NodeId.ofStore(1, 2)).getDisk();
        disk.flipBit(disk.listAllPaths().getLast(), 8_000);
        long readPositionCount = cluster.getLog(1).getReadPositionCount();

        cut.heal();
        cluster.awaitAllHubs(1);
        blocks.discardBlocks(cluster.getLog(1).getLastPosition());
        cluster.simulator.runFor(1_000);

        // The block in which the hub's cursor lies, the damaged one, and the rest after the last full one.
        assertThat(cluster.getLog(1).getReadPositionCount() - readPositionCount).isLessThan(100_000);
        assertThat(disk.listAllPaths()).isEmpty();
        cluster.assertCompleteHistory(2, 1);
    }

    @Test
    void encodesOnlyTheLastMinutesOfACutAtTheHeal() {
        NodeId node = NodeId.ofStore(1, 2);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        SimulatedNetwork.Cut cut = getNetwork().isolate(other -> other.role() == NodeId.Role.STORE);
        HistoryBlocks blocks = cluster.startUploader(node, () -> 1).getBlocks();
        for (int step = 0; step < 100; step++) {
            cluster.getLog(1).appendEvents(1_000);
            blocks.prepareBlock(0);
            cluster.simulator.runFor(1_000);
        }
        long readPositionCount = cluster.getLog(1).getReadPositionCount();
        // Two full blocks, and the short ones after them.
        assertThat(cluster.simulator.getHost(node).getDisk().listAllPaths()).hasSizeBetween(3, 10);

        cut.heal();
        cluster.awaitAllHubs(1);

        assertThat(cluster.getLog(1).getReadPositionCount() - readPositionCount).isLessThan(4_096);
        cluster.assertCompleteHistory(2, 1);
    }

    @Test
    void discardsPreparedBlocksWhenTheLogIsReplaced() {
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
        cluster.getLog(1).appendEvents(80_000);
        HistoryBlocks blocks =
                cluster.startUploader(NodeId.ofStore(1, 2), () -> 1).getBlocks();
        SimulatedDisk disk = cluster.simulator.getHost(NodeId.ofStore(1, 2)).getDisk();
        blocks.prepareBlock(0);
        cluster.simulator.runFor(1_000);
        assertThat(disk.listAllPaths()).isNotEmpty();
        blocks.prepareBlock(0);

        blocks.invalidateBlocks();
        cluster.simulator.runFor(1_000);
        cluster.getLog(1).forkPosition = 0;
        blocks.validateBlocksIfDue();
        cluster.simulator.runFor(1_000);

        assertThat(disk.listAllPaths()).isEmpty();
    }

    @Test
    void keepsPreparedBlocksAcrossARestart() {
        NodeId node = NodeId.ofStore(1, 2);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        SimulatedNetwork.Cut cut = getNetwork().isolate(other -> other.role() == NodeId.Role.STORE);
        cluster.getLog(1).appendEvents(200_000);
        HistoryBlocks blocks = cluster.startUploader(node, () -> 1).getBlocks();
        for (int second = 0; second < 10; second++) {
            blocks.prepareBlock(0);
            cluster.simulator.runFor(1_000);
        }
        long readPositionCount = cluster.getLog(1).getReadPositionCount();

        cluster.simulator.getHost(node).crash();
        blocks = cluster.startUploader(node, () -> 1).getBlocks();
        blocks.invalidateBlocks();
        blocks.validateBlocksIfDue();
        cluster.simulator.runFor(1_000);
        cut.heal();
        cluster.awaitAllHubs(1);

        // The rest after the last full block.
        assertThat(cluster.getLog(1).getReadPositionCount() - readPositionCount).isLessThan(36_000);
        cluster.assertCompleteHistory(2, 1);
    }

    @Test
    void refetchesTheBlocksOfAnUnreadableJournalSegment() throws IOException {
        cluster.getLog(1).appendEvents(100);
        cluster.awaitAllHubs(1);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        SimulatedHost host = cluster.getArchiveHost(1, 1);
        SimulatedDisk disk = host.getDisk().copy();
        disk.makeUnreadable(
                disk.listAllPaths().stream()
                        .filter(path -> path.endsWith(".journal"))
                        .findFirst()
                        .orElseThrow(),
                0);

        restartArchive(host, disk);

        cluster.awaitAllHubs(1);
        cluster.assertCompleteHistory(1, 1);
    }

    @Test
    void finishesOverALinkThatIsNeverUpLongEnoughForOneBlock() {
        getNetwork()
                .setConditions((sender, recipient) -> isStoreLink(sender, recipient)
                        ? SLOW_LINK.withRoundTripMs(20).withBytesPerSecond(100_000)
                        : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(80_000);

        for (int flap = 0; flap < 40 && cluster.confirmedPositions[1] < 80_000; flap++) {
            cluster.simulator.runFor(3_000);
            SimulatedNetwork.Cut cut = getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
            cluster.simulator.runFor(4_000);
            cut.heal();
        }

        assertThat(cluster.confirmedPositions[1]).isEqualTo(80_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 256, 64})
    void replicatesBlocksThatTakeLongerThanTheInitialTimeout(int rateKbit) {
        getNetwork()
                .setConditions((sender, recipient) -> sender.replica() != 3 && recipient.replica() == 3
                        ? LinkConditions.LOCAL.withBytesPerSecond(rateKbit * 125L)
                        : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(80_000);

        cluster.simulator.runUntil(() -> cluster.getArchivedPosition(3, 1) == 80_000, 150_000_000 / rateKbit);

        cluster.assertCompleteHistory(3, 1);
    }

    @Test
    void fetchesThatResetsLostDoNotDelayTheTransferAfterTheHeal() {
        getNetwork()
                .setConditions((sender, recipient) -> sender.replica() != 3 && recipient.replica() == 3
                        ? LinkConditions.LOCAL.withBytesPerSecond(8_000)
                        : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(80_000);
        for (int reset = 0; reset < 200; reset++) {
            cluster.simulator.runFor(2_000);
            IntStream.rangeClosed(1, ArchiveCluster.SHARD_COUNT)
                    .forEach(shard -> getNetwork().resetConnections(NodeId.ofHub(3, shard)));
        }

        getNetwork().setConditions(LinkConditions.LOCAL);

        cluster.simulator.runUntil(() -> cluster.getArchivedPosition(3, 1) == 80_000, 15_000);
        cluster.assertCompleteHistory(3, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 16})
    void uploadsChunksThatTakeLongerThanTheInitialTimeout(int rateKbit) {
        getNetwork()
                .setConditions((sender, recipient) -> isStoreLink(sender, recipient)
                        ? LinkConditions.LOCAL.withBytesPerSecond(rateKbit * 125L)
                        : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(10_000);

        cluster.simulator.runUntil(() -> cluster.confirmedPositions[1] == 10_000, 10_000_000 / rateKbit);

        cluster.assertCompleteHistory(1, 1);
    }

    @Test
    void aVerySlowLinkSoonQueuesLessThanHalfALease() {
        getNetwork()
                .setConditions((sender, recipient) -> isStoreLink(sender, recipient)
                        ? LinkConditions.LOCAL.withBytesPerSecond(4_000)
                        : LinkConditions.LOCAL);
        cluster.getLog(1).appendEvents(10_000);
        cluster.simulator.runFor(15_000);
        LongSummaryStatistics queueDelaysMs = recordQueueDelays(4);

        cluster.simulator.runUntil(() -> cluster.confirmedPositions[1] == 10_000, 300_000);

        assertThat(queueDelaysMs.getMax())
                .isBetween(1L, cluster.simulator.getTimeouts().leaseMs() / 2);
        cluster.assertCompleteHistory(1, 1);
    }

    /** Records how long each later archive message of a store takes to leave a link of {@code bytesPerMs}. */
    private LongSummaryStatistics recordQueueDelays(int bytesPerMs) {
        LongSummaryStatistics delaysMs = new LongSummaryStatistics();
        long[] drainTimeMs = {0};
        getNetwork().addFilter((sender, _, channel, payload) -> {
            if (sender.role() == NodeId.Role.STORE && channel == Channel.ARCHIVE) {
                long nowMs = cluster.simulator.getTimeMs();
                drainTimeMs[0] = Math.max(drainTimeMs[0], nowMs) + payload.size() / bytesPerMs;
                delaysMs.accept(drainTimeMs[0] - nowMs);
            }
            return true;
        });
        return delaysMs;
    }

    @Test
    void refillsAnEmptyNodeAndAnOldNodeFromAPeer() {
        cluster.getLog(1).appendEvents(10_000);
        cluster.awaitAllHubs(1);
        SimulatedDisk oldDisk = cluster.getArchiveHost(3, 1).getDisk().copy();
        cluster.getLog(1).appendEvents(50_000);
        cluster.awaitAllHubs(1);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();

        restartArchive(cluster.getArchiveHost(1, 1), new SimulatedDisk(1));
        restartArchive(cluster.getArchiveHost(3, 1), oldDisk);

        cluster.awaitAllHubs(1);
        cluster.assertCompleteHistory(1, 1);
        cluster.assertCompleteHistory(3, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/1-0.block:100", "/1-0.block:80000", "/1-36408.block:100", "/1-36408.block:80000"})
    void repairsAFlippedBitFromAPeer(String fileAndBit) throws IOException {
        cluster.getLog(1).appendEvents(40_000);
        cluster.simulator.runFor(COMPACTION_WAIT_MS);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        SimulatedHost host = cluster.getArchiveHost(1, 1);
        String[] parts = fileAndBit.split(":", 2);
        SimulatedDisk disk = host.getDisk().copy();
        String path = disk.listAllPaths().stream()
                .filter(name -> name.endsWith(parts[0]))
                .findAny()
                .orElseThrow();
        disk.flipBit(path, Long.parseLong(parts[1]));

        restartArchive(host, disk);
        cluster.simulator.runFor(10_000);

        cluster.getArchiveHost(2, 1).crash();
        cluster.getArchiveHost(3, 1).crash();
        cluster.assertCompleteHistory(1, 1);
    }

    @Test
    void resumesAfterAFullDisk() {
        cluster.getArchiveHost(1, 1).getDisk().setFull(true);
        cluster.getLog(1).appendEvents(100);
        cluster.simulator.runFor(5_000);
        assertThat(cluster.confirmedPositions[1]).isZero();

        cluster.getArchiveHost(1, 1).getDisk().setFull(false);

        cluster.awaitAllHubs(1);
        cluster.assertCompleteHistory(1, 1);
    }

    static LongStream listSeeds() {
        return Seeds.selectSeeds(1, 4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesEachOperationOnceWithTwoUploadersAndRandomFaults(long seed) {
        cluster = new ArchiveCluster(seed, 1);
        cluster.startUploader(NodeId.ofStore(1, 2), () -> 2);
        getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(20).withFaults(0.01, 300));
        RandomGenerator random = cluster.simulator.createRandom();
        for (int step = 0; step < 200; step++) {
            cluster.getLog(1).appendEvents(step == 100 ? 40_000 : random.nextInt(50));
            SimulatedHost host = cluster.getArchiveHost(1 + random.nextInt(3), 1);
            switch (random.nextInt(12)) {
                case 0 -> getNetwork().isolate(host.getId()::equals);
                case 1, 2 -> getNetwork().healAll();
                case 3 -> host.losePowerAtDiskOperation(1 + random.nextInt(6));
                case 4 -> host.crash();
                default -> {}
            }
            cluster.simulator.runFor(random.nextInt(5_000));
            startStoppedArchives();
        }
        getNetwork().healAll();
        getNetwork().setConditions(LinkConditions.LOCAL);
        cluster.simulator.getHost(NodeId.ofStore(1, 1)).crash();
        cluster.simulator.getHost(NodeId.ofStore(1, 2)).crash();
        getNetwork().cutOneWay((sender, recipient) -> !sender.equals(recipient));
        IntStream.rangeClosed(1, 3)
                .forEach(hub -> cluster.getArchiveHost(hub, 1).losePower());
        startStoppedArchives();
        assertThat(IntStream.rangeClosed(1, 3)
                        .filter(hub -> cluster.getArchivedPosition(hub, 1) >= cluster.confirmedPositions[1]))
                .hasSizeGreaterThanOrEqualTo(2);

        getNetwork().healAll();
        cluster.startUploader(NodeId.ofStore(1, 1), () -> 3);
        for (int second = 0; second < 200; second++) {
            cluster.simulator.runFor(1_000);
            startStoppedArchives();
        }
        cluster.awaitAllHubs(1);
        IntStream.rangeClosed(1, 3).forEach(hub -> cluster.assertCompleteHistory(hub, 1));
    }

    private void startStoppedArchives() {
        for (NodeId node : cluster.getArchiveHost(1, 1).getId().getGroupMembers()) {
            SimulatedHost host = cluster.simulator.getHost(node);
            while (!host.isRunning()) {
                try {
                    cluster.startArchive(node);
                } catch (UncheckedIOException e) {
                    assertThat(host.isRunning())
                            .as("a start fails only by a power loss, not by %s", e)
                            .isFalse();
                }
            }
        }
    }

    private void restartArchive(SimulatedHost host, SimulatedDisk disk) {
        host.crash();
        host.replaceDisk(disk);
        cluster.startArchive(host.getId());
    }

    private LongAdder countUploadedBytes() {
        LongAdder sizeBytes = new LongAdder();
        getNetwork().addFilter((sender, _, _, payload) -> {
            sizeBytes.add(sender.role() == NodeId.Role.STORE ? payload.size() : 0);
            return true;
        });
        return sizeBytes;
    }

    private SimulatedNetwork getNetwork() {
        return cluster.simulator.getNetwork();
    }

    private static boolean isStoreLink(NodeId sender, NodeId recipient) {
        return sender.role() != recipient.role();
    }

    private static long sumBlockFileSizes(SimulatedDisk disk) throws IOException {
        long sizeBytes = 0;
        for (String path : disk.listAllPaths()) {
            sizeBytes += disk.getSizeBytes(path);
        }
        return sizeBytes;
    }
}
