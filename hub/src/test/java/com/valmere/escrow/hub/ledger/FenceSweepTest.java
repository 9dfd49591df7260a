package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The passes that a store has missed in a cut follow its fence, in a sweep that takes several ticks. */
class FenceSweepTest {
    private static final int STORE_COUNT = 40;

    /** More than two ticks visit. */
    private static final int UNSTOCKED_ITEM_COUNT = 130_000;

    private static final long OWN_GOODS = 3;

    private final ModelChain chain = new ModelChain(STORE_COUNT);

    /** The sweep looks up the cells of a few stores, and scans the cell table for many. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void storesGetTheMarginsThatTheyMissedInACut(int cutStoreCount) {
        List<ModelStore> cutStores = chain.stores.subList(0, cutStoreCount);
        long key = restockDuringCut(cutStores);

        cutStores.forEach(chain::exchangeMessages);
        cutStores.forEach(chain::healStore);

        assertThat(cutStores)
                .allSatisfy(store -> assertThat(store.getSlice(key)).isGreaterThan(2 * OWN_GOODS));
    }

    @Test
    void aFenceDuringASweepGetsTheItemsThatTheSweepHasPassed() throws IOException {
        long key = restockDuringCut(chain.stores.subList(0, 2));
        importUnstockedItems();
        chain.exchangeMessages(chain.getStore(1));
        chain.applyTick();
        chain.exchangeMessages(chain.getStore(2));
        chain.followers.add(chain.restoreCopy());

        chain.healStore(chain.getStore(2));

        assertThat(chain.getStore(2).getSlice(key)).isGreaterThan(2 * OWN_GOODS);
        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .as("a replica that was restored during the sweep")
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aStoreThatRepeatsItsFenceDoesNotDelayAnEarlierCommand() {
        importUnstockedItems();
        ModelStore store = chain.getStore(1);
        repeatFence(store);
        long ledgerIndex = chain.ledger.getAppliedIndex();
        assertThat(countLaggingStores(ledgerIndex)).as("during the sweep").isPositive();

        for (int tick = 0; tick < 3; tick++) {
            chain.applyTick();
            repeatFence(store);
        }

        assertThat(chain.ledger.needsTick()).isTrue();
        assertThat(countLaggingStores(ledgerIndex)).isZero();
    }

    /** Returns the key of an item whose last pass has left out {@code cutStores}. */
    private long restockDuringCut(List<ModelStore> cutStores) {
        long key = chain.addDeliveredItem(
                cutStores.stream().mapToLong(_ -> OWN_GOODS).toArray());
        cutStores.forEach(chain::cutStore);
        chain.stores.subList(cutStores.size(), STORE_COUNT).forEach(store -> store.credit(key, 50, true));
        chain.runUntilIdle();
        assertThat(cutStores)
                .allSatisfy(store -> assertThat(store.getSlice(key)).isLessThanOrEqualTo(2 * OWN_GOODS));
        return key;
    }

    private void importUnstockedItems() {
        ImportItems.Builder items = ImportItems.newBuilder();
        IntStream.range(0, UNSTOCKED_ITEM_COUNT)
                .forEach(index -> items.addRowsBuilder().setSku("unstocked-" + index));
        chain.apply(LedgerCommand.newBuilder().setImportItems(items));
        chain.runUntilIdle();
    }

    private void repeatFence(ModelStore store) {
        store.expireLease();
        for (int roundTrip = 0; roundTrip < 3; roundTrip++) {
            chain.exchangeMessages(store);
        }
    }

    private int countLaggingStores(long ledgerIndex) {
        return chain.ledger
                .query(LedgerQuery.newBuilder()
                        .setCountLaggingStores(ledgerIndex)
                        .build())
                .getLaggingStoreCount();
    }
}
