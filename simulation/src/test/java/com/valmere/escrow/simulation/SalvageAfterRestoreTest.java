package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cluster.restore.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A salvage at hubs that have lost part of their own state. The supplier cannot deduplicate. */
class SalvageAfterRestoreTest extends SalvageFixture {
    private static final int SALE_COUNT_ABOVE_ONE_PAGE = 2_100;

    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Test
    void chargeOnADiskThatIsFoundAfterTheResyncIsNotSentAgain() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        client.await(createCharge(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());

        salvage.restartStores(List.of(1), logs);

        assertRecovered(0);
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("in_doubt");
        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void archiveThatIsOlderThanTheLedgerRegainsEveryPageOfAnEarlierGeneration() throws IOException {
        for (int i = 0; i < SALE_COUNT_ABOVE_ONE_PAGE; i++) {
            client.await(createSale(1));
        }
        salvageStore();
        for (NodeId node : listHubNodes()) {
            simulator.getHost(node).crash();
            SimulatedDisk disk = simulator.getHost(node).getDisk();
            for (String path : disk.listAllPaths()) {
                if (path.startsWith("archive/")) {
                    disk.delete(path);
                }
            }
        }
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();

        assertRecovered(SALE_COUNT_ABOVE_ONE_PAGE);
    }
}
