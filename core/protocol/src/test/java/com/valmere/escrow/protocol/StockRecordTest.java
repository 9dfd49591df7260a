package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.wire.KeySums;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A typing error and its repair must leave the sums of the history without the error. */
class StockRecordTest {
    private static final long KEY = 3;
    private static final int HISTORY_COUNT = 2_000;

    private final Random random = new Random(1);
    private long lastSequence;

    @Test
    void aCorrectedCountLeavesTheSumsOfTheTrueCount() {
        for (int i = 0; i < HISTORY_COUNT; i++) {
            List<RecordedOperation> before = createHistory();
            RecordedOperation mistyped = createCount(random.nextInt(40));
            List<RecordedOperation> after = createHistory();
            Operation.Count trueCount = new Operation.Count(createLines(random.nextInt(40)));
            Identity identity = mistyped.request().identity();
            RecordedOperation correction = createOperation(trueCount)
                    .withStock(new StockOutcome(List.of(new CountedLine(0, 0, identity, 0)), null, List.of()));

            assertThat(replayHistory(before, List.of(mistyped), after, List.of(correction)))
                    .containsExactlyInAnyOrderElementsOf(replayHistory(
                            before, List.of(createOperation(identity.sequence(), trueCount)), after, List.of()));
        }
    }

    @Test
    void aVoidedWriteOffLeavesTheSumsOfTheHistoryWithoutIt() {
        for (int i = 0; i < HISTORY_COUNT; i++) {
            assertVoidIsExact(new Operation.WriteOff(createLines(1 + random.nextInt(30))), createHistory());
        }
    }

    @Test
    void aVoidedDeliveryLeavesTheSumsOfTheSalesWithoutIt() {
        for (int i = 0; i < HISTORY_COUNT; i++) {
            List<RecordedOperation> sales = Stream.generate(() -> createSale(0))
                    .limit(random.nextInt(5))
                    .toList();
            assertVoidIsExact(new Operation.Delivery(createLines(1 + random.nextInt(30))), sales);
        }
    }

    @Test
    void aVoidedDeliveryLeavesTheSumsOfAnyHistoryWithoutIt() {
        for (int i = 0; i < HISTORY_COUNT; i++) {
            assertVoidIsExact(new Operation.Delivery(createLines(1 + random.nextInt(30))), createHistory());
        }
    }

    @Test
    void aSalvagedSaleRevisesTheCountThatHadShownItAsALoss() {
        RecordedOperation sale = createOperation(new Operation.Sale(createLines(4), Operation.NO_ACCOUNT, 0, 0, null));
        RecordedOperation count = createCount(6);

        List<StockEffect> revision =
                StockReplay.computeRevision(_ -> 10, List.of(count), List.of(sale, count), List.of(sale));

        assertThat(revision).containsExactly(new StockEffect(KEY, Kind.LOSS, count.recordedAtMs(), false, -4));
    }

    @Test
    void subtractingAReportLeavesTheSumsWithoutIt() {
        KeySums first = sumHistory(createHistory());
        KeySums second = sumHistory(List.of(createSale(3), createCount(9), createSale(2)));
        KeySumsBuilder expected = new KeySumsBuilder();
        expected.addAll(first);
        expected.addStockChange(KEY, 0);
        KeySumsBuilder sums = new KeySumsBuilder();

        sums.addAll(first);
        sums.addAll(second);
        sums.subtractAll(second);

        assertThat(second.getDifferencesList()).isNotEmpty();
        assertThat(sums.build()).isEqualTo(expected.build());
    }

    private void assertVoidIsExact(Operation movement, List<RecordedOperation> after) {
        List<RecordedOperation> before = createHistory();
        RecordedOperation mistyped = createOperation(movement);
        RecordedOperation undo = createOperation(
                        new Operation.VoidSale(mistyped.request().identity()))
                .withStock(new StockOutcome(List.of(), movement, List.of()));

        assertThat(replayHistory(before, List.of(mistyped), after, List.of(undo)))
                .containsExactlyInAnyOrderElementsOf(replayHistory(before, List.of(), after, List.of()));
    }

    private static KeySums sumHistory(List<RecordedOperation> history) {
        KeySumsBuilder sums = new KeySumsBuilder();
        replayHistory(history, List.of(), List.of(), List.of()).forEach(sums::addEffect);
        return sums.build();
    }

    /** Omits the withdrawn units, which only a repair has. */
    private static List<StockEffect> replayHistory(
            List<RecordedOperation> before,
            List<RecordedOperation> error,
            List<RecordedOperation> after,
            List<RecordedOperation> repair) {
        StockReplay replay = new StockReplay(_ -> 0);
        Stream.of(before, error, after, repair).flatMap(List::stream).forEach(replay::applyOperation);
        return replay.listEffects().stream()
                .filter(effect -> effect.kind() != Kind.WITHDRAWN)
                .toList();
    }

    private List<RecordedOperation> createHistory() {
        List<RecordedOperation> history = new ArrayList<>();
        for (int i = random.nextInt(6); i > 0; i--) {
            history.add(
                    switch (random.nextInt(6)) {
                        case 0 -> createCount(random.nextInt(20));
                        case 1 -> createOperation(new Operation.Delivery(createLines(1 + random.nextInt(20))));
                        case 2, 3 -> createSale(1 + random.nextInt(4));
                        default -> createSale(0);
                    });
        }
        return history;
    }

    private RecordedOperation createSale(long found) {
        RecordedOperation sale = createOperation(
                new Operation.Sale(createLines(found + 1 + random.nextInt(6)), Operation.NO_ACCOUNT, 0, 0, null));
        return found == 0
                ? sale
                : new RecordedOperation(0, 0, Mode.PARTITIONED, sale.request(), null, createLines(found))
                        .withStock(StockOutcome.ofEffects(List.of(new StockEffect(KEY, Kind.BOOKED_FOUND, found))));
    }

    private RecordedOperation createCount(long quantity) {
        return createOperation(new Operation.Count(createLines(quantity)));
    }

    private RecordedOperation createOperation(Operation operation) {
        return createOperation(++lastSequence, operation);
    }

    private static RecordedOperation createOperation(long sequence, Operation operation) {
        TillRequest request = new TillRequest(new Identity("7", sequence), operation, null, null);
        return new RecordedOperation(sequence, sequence, Mode.CONNECTED, request, null);
    }

    private static List<Line> createLines(long quantity) {
        return List.of(new Line(KEY, quantity, Line.NO_PRICE));
    }
}
