package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.protocol.Identity;
import org.junit.jupiter.api.Test;

/** A find is final only while the store's record lacks its units. */
class CoveredFindTest {
    private final ModelChain chain = new ModelChain(2);
    private final ModelStore store = chain.getStore(1);

    @Test
    void aCorrectionCancelsTheFinalFindThatALowCountCaused() {
        long key = chain.addDeliveredItem(20);
        Identity mistyped = store.count(key, 0);
        chain.runUntilConverged();
        assertThat(store.sellFound(key, 5, 5)).isTrue();
        chain.runUntilConverged();

        store.correctCount(key, mistyped, 20);
        assertStockIsLocated(key, 15);

        store.correctCount(key, mistyped, 2);
        assertStockIsLocated(key, 0);
    }

    private void assertStockIsLocated(long key, long expectedStock) {
        chain.runUntilConverged();
        assertThat(store.getStock(key)).isEqualTo(expectedStock);
        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getUnlocated)
                .containsExactly(expectedStock, 0L);
    }
}
