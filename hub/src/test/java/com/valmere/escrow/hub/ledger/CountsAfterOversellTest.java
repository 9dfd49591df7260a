package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several stores count an item that cut-off stores have oversold, with and without a mistake that is undone afterwards. */
class CountsAfterOversellTest {
    private static final int SEED_COUNT = 150;

    enum Mistake {
        DELIVERY,
        COUNT,
        ADJUSTMENT
    }

    private record Result(long balance, long debt, long shortfall, long compensated) {}

    private ModelChain chain = new ModelChain(3);
    private long key;

    @ParameterizedTest
    @CsvSource({"1,2,3", "1,3,2", "2,1,3", "2,3,1", "3,1,2", "3,2,1"})
    void countsOfZeroRepayNoBackorder(int firstStore, int secondStore, int thirdStore) {
        addItem(1, 1, 30);
        sellInCut(4, 32, 0);

        IntStream.of(firstStore, secondStore, thirdStore).forEach(store -> countStock(store, 0));

        assertThat(getResult()).isEqualTo(new Result(-4, 4, 0, 4));
    }

    @Test
    void aHandoverReleasesTheReserveAfterAllStoresHaveCounted() {
        addItem(1, 1, 30);
        sellInCut(4, 32, 0);
        IntStream.of(1, 2, 3).forEach(store -> countStock(store, 0));
        chain.getStore(1).credit(key, 10, true);

        countStock(1, 6);

        assertThat(getResult()).isEqualTo(new Result(6, 0, 0, 4));
    }

    @Test
    void aCountInTheCutHidesNoOverrunBehindAnotherStoresRecord() {
        addItem(1, 1, 30);
        chain.stores.subList(0, 2).forEach(chain::cutStore);
        chain.getStore(1).sellWithoutSlice(key, 4);
        chain.getStore(2).sellWithoutSlice(key, 32);
        chain.getStore(2).count(key, 0);
        chain.stores.subList(0, 2).forEach(chain::healStore);

        IntStream.of(1, 3).forEach(store -> countStock(store, 0));

        assertThat(getResult()).isEqualTo(new Result(-4, 4, 0, 4));
    }

    @Test
    void aCountThatOpenOrdersLeaveBelowZeroRepaysNoBackorder() {
        addItem(1, 2, 2);
        sellInCut(10, 0, 0);

        countStock(1, -4);

        assertThat(getResult()).isEqualTo(new Result(-5, 5, 0, 5));
    }

