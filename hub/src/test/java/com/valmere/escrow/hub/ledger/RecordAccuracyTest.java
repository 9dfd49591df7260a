package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A margin takes none of another store's last own goods while the sales show that the stock records are exact. */
class RecordAccuracyTest {
    private static final int SAMPLE_COUNT = 128;

    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final long scarceKey = chain.addDeliveredItem(1, 3, 5);
    private final long plentifulKey = chain.addDeliveredItem(1, 3, 32);

    @Test
    void marginsComeFirstUntilEnoughSalesHaveEmptiedARecord() {
        sellWholeRecords(SAMPLE_COUNT - 1, 0);

        assertThat(listExclusiveParts(scarceKey)).containsExactly(3L, 3L, 3L);
    }

    @Test
    void exactRecordsMakeOwnGoodsExclusiveFirst() {
        sellWholeRecords(SAMPLE_COUNT, 0);

        assertThat(listExclusiveParts(scarceKey)).containsExactly(1L, 3L, 5L);
        assertThat(listExclusiveParts(plentifulKey)).containsExactly(5L, 5L, 26L);
    }

    @Test
    void aStoreThatLacksOneOfItsLastOwnUnitsIsRefilled() {
        sellWholeRecords(SAMPLE_COUNT, 0);
        long key = chain.addDeliveredItem(1, 1, 7);
        assertThat(listExclusiveParts(key)).containsExactly(2L, 2L, 5L);

        assertThat(chain.sellUnits(chain.getStore(3), key, 1)).isTrue();

        assertThat(chain.getStore(3).getExclusive(key)).isEqualTo(5);
    }

    @Test
    void salesBeyondTheRecordsRestoreTheMargins() {
        sellWholeRecords(SAMPLE_COUNT, 0);
        sellWholeRecords(SAMPLE_COUNT / 16, 1);
        assertThat(listExclusiveParts(scarceKey)).containsExactly(1L, 3L, 5L);

        sellWholeRecords(1, 1);

        assertThat(listExclusiveParts(scarceKey)).containsExactly(3L, 3L, 3L);
    }

    @Test
    void salesOfUnlocatedStockAreNoEvidence() {
        sellWholeRecords(SAMPLE_COUNT, 0);
        long key = chain.importItem(1_000);
        chain.runUntilConverged();

        for (int sale = 0; sale < SAMPLE_COUNT; sale++) {
            assertThat(chain.sellUnits(first, key, 1)).isTrue();
        }

        assertThat(listExclusiveParts(scarceKey)).containsExactly(1L, 3L, 5L);
    }

    @Test
    void aSnapshotKeepsTheEvidence() throws IOException {
        sellWholeRecords(SAMPLE_COUNT, 0);
        sellWholeRecords(SAMPLE_COUNT / 16, 1);
        chain.followers.add(chain.restoreCopy());

        sellWholeRecords(1, 1);

        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    private void sellWholeRecords(int itemCount, long excessQuantity) {
        for (int item = 0; item < itemCount; item++) {
            assertThat(chain.sellUnits(first, chain.addDeliveredItem(2, 20), 2 + excessQuantity))
                    .isTrue();
        }
    }

    private List<Long> listExclusiveParts(long key) {
        return chain.stores.stream().map(store -> store.getExclusive(key)).toList();
    }
}
