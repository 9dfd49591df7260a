package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSummary;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Keys;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** In a large chain, the work of rebalancing follows the sales, and not the number of stores. */
class GroupPassTest {
    private static final int STORE_COUNT = 400;

    private final ModelChain chain = new ModelChain(STORE_COUNT);

    /** Odd stores have 3 units, and even ones 20. */
    private final long key = chain.addDeliveredItem(LongStream.range(0, STORE_COUNT)
            .map(index -> index % 2 == 0 ? 3 : 20)
            .toArray());

    private final long initialVisitCount = getVisitCount();

    @Test
    void aSaleThatLeavesItsStoreNearItsPlanCausesNoPass() {
        assertThat(chain.sellUnits(chain.getStore(2), key, 4)).isTrue();

        assertThat(getVisitCount()).isEqualTo(initialVisitCount);
    }

    @Test
    void aLowStoreIsRefilledWithoutVisitingMostStores() {
        ModelStore store = chain.getStore(1);
        assertThat(chain.sellUnits(store, key, 3)).isTrue();

        assertThat(store.getExclusive(key)).as("within a quarter of its plan").isBetween(4L, 5L);
        assertThat(getVisitCount() - initialVisitCount).isBetween(1L, STORE_COUNT / 4L);
    }

    @Test
    void aGroupThatRunsOutGetsUnitsFromTheOtherStores() throws IOException {
        ModelStore store = chain.getStore(1);
        // A fifth of the chain's stock, and several times a group's.
        for (int sale = 0; sale < 300; sale++) {
            assertThat(store.spend(key, 3)).as("sale %d needs no borrow", sale).isTrue();
            chain.exchangeMessages(store);
            if (sale == 10) {
                chain.followers.add(chain.restoreCopy());
            }
            while (chain.ledger.needsTick()) {
                chain.applyTick();
                applyDirectives();
            }
        }

        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .as("a replica that was restored with a waiting pass")
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aStagedBacklogRequestsNoFullPass() {
        ModelStore store = chain.getStore(1);
        chain.cutStore(store);
        assertThat(store.spend(key, 3)).isTrue();
        store.credit(Keys.ofAccount("1"), 1, false);
        store.beginRecovery();
        chain.mergeReport(store.createReport(1));
        store.applyReply(chain.createReply(store));
        chain.healStore(store);

        assertThat(store.getExclusive(key)).isBetween(4L, 5L);
        assertThat(getVisitCount() - initialVisitCount).isBetween(1L, STORE_COUNT / 4L);
    }

    @Test
    void aStockImportPostponesItsOwnPassesButNotThoseOfSales() throws IOException {
        long importedKey = chain.addDeliveredItem(
                LongStream.generate(() -> 30).limit(STORE_COUNT / 2).toArray());
        ModelStore importedStore = chain.getStore(STORE_COUNT);
        chain.importStock(STORE_COUNT, importedKey, 1);
        chain.followers.add(chain.restoreCopy());

        assertThat(chain.sellUnits(chain.getStore(1), key, 3)).isTrue();

        assertThat(chain.getStore(1).getExclusive(key)).isPositive();
        assertThat(importedStore.getExclusive(importedKey))
                .as("only its own goods")
                .isEqualTo(1);

        chain.runUntilConverged();

        assertThat(importedStore.getExclusive(importedKey)).isGreaterThan(1);
        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aStockImportDoesNotPlanAnItemForEachOfItsFirstStores() {
        long importedKey = chain.importItem(0);
        chain.runUntilConverged();
        for (ModelStore store : chain.stores.subList(0, 10)) {
            chain.importStock(store.number, importedKey, 8);
            store.applyReply(chain.createReply(store));
            chain.exchangeMessages(store);
            chain.applyTick();
        }

        assertThat(chain.getItem(importedKey).getBalance()).isEqualTo(80);
        assertThat(getVisitCount()).isEqualTo(initialVisitCount);
    }

    @Test
    void salesOfAnItemThatSellsOutLeaveTheTrimOfItsMarginsToAPass() {
        for (ModelStore store : chain.stores.subList(0, STORE_COUNT * 3 / 4)) {
            assertThat(store.spend(key, store.getExclusive(key))).isTrue();
            chain.exchangeMessages(store);
        }
        chain.applyTick();
        long recallCount = getSummary().getRecallCount();

        for (ModelStore store : chain.stores.subList(STORE_COUNT * 3 / 4, STORE_COUNT)) {
            assertThat(store.spend(key, store.getExclusive(key))).isTrue();
            chain.exchangeMessages(store);
        }
        assertThat(getSummary().getRecallCount()).isEqualTo(recallCount);

        chain.runUntilConverged();
        assertThat(chain.getItem(key).getHeld())
                .isLessThanOrEqualTo(2 * chain.getItem(key).getBalance());
        assertThat(chain.ledger.needsTick()).isFalse();
    }

    private void applyDirectives() {
        for (ModelStore store : chain.stores) {
            while (chain.createReply(store).getDirectivesCount() > 0) {
                chain.exchangeMessages(store);
            }
        }
    }

    private long getVisitCount() {
        return getSummary().getVisitedStoreCount();
    }

    private LedgerSummary getSummary() {
        return chain.ledger
                .query(LedgerQuery.newBuilder()
                        .setGetSummary(Tick.getDefaultInstance())
                        .build())
                .getSummary();
    }
}
