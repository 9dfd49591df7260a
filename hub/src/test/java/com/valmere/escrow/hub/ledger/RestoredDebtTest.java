package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Compensation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredDebtTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);
    private final ModelStore third = chain.getStore(3);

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

    @ParameterizedTest
    @ValueSource(longs = {2, 5})
    void overrunAfterACorrectionIsCompensatedIfADeliveryRepaidTheDebt(long deliveredQuantity) {
        long key = deliverAfterMistypedCount(deliveredQuantity);

        chain.cutStore(first);
        first.count(key, 2, 1);
        assertThat(first.spend(key, 2)).isTrue();
        chain.healStore(first);

        assertSecondOverrunIsCompensated(key, deliveredQuantity);
    }

    @Test
    void overrunBeforeACorrectionIsCompensatedIfADeliveryRepaidTheDebt() {
        long key = deliverAfterMistypedCount(5);

        chain.cutStore(third);
        assertThat(third.spend(key, 2)).isTrue();
        chain.healStore(third);
        first.count(key, 2, 1);
        chain.runUntilConverged();

        assertSecondOverrunIsCompensated(key, 5);
    }

    /** Returns an item with a debt of 5, which the first store repaid by a count of 22 instead of 2. */
    private long deliverAfterMistypedCount(long deliveredQuantity) {
        long key = chain.addEvenlySplitItem(30);
        for (int store = 1; store <= 3; store++) {
            chain.getStore(store).count(key, 10);
        }
        chain.runUntilConverged();
        chain.cutStore(first);
        assertThat(first.spend(key, 8)).isTrue();
        assertThat(chain.sellUnits(second, key, 27)).isTrue();
        chain.healStore(first);
        first.count(key, 22, 1);
        chain.runUntilConverged();
        third.credit(key, deliveredQuantity, true);
        chain.runUntilConverged();
        return key;
    }

    private void assertSecondOverrunIsCompensated(long key, long deliveredQuantity) {
        assertThat(chain.getItem(key).getBalance()).isEqualTo(deliveredQuantity - 7);
        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(5L, 2L);
    }
}
