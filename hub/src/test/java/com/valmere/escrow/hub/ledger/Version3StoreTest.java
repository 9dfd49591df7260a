package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.protocol.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard derives the differences of a store that has not reached format version 4. */
class Version3StoreTest {
    private final ModelChain chain = new ModelChain(2, FormatVersion.V3);
    private final ModelStore store = chain.getStore(1);

    @Test
    void anImportRowAppliesAtOnceAndALaterCountReplacesIt() {
        long key = chain.importItem(30);
        chain.runUntilConverged();

        chain.importStock(1, key, 40);
        assertThat(chain.getItem(key).getImported()).isEqualTo(40);
        chain.runUntilConverged();
        assertItem(key, 40, 40);

        assertThat(store.spend(key, 5)).isTrue();
        store.count(key, 33);
        assertThat(store.spend(key, 1)).isTrue();
        chain.runUntilConverged();
        assertItem(key, 32, 32);
    }

    @Test
    void aFindIsCancelledAsFarAsUnlocatedStockIncludesIt() {
        long key = chain.importItem(3);
        chain.runUntilConverged();

        assertThat(store.sellFound(key, 5)).isTrue();
        chain.runUntilConverged();

        assertItem(key, 0, -3);
        assertThat(chain.listRecounts()).extracting(RecountView::getFound).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void aCountRenewsTheFoundLimitAndSupersedesTheCancellation(int eventsPerReport) {
        long key = chain.importItem(30);
        chain.runUntilConverged();
        chain.cutStore(store);
        assertThat(store.sellFound(key, 12)).isTrue();
        store.count(key, 4);
        store.beginRecovery();
        chain.mergeReport(store.createReport(eventsPerReport));
        store.applyReply(chain.createReply(store));

        chain.healStore(store);

        assertItem(key, 18, 4);
        assertThat(store.sellFound(key, 12)).isTrue();
    }

    /** A debit without a change of the record stands for a sale of format version 1. */
    @ParameterizedTest
    @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
    void aReportThatSpansTheUpgradeFromVersion1KeepsItsEarlierSales(int formatVersion) {
        long key = chain.importItem(100);
        chain.runUntilConverged();
        store.overdraw(key, 7);
        store.formatVersion = formatVersion;
        assertThat(store.spend(key, 2)).isTrue();

        chain.runUntilConverged();

        assertItem(key, 91, -2);
        assertThat(chain.listAdjustments()).isEmpty();
    }

    @Test
    void anUpgradedStoreContinuesFromItsRecord() {
        long key = chain.addDeliveredItem(20);
        store.count(key, 15);
        store.formatVersion = FormatVersion.V4;
        assertThat(store.spend(key, 2)).isTrue();
        store.count(key, 10);

        chain.runUntilConverged();

        assertItem(key, 10, 10);
    }

    private void assertItem(long key, long expectedBalance, long expectedStock) {
        assertThat(chain.getItem(key).getBalance()).isEqualTo(expectedBalance);
        assertThat(chain.getSlices(key).getFirst().getStock())
                .isEqualTo(expectedStock)
                .isEqualTo(store.getStock(key));
    }
}
