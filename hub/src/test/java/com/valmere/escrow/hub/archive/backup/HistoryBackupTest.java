package com.valmere.escrow.hub.archive.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.DeferredFileLoader;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each store has a sale at every position, and each node is a leader with its own archive. */
class HistoryBackupTest {
    private static final int PACKS_PER_COMPACTION = 10;
    private static final long ROUND_MS = 1_100;
    private static final long FILE_COMPACTION_MS = 121_000;
    private static final String PACKS = "shard-1/history/packs/";
    private static final String BLOCKS = "shard-1/history/blocks/";

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedRepository repository = new SimulatedRepository(simulator);
    private final Leader leader = new Leader(1);

    HistoryBackupTest() throws IOException {}

    private final class Leader implements ShardBackup {
        final NodeContext context;
        final ArchiveStorage storage;
        final HistoryBackup backup;
        BackupConfiguration configuration = BackupConfiguration.newBuilder()
                .setMode(BackupConfiguration.Mode.MODE_ENABLED)
                .build();
        CompletableFuture<Void> logBackup = CompletableFuture.completedFuture(null);
        long replicatedPosition = Long.MAX_VALUE;

        Leader(int hub) throws IOException {
            context = simulator.getHost(NodeId.ofHub(hub, 1)).start();
            storage = new ArchiveStorage(context);
            backup = new HistoryBackup(
                    context,
                    this,
                    storage,
                    store -> Math.min(replicatedPosition, storage.getPosition(store)),
                    Map::of,
                    PACKS_PER_COMPACTION);
            backup.start();
        }

        void appendSales(int store, int saleCount) {
            Operation sale =
                    new Operation.Sale(List.of(new Line(0, 1, Line.NO_PRICE)), Operation.NO_ACCOUNT, 0, 0, null);
            BlockEncoder encoder = new BlockEncoder(store, storage.getPosition(store));
            for (int index = 0; index < saleCount; index++) {
                long position = encoder.getLastPosition() + 1;
                encoder.add(new RecordedOperation(
                        position,
                        position,
                        Mode.CONNECTED,
                        new TillRequest(new Identity("t", position), sale, null, null),
                        null));
            }
            simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
        }

        /** Appends {@code saleCount} sales of stores 1 and 2 in each of {@code roundCount} upload intervals. */
        void runRounds(int roundCount, int saleCount) {
            for (int round = 0; round < roundCount; round++) {
                appendSales(1, saleCount);
                appendSales(2, saleCount);
                simulator.runFor(ROUND_MS);
            }
        }

        @Override
        public BackupConfiguration getBackupConfiguration() {
            return configuration;
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public CompletableFuture<Long> awaitLogBackup() {
            return logBackup.thenApply(_ -> 1L);
        }

        @Override
        public <T> CompletableFuture<T> callRepository(BackupGate.RepositoryTask<T> task) {
            return repository.runTask(context.loop(), () -> task.run(repository));
        }
    }

    @Test
    void compactionBoundsThePacksAndEveryStepIsRestorable() throws IOException {
        for (int round = 1; round <= 35; round++) {
            leader.runRounds(1, 3);

            assertThat(restorePositions(2)).isEqualTo(listRange(1, leader.backup.getBackedUpPosition(2)));
        }
        simulator.runFor(3 * ROUND_MS);

        assertThat(HistoryRestore.verifyHistory(repository, 1).operationCount()).isEqualTo(2 * 105);
        assertThat(repository.list(PACKS)).hasSizeLessThanOrEqualTo(PACKS_PER_COMPACTION);
    }

    @Test
    void anIdleShardUploadsNothing() throws IOException {
        leader.runRounds(1, 3);

        simulator.runFor(60_000);

        assertThat(repository.list("shard-1/")).hasSize(1);
    }

    @Test
    void historyWaitsForTheLogAndForASecondHub() throws IOException {
        leader.logBackup = new CompletableFuture<>();
        leader.replicatedPosition = 4;
        leader.runRounds(3, 5);
        assertThat(repository.getObjects()).isEmpty();
        assertThat(leader.backup.getBackedUpPosition(1)).isZero();

        leader.logBackup.complete(null);
        simulator.runFor(3 * ROUND_MS);

        assertThat(restorePositions(1)).isEqualTo(listRange(1, 4));
    }

