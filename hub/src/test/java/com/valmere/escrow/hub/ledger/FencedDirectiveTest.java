package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.Directive;
import org.junit.jupiter.api.Test;

/** The directives that a new epoch sends again. */
class FencedDirectiveTest {
    private final ModelChain chain = new ModelChain(1);
    private final ModelStore store = chain.getStore(1);

    @Test
    void adjustedItemsSurviveTheFence() {
        long key = chain.addDeliveredItem(10);
        store.count(key, 10);
        chain.runUntilIdle();
        chain.expireSession(store);
        store.expireLease();
        chain.adjustStock(key, 20, "purchase");

        store.beginRecovery();
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));

        assertThat(chain.createReply(store).getDirectivesList()).anyMatch(Directive::hasAdjustedItems);
    }
}
