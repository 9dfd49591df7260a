package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The hubs' backup has a sale in its balances that no archive and no store disk has. */
class RestoredGapTest extends SalvageFixture {
    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void gapIsBookedByTheSalvage() throws IOException {
        salvageWithGap();

        assertCleanAudit();
    }

    @Test
    void gapIsBookedAgainAfterARestore() throws IOException {
        restoreBackups(listHubNodes(), salvageWithGap());
        resyncAndBookGaps();

        assertCleanAudit();
    }

    private Map<NodeId, SimulatedDisk> salvageWithGap() throws IOException {
        sellItems(1, 1);
        simulator.runFor(COMPACTION_TIME_MS);
        Map<NodeId, SimulatedDisk> storeBackups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        sellItems(1, 3);
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listHubNodes());
        restoreBackups(STORE_NODES, storeBackups);
        uploadFilter.heal();
        resyncAndBookGaps();
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        return hubBackups;
    }

    private void resyncAndBookGaps() {
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);
        runAudit("?book_gaps=1");
    }
}
