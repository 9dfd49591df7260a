package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A running store's own log has operations in a sealed gap. The restart that ends its salvage must not decide them. */
class SealedGapDecisionTest extends SalvageFixture {
    @Test
    @WithoutRepository
    void aRepeatedSalvageLeavesTheOperationsListed() throws IOException {
        salvageOldCopyWithoutArchives();

        salvageStore();

        assertThat(listUnconfirmedSequences()).containsExactlyInAnyOrder(1L, 5L);
        assertThat(listArchivedSequences()).containsExactly(6L);
    }

    @Test
    @WithoutRepository
    void onlyTheConfirmedOperationIsAddedToTheHistoryAndTheBalances() throws IOException {
        salvageOldCopyWithoutArchives();

        applyDecisions(new Decisions(1, createIdentities(5), createIdentities(1), false));
        salvageStore();

        assertThat(listUnconfirmedSequences()).isEmpty();
        assertThat(listArchivedSequences()).containsExactlyInAnyOrder(5L, 6L);
        assertThat(List.of("apple", "bread", "cheese"))
                .map(sku -> callHub("GET", "/v1/items/" + sku, null).get("sold").asLong())
                .containsOnly(133L);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDiskFromTheMiddleOfALongCutFillsItsPartOfTheGap() throws IOException {
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        List<StoppedLog> logs = copyLogs();
        for (int sale = 0; sale < ReportHashes.MAX_REPORT_HASH_COUNT; sale++) {
            sellItems(1, 1);
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();

        rebuildStore(logs);

        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    /** The shards merge sales 1 to 4, of 31 units. The old copy has sale 1, and then sale 5, of 100 units. Sale 6, of 2 units, follows the salvage. */
    private void salvageOldCopyWithoutArchives() throws IOException {
        sellItems(1, 1);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        for (int i = 0; i < 3; i++) {
            sellItems(1, 10);
        }
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        restoreBackups(STORE_NODES, backups);
        sellItems(1, 100);
        deleteArchives(listHubNodes());
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();
        assertThat(listUnconfirmedSequences()).containsExactlyInAnyOrder(1L, 5L);
        sellItems(1, 2);
        simulator.runFor(SETTLE_TIME_MS);
    }
}