    @ParameterizedTest
    @CsvSource({"0,6,0", "0,4,-2", "0,0,-6", "2,6,-2", "2,4,-4", "2,0,-8"})
    void aCountThatFindsOrderedGoodsRepaysOnlyThoseUnits(long laterSales, long quantity, long expectedBalance) {
        addItem(6, 0, 0);
        ModelStore store = chain.getStore(1);
        chain.cutStore(store);
        store.sellWithoutSlice(key, 6);
        store.countWithOrders(key, 0, 6);
        chain.healStore(store);
        sellInCut(laterSales, 0, 0);

        store.countWithOrders(key, quantity, 6);
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(expectedBalance, -expectedBalance, 0, 6 + laterSales));
    }

    @Test
    void aCorrectedCountFindsOrderedGoods() {
        addItem(6, 0, 0);
        ModelStore store = chain.getStore(1);
        chain.cutStore(store);
        store.sellWithoutSlice(key, 6);
        store.countWithOrders(key, 0, 6);
        chain.healStore(store);
        Identity count = store.countWithOrders(key, 1, 6);
        chain.runUntilConverged();

        store.correctCount(key, count, 0);
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(0, 0, 0, 6));
    }

    @Test
    void aCountOfOnlyOrderedGoodsRepaysNoBackorder() {
        addItem(6, 0, 0);
        sellInCut(9, 0, 0);

        chain.getStore(1).countWithOrders(key, 6, 6);
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(-3, 3, 0, 3));
    }

    @Test
    void aVoidInOneReportWithADeliveryAndItsSaleLeavesNoUnitUnsettled() {
        addItem(1, 1, 1);
        ModelStore store = chain.getStore(1);
        Runnable undo = makeMistake(Mistake.DELIVERY, 2, 12);
        assertThat(chain.sellUnits(store, key, 15)).isTrue();
        ModelStore mistakenStore = chain.getStore(2);

        mistakenStore.credit(key, 4, true);
        // Like the pickup of an order, this sale spends its own credit, which is not exclusive.
        mistakenStore.mode = SessionMode.SESSION_MODE_PARTITIONED;
        assertThat(mistakenStore.spend(key, 4)).isTrue();
        mistakenStore.mode = SessionMode.SESSION_MODE_CONNECTED;
        undo.run();
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(-12, 0, 12, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 40})
    void countsOfZeroInAnyOrderLeaveTheDebt(int storeCount) {
        assertNoFailures(storeCount > 6 ? 20 : SEED_COUNT, seed -> {
            Random random = new Random(seed * 7_919L);
            chain = new ModelChain(storeCount);
            addItem(random.longs(storeCount, 1, 30).toArray());
            sellInCut(random.longs(storeCount, 0, 40).toArray());
            long debt = getResult().debt();
            long balance = getResult().balance();
            shuffleStores(random).forEach(store -> countStock(store, 0));
            return List.of(getResult(), new Result(Math.min(0, balance), debt, 0, debt));
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"DELIVERY", "COUNT"})
    void anUndoTurnsTheShortfallOfTheMistakeIntoDebt(Mistake mistake) {
        addItem(2, 1, 1);
        Runnable undo = makeMistake(mistake, 1, 60);
        sellAndLoseInCuts(8);
        assertThat(getResult()).isEqualTo(new Result(-6, 0, 6, 0));

        undo.run();
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(-6, 4, 2, 4));
    }

    @Test
    void aShortfallStaysListedAfterItsStoresHaveCounted() {
        addItem(6, 0, 0);
        assertThat(chain.sellUnits(chain.getStore(1), key, 6)).isTrue();

        for (int round = 0; round < 2; round++) {
            IntStream.of(2, 3).forEach(store -> countStock(store, 0));
            chain.getStore(1).countWithOrders(key, 0, 6);
            chain.runUntilConverged();
        }
        chain.adjustStock(key, 2, "delivery");
        chain.getStore(1).countWithOrders(key, 0, 6);
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(-4, 0, 4, 0));
        assertThat(chain.listRecounts()).extracting(RecountView::getStore).containsExactly(1);
    }

    @Test
    void anUndoLeavesTheShortfallOfARealLoss() {
        addItem(10, 1, 1);
        Runnable undo = makeMistake(Mistake.DELIVERY, 1, 60);
        sellAndLoseInCuts(6);

        undo.run();
        chain.runUntilConverged();

        assertThat(getResult()).isEqualTo(new Result(-4, 0, 4, 0));
    }

    @ParameterizedTest
    @EnumSource
    void aMistakeLeavesNoTraceAfterItsUndo(Mistake mistake) {
        assertNoFailures(SEED_COUNT, seed -> {
            return List.of(runCounts(seed, mistake, true), runCounts(seed, mistake, false));
        });
    }

    /** The mistake precedes the cut or follows its heal, and some of the stores count before the undo. */
    private Result runCounts(int seed, Mistake mistake, boolean isMistaken) {
        Random random = new Random(seed * 7_919L);
        chain = new ModelChain(4);
        addItem(random.longs(4, 1, 20).toArray());
        int mistakenStore = 1 + random.nextInt(4);
        long excess = (1L + random.nextInt(80)) * (isMistaken ? 1 : 0);
        long[] sales = random.longs(4, 0, 30).toArray();
        boolean isBeforeCut = random.nextBoolean();
        if (!isBeforeCut) {
            sellInCut(sales);
        }
        Runnable undo = makeMistake(mistake, mistakenStore, excess);
        if (isBeforeCut) {
            sellInCut(sales);
        }
        List<Integer> stores = shuffleStores(random);
        int earlierCount = random.nextInt(5);
        stores.subList(0, earlierCount).forEach(store -> countStock(store, 0));
        // A delivery ends an overrun that a mistake still hides, and that one then needs no compensation.
        if (random.nextInt(3) == 0 && !isBeforeCut) {
            chain.getStore(1 + random.nextInt(4)).credit(key, 1 + random.nextInt(10), true);
            chain.runUntilConverged();
        }
        undo.run();
        chain.runUntilConverged();
        stores.subList(earlierCount, 4).forEach(store -> countStock(store, 0));
        return getResult();
    }

    /** Adds {@code excess} units, which may be 0, and returns the action that undoes it. */
    private Runnable makeMistake(Mistake mistake, int storeNumber, long excess) {
        ModelStore store = chain.getStore(storeNumber);
        Runnable undo = switch (mistake) {
            case DELIVERY -> excess == 0 ? () -> {} : store.logVoidableDelivery(key, excess);
            case COUNT -> {
                long quantity = Math.max(0, store.getStock(key));
                Identity count = store.count(key, quantity + excess);
                yield () -> store.correctCount(key, count, quantity);
            }
            case ADJUSTMENT -> {
                if (excess > 0) {
                    chain.adjustStock(key, excess, "mistake");
                }
                yield excess == 0 ? () -> {} : () -> chain.reverseAdjustment(key, "mistake", "reversal");
            }
        };
        chain.runUntilConverged();
        return undo;
    }

    /** @param history returns the actual and the expected result of a seed */
    private static void assertNoFailures(int seedCount, IntFunction<List<Result>> history) {
        List<String> failures = new ArrayList<>();
        for (int seed = 0; seed < seedCount; seed++) {
            List<Result> results = history.apply(seed);
            if (!results.getFirst().equals(results.getLast())) {
                failures.add("seed " + seed + ": " + results.getFirst() + ", expected " + results.getLast());
            }
        }
        assertThat(failures).as("%d failures", failures.size()).isEmpty();
    }

    private void addItem(long... records) {
        key = chain.addDeliveredItem(records);
        chain.runUntilIdle();
    }

    private void sellInCut(long... quantities) {
        chain.stores.forEach(chain::cutStore);
        chain.stores.forEach(store -> store.sellWithoutSlice(key, quantities[store.number - 1]));
        chain.stores.forEach(chain::healStore);
    }

    /** Store 1 counts 0 in a cut that began before store 2's sale was merged, so that loss is no handover. */
    private void sellAndLoseInCuts(long quantity) {
        chain.stores.subList(0, 2).forEach(chain::cutStore);
        chain.getStore(2).sellWithoutSlice(key, quantity);
        chain.healStore(chain.getStore(2));
        chain.getStore(1).count(key, 0);
        chain.healStore(chain.getStore(1));
    }

    private void countStock(int store, long quantity) {
        chain.getStore(store).count(key, quantity);
        chain.runUntilConverged();
    }

    private List<Integer> shuffleStores(Random random) {
        List<Integer> stores =
                new ArrayList<>(chain.stores.stream().map(store -> store.number).toList());
        Collections.shuffle(stores, random);
        return stores;
    }

    private Result getResult() {
        ItemView item = chain.getItem(key);
        return new Result(item.getBalance(), item.getDebt(), item.getShortfall(), item.getCompensated());
    }
}
