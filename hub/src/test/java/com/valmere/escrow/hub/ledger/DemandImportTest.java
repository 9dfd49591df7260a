package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.catalog.DemandTokens;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.ImportDemand;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.SliceView;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An import of demand that arrives late must not overwrite a later one. */
class DemandImportTest {
    private static final int STORE_COUNT = 50;

    private final ModelChain chain = new ModelChain(STORE_COUNT);

    @Test
    void aLateImportSetsOnlyTheRowsThatNoLaterImportHasSet() throws IOException {
        chain.importItem(1_000_000);
        importDemand(2, addRow(ImportDemand.newBuilder(), 1, 0, 1));
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        importDemand(1, addRow(addRow(ImportDemand.newBuilder(), 1, 0, 50_000), 2, 0, 50_000));

        List<SliceView> slices = restored.query(
                        LedgerQuery.newBuilder().setGetItemSlices("item-0").build())
                .getSlicesList();
        long initialShare = slices.getLast().getHeld();
        assertThat(slices.get(0).getHeld()).isEqualTo(initialShare);
        assertThat(slices.get(1).getHeld()).isGreaterThan(initialShare);
    }

    @Test
    void anImportThatIsOlderThanAForgottenRowIsRefused() {
        ImportDemand.Builder rows = ImportDemand.newBuilder();
        while (rows.getStoresCount() <= DemandTokens.MAX_ROW_COUNT) {
            long key = chain.importItem(0);
            chain.stores.forEach(store -> addRow(rows, store.number, key, 1));
        }
        importDemand(2, rows);

        assertThat(importDemand(1, addRow(ImportDemand.newBuilder(), 1, 0, 9))).isEqualTo(Status.STATUS_TOKEN_EXPIRED);
        assertThat(importDemand(3, addRow(ImportDemand.newBuilder(), 1, 0, 9))).isEqualTo(Status.STATUS_OK);
    }

    private static ImportDemand.Builder addRow(ImportDemand.Builder rows, int store, long key, double unitsPerDay) {
        return rows.addStores(store).addSkus("item-" + key).addUnitsPerDay(unitsPerDay);
    }

    private Status importDemand(long fencingToken, ImportDemand.Builder rows) {
        return chain.apply(LedgerCommand.newBuilder().setImportDemand(rows).setFencingToken(fencingToken))
                .getStatus();
    }
}
