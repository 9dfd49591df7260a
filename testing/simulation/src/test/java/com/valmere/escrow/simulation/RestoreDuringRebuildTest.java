package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The hubs are restored after {@code store rebuild}, and before the new nodes of store 1 start. */
class RestoreDuringRebuildTest extends ResetFixture {
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 20000", "2, 20000"})
    void rebuiltStoreStartsAfterARestoreFromTheRepository(int restoreCount, long startDelayMs) throws IOException {
        Request sale = rebuildWithUnreportedSale();

        for (int index = 0; index < restoreCount; index++) {
            HostSteps.destroyAndRestoreHubs(simulator, cluster);
            simulator.runFor(startDelayMs);
        }
        cluster.startNewNodes(STORE_NODES);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertStoreRecovered(sale);
    }

    @Test
    @WithoutRepository
    void rebuiltStoreStartsAfterARestoreFromACopy() throws IOException {
        Request sale = rebuildWithUnreportedSale();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());

        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        cluster.startNewNodes(STORE_NODES);
        simulator.runFor(2 * SETTLE_TIME_MS);
        finishRestore();

        assertStoreRecovered(sale);
    }

    /** Returns the sale of 10 units that only the store's disks had. */
    private Request rebuildWithUnreportedSale() {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        Request sale = createSale(10);
        client.await(sale);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        salvage.rebuildStores(List.of(1), logs);
        return sale;
    }

    private void assertStoreRecovered(Request salvagedSale) {
        assertAllConnected();
        assertThat(client.awaitAnswer(salvagedSale).status()).isEqualTo(410);
        sellItems(1, 5);
        assertRecovered(16);
        assertExactlySellable(9_000 - 16);
    }
}
