package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Compensation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The claim of a count's decrease waits for recalls, while other stores' backlogs are merged. */
class WaitingDecreaseTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore countingStore = chain.getStore(1);
    private final ModelStore partitionedStore = chain.getStore(2);
    private final ModelStore connectedStore = chain.getStore(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWaitingCorrectionHidesNoOverrun(boolean isMistyped) {
        long key = chain.addDeliveredItem(30, 3, 3);
        chain.runUntilIdle();
        chain.cutStore(countingStore);
        chain.cutStore(partitionedStore);
        assertThat(countingStore.spend(key, 29)).isTrue();
        countingStore.count(key, isMistyped ? 100 : 1, 1);
        countingStore.count(key, 1, 2);
        assertThat(partitionedStore.spend(key, 9)).isTrue();
        assertThat(chain.sellUnits(connectedStore, key, 4)).isTrue();

        chain.exchangeMessages(countingStore);
        chain.exchangeMessages(partitionedStore);
        chain.healStore(countingStore);
        chain.healStore(partitionedStore);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(6L);
        assertThat(chain.getItem(key).getUnlocated()).isZero();
    }

    @Test
    void connectedSalesReportedAfterTheBacklogHideNoOverrun() {
        assertLateReportedOverrunIsCompensated(true);
    }

    @Test
    void lateReportedOverrunIsCompensatedWithoutAMistypedCount() {
        assertLateReportedOverrunIsCompensated(false);
    }

    private void assertLateReportedOverrunIsCompensated(boolean isMistyped) {
        long key = chain.addDeliveredItem(30, 3, 3);
        chain.runUntilIdle();
        chain.cutStore(countingStore);
        chain.cutStore(partitionedStore);
        assertThat(countingStore.spend(key, 29)).isTrue();
        countingStore.count(key, isMistyped ? 100 : 1, 1);
        countingStore.count(key, 1, 2);
        assertThat(partitionedStore.spend(key, 7)).isTrue();
        assertThat(connectedStore.spend(key, 4)).isTrue();

        chain.exchangeMessages(countingStore);
        chain.exchangeMessages(partitionedStore);
        chain.healStore(countingStore);
        chain.healStore(partitionedStore);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(4L);
        assertThat(chain.getItem(key).getUnlocated()).isZero();
    }

    @Test
    void twoWaitingCorrectionsRestoreTheOversellLimit() {
        long key = chain.addDeliveredItem(6, 90);
        chain.runUntilIdle();
        chain.cutStore(countingStore);
        countingStore.count(key, 666, 1);
        countingStore.count(key, 6, 2);
        assertThat(countingStore.spend(key, 1)).isTrue();
        countingStore.count(key, 555, 3);
        countingStore.count(key, 5, 4);

        chain.healStore(countingStore);

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(32);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreportedConnectedSalesAddNoOverrun(boolean isCorrection) {
        long key = chain.addDeliveredItem(30, 3, 3);
        chain.runUntilIdle();
        if (isCorrection) {
            countingStore.count(key, 31, 1);
            chain.runUntilIdle();
        }
        assertThat(chain.sellUnits(connectedStore, key, 5)).isTrue();
        chain.runUntilIdle();
        chain.cutStore(partitionedStore);
        assertThat(partitionedStore.spend(key, 2)).isTrue();
        countingStore.count(key, 0, 2);
        chain.exchangeMessages(countingStore);
        assertThat(connectedStore.spend(key, 3)).isTrue();

        chain.exchangeMessages(partitionedStore);
        chain.healStore(partitionedStore);

        assertThat(chain.getItem(key).getBalance()).isEqualTo(isCorrection ? -4 : -2);
        // A loss after the sale of 5 includes the 2 units beyond that store's record. A corrected count precedes the
        // sale.
        assertThat(chain.getItem(key).getShortfall()).isEqualTo(isCorrection ? 2 : 0);
        assertThat(chain.getItem(key).getCompensated()).isEqualTo(2);
    }

    @Test
    void connectedSalesBeforeTheBacklogAddNoOverrun() {
        long key = chain.addDeliveredItem(30, 3, 3);
        chain.runUntilIdle();
        countingStore.count(key, 31, 1);
        chain.runUntilIdle();
        assertThat(chain.sellUnits(connectedStore, key, 5)).isTrue();
        chain.runUntilIdle();
        chain.cutStore(partitionedStore);
        assertThat(partitionedStore.spend(key, 2)).isTrue();
        countingStore.count(key, 0, 2);
        chain.exchangeMessages(countingStore);
        assertThat(connectedStore.spend(key, 3)).isTrue();
        chain.exchangeMessages(connectedStore);

        chain.exchangeMessages(partitionedStore);
        chain.healStore(partitionedStore);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(2L);
    }
}
