package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.StockEffect.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After each operation of a random history, the effects must add up to the sums of a model that retains every operation. */
class StockHistoryTest {
    private static final long KEY = 3;
    private static final int HISTORY_COUNT = 2_000;
    private static final int OPERATION_COUNT = 40;

    private enum Type {
        SALE_OR_RETURN,
        DELIVERY_OR_WRITE_OFF,
        FIND,
        COUNT
    }

    /** @param quantity signed, and for a find only the units that are not final */
    private record Entry(long position, Type type, long quantity, long finalQuantity) {}

    @ParameterizedTest
    @ValueSource(ints = {4, 8, StockRecord.MAX_STEP_COUNT})
    void theSumsAreThoseOfTheHistoryWithoutItsMistakes(int maxStepCount) {
        int coveredHistoryCount = 0;
        for (int seed = 0; seed < HISTORY_COUNT; seed++) {
            Trial trial = new Trial(new Random(seed));
            for (int position = 1; position <= OPERATION_COUNT; position++) {
                trial.applyOperation(position);
                trial.dropSteps(maxStepCount, position - 25);
                if (trial.random.nextInt(50) == 0) {
                    trial.rebuildFromSums();
                }
                trial.assertSumsMatchModel(seed);
            }
            coveredHistoryCount += trial.hasCoveredFind ? 1 : 0;
        }
        assertThat(coveredHistoryCount).isGreaterThan(100);
    }

    private static final class Trial {
        private final Random random;
        private final List<Entry> entries = new ArrayList<>();
        private final StockTotals effects = new StockTotals();
        private StockRecord record = new StockRecord(KEY, 0, 0, 0, StockRecord.Details.EMPTY);
        private boolean hasCoveredFind;

        Trial(Random random) {
            this.random = random;
        }

        void applyOperation(long position) {
            switch (random.nextInt(12)) {
                case 0 -> {
                    long quantity = random.nextInt(15);
                    entries.add(new Entry(position, Type.COUNT, quantity, 0));
                    record.applyCount(
                            new StockHistory.Count(position, new Identity("7", position), position, quantity, 0),
                            0,
                            effects);
                }
                case 1, 2, 3 -> {
                    long change = random.nextInt(-15, 20);
                    entries.add(new Entry(position, Type.DELIVERY_OR_WRITE_OFF, change, 0));
                    record.applyVoidableMovement(position, change, effects);
                }
                case 4, 5 -> {
                    int quantity = random.nextInt(1, 6);
                    long finalQuantity = Math.clamp(quantity - record.getStock(), 0, random.nextInt(quantity + 1));
                    entries.add(new Entry(position, Type.FIND, quantity - finalQuantity, finalQuantity));
                    record.applyFind(quantity, finalQuantity, effects);
                }
                case 6, 7, 8 -> repairEntry();
                default -> {
                    long change = random.nextInt(-7, 4);
                    entries.add(new Entry(position, Type.SALE_OR_RETURN, change, 0));
                    record.applyMovement(change, effects);
                }
            }
        }

        private void repairEntry() {
            if (entries.isEmpty()) {
                return;
            }
            int index = random.nextInt(Math.max(0, entries.size() - 10), entries.size());
            Entry entry = entries.get(index);
            StockHistory.Count count = record.findCount(new Identity("7", entry.position()));
            if (count != null) {
                long quantity = random.nextInt(15);
                entries.set(index, new Entry(entry.position(), Type.COUNT, quantity, 0));
                record.applyCorrection(count, quantity, effects);
            } else if (record.getHistory().hasMovement(entry.position())) {
                entries.remove(index);
                record.applyEarlierChange(entry.position(), -entry.quantity(), effects);
            }
        }

        void dropSteps(int maxStepCount, long expiredPosition) {
            StockHistory history = record.getHistory().limitSteps(maxStepCount).expireSteps(expiredPosition);
            assertThat(history.getSteps()).hasSizeLessThanOrEqualTo(maxStepCount);
            StockRecord.Details details = record.getDetails().withHistory(history);
            record = new StockRecord(KEY, record.getBook(), record.getLowestBook(), record.getDrawn(), details);
        }

        /** A rebuilt store receives only the sums that the shard has. */
        void rebuildFromSums() {
            StockRecord.Details details = record.getDetails();
            StockRecord rebuilt = new StockRecord(KEY, 0, 0, 0, StockRecord.Details.EMPTY);
            rebuilt.addOpeningSums(
                    record.getBook(),
                    record.getDrawn(),
                    details.openFound(),
                    details.foundSinceCount(),
                    details.unfilled());
            record = rebuilt;
        }

        void assertSumsMatchModel(int seed) {
            StockTotals expected = new StockTotals();
            long book = 0;
            long drawn = 0;
            long openFound = 0;
            for (Entry entry : entries) {
                switch (entry.type()) {
                    case SALE_OR_RETURN, DELIVERY_OR_WRITE_OFF -> book += entry.quantity();
                    case FIND -> {
                        for (long unit = 0; unit < entry.quantity() + entry.finalQuantity(); unit++) {
                            boolean isInRecord = book + openFound > 0;
                            if (unit < entry.quantity()) {
                                book--;
                                openFound += isInRecord ? 0 : 1;
                            } else if (isInRecord) {
                                book--;
                                hasCoveredFind = true;
                                expected.accept(new StockEffect(KEY, Kind.COVERED_FOUND, 1));
                            }
                        }
                    }
                    case COUNT -> {
                        long stampMs = entry.position();
                        long difference = entry.quantity() - book;
                        expected.accept(new StockEffect(KEY, Kind.GAIN, stampMs, false, Math.max(0, difference)));
                        expected.accept(new StockEffect(KEY, Kind.LOSS, stampMs, false, Math.max(0, -difference)));
                        expected.accept(new StockEffect(KEY, Kind.CLEARED, stampMs, false, drawn));
                        book = entry.quantity();
                        drawn = 0;
                        openFound = 0;
                    }
                }
                drawn = Math.max(drawn, -book);
            }
            expected.accept(new StockEffect(KEY, Kind.DRAWN, drawn));
            expected.accept(new StockEffect(KEY, Kind.OPEN_FOUND, openFound));

            List<Kind> omittedKinds =
                    List.of(Kind.WITHDRAWN, Kind.COUNT_TOTAL, Kind.BOOKED_FOUND, Kind.FOUND_SINCE_COUNT);
            assertThat(record.getBook()).as("seed %d: %s", seed, entries).isEqualTo(book);
            assertThat(effects.listEffects().stream()
                            .filter(effect -> !omittedKinds.contains(effect.kind()))
                            .toList())
                    .as("seed %d: %s", seed, entries)
                    .containsExactlyInAnyOrderElementsOf(expected.listEffects());
        }
    }
}
