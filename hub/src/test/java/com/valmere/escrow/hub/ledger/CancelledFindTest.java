package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.LedgerQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unlocated stock cancels an open find, and no sale or void restores it. The item has 30 unlocated units, and 10 at store 3. */
class CancelledFindTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore finder = chain.getStore(1);
    private final ModelStore seller = chain.getStore(2);
    private final long key = chain.importItem(30);

    CancelledFindTest() {
        chain.runUntilConverged();
        chain.getStore(3).credit(key, 10, true);
        chain.runUntilIdle();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 35})
    void aConnectedChainSellsExactlyItsBalance(long quantity) {
        findUnits(5);

        for (long balance = 35; balance > 0; balance -= quantity) {
            assertThat(chain.getItem(key).getBalance()).isEqualTo(balance);
            assertThat(chain.sellUnits(seller, key, quantity)).isTrue();
        }

        assertThat(chain.getItem(key).getBalance()).isZero();
        assertThat(chain.sellUnits(seller, key, 1)).isFalse();
    }

    @Test
    void aConnectedChainSellsExactlyItsBalanceAfterACountedHandover() {
        findUnits(5);
        assertThat(chain.sellUnits(seller, key, 34)).isTrue();
        chain.getStore(3).count(key, 6);
        chain.runUntilConverged();
        assertThat(chain.getItem(key).getBalance()).isOne();

        assertThat(chain.sellUnits(seller, key, 1)).isTrue();

        assertThat(chain.getItem(key).getBalance()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void aFindAfterTheSellOutTakesNoLaterDelivery(long earlierFound) {
        findUnits(earlierFound);
        assertThat(chain.sellUnits(seller, key, 40 - earlierFound)).isTrue();
        findUnits(6);

        finder.credit(key, 5, true);
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getBalance()).isEqualTo(5);
    }

    @Test
    void aVoidedSaleBeforeTheFindCreatesNoStock() {
        sellAndVoid(40);
        findUnits(5);

        assertThat(chain.getItem(key).getBalance()).isEqualTo(35);
    }

    @Test
    void aVoidedSaleAfterTheFindCreatesNoStock() {
        findUnits(5);
        sellAndVoid(35);

        assertThat(chain.getItem(key).getBalance()).isEqualTo(35);
    }

    @Test
    void aVoidReturnsTheUnlocatedUnitsToOtherStoresWriteOffs() {
        sellAndVoid(20);
        assertThat(getWriteOffAllowance()).isEqualTo(30);

        assertThat(chain.sellUnits(seller, key, 15)).isTrue();
        seller.credit(key, 15, true);
        chain.runUntilConverged();

        assertThat(getWriteOffAllowance()).isEqualTo(15);
    }

    private long getWriteOffAllowance() {
        LedgerQuery.Builder query = LedgerQuery.newBuilder();
        query.getGetStoreBalanceBuilder().setStore(finder.number).setKey(key);
        return chain.ledger.query(query.build()).getBalances(0).getUnlocated();
    }

    private void findUnits(long quantity) {
        chain.cutStore(finder);
        assertThat(finder.sellFound(key, quantity)).isTrue();
        chain.healStore(finder);
    }

    private void sellAndVoid(long quantity) {
        assertThat(chain.sellUnits(seller, key, quantity)).isTrue();
        seller.voidSale(key, quantity, seller.getPosition());
        chain.runUntilConverged();
    }
}
