package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ItemView;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a history in which a mistake is undone with its <em>twin</em>, which never has that mistake. */
class UndoTwinTest {
    private static final int SEED_COUNT = 200;
    private static final int STORE_COUNT = 3;

    enum Mistake {
        DELIVERY,
        WRITE_OFF,
        ORDER
    }

    /** @param acceptances of the operations that a store can refuse. Twins that differ in them are not comparable. */
    private record Result(ItemView item, List<Boolean> acceptances) {}

    private ModelChain chain;
    private long key;
    private long[] orderedUnits;

    /** The reserve follows the compensations, which no undo withdraws. */
    @ParameterizedTest
    @EnumSource
    void anUndoRestoresTheBalanceExceptForTheReserve(Mistake mistake) {
        int comparedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Result actual = runHistory(seed, mistake, true);
            Result twin = runHistory(seed, mistake, false);
            if (actual.acceptances().equals(twin.acceptances())) {
                comparedCount++;
                assertThat(actual.item().getBalance() + actual.item().getReserved())
                        .as("seed %d", seed)
                        .isEqualTo(twin.item().getBalance() + twin.item().getReserved());
            }
        }
        assertThat(comparedCount).isGreaterThan(SEED_COUNT / 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE_OFF", "ORDER"})
    void aBackorderThatTheMistakeCausedStaysReserved(Mistake mistake) {
        addItem(0, 5, 2, 1);
        Runnable undo = makeMistake(mistake, chain.getStore(1), 4);
        sellInCut(chain.getStore(3), 6);
        countStock(chain.getStore(3), 0);

        runAndMerge(undo);

        assertItem(2, 5);
    }

    /** With the mistake, the count has no difference, so no report names it. The chain has had 9 units, and has sold 7. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoidReservesTheGainOfACountThatAgreedWithTheMistake(boolean isMistaken) {
        addItem(0, 2, 1, 1);
        ModelStore store = chain.getStore(1);
        sellInCut(store, 7);
        Runnable undo = isMistaken ? makeMistake(Mistake.DELIVERY, store, 5) : () -> {};
        countStock(store, 0);
        runAndMerge(() -> chain.getStore(2).credit(key, 5, true));

        runAndMerge(undo);

        assertItem(2, 5);
    }

    /** Store 2's customers await store 1's 2 units. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoidTakesNoClosedFindForAnOverrun(boolean isMistaken) {
        addItem(0, 2, 4, 0);
        ModelStore finder = chain.getStore(3);
        countStock(finder, 0);
        runAndMerge(() -> finder.sellFound(key, 3));
        sellInCut(chain.getStore(2), 6);
        countStock(chain.getStore(2), 0);
        Runnable undo = isMistaken ? makeMistake(Mistake.DELIVERY, finder, 8) : () -> {};
        countStock(finder, 0);

        runAndMerge(undo);

        assertItem(0, 2);
    }

    @Test
    void unlocatedStockCancelsAFindAfterALoss() {
        assertBalanceAfterLossAndFind(0);
    }

    @Test
    void aCountThatMissesOrderedGoodsDrawsNoUnlocatedStock() {
        assertBalanceAfterLossAndFind(5);
    }

    /** Store 1 counts 3 of its 5 units while {@code orderedQuantity} are ordered. Store 2 then finds 1 of 2 unlocated units. */
    private void assertBalanceAfterLossAndFind(long orderedQuantity) {
        addItem(2, 5, 0, 0);
        ModelStore store = chain.getStore(1);
        Runnable undo = orderedQuantity == 0 ? () -> {} : makeMistake(Mistake.ORDER, store, orderedQuantity);
        countStock(store, 3);
        runAndMerge(undo);

        runAndMerge(() -> chain.getStore(2).sellFound(key, 1));

        assertItem(4, 0);
    }

    private Result runHistory(int seed, Mistake mistake, boolean isMistaken) {
        Random random = new Random(seed * 7_919L);
        addItem(
                random.nextInt(3) == 0 ? random.nextInt(8) : 0,
                random.longs(STORE_COUNT, 1, 8).toArray());
        List<Boolean> acceptances = new ArrayList<>();
        int operationCount = random.nextInt(4, 11);
        int mistakeIndex = random.nextInt(operationCount - 2);
        int undoIndex = random.nextInt(mistakeIndex + 2, operationCount);
        Runnable undo = () -> {};
        for (int index = 0; index < operationCount; index++) {
            ModelStore store = chain.getStore(1 + random.nextInt(STORE_COUNT));
            long quantity = random.nextInt(1, 12);
            int type = random.nextInt(12);
            if (index == mistakeIndex) {
                long units = mistake == Mistake.DELIVERY ? quantity : Math.clamp(store.getStock(key), 0, quantity);
                undo = isMistaken && units > 0 ? makeMistake(mistake, store, units) : undo;
            } else if (index == undoIndex) {
                runAndMerge(undo);
            } else if (type < 3) {
                sellInCut(store, quantity);
            } else if (type < 5) {
                acceptances.add(chain.sellUnits(store, key, quantity));
            } else if (type == 5) {
                runAndMerge(() -> store.credit(key, quantity, true));
            } else if (type == 6 && mistake != Mistake.ORDER) {
                // The model store's finds are not covered by its ordered goods.
                runAndMerge(() -> acceptances.add(store.sellFound(key, 1 + quantity / 4)));
            } else {
                countStock(store, type < 10 ? 0 : quantity);
            }
        }
        return new Result(chain.getItem(key), acceptances);
    }

    private void addItem(long unlocated, long... records) {
        chain = new ModelChain(STORE_COUNT);
        orderedUnits = new long[STORE_COUNT + 1];
        key = chain.importItem(unlocated);
        chain.runUntilConverged();
        chain.stores.forEach(store -> store.credit(key, records[store.number - 1], true));
        chain.runUntilIdle();
    }

    /** Returns the action that undoes it. */
    private Runnable makeMistake(Mistake mistake, ModelStore store, long quantity) {
        if (mistake != Mistake.DELIVERY) {
            chain.cutStore(store);
        }
        Runnable undo = switch (mistake) {
            case DELIVERY -> store.logVoidableDelivery(key, quantity);
            case WRITE_OFF -> store.logVoidableWriteOff(key, quantity);
            case ORDER -> placeOrder(store, quantity);
        };
        chain.healStore(store);
        return undo;
    }

    private Runnable placeOrder(ModelStore store, long quantity) {
        long position = store.getPosition() + 1;
        store.sellWithoutSlice(key, quantity);
        orderedUnits[store.number] = quantity;
        return () -> {
            store.voidSale(key, quantity, position);
            orderedUnits[store.number] = 0;
        };
    }

    private void sellInCut(ModelStore store, long quantity) {
        chain.cutStore(store);
        store.sellWithoutSlice(key, quantity);
        chain.healStore(store);
    }

    private void countStock(ModelStore store, long quantity) {
        runAndMerge(() -> store.countWithOrders(key, quantity, orderedUnits[store.number]));
    }

    private void runAndMerge(Runnable action) {
        action.run();
        chain.runUntilConverged();
    }

    private void assertItem(long expectedBalance, long expectedReserved) {
        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getReserved)
                .containsExactly(expectedBalance, expectedReserved);
    }
}
