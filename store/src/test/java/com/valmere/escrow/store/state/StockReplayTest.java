package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.protocol.StockSums;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.FoundLimits;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store's records, the effects in its log, and a replay of its history must agree. */
class StockReplayTest {
    private static final int ITEM_COUNT = 2;

    private final MachineFixture store = new MachineFixture();
    private final List<RecordedOperation> history = new ArrayList<>();

    /** Whether the store is connected, and the shard denies each borrow as exhausted, so that finds can be final. */
    private boolean isExhausted;

    @BeforeEach
    void createItemsAndPartition() {
        store.formatVersion = FormatVersion.V3;
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(Directive.newBuilder()
                .setCatalogPage(CatalogPage.newBuilder()
                        .addSkus("milk")
                        .addSlices(30)
                        .addSkus("tea")
                        .addSlices(0)));
        store.applyDirective(Directive.newBuilder()
                .setFoundLimits(FoundLimits.newBuilder().addLimits(1_000).addLimits(1_000)));
        store.changeMode(Mode.PARTITIONED);
        store.formatVersion = FormatVersion.CURRENT;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void randomOperationsReplayToTheRecordedEffects(long seed) throws IOException {
        Random random = new Random(seed);
        setExhausted(seed % 2 == 0);
        for (int step = 0; step < 400; step++) {
            store.wallTimeMs += random.nextInt(1_000_000);
            applyOperation(createOperation(random));
            if (random.nextInt(10) == 0) {
                restoreFromSnapshot();
            }
        }

        assertReplayMatchesLog();
        assertThat(history.stream()
                        .flatMap(recorded -> recorded.stock().effects().stream())
                        .anyMatch(effect -> effect.kind() == StockEffect.Kind.COVERED_FOUND))
                .isEqualTo(isExhausted);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void randomRebookingsReplayToTheRecordedEffects(long seed) throws IOException {
        Random random = new Random(seed);
        setExhausted(seed % 2 == 0);
        for (int step = 0; step < 400; step++) {
            Operation operation = createOperation(random);
            Attempt.Builder attempt = createAttempt(operation);
            boolean isMovement = operation instanceof Operation.Delivery || operation instanceof Operation.WriteOff;
            if (isMovement && random.nextBoolean()) {
                history.reversed().stream()
                        .map(RecordedOperation::request)
                        .filter(request -> operation.getClass().isInstance(request.operation()))
                        .skip(random.nextInt(3))
                        .findFirst()
                        .ifPresent(request -> attempt.getRequestBuilder()
                                .setReplacedMovement(RequestCodec.encodeOriginal(0, request.identity())));
            }
            long position = store.getState().getLog().getPosition();
            store.applyAttempt(attempt);
            LogReader reader = store.getState().getLog().createReader();
            history.addAll(reader.readOperations(position, reader.getEndPosition(), 100));
            restoreFromSnapshot();
        }

        assertReplayMatchesLog();
        assertThat(history).anyMatch(recorded -> recorded.stock().replaces() != null);
    }

    @Test
    void aLateImportRowHasTheEffectsOfACountAtItsMergedPosition() throws IOException {
        for (int seed = 0; seed < 600; seed++) {
            StockReplayTest test = new StockReplayTest();
            test.createItemsAndPartition();
            test.setExhausted(seed >= 200);
            test.checkLateRow(new Random(seed));
        }
    }

    private void checkLateRow(Random random) throws IOException {
        applyMovements(random, 6);
        int rowIndex = history.size();
        StockRows.Builder rows = StockRows.newBuilder()
                .setStampMs(1_000)
                .setMergedPosition(store.getState().getLog().getPosition());
        for (int key = 0; key < ITEM_COUNT; key++) {
            rows.addKeys(key)
                    .addQuantities(random.nextInt(12))
                    .addBooks(store.getState().getStockRecords().loadRecord(key).getBook());
        }
        applyMovements(random, 10);
        if (!isExhausted) {
            store.changeMode(Mode.RECOVERY);
        }
        store.applyDirective(Directive.newBuilder().setStockRows(rows));
        long position = store.getState().getLog().getPosition();
        RecordedOperation row = store.getState()
                .getLog()
                .createReader()
                .readOperations(0, position, 100)
                .getLast();
        history.add(row);
        if (!isExhausted) {
            store.changeMode(Mode.PARTITIONED);
        }
        restoreFromSnapshot();
        applyMovements(random, 10);

        assertReplayMatchesLog();
        List<RecordedOperation> reordered = new ArrayList<>(history);
        reordered.remove(row);
        reordered.add(
                rowIndex,
                row.withStock(new StockOutcome(
                        Collections.nCopies(ITEM_COUNT, new StockOutcome.CountedLine(0, 1_000, null, 0)),
                        null,
                        List.of())));
        assertThat(replayEffects(history)).containsExactlyInAnyOrderElementsOf(replayEffects(reordered));
    }

    /** Drops {@code isRow}, which only a difference that the row itself logs has. */
    private static List<StockEffect> replayEffects(List<RecordedOperation> operations) {
        StockReplay replay = new StockReplay(_ -> 0);
        operations.forEach(replay::applyOperation);
        StockTotals totals = new StockTotals();
        replay.listEffects()
                .forEach(effect -> totals.accept(
                        new StockEffect(effect.itemKey(), effect.kind(), effect.stampMs(), false, effect.quantity())));
        return totals.listEffects();
    }

    private void applyMovements(Random random, int operationCount) {
        Stream.generate(() -> createOperation(random))
                .filter(operation -> !(operation instanceof Operation.Count))
                .limit(operationCount)
                .forEachOrdered(this::applyOperation);
    }

    private void assertReplayMatchesLog() {
        StockReplay replay = new StockReplay(_ -> 0);
        StockTotals recordedEffects = new StockTotals();
        KeySumsBuilder sums = new KeySumsBuilder();
        for (RecordedOperation recorded : history) {
            replay.applyOperation(recorded);
            recorded.stock().effects().forEach(recordedEffects);
            StockSums.addOperation(sums, recorded);
        }
        assertThat(replay.listEffects()).containsExactlyInAnyOrderElementsOf(recordedEffects.listEffects());
        assertThat(sums.getKeyCount()).isEqualTo(ITEM_COUNT);
        KeySumsReader.forEach(
                sums.build(),
                sum -> assertThat(sum.getBookChange() + sum.openFound)
                        .isEqualTo(store.getState().getStockRecords().getStock(sum.key))
                        .isEqualTo(replay.getRecord(sum.key).getStock()));
    }

    @Test
    void onlyTheLastStepsOfAnItemCanBeVoided() {
        for (int i = 0; i <= StockRecord.MAX_STEP_COUNT; i++) {
            applyOperation(new Operation.Delivery(createLines(2)));
        }

        Result.Recorded expired = (Result.Recorded) store.applyOperation(
                new Operation.VoidSale(history.get(0).request().identity()));
        applyOperation(new Operation.VoidSale(history.get(1).request().identity()));

        assertThat(expired.record().getOutcome().getRefusal().getCode()).isEqualTo(Refusal.Code.CODE_ORIGINAL_EXPIRED);
        assertThat(store.getState().getStockRecords().getStock(0)).isEqualTo(2L * StockRecord.MAX_STEP_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"60, true", "61, false"})
    void theOneHourRuleEndsAfterAnHour(long elapsedMinutes, boolean isCorrection) {
        applyOperation(new Operation.Count(createLines(35)));
        store.wallTimeMs += Duration.ofMinutes(elapsedMinutes).toMillis();

        applyOperation(new Operation.Count(createLines(12)));

        assertThat(history.getLast().stock().countedLines().getFirst().corrects() != null)
                .isEqualTo(isCorrection);
    }

    @Test
    void aNegativeRecordOfVersion3ReportsNoNegativeDrawnTotal() {
        store.formatVersion = FormatVersion.V3;
        applyOperation(new Operation.Sale(createLines(5), Operation.NO_ACCOUNT, 0, 0, null));
        store.formatVersion = FormatVersion.V4;

        applyOperation(new Operation.Count(createLines(2)));

        KeySumsBuilder sums = new KeySumsBuilder();
        history.forEach(recorded -> StockSums.addOperation(sums, recorded));
        List<Long> totals = new ArrayList<>();
        KeySumsReader.forEach(sums.build(), sum -> totals.addAll(List.of(sum.drawn, sum.getBookChange())));
        assertThat(totals).containsExactly(0L, 2L);
    }

    private Operation createOperation(Random random) {
        List<Line> lines = new ArrayList<>();
        for (int i = random.nextInt(3); i >= 0; i--) {
            lines.add(new Line(random.nextInt(ITEM_COUNT), 1 + random.nextInt(9), Line.NO_PRICE));
        }
        Identity earlier = history.isEmpty()
                ? new Identity("other", 1)
                : history.get(Math.max(0, history.size() - 1 - random.nextInt(12)))
                        .request()
                        .identity();
        return switch (random.nextInt(12)) {
            case 0 -> new Operation.Delivery(lines);
            case 1 -> new Operation.WriteOff(lines);
            case 2 -> new Operation.Return(lines, Operation.NO_ACCOUNT, 0, random.nextBoolean(), null);
            case 3 -> new Operation.Count(lines.subList(0, 1));
            case 4, 5 -> new Operation.Count(lines.subList(0, 1), earlier, false);
            case 6, 7, 8 -> new Operation.VoidSale(earlier);
            default -> new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, null, true);
        };
    }

    private void setExhausted(boolean newIsExhausted) {
        isExhausted = newIsExhausted;
        if (isExhausted) {
            store.changeMode(Mode.RECOVERY);
            store.changeMode(Mode.CONNECTED);
        }
    }

    private void applyOperation(Operation operation) {
        Result.Recorded result = (Result.Recorded) store.applyAttempt(createAttempt(operation));
        RequestCodec.decodeAccepted(result.record()).ifPresent(history::add);
    }

    private Attempt.Builder createAttempt(Operation operation) {
        Attempt.Builder attempt = store.createAttempt(operation);
        for (int key = 0; isExhausted && key < ITEM_COUNT; key++) {
            attempt.addDenialCauses(ShortageCause.SHORTAGE_CAUSE_EXHAUSTED).addDenialBalances(0);
            attempt.getDenialsBuilder().addKeys(key).addQuantities(0);
            attempt.addUnlocatedStocksBuilder().setKey(key).setBalance(0);
        }
        return attempt;
    }

    private void restoreFromSnapshot() throws IOException {
        ByteString.Output image = ByteString.newOutput();
        try (Snapshot snapshot = store.machine.captureSnapshot()) {
            snapshot.writeTo(image);
        }
        store.machine.restoreSnapshot(image.toByteString().newInput());
    }

    private static List<Line> createLines(long quantity) {
        return List.of(new Line(0, quantity, Line.NO_PRICE));
    }
}
