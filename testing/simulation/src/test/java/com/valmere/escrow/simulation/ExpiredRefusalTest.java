package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.store.StoreSettings;
import com.valmere.escrow.store.log.LogSettings;
import org.junit.jupiter.api.Test;

/** A node returns with a truncated request after the store's refusal of it has expired. */
class ExpiredRefusalTest extends SalvageFixture {
    private static final long RETENTION_MS = 28_000;
    private static final long STOCK = 9_000;

    @Override
    StoreSettings getStoreSettings() {
        return new StoreSettings(
                new LogSettings(LogSettings.DEFAULT.segmentEntryCount(), RETENTION_MS),
                StoreSettings.DEFAULT.reports());
    }

    @Test
    void saleWhoseRefusalHasExpiredIsNotBooked() {
        SimulatedHost leader = findStoreLeader();
        Request sale = appendSaleWithoutCommit(leader, 50);
        sellItems(1, STOCK);
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        // Only a command advances the retention clock.
        for (int round = 0; round < 5; round++) {
            simulator.runFor(2 * RETENTION_MS);
            assertThat(client.awaitAnswer(createSale(1)).status()).isEqualTo(409);
        }
        cluster.startNode(leader.getId());
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertBalances(STOCK);
    }
}
