package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.protocol.wire.Report;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A flapping link delivers an epoch's first report after a block, a sale and an unblock that followed its creation. */
class BlockedSalesTest {
    private final ModelChain chain = new ModelChain(1);
    private final ModelStore store = chain.getStore(1);

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aDelayedFirstReportHidesNoSaleAndTheBlockDoesNotApplyToTheNextCut(
            boolean isSessionExpired, boolean expiresLeaseAgain) {
        long key = chain.addDeliveredItem(100);
        store.expireLease();
        if (isSessionExpired) {
            chain.expireSession(store);
        }
        store.beginRecovery();
        Report delayedReport = store.createReport(Integer.MAX_VALUE);
        chain.dropTraffic(store);
        chain.setBlocked(key, true);
        if (expiresLeaseAgain) {
            store.expireLease();
        }
        assertThat(store.spend(key, 3)).isTrue();
        chain.setBlocked(key, false);

        chain.mergeReport(delayedReport);
        chain.healStore(store);
        assertThat(listBlockedQuantities()).containsExactly(3L);

        chain.cutStore(store);
        assertThat(store.spend(key, 5)).isTrue();
        chain.healStore(store);
        assertThat(listBlockedQuantities()).containsExactly(3L);
    }

    private List<Long> listBlockedQuantities() {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListDiscrepancies(ModelChain.FIRST_PAGE)
                .build();
        return chain.ledger.query(query).getDiscrepanciesList().stream()
                .map(discrepancy -> discrepancy.getBlockedItemSales().getQuantity())
                .toList();
    }
}