    @Test
    void twoLeadersWithDifferentBlocksContinueOneChain() throws IOException {
        Leader other = new Leader(2);
        for (int round = 0; round < 40; round++) {
            other.appendSales(1, round % 2 == 0 ? 9 : 1);
            other.appendSales(2, 5);
            repository.setLosesResponses(round % 7 == 3);
            leader.runRounds(1, 5);
        }
        repository.setLosesResponses(false);
        simulator.runFor(FILE_COMPACTION_MS);

        assertThat(restorePositions(1)).isEqualTo(listRange(1, 200));
        assertThat(repository.list(BLOCKS)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theNewestPacksAreUploadedAgainIfTheRepositoryLosesThem(int laterRoundCount) throws IOException {
        leader.runRounds(5, 3);
        for (String key : repository.list(PACKS).reversed().subList(0, 3)) {
            repository.delete(key);
        }

        leader.runRounds(laterRoundCount, 3);
        simulator.runFor(ROUND_MS);

        assertThat(restorePositions(1)).isEqualTo(listRange(1, leader.storage.getPosition(1)));
    }

    @Test
    void aHoleBetweenThePacksIsRepairedByACompaction() throws IOException {
        leader.runRounds(5, 3);
        repository.delete(repository.list(PACKS).get(1));

        simulator.runFor(70_000);

        assertThat(restorePositions(1)).isEqualTo(listRange(1, 15));
    }

    @Test
    void aCompactionWhoseObjectsAreLostIsRepeated() throws IOException {
        while (repository.list(BLOCKS).isEmpty()) {
            leader.runRounds(1, 3);
        }
        String lastPack = repository.list(PACKS).getLast();
        repository.getObjects().keySet().removeIf(key -> key.startsWith(BLOCKS) || key.equals(lastPack));

        leader.runRounds(5, 3);

        assertThat(restorePositions(1)).isEqualTo(listRange(1, leader.storage.getPosition(1)));
    }

    @Test
    void anOutageIsReportedAndItsHistoryFollows() throws IOException {
        repository.setDown(true);
        leader.runRounds(60, 1);

        assertThat(leader.backup.isStalled(1)).isTrue();
        assertThat(leader.backup.getProgress().getHistoryLagMs()).isGreaterThan(60_000);
        assertThat(leader.backup.getProgress().getError()).contains("Connection refused");
        assertThatThrownBy(() -> simulator.await(leader.backup.awaitBackup(1, 1)))
                .hasMessageContaining("is not backed up through position 1");

        repository.setDown(false);
        simulator.await(leader.backup.awaitBackup(1, 60));

        assertThat(restorePositions(1)).isEqualTo(listRange(1, 60));
        assertThat(leader.backup.isStalled(1)).isFalse();
    }

    @Test
    void onlyAKnownConfigurationWithoutARepositoryReleasesTheHistory() {
        repository.setDown(true);
        leader.configuration = null;
        leader.runRounds(1, 3);
        assertThat(leader.backup.getBackedUpPosition(1)).isZero();

        leader.configuration = BackupConfiguration.getDefaultInstance();

        assertThat(leader.backup.getBackedUpPosition(1)).isEqualTo(3);
    }

    @Test
    void prunedOperationsLeaveTheRepository() throws IOException {
        for (long prunedPosition : List.of(4_000L, 8_000L)) {
            leader.runRounds(1, 4_000);
            simulator.runFor(FILE_COMPACTION_MS);
            simulator.await(leader.storage.pruneHistory(1, prunedPosition));
            simulator.runFor(5 * ROUND_MS);
        }
        leader.runRounds(1, 10);

        assertThat(restorePositions(1)).isEqualTo(listRange(8_001, 8_010));
        assertThat(restorePositions(2)).isEqualTo(listRange(1, 8_010));
        assertThat(repository.list(BLOCKS + "1/")).hasSize(1);
    }

    @Test
    void verificationNamesEachDamagedOrMissingObject() throws IOException {
        leader.runRounds(PACKS_PER_COMPACTION + 6, 3);
        assertThat(repository.list(BLOCKS)).isNotEmpty();
        String lastPack = repository.list(PACKS).getLast();

        for (String key : repository.list("shard-1/")) {
            byte[] content = repository.read(key);
            repository.getObjects().get(key)[content.length - 1] ^= 1;
            assertThatIOException()
                    .isThrownBy(() -> HistoryRestore.verifyHistory(repository, 1))
                    .withMessageContaining(key + " is damaged");

            // Nothing in the history's objects shows that the last pack has existed.
            if (!key.equals(lastPack)) {
                repository.delete(key);
                assertThatIOException()
                        .isThrownBy(() -> HistoryRestore.verifyHistory(repository, 1))
                        .withMessageContainingAll(key.substring(0, key.lastIndexOf('/')), "is missing");
            }
            repository.getObjects().put(key, content);
        }
    }

    @Test
    void restoreRefusesAnArchiveWithHistory() {
        leader.runRounds(1, 3);

        assertThatIOException()
                .isThrownBy(() -> HistoryRestore.restoreArchive(repository, 1, leader.context.disk()))
                .withMessageContaining("not empty");
    }

    @Test
    void aRestoredNodeServesBeforeItHasReadTheOldBlocks() throws IOException {
        int roundCount = uploadLongHistory();
        String oldestKey = repository.list(BLOCKS + "1/").getFirst();
        repository.getObjects().get(oldestKey)[20] ^= 1;

        assertThat(HistoryRestore.verifyRecentHistory(repository, 1).positionByStore())
                .containsEntry(1, (long) roundCount);
        SimulatedHost host = restoreHost();
        repository.getObjects().get(oldestKey)[20] ^= 1;
        ArchiveStorage storage = new ArchiveStorage(host.start());
        assertThat(storage.getPosition(1)).isEqualTo(roundCount);
        assertThatIOException()
                .isThrownBy(() -> readPositions(storage, 1))
                .withMessageContaining("only in the backup repository");

        host.losePower();
        assertThat(readPositions(startWithLoader(host), 1)).isEqualTo(listRange(1, roundCount));
    }

    @Test
    void deferredBlocksAreFetchedAcrossAnOutageAndAPowerLoss() throws IOException {
        int roundCount = uploadLongHistory();
        SimulatedHost host = restoreHost();
        repository.setDown(true);
        ArchiveStorage storage = startWithLoader(host);
        simulator.await(storage.pruneHistory(1, roundCount));
        assertThat(storage.getPrunedPosition(1)).isZero();
        repository.setDown(false);
        readPositions(storage, 2);
        host.losePower();

        assertThat(startWithLoader(host).getDeferredFiles().countFiles()).isPositive();
        simulator.runFor(60_000);
        host.losePower();

        ArchiveStorage complete = new ArchiveStorage(host.start());
        assertThat(readPositions(complete, 1)).isEqualTo(listRange(1, roundCount));
        assertThat(readPositions(complete, 2)).isEqualTo(listRange(1, roundCount));
    }

    @Test
    void verificationReadsEachBlockOnceAlthoughThePacksAreCompactedMeanwhile() throws IOException {
        leader.runRounds(PACKS_PER_COMPACTION + 6, 3);
        String blockKey = repository.list(BLOCKS).getFirst();
        List<String> readKeys = new ArrayList<>();
        repository.setReadListener(key -> {
            if (key.equals(blockKey) && readKeys.add(key) && readKeys.size() < 3) {
                leader.runRounds(2 * PACKS_PER_COMPACTION, 3);
            }
        });

        HistoryRestore.verifyHistory(repository, 1);

        assertThat(readKeys).hasSize(1);
    }

    @Test
    void deferredBlocksComeFromTheRestoresRepositoryAfterAChange() throws IOException {
        int roundCount = uploadLongHistory();
        SimulatedHost host = restoreHost();
        DeferredFileLoader.writeSource(host.getDisk(), repository.getSettings().defaultLocation());
        BackupLocation next = new BackupLocation("file:/new", null, SimulatedRepository.CHAIN_ID);

        NodeContext context = host.start();
        ArchiveStorage storage = new ArchiveStorage(context);
        new DeferredFileLoader(
                        context,
                        new BackupSettings(SimulatedRepository.CHAIN_ID, next, repository),
                        storage.getDeferredFiles())
                .start();

        assertThat(readPositions(storage, 1)).isEqualTo(listRange(1, roundCount));
    }

    @Test
    void aRestoreNamesAMissingOldBlock() throws IOException {
        uploadLongHistory();
        repository.delete(repository.list(BLOCKS + "1/").getFirst());

        assertThatIOException().isThrownBy(this::restoreHost).withMessageContaining("is missing");
    }

    /** Returns the last position of stores 1 and 2, which have more blocks than a restore reads. */
    private int uploadLongHistory() throws IOException {
        repository.createHeader();
        int roundCount = PACKS_PER_COMPACTION * (HistoryRestore.RECENT_BLOCK_COUNT / 2 + 60);
        leader.runRounds(roundCount, 1);
        simulator.runFor(3 * ROUND_MS);
        return roundCount;
    }

    private ArchiveStorage startWithLoader(SimulatedHost host) throws IOException {
        NodeContext context = host.start();
        ArchiveStorage storage = new ArchiveStorage(context);
        new DeferredFileLoader(context, repository.getSettings(), storage.getDeferredFiles()).start();
        return storage;
    }

    private SimulatedHost restoreHost() throws IOException {
        SimulatedHost host = simulator.getHost(NodeId.ofHub(3, 1));
        host.crash();
        host.wipeDisk();
        HistoryRestore.restoreArchive(repository, 1, host.getDisk());
        host.losePower();
        return host;
    }

    private List<Long> restorePositions(int store) throws IOException {
        return readPositions(new ArchiveStorage(restoreHost().start()), store);
    }

    private static List<Long> readPositions(ArchiveStorage storage, int store) throws IOException {
        List<Long> positions = new ArrayList<>();
        for (Extent extent : storage.getExtents(store, 0, Long.MAX_VALUE)) {
            storage.openExtent(extent, 0).forEachRemaining(recorded -> positions.add(recorded.position()));
        }
        return positions;
    }

    private static List<Long> listRange(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }
}
