package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Compensation;
import org.junit.jupiter.api.Test;

class RestoredDebtTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);

    @Test
    void backlogWithACorrectionIsCompensatedOnlyBeyondTheRestoredDebt() {
        long key = chain.addEvenlySplitItem(12);
        chain.cutStore(first);
        assertThat(first.spend(key, 3)).isTrue();
        assertThat(chain.sellUnits(second, key, 10)).isTrue();
        chain.healStore(first);
        first.count(key, 100, 1);
        chain.runUntilConverged();

        chain.cutStore(first);
        first.count(key, 5, 1);
        assertThat(first.spend(key, 2)).isTrue();
        chain.healStore(first);

        assertThat(chain.getItem(key).getBalance()).isEqualTo(-3);
        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(1L, 2L);
    }
}
