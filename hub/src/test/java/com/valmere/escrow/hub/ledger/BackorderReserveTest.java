package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts of an item that has debt or shortfall. */
class BackorderReserveTest {
    private static final int STORE_COUNT = 3;
    private static final int SEEDS_PER_TEST = 100;

    private final ModelChain chain = new ModelChain(2);
    private final ModelStore first = chain.getStore(1);

    @Test
    void aCorrectionDoesNotReserveAGainAgain() {
        long key = chain.addDeliveredItem(30, 30);
        sellAllSlicesInCut(chain, key);
        Identity mistyped = first.count(key, 100);
        chain.runUntilConverged();

        first.correctCount(key, mistyped, 0);
        chain.runUntilConverged();

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated, ItemView::getReserved)
                .containsExactly(-12L, 12L, 6L);
    }

    @Test
    void aLossThatReleasesTheReserveUsesUpNoDeliveryOfItsBacklog() {
        long key = chain.addDeliveredItem(30, 30);
        sellAllSlicesInCut(chain, key);
        first.count(key, 0);
        chain.runUntilConverged();

        chain.cutStore(first);
        first.credit(key, 10, true);
        first.count(key, 4);
        assertThat(first.spend(key, 4)).isTrue();
        first.credit(key, 1, true);
        assertThat(first.spend(key, 1)).isTrue();
        first.count(key, 0);
        chain.healStore(first);

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated)
                .containsExactly(-6L, 12L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aLossThatReleasesItsOwnBacklogsReserveUsesUpNoDelivery(int eventsPerReport) {
        long key = chain.addDeliveredItem(30, 30);
        sellAllSlicesInCut(chain, key);

        chain.cutStore(first);
        first.sellWithoutSlice(key, 3);
        first.count(key, 0);
        first.credit(key, 10, true);
        first.count(key, 0);

        healFirstStore(eventsPerReport);

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated)
                .containsExactly(-5L, 12L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aCorrectionTurnsNoClearedGainOfItsBacklogIntoGoods(int eventsPerReport) {
        long key = chain.addDeliveredItem(1, 8);
        Identity mistyped = first.count(key, 0);
        first.sellInHandWithoutSlice(key, 4);
        first.count(key, 0);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(chain.getStore(2), key, 8)).isTrue();

        chain.cutStore(first);
        first.correctCount(key, mistyped, 5);
        first.sellFound(key, 1);
        first.count(key, 0);
        first.sellWithoutSlice(key, 2);
        healFirstStore(eventsPerReport);

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated)
                .containsExactly(-2L, 2L);
    }

    @Test
    void aSecondCountRepaysNoDebtThatADeliveryHasLeft() {
        long key = chain.addDeliveredItem(30, 30);
        sellAllSlicesInCut(chain, key);
        first.count(key, 0);
        chain.runUntilConverged();
        first.credit(key, 6, true);
        chain.runUntilConverged();

        chain.getStore(2).count(key, 0);
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getBalance()).isEqualTo(-6);
    }

    @Test
    void aGainAndALossThatCancelUseUpNoDeliveryOfTheirBacklog() {
        long key = chain.addDeliveredItem(30, 30);
        sellAllSlicesInCut(chain, key);
        Identity mistyped = first.count(key, 0);
        first.count(key, 0);
        chain.runUntilConverged();

        chain.cutStore(first);
        first.credit(key, 1, true);
        assertThat(first.spend(key, 1)).isTrue();
        first.correctCount(key, mistyped, 14);

        chain.healStore(first);

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated)
                .containsExactly(0L, 12L);
    }

    @Test
    void aLossThatACorrectionBooksUncoversNoGain() {
        long key = sellFourOfTheFirstStoresUnitsInCut();
        chain.getStore(2).count(key, 0);
        chain.runUntilConverged();
        Identity mistyped = first.count(key, 40);
        chain.runUntilConverged();

        first.correctCount(key, mistyped, 0);
        chain.runUntilConverged();

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated)
                .containsExactly(0L, 0L);
    }

    @Test
    void aWriteOffInACutIsNoBacklogSale() {
        long key = chain.addDeliveredItem(6, 6);
        chain.runUntilIdle();
        chain.cutStore(chain.getStore(2));
        assertThat(chain.getStore(2).writeOff(key, 6)).isTrue();
        chain.healStore(chain.getStore(2));
        first.credit(key, 50, true);
        assertThat(chain.sellUnits(first, key, 20)).isTrue();

        first.voidDelivery(key, 50);
        chain.runUntilConverged();

        assertThat(chain.getItem(key))
                .extracting(ItemView::getShortfall, ItemView::getCompensated)
                .containsExactly(14L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aVoidLowersTheBacklogSalesOnlyIfItsSaleWasOne(boolean isSaleInCut, boolean isVoidInCut) throws IOException {
        long key = chain.addDeliveredItem(6, 6);
        ModelStore second = chain.getStore(2);
        Runnable undo = first.logVoidableDelivery(key, 50);
        assertThat(chain.sellUnits(first, key, 20)).isTrue();
        chain.runUntilIdle();
        runInCut(second, true, () -> assertThat(second.spend(key, 2)).isTrue());
        long salePosition = second.getPosition() + 1;
        runInCut(second, isSaleInCut, () -> assertThat(second.spend(key, 3)).isTrue());
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);
        runInCut(second, isVoidInCut, () -> second.voidSale(key, 3, salePosition));
        undo.run();
        chain.runUntilConverged();

        assertThat(chain.getItem(key))
                .extracting(ItemView::getShortfall, ItemView::getCompensated)
                .containsExactly(8L, 2L);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aLossAndItsShortfallRaiseTheFoundLimitOnce() {
        ModelChain threeStores = new ModelChain(3);
        long key = threeStores.addDeliveredItem(10, 0, 30);
        threeStores.sellAndLoseGoods(threeStores.getStore(1), threeStores.getStore(2), key, 37);

        threeStores.healStore(threeStores.getStore(1));

        assertThat(threeStores.getItem(key).getShortfall()).isEqualTo(7);
        assertThat(threeStores.getStore(3).foundLimits).containsEntry(key, 12L + 10);
    }

    @Test
    void aShortfallThatReturnsCapsTheFoundLimit() {
        long key = chain.addDeliveredItem(10, 0);
        ModelStore second = chain.getStore(2);
        chain.sellAndLoseGoods(first, second, key, 10);
        chain.healStore(first);
        first.credit(key, 2, true);
        second.credit(key, 8, true);
        chain.runUntilConverged();

        assertThat(first.sellFound(key, 1)).isTrue();
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getShortfall()).isEqualTo(1);
        assertThat(first.foundLimits).containsEntry(key, 12L + 2);
    }

    private void healFirstStore(int eventsPerReport) {
        first.beginRecovery();
        Report report;
        do {
            report = first.createReport(eventsPerReport);
            chain.mergeReport(report);
            first.applyReply(
                    Reply.newBuilder().setCursor(report.getEndPosition()).build());
        } while (report.getIsPartial());
        chain.healStore(first);
    }

    private void runInCut(ModelStore store, boolean isCut, Runnable action) {
        if (isCut) {
            chain.cutStore(store);
        }
        action.run();
        chain.healStore(store);
    }

    private long sellFourOfTheFirstStoresUnitsInCut() {
        long key = chain.addDeliveredItem(12, 1);
        ModelStore second = chain.getStore(2);
        chain.runUntilIdle();
        chain.cutStore(second);
        assertThat(second.spend(key, 5)).isTrue();
        chain.healStore(second);
        return key;
    }

    static IntStream listFirstSeeds() {
        return IntStream.range(0, 5).map(index -> index * SEEDS_PER_TEST);
    }

    @ParameterizedTest
    @MethodSource("listFirstSeeds")
    void countsThatWereTooHighLeaveNoTraceAfterTheirCorrections(int firstSeed) {
        List<String> failures = new ArrayList<>();
        for (int seed = firstSeed; seed < firstSeed + SEEDS_PER_TEST; seed++) {
            List<Long> actual = runCounts(seed, true);
            List<Long> expected = runCounts(seed, false);
            if (!actual.equals(expected)) {
                failures.add("seed " + seed + ": " + actual + ", expected " + expected);
            }
        }
        assertThat(failures).isEmpty();
    }

    /** Returns the balance, the debt, the shortfall and the compensated total. */
    private static List<Long> runCounts(int seed, boolean isMistyped) {
        Random random = new Random(seed * 7_919L);
        ModelChain chain = new ModelChain(STORE_COUNT);
        long key = chain.addDeliveredItem(random.longs(STORE_COUNT, 1, 40).toArray());
        if (random.nextBoolean()) {
            chain.sellUnits(chain.getStore(1), key, 1 + random.nextInt(40));
        }
        if (random.nextInt(4) > 0) {
            sellAllSlicesInCut(chain, key);
        }
        for (int round = 0; round < 4; round++) {
            ModelStore store = chain.stores.get(random.nextInt(STORE_COUNT));
            // A loss is shortfall, whereas a correction of the same units is compensated.
            long stock = Math.max(0, store.getStock(key)) + Math.max(0, random.nextInt(12) - 6);
            long excess = 1L + random.nextInt(random.nextBoolean() ? 5 : 100);
            if (random.nextInt(4) == 0) {
                store.credit(key, 1 + stock, true);
            } else if (isMistyped) {
                Identity mistyped = store.count(key, stock + excess);
                chain.runUntilConverged();
                store.correctCount(key, mistyped, stock);
            } else {
                store.count(key, stock);
            }
            chain.runUntilConverged();
        }
        ItemView item = chain.getItem(key);
        return List.of(item.getBalance(), item.getDebt(), item.getShortfall(), item.getCompensated());
    }

    private static void sellAllSlicesInCut(ModelChain chain, long key) {
        chain.runUntilIdle();
        chain.stores.forEach(chain::cutStore);
        chain.stores.forEach(store -> store.spend(key, store.getSlice(key)));
        chain.stores.forEach(chain::healStore);
    }
}
