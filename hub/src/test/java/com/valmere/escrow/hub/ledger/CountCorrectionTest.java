package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.protocol.Identity;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A corrected count leaves the state that the right quantity would have left. */
class CountCorrectionTest {
    private static final long DAY_MS = 86_400_000;
    private static final int STORE_COUNT = 3;
    private static final int SEEDS_PER_TEST = 50;
    private static final int EVENT_COUNT = 25;

    private final ModelChain chain = new ModelChain(STORE_COUNT);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);

    /** The rules of docs/stock.md for a balance that stays positive. It is never given a mistyped count. */
    private static final class ReferenceModel {
        final long[] records = new long[STORE_COUNT];
        long unlocated;

        void applyCount(int storeIndex, long stock) {
            long change = stock - records[storeIndex];
            if (Long.signum(change) == Long.signum(unlocated)) {
                unlocated -= Long.signum(change) * Math.min(Math.abs(change), Math.abs(unlocated));
            }
            records[storeIndex] = stock;
        }

        long getBalance() {
            return unlocated + Arrays.stream(records).sum();
        }
    }

    static IntStream listFirstSeeds() {
        return IntStream.range(0, 10).map(index -> index * SEEDS_PER_TEST);
    }

    @ParameterizedTest
    @MethodSource("listFirstSeeds")
    void randomHistoriesEqualThoseWithoutMistypedCounts(int firstSeed) {
        for (int seed = firstSeed; seed < firstSeed + SEEDS_PER_TEST; seed++) {
            assertThat(runHistoryWithCounts(seed, true))
                    .as("seed %d", seed)
                    .isEqualTo(runHistoryWithCounts(seed, false));
        }
    }

    /** Returns the balance. With the reserve, it must be that of the reference model. */
    private static long runHistoryWithCounts(int seed, boolean isMistyped) {
        Random random = new Random(seed * 7919L);
        ModelChain randomChain = new ModelChain(STORE_COUNT + 1);
        ReferenceModel model = new ReferenceModel();
        long key = randomChain.importItem(random.nextInt(150));
        randomChain.runUntilConverged();
        // This store's goods keep the balance positive.
        long reserve = 10_000;
        randomChain.getStore(STORE_COUNT + 1).credit(key, reserve, true);
        randomChain.runUntilConverged();
        randomChain.adjustStock(key, -random.nextInt(60), "loss");
        randomChain.runUntilConverged();
        model.unlocated = randomChain.getItem(key).getUnlocated();

        runRandomHistory(randomChain, key, model, random, isMistyped);

        ItemView item = randomChain.getItem(key);
        assertThat(List.of(item.getBalance() + item.getReserved(), item.getUnlocated() + item.getReserved()))
                .as("seed %d", seed)
                .containsExactly(model.getBalance() + reserve, model.unlocated);
        return item.getBalance();
    }

    /** Other stores act between a count and its corrections, but its own store does not. */
    private static void runRandomHistory(
            ModelChain chain, long key, ReferenceModel model, Random random, boolean isMistyped) {
        boolean[] isCorrectable = new boolean[STORE_COUNT];
        for (int event = 0; event < EVENT_COUNT; event++) {
            int index = random.nextInt(STORE_COUNT);
            ModelStore store = chain.stores.get(index);
            if (isCorrectable[index]) {
                isCorrectable[index] = random.nextInt(3) == 0;
                long mistyped = isCorrectable[index] ? random.nextInt(300) : model.records[index];
                store.count(key, isMistyped ? mistyped : model.records[index], 1);
            } else {
                long change = random.nextBoolean() ? 1 + random.nextInt(20) : -1 - random.nextInt(20);
                if (change > 0) {
                    store.credit(key, change, true);
                } else {
                    assertThat(chain.sellUnits(store, key, -change)).isTrue();
                }
                model.records[index] += change;
                if (random.nextInt(4) > 0) {
                    model.applyCount(index, random.nextInt(60));
                    isCorrectable[index] = random.nextBoolean();
                    long mistyped = isCorrectable[index] ? random.nextInt(300) : model.records[index];
                    store.count(key, isMistyped ? mistyped : model.records[index], 1);
                }
            }
            chain.runUntilConverged();
        }
        for (int index = 0; index < STORE_COUNT; index++) {
            if (isCorrectable[index]) {
                chain.stores.get(index).count(key, model.records[index], 1);
                chain.runUntilConverged();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCorrectionRestoresTheDebtWithoutASecondCompensation(boolean isPartitioned) throws IOException {
        long key = addItemWithDebt();
        count(first, key, 100);
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        if (isPartitioned) {
            chain.cutStore(first);
        }
        count(first, key, 0);
        chain.healStore(first);

        assertItem(key, -2, 8);
        assertThat(chain.getCompensations()).hasSize(1);
        assertThat(chain.stores).allMatch(store -> store.getSlice(key) == 0);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
        chain.cutStore(second);
        chain.healStore(second);
        assertThat(chain.getCompensations()).hasSize(1);
    }

    @Test
    void correctionsOfTwoStoresRestoreTheDebt() {
        long key = addItemWithDebt();
        count(first, key, 100);
        count(second, key, 100);

        count(first, key, 0);
        count(second, key, 0);

        assertItem(key, -2, -2);
        assertThat(chain.getCompensations()).hasSize(1);
    }

    @Test
    void aCorrectionRevealsTheOverrunThatTheMistypedCountHid() {
        long key = chain.addEvenlySplitItem(12);
        chain.cutStore(first);
        assertThat(first.spend(key, 4)).isTrue();
        assertThat(chain.sellUnits(second, key, 10)).isTrue();
        count(first, key, 100);
        chain.healStore(first);
        assertThat(chain.getCompensations()).isEmpty();

        count(first, key, 0);

        assertItem(key, -2, 8);
        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(2L);
    }

    @Test
    void aCorrectionCreatesNoDebtForConnectedSales() {
        long key = chain.addDeliveredItem(10);
        count(first, key, 100);
        assertThat(chain.sellUnits(second, key, 50)).isTrue();

        count(first, key, 10);

        assertItem(key, -40, 0);
        assertThat(chain.getItem(key).getShortfall()).isEqualTo(40);
        assertThat(chain.getCompensations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aRecountLowersTheOversellLimitThatAMistypedCountRaised(int soldQuantity) {
        long key = chain.addDeliveredItem(30, 30, 30);
        count(first, key, 3_000);
        count(second, key, 3_000);
        if (soldQuantity > 0) {
            assertThat(chain.sellUnits(first, key, soldQuantity)).isTrue();
        }

        count(first, key, 30 - soldQuantity);
        count(second, key, 30);

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(30);
        assertThat(chain.stores.stream().mapToLong(store -> store.getSlice(key)).sum())
                .isLessThanOrEqualTo(120 - soldQuantity);
    }

    @Test
    void aCorrectionRestoresTheEarlierPeak() {
        long key = chain.addDeliveredItem(300);
        assertThat(chain.sellUnits(first, key, 270)).isTrue();
        count(first, key, 3_000);

        count(first, key, 30);

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({
        "39, 1020, -1000, 20",
        "39, 2, 18, 20",
        "39, 1020, -600, 20",
        "5000, 1020, -600, 20",
        "5000, 200, -180, 21",
        "50, 200, -178, 25"
    })
    void aRepairThatIsReversedAfterTheCorrectionLeavesNoTrace(
            long otherStock, long mistypedStock, long repair, long stock) {
        long key = chain.addDeliveredItem(20, otherStock);
        count(first, key, mistypedStock);
        chain.adjustStock(key, repair, "repair");
        chain.runUntilConverged();

        count(first, key, stock);
        chain.reverseAdjustment(key, "repair", "reversal");
        chain.runUntilConverged();

        assertItem(key, stock + otherStock, 0);
        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(Math.ceilDiv(stock + otherStock, 3));
        assertThat(chain.getCompensations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2, 50", "200, -30"})
    void aCorrectionKeepsAnUnrelatedAdjustment(long mistypedStock, long adjustment) {
        long key = chain.addDeliveredItem(20);
        chain.adjustStock(key, 50, "purchase");
        count(first, key, mistypedStock);
        chain.adjustStock(key, adjustment, "warehouse");
        chain.runUntilConverged();

        count(first, key, 20);

        assertItem(key, 70 + adjustment, 50 + adjustment);
    }

    /** The bits of {@code mergeMask} select the operations after which a report ends. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void movementsThatCancelOutEndTheCorrectionWindow(int mergeMask) {
        long key = chain.importItem(100);
        chain.runUntilConverged();
        List<Runnable> operations = List.of(
                () -> first.count(key, 40, 1),
                () -> first.credit(key, 12, true),
                () -> assertThat(first.spend(key, 12)).isTrue());
        chain.cutStore(first);
        for (int index = 0; index < operations.size(); index++) {
            operations.get(index).run();
            if ((mergeMask >> index & 1) != 0) {
                chain.healStore(first);
                chain.cutStore(first);
            }
        }

        first.count(key, 10, 2);
        chain.healStore(first);

        assertItem(key, 70, 60);
    }

    @ParameterizedTest
    @CsvSource({"false, -1", "false, 1", "true, -1", "true, 1"})
    void aNamedCorrectionSurvivesASaleAndAJumpOfTheClock(boolean isPartitioned, int jumpDays) {
        long key = chain.importItem(5_000);
        chain.advanceClock(2 * DAY_MS);
        chain.runUntilConverged();
        if (isPartitioned) {
            chain.cutStore(first);
        }
        Identity mistyped = first.count(key, 12_000);
        assertThat(chain.sellUnits(first, key, 1)).isTrue();

        first.timeMs += jumpDays * DAY_MS;
        first.correctCount(key, mistyped, 12);
        chain.healStore(first);

        assertItem(key, 4_999, 4_988);
    }

    @Test
    void eachDerivedFeedEntryHasTheItemsTotal() {
        long key = chain.addDeliveredItem(10);
        for (int round = 0; round < 2; round++) {
            assertThat(chain.sellUnits(first, key, 1)).isTrue();
            count(first, key, 10);
        }

        assertThat(chain.listAdjustments())
                .extracting(Adjustment::getDerivedTotal)
                .containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void correctedImportRowsDoNotAllowFindsOfALaunch(int rowCount) {
        long key = chain.addEvenlySplitItem(30);
        List<ModelStore> importedStores = chain.stores.subList(0, rowCount);
        importedStores.forEach(store -> chain.importStock(store.number, key, 100));
        chain.runUntilConverged();

        importedStores.forEach(store -> count(store, key, 10));

        assertItem(key, 30, 30 - 10L * rowCount);
        assertThat(chain.stores).noneMatch(store -> store.sellFound(key, 1));
    }

    @Test
    void aVoidOfAMistypedDeliveryKeepsTheOverrun() {
        assertOverrunSurvivesMistypedDelivery(key -> first.voidDelivery(key, 1_000));
    }

    @Test
    void aWriteOffOfAMistypedDeliveryKeepsTheOverrun() {
        assertOverrunSurvivesMistypedDelivery(key -> first.spend(key, 1_000));
    }

    @Test
    void aCorrectionThatRevealsOnlyDebtRaisesNoFoundLimit() {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        count(second, key, 100);
        chain.healStore(first);

        count(second, key, 0);

        assertThat(second.foundLimits).containsEntry(key, 12L);
    }

    @Test
    void aCorrectionRevealsAnOverrunThatWasMergedAfterTheMistypedCount() {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        count(second, key, 100);
        chain.healStore(first);

        count(second, key, 0);

        assertThat(chain.getItem(key).getCompensated()).isEqualTo(6);
        assertThat(chain.getCompensations()).extracting(Compensation::getStore).containsExactly(first.number);
    }

    @Test
    void aCorrectionCancelsAFindThatWasMergedAfterTheMistypedCount() {
        long key = chain.importItem(20);
        chain.runUntilConverged();
        count(first, key, 100);
        assertThat(second.sellFound(key, 10)).isTrue();
        chain.runUntilConverged();

        count(first, key, 10);
        count(second, key, 0);

        assertItem(key, 10, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void anUpwardCorrectionRestoresAFindThatWasCancelledAfterTheMistypedCount(long mistypedStock) {
        assertItem(recountAfterPartitionedFind(mistypedStock), 20, 0);
    }

    @ParameterizedTest
    @MethodSource("listFirstSeeds")
    void randomHistoriesWithFindsEqualThoseWithoutMistypedCounts(int firstSeed) {
        for (int seed = firstSeed; seed < firstSeed + SEEDS_PER_TEST; seed++) {
            assertThat(runHistoryWithFinds(seed, 10_000, true))
                    .as("seed %d", seed)
                    .isEqualTo(runHistoryWithFinds(seed, 10_000, false));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 1_454, 2_787, 3_295, 3_438})
    void repeatedCorrectionsOfANearlySoldOutItemReviseItsFinds(int seed) {
        assertThat(runHistoryWithFinds(seed, 1, true)).isEqualTo(runHistoryWithFinds(seed, 1, false));
    }

    @Test
    void correctionsBelowZeroReviseAllFinds() {
        assertThat(runHistoryWithFinds(6_283, 1, true)).isEqualTo(runHistoryWithFinds(6_283, 1, false));
    }

    @Test
    void correctionsReviseTheFindsOfASoldOutItem() {
        assertThat(runHistoryWithFinds(792, 1, true, 3)).isEqualTo(runHistoryWithFinds(792, 1, false, 3));
    }

    /** Merges one event at a time, and returns the balance and the records. Stores 1 and 2 correct their counts after other stores' events. */
    private static List<Long> runHistoryWithFinds(int seed, long reserve, boolean isMistyped) {
        return runHistoryWithFinds(seed, reserve, isMistyped, 1);
    }

    private static List<Long> runHistoryWithFinds(int seed, long reserve, boolean isMistyped, int stockDivisor) {
        Random random = new Random(seed * 7919L);
        ModelChain chain = new ModelChain(6);
        long key = chain.importItem(1 + random.nextInt(60) / stockDivisor);
        chain.runUntilConverged();
        // A large reserve keeps the balance positive.
        chain.getStore(6).credit(key, reserve, true);
        chain.runUntilConverged();
        long[] stocks = {random.nextInt(40) / stockDivisor, random.nextInt(40) / stockDivisor};
        for (int event = 0; event < EVENT_COUNT; event++) {
            int index = random.nextInt(5);
            ModelStore store = chain.stores.get(index);
            if (index < stocks.length) {
                long mistypedStock = Math.max(0, random.nextInt(80) - 15);
                store.count(key, isMistyped ? mistypedStock : stocks[index], 1);
            } else {
                switch (random.nextInt(6)) {
                    case 0 -> store.count(key, Math.max(0, random.nextInt(20) - 10));
                    case 1 -> store.credit(key, 1 + random.nextInt(8), true);
                    case 2 -> {
                        long quantity = 1L + random.nextInt(8);
                        if (!chain.sellUnits(store, key, quantity)) {
                            store.sellWithoutSlice(key, quantity);
                        }
                    }
                    default -> store.sellFound(key, 1 + random.nextInt(6));
                }
            }
            chain.runUntilConverged();
        }
        for (int index = 0; index < stocks.length; index++) {
            chain.stores.get(index).count(key, stocks[index], 1);
            chain.runUntilConverged();
        }
        return Stream.concat(
                        Stream.of(chain.getItem(key).getBalance()),
                        chain.stores.stream().map(store -> store.getStock(key)))
                .toList();
    }

    @Test
    void aCorrectionCancelsHundredsOfFinds() {
        ModelChain largeChain = new ModelChain(31);
        long key = largeChain.importItem(1_000);
        largeChain.runUntilConverged();
        largeChain.getStore(1).count(key, 2_000, 1);
        largeChain.runUntilConverged();
        for (int round = 0; round < 10; round++) {
            assertThat(largeChain.stores.subList(1, 31)).allMatch(store -> store.sellFound(key, 1));
            largeChain.runUntilConverged();
        }

        largeChain.getStore(1).count(key, 20, 1);
        largeChain.runUntilConverged();

        assertThat(largeChain.getItem(key).getBalance()).isEqualTo(700);
    }

    @Test
    void correctionsRevealAnOverrunThatEachOfTwoMistypedCountsCovered() {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        List<ModelStore> countingStores = chain.stores.subList(1, STORE_COUNT);
        countingStores.forEach(store -> count(store, key, 100));
        chain.healStore(first);

        countingStores.forEach(store -> count(store, key, 0));

        assertThat(chain.getItem(key).getCompensated()).isEqualTo(6);
        assertThat(chain.getCompensations()).extracting(Compensation::getStore).containsExactly(first.number);
    }

    @Test
    void aFindIsKeptAfterACountOfAllUnlocatedStock() {
        assertItem(recountAfterPartitionedFind(20), 20, 0);
    }

    @Test
    void aCountOfTheFindingStoreRepairsACancelledFind() {
        long key = recountAfterPartitionedFind(2);

        count(second, key, 0);

        assertItem(key, 20, 0);
    }

    @Test
    void anUpwardCorrectionKeepsReceiptsThatEqualTheCountsDecrease() {
        long key = chain.addDeliveredItem(50);
        count(first, key, 11);
        chain.adjustStock(key, 24, "first receipt");
        chain.adjustStock(key, 15, "second receipt");
        chain.runUntilConverged();

        count(first, key, 33);

        assertItem(key, 72, 39);
    }

    @Test
    void aDownwardCorrectionKeepsALossThatEqualsTheCountsGain() {
        long key = chain.addDeliveredItem(50);
        count(first, key, 61);
        chain.adjustStock(key, -11, "loss");
        chain.runUntilConverged();

        count(first, key, 58);

        assertItem(key, 47, -11);
    }

    @Test
    void furtherCorrectionsCompensateARevealedOverrunOnce() {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        count(second, key, 100);
        assertThat(first.spend(key, 24)).isTrue();
        chain.healStore(first);

        IntStream.of(0, 2, 0, 50, 0).forEach(stock -> count(second, key, stock));

        assertItem(key, -6, 0);
        assertThat(chain.getItem(key).getCompensated()).isEqualTo(6);
    }

    @Test
    void aCorrectionCompensatesThePartOfAnOverrunThatTheMistypedCountEnded() {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        first.count(key, 2, 1);
        chain.healStore(first);

        count(first, key, 0);

        assertItem(key, -6, -6);
        assertThat(chain.getItem(key).getCompensated()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count", "adjustment"})
    void anUndoneMistakeLetsNoCountOfZeroRepayABackorder(String mistake) {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        chain.healStore(first);
        if (mistake.equals("count")) {
            count(second, key, 20);
        } else {
            chain.adjustStock(key, 20, "mistake");
        }
        count(first, key, 0);

        if (mistake.equals("count")) {
            count(second, key, 0);
        } else {
            chain.reverseAdjustment(key, "mistake", "reversal");
            chain.runUntilConverged();
        }

        assertItem(key, -6, -6);
        assertThat(chain.getItem(key))
                .extracting(ItemView::getDebt, ItemView::getCompensated)
                .containsExactly(6L, 6L);
    }

    @Test
    void aLaterMistakeAndItsCorrectionAddNoCompensation() {
        long key = chain.addDeliveredItem(18, 10);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 21)).isTrue();
        count(first, key, 0);
        chain.healStore(first);
        assertThat(chain.sellUnits(second, key, 7)).isTrue();

        count(second, key, 100);
        count(second, key, 3);

        assertItem(key, 0, -3);
        assertThat(chain.getCompensations()).isEmpty();
    }

    /** The adjustment exceeds the corrected stock, and may or may not include a repair of the whole gain of 7. */
    @Test
    void aDownwardCorrectionAfterALargeAdjustmentDoesNotRaiseTheBalance() {
        long key = chain.addDeliveredItem(20);
        count(first, key, 27);
        chain.adjustStock(key, -26, "loss");
        chain.runUntilConverged();

        count(first, key, 22);

        assertThat(chain.getItem(key).getBalance()).isLessThanOrEqualTo(1);
    }

    @Test
    void aCorrectionCancelsAFindWhoseStoreHasCountedSince() {
        long key = chain.importItem(20);
        chain.runUntilConverged();
        count(first, key, 100);
        assertThat(second.sellFound(key, 10)).isTrue();
        count(second, key, 0);

        count(first, key, 10);

        assertItem(key, 10, 0);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, -20"})
    void aSecondCorrectionAddsBackOnlyWhatTheFirstRemoved(boolean isSellerCounted, long expectedUnlocated) {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        count(first, key, 30);
        assertThat(chain.sellUnits(second, key, 20)).isTrue();
        chain.runUntilConverged();
        count(first, key, 3);
        if (isSellerCounted) {
            count(second, key, 0);
        }

        count(first, key, 30);

        assertItem(key, 10, expectedUnlocated);
    }

    /** The same logs arise if the find is merged after the count of {@code stock}, and store 3 then sells from that balance. */
    @ParameterizedTest
    @CsvSource({"15, 0", "18, 3"})
    void anUpwardCorrectionRestoresAFindAsFarAsItLocatesTheUnlocatedStock(long stock, long expectedBalance) {
        long key = cancelFindBeyondBalance();

        count(first, key, stock);

        assertItem(key, expectedBalance, 0);
        assertThat(chain.listRecounts()).extracting(RecountView::getStore).contains(second.number);
    }

    @Test
    void anUpwardCorrectionRestoresOnlyWhatACancellationRemovedBeforeItsStoreCounted() {
        long key = cancelFindBeyondBalance();
        count(second, key, 0);

        count(first, key, 20);

        assertItem(key, 5, 0);
    }

    /** The stores have 3 and 30 units, of which store 3 sells 20. */
    @Test
    void anUpwardCorrectionOmitsWhatAnotherStoresCorrectionCouldNotRemove() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        count(first, key, 30);
        count(second, key, 3);
        assertThat(chain.sellUnits(chain.getStore(3), key, 20)).isTrue();

        count(first, key, 3);
        count(second, key, 30);

        assertItem(key, 13, 0);
    }

    @Test
    void aCorrectionAddsBackOnlyWhatAWaitingDecreaseRemoved() {
        long key = chain.addDeliveredItem(30);
        assertThat(chain.sellUnits(second, key, 3)).isTrue();
        chain.runUntilIdle();
        assertThat(second.spend(key, 1)).isTrue();
        count(first, key, 0);

        count(first, key, 30);

        assertItem(key, 26, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossAndADeliveryInOneReportKeepTheOversellLimit(boolean isPartitioned) {
        long key = chain.addDeliveredItem(90);
        if (isPartitioned) {
            chain.cutStore(first);
        }
        first.count(key, 0, 1);
        first.credit(key, 90, true);

        chain.healStore(first);

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(30);
    }

    /** Store 1 has all 20 unlocated units. Store 2's find of 10 is merged between its counts of {@code firstCount} and 20. */
    private long recountAfterPartitionedFind(long firstCount) {
        long key = chain.importItem(20);
        chain.runUntilConverged();
        chain.cutStore(second);
        count(first, key, firstCount);
        assertThat(second.sellFound(key, 10)).isTrue();
        chain.healStore(second);
        count(first, key, 20);
        return key;
    }

    /** A mistyped recount of store 1 cancels store 2's find of 10, when only 5 of 20 units are left. */
    private long cancelFindBeyondBalance() {
        long key = chain.importItem(20);
        chain.runUntilConverged();
        count(first, key, 20);
        assertThat(second.sellFound(key, 10)).isTrue();
        chain.runUntilConverged();
        assertThat(chain.sellUnits(chain.getStore(3), key, 15)).isTrue();
        count(first, key, 2);
        return key;
    }

    /** Sells 72 of 60 units. */
    private void assertOverrunSurvivesMistypedDelivery(LongConsumer undoDelivery) {
        long key = chain.addDeliveredItem(30, 30);
        chain.runUntilIdle();
        for (ModelStore store : List.of(first, second)) {
            chain.cutStore(store);
            assertThat(store.spend(key, 36)).isTrue();
        }
        first.credit(key, 1_000, true);
        undoDelivery.accept(key);

        chain.healStore(second);
        chain.healStore(first);

        assertThat(chain.getItem(key).getCompensated()).isEqualTo(12);
    }

    /** Sells 14 of 12 unlocated units, which leaves records of -4 and -10. */
    private long addItemWithDebt() {
        long key = chain.addEvenlySplitItem(12);
        chain.cutStore(first);
        assertThat(first.spend(key, 4)).isTrue();
        assertThat(chain.sellUnits(second, key, 10)).isTrue();
        chain.healStore(first);
        assertItem(key, -2, 12);
        return key;
    }

    private void count(ModelStore store, long key, long stock) {
        store.count(key, stock, 1);
        chain.runUntilConverged();
    }

    private void assertItem(long key, long expectedBalance, long expectedUnlocated) {
        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getUnlocated)
                .containsExactly(expectedBalance, expectedUnlocated);
    }
}
