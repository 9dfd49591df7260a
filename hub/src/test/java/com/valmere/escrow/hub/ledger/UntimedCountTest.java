package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A store of release 0.2.0 reports its counts without their times. */
class UntimedCountTest {
    @Test
    void replayUndoesTheLossOfACountWithoutATime() {
        ModelChain chain = new ModelChain(1);
        ModelStore store = chain.getStore(1);
        long key = chain.importItem(1_000);
        store.count(key, 100);
        chain.runUntilIdle();
        store.count(key, 70);
        chain.runUntilIdle();

        store.count(key, 100, 1, 1);
        chain.runUntilIdle();

        assertThat(chain.getItem(key).getBalance()).isEqualTo(1_000);
    }
}
