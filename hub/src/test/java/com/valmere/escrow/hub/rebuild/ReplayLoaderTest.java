package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A store records in two generations, and a salvage then adds a branch that forked in the first. */
class ReplayLoaderTest {
    private static final long GENERATION_SIZE = 1_000_000_000_000L;
    private static final long SALVAGE_START = Generations.getSalvageStart(2 * GENERATION_SIZE);
    private static final long OPENING_BOOK = 5;
    private static final List<Long> KEYS = List.of(1L, 2L, 3L, 4L, 5L, 6L);

    private final Simulator simulator = new Simulator(1, 1);
    private ArchiveStorage storage;

    @BeforeEach
    void createStorage() throws IOException {
        storage = new ArchiveStorage(simulator.getHost(NodeId.ofHub(1, 1)).start());
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsAndBatchesGiveTheSumsOfAReplayOfEachOperation(long seed) throws IOException {
        Random random = new Random(seed);
        Branch main = new Branch();
        Branch lost = new Branch();
        List<RecordedOperation> shared = main.recordOperations(0, createOperations(random, 20));
        shared.forEach(lost.replay::applyOperation);
        List<RecordedOperation> salvaged = lost.recordOperations(SALVAGE_START, createOperations(random, 30));
        List<RecordedOperation> later = concatenate(
                main.recordOperations(20, createOperations(random, 30)),
                main.recordOperations(GENERATION_SIZE, createOperations(random, 100)));
        StockRevision revision = createRevision(concatenate(shared, later), salvaged, 20);

        KeySums sums = revision.computeSums(main.listRecords(), createLoader(revision, seed % 2 == 0 ? 40 : 10_000));

        NetSums expected = new NetSums(_ -> true);
        StockReplay.computeRevision(
                        _ -> OPENING_BOOK,
                        concatenate(shared, later),
                        concatenate(concatenate(shared, salvaged), later),
                        salvaged)
                .forEach(expected::addEffect);
        assertThat(sums).isEqualTo(expected.build());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void theLostBranchesOfTwoGenerationsGiveTheSameSumsInEitherOrder(long seed) throws IOException {
        Random random = new Random(seed);
        boolean isReversed = seed % 2 == 0;
        Branch main = new Branch();
        List<RecordedOperation> archived = new ArrayList<>();
        List<RecordedOperation> complete = new ArrayList<>();
        List<List<RecordedOperation>> lostLogs = new ArrayList<>();
        for (int generation = 0; generation < 3; generation++) {
            List<RecordedOperation> log =
                    main.recordOperations(generation * GENERATION_SIZE, createOperations(random, 10));
            archived.addAll(log);
            complete.addAll(log);
            if (generation < 2) {
                Branch lost = new Branch();
                archived.forEach(lost.replay::applyOperation);
                long salvageStart = SALVAGE_START + (isReversed ? 1 - generation : generation) * GENERATION_SIZE;
                lostLogs.add(lost.recordOperations(salvageStart, createOperations(random, 20)));
                complete.addAll(lostLogs.getLast());
            }
        }
        MergedBranches.Builder shard = MergedBranches.newBuilder();
        NetSums shardSums = new NetSums(_ -> true);
        archived.forEach(shardSums::addOperation);
        NetSums actual = new NetSums(_ -> true);
        appendOperations(archived);

        for (int generation : isReversed ? List.of(1, 0) : List.of(0, 1)) {
            List<RecordedOperation> salvaged = lostLogs.get(generation);
            StockRevision revision = salvageOperations(shard, salvaged, generation * GENERATION_SIZE + 10);
            KeySums sums = revision.computeSums(listRecords(shardSums.build()), createLoader(revision, 10_000));
            shard.getMergedHistoryBuilder().clearRevisedRanges().addAllRevisedRanges(revision.listRevisedRanges(sums));
            salvaged.forEach(shardSums::addOperation);
            shardSums.addSums(sums);
            actual.addSums(sums);
        }

        NetSums expected = new NetSums(_ -> true);
        StockReplay.computeRevision(
                        _ -> OPENING_BOOK, archived, complete, concatenate(lostLogs.getFirst(), lostLogs.getLast()))
                .forEach(expected::addEffect);
        assertThat(actual.build()).isEqualTo(expected.build());
    }

    private static List<StockRecordView> listRecords(KeySums shardSums) {
        List<StockRecordView> records = new ArrayList<>();
        KeySumsReader.forEach(
                shardSums,
                sum -> records.add(StockRecordView.newBuilder()
                        .setKey(sum.key)
                        .setBook(OPENING_BOOK + sum.getBookChange())
                        .setDrawn(sum.drawn)
                        .build()));
        KEYS.stream()
                .filter(key -> records.stream().noneMatch(record -> record.getKey() == key))
                .toList()
                .forEach(key -> records.add(StockRecordView.newBuilder()
                        .setKey(key)
                        .setBook(OPENING_BOOK)
                        .build()));
        return records;
    }

    @Test
    void laterSalesOfAnItemTakeNoMemory() throws IOException {
        Operation sale =
                new Operation.Sale(KEYS.stream().map(key -> new Line(key, 1, 0)).toList(), 0, 0, 0, null);
        List<RecordedOperation> later =
                new Branch().recordOperations(GENERATION_SIZE, Collections.nCopies(50_000, sale));
        StockRevision revision = createRevision(later, new Branch().recordOperations(SALVAGE_START, List.of(sale)), 0);

        ReplayLoader loader = createLoader(revision, ReplayLoader.MAX_OPERATION_COUNT);

        for (long key : KEYS) {
            assertThat(loader.loadReplay(key).listOperations())
                    .map(part -> part.getLines().getFirst().quantity())
                    .containsExactly(1L, 50_000L);
        }
    }

    @Test
    void aBatchHoldsOnlyTheItemsThatFit() throws IOException {
        Operation delivery = new Operation.Delivery(
                KEYS.stream().map(key -> new Line(key, 1, 0)).toList());
        List<RecordedOperation> later =
                new Branch().recordOperations(GENERATION_SIZE, Collections.nCopies(99, delivery));
        StockRevision revision =
                createRevision(later, new Branch().recordOperations(SALVAGE_START, List.of(delivery)), 0);
        ReplayLoader loader = createLoader(revision, 200);

        ItemReplay first = loader.loadReplay(1);
        loader.loadReplay(2);
        assertThat(loader.loadReplay(1)).isSameAs(first);
        assertThat(loader.loadReplay(3).listOperations())
                .hasSize(100)
                .allMatch(part -> part.getLines().size() == 1);
        assertThat(loader.loadReplay(1)).isNotSameAs(first);
    }

    private ReplayLoader createLoader(StockRevision revision, int maxOperationCount) throws IOException {
        return new ReplayLoader(getHistory(), List.of(revision), revision.listKeys(), maxOperationCount);
    }

    private ArchivedHistory getHistory() {
        return new ArchivedHistory(storage, storage.getExtents(1, 0, Long.MAX_VALUE));
    }

    private StockRevision createRevision(
            List<RecordedOperation> archived, List<RecordedOperation> salvaged, long forkPosition) throws IOException {
        appendOperations(archived);
        return salvageOperations(MergedBranches.newBuilder(), salvaged, forkPosition);
    }

    private void appendOperations(List<RecordedOperation> log) {
        for (List<RecordedOperation> operations :
                log.stream().gather(Gatherers.windowFixed(10_000)).toList()) {
            BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
            operations.forEach(encoder::add);
            simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
        }
    }

    private StockRevision salvageOperations(
            MergedBranches.Builder shard, List<RecordedOperation> salvaged, long forkPosition) throws IOException {
        appendOperations(salvaged);
        shard.getMergedHistoryBuilder()
                .addSalvagedRangesBuilder()
                .setAfterPosition(salvaged.getFirst().position() - 1)
                .setLastPosition(salvaged.getLast().position())
                .setPredecessorPosition(forkPosition);
        StockRevision revision = new StockRevision(shard.build(), getHistory(), _ -> true);
        salvaged.forEach(revision::addOperation);
        revision.coverRevisedOperations();
        return revision;
    }

    private static List<Operation> createOperations(Random random, int operationCount) {
        return Stream.<Operation>generate(() -> {
                    List<Line> lines = random.ints(0, KEYS.size())
                            .distinct()
                            .limit(1 + random.nextInt(3))
                            .mapToObj(index -> new Line(KEYS.get(index), 1 + random.nextInt(6), 0))
                            .toList();
                    return switch (random.nextInt(20)) {
                        case 0 -> new Operation.Count(lines);
                        case 1 -> new Operation.Delivery(lines);
                        case 2, 3, 4, 5, 6, 7, 8, 9 -> new Operation.Return(lines, 0, 0, true, null);
                        default -> new Operation.Sale(lines, 0, 0, 0, null);
                    };
                })
                .limit(operationCount)
                .toList();
    }

    private static List<RecordedOperation> concatenate(List<RecordedOperation> first, List<RecordedOperation> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Records the effects that a store would log. */
    private static final class Branch {
        final StockReplay replay = new StockReplay(_ -> OPENING_BOOK);

        List<RecordedOperation> recordOperations(long afterPosition, List<Operation> operations) {
            List<RecordedOperation> log = new ArrayList<>();
            for (Operation operation : operations) {
                long position = afterPosition + log.size() + 1;
                TillRequest request = new TillRequest(new Identity("till", position), operation, null, null);
                RecordedOperation recorded = new RecordedOperation(position, 1, Mode.CONNECTED, request, null);
                List<CountedLine> countedLines = recorded.getLines().stream()
                        .filter(_ -> operation instanceof Operation.Count)
                        .map(line -> new CountedLine(
                                line.quantity()
                                        - replay.getRecord(line.itemKey()).getBook(),
                                1,
                                null,
                                0))
                        .toList();
                StockTotals effects = new StockTotals();
                replay.listEffects().forEach(effects::subtractEffect);
                replay.applyOperation(recorded.withStock(new StockOutcome(countedLines, null, List.of())));
                replay.listEffects().forEach(effects);
                log.add(recorded.withStock(new StockOutcome(countedLines, null, effects.listEffects())));
            }
            return log;
        }

        List<StockRecordView> listRecords() {
            return KEYS.stream()
                    .map(key -> StockRecordView.newBuilder()
                            .setKey(key)
                            .setBook(replay.getRecord(key).getBook())
                            .setDrawn(replay.getRecord(key).getDrawn())
                            .build())
                    .toList();
        }
    }
}
