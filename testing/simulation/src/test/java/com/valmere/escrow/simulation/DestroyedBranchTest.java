package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The shards have merged a branch whose log is destroyed, and another branch has operations at its positions. */
class DestroyedBranchTest extends SalvageFixture {
    @Test
    void saleOfARolledBackBranchReachesTheBalances() throws IOException {
        rebuildStore(forkAfterUpload(() -> sellItems(1, 10), this::recordRefusals));

        assertRecovered(11);
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    @Test
    void saleOfTheDestroyedBranchStaysBesideAnotherBranchsSaleOfTheSameItems() throws IOException {
        String code = issueCard(1, 500);
        List<StoppedLog> logs = forkAfterUpload(() -> sellItems(1, 10), () -> {
            sellItems(1, 10);
            assertThat(payByCard(1, code, 200)).isEqualTo(201);
        });
        STORE_NODES.forEach(this::destroyNode);

        salvage.rebuildStores(List.of(1), logs);

        assertThat(payByCard(2, code, 301)).isEqualTo(409);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(21);
        assertThat(callHub("GET", "/internal/stores/1/salvage", null)
                        .required("gap_sums")
                        .findValuesAsString("balance_change"))
                .containsExactlyInAnyOrder("-10", "-10", "-10", "-200");
        // No gap is booked.
        assertCleanAudit();
    }

    @Test
    void salesOfALaterBranchReachTheBalancesAlthoughTheMergedLogIsDestroyed() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        recordRefusals();
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut reportFilter = blockReports();
        restoreBackups(STORE_NODES, backups);
        for (int index = 0; index < 5; index++) {
            sellItems(1, 2);
        }
        archiveFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        reportFilter.heal();

        rebuildStore(logs);

        assertRecovered(11);
    }

    @Test
    void saleRepeatedOnTheDestroyedBranchCountsOnceWhenThatLogIsFound() throws IOException {
        List<StoppedLog> earlierLogs = forkAfterUpload(() -> sellItems(1, 10), () -> {
            lastSequence--;
            recordRefusals();
            sellItems(1, 10);
        });
        List<StoppedLog> logs = copyLogs();
        rebuildStore(earlierLogs);
        salvageStore();

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    @Test
    void saleRepeatedOnTheDestroyedBranchCountsOnce() throws IOException {
        List<StoppedLog> logs = forkAfterUpload(() -> sellItems(1, 10), () -> {
            lastSequence--;
            recordRefusals();
            sellItems(1, 10);
        });

        rebuildStore(logs);

        assertBalances(11);
    }

    @Test
    void saleBeforeAnElectionInACutIsNotUncertain() {
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 10);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        STORE_NODES.forEach(cluster::startNode);
        cut.heal();

        retireAndDeclareLost();

        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    private void retireAndDeclareLost() {
        callHub("POST", "/v1/stores/1/retire", Map.of());
        simulator.runFor(4 * SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/stores/1", null).required("is_retired").asBoolean())
                .isTrue();
        STORE_NODES.forEach(this::destroyNode);
        salvage.rebuildStores(List.of(1), List.of());
    }

    @Test
    void saleOnTheDiskOfARolledBackBranchIsNotTakenForPartOfTheGap() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, 10));
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        recordRefusals();
        simulator.runFor(SETTLE_TIME_MS);
        archiveFilter.heal();

        rebuildStore(logs);

        assertRecovered(11);
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    @Test
    void mergedSaleInAGapCountsOnceFromAnOldCopyWhoseClockWasSetBack() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        recordRefusals();
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        shiftWallClocks(STORE_NODES, -1);
        restoreBackups(STORE_NODES, backups);
        for (int index = 0; index < 5; index++) {
            sellItems(1, 20);
        }
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        archiveFilter.heal();

        rebuildStore(logs);

        assertRecovered(111);
    }

    @Test
    void saleRecordedWithALateClockBeforeARollbackCountsOnce() throws IOException {
        rebuildAfterLateSale(() -> {});

        assertRecovered(111);
    }

    @Test
    void saleRecordedWithALateClockInACutCountsOnce() throws IOException {
        rebuildAfterLateSale(() -> simulator.schedule(SETTLE_TIME_MS, cutStore()::heal));

        assertRecovered(111);
    }

    /** Both branches have a sale whose time precedes the store's first term. {@code fault} runs before that sale. */
    private void rebuildAfterLateSale(Runnable fault) throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        fault.run();
        shiftWallClocks(STORE_NODES, -1);
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        shiftWallClocks(STORE_NODES, 1);
        recordRefusals();
        simulator.runFor(2 * SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        restoreBackups(STORE_NODES, backups);
        sellItems(1, 100);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        archiveFilter.heal();
        rebuildStore(logs);
    }

    @Test
    void gapWithoutAnotherBranchHasNoUncertainOperations() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        archiveFilter.heal();

        rebuildStore(List.of());

        assertBalances(11);
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    @Test
    @WithoutRepository
    void intactLogWithSkippedPagesHasNoUncertainOperations() throws IOException {
        for (int index = 0; index < SALE_COUNT_ABOVE_ONE_PAGE; index++) {
            sellItems(1, 1);
        }
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 1);
        restoreBackups(STORE_NODES, createBackups(STORE_NODES));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listHubNodes());
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), hubBackups);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());

        assertRecovered(SALE_COUNT_ABOVE_ONE_PAGE + 2);
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    /** After a sale of 1 unit, only the returned logs get {@code earlierBranch}, and then only the shards get {@code reportedBranch}. */
    private List<StoppedLog> forkAfterUpload(Runnable earlierBranch, Runnable reportedBranch) throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(earlierBranch);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        reportedBranch.run();
        simulator.runFor(SETTLE_TIME_MS);
        archiveFilter.heal();
        return logs;
    }

    /** Uses two positions of the log, under sequences above the next one. */
    private void recordRefusals() {
        int initialSequence = lastSequence;
        for (int index = 1; index <= 2; index++) {
            lastSequence = initialSequence + index;
            recordRefusal();
        }
        lastSequence = initialSequence;
    }
}
