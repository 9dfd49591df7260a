package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage at hubs that have lost part of their own state. The supplier cannot deduplicate. */
class SalvageAfterRestoreTest extends SalvageFixture {

    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void aVoidOfASaleOnAnEarlierBranchKeepsItsFeedIds() throws IOException {
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listHubNodes());
        List<StoppedLog> foundLogs = new ArrayList<>();
        forkStore(
                () -> {
                    sellItems(1, 1);
                    foundLogs.addAll(copyLogs());
                },
                () -> postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1))));
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
        List<String> feedIds = callHub("GET", "/v1/feed?sources=1", null).findValuesAsString("id");
        restoreBackups(listHubNodes(), hubBackups);

        salvage.restartStores(STORES, foundLogs);

        assertRecovered(0);
        assertThat(callHub("GET", "/v1/feed?sources=1", null).findValuesAsString("id"))
                .as("the sale, the void that found none, and the derived void")
                .hasSize(3)
                .isEqualTo(feedIds);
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
    void saleThatPrunedHistoryMayHaveHadFailsTheCommand() throws IOException {
        salvageSaleUnderPrunedIdentity(10);

        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("some operations of store-1-");
    }

    @Test
    void otherSaleUnderAnIdentityOfPrunedHistoryCountsOnce() throws IOException {
        List<StoppedLog> logs = salvageSaleUnderPrunedIdentity(1);
        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.requireVerifiedLogs();
        assertBalances(11);
    }

    @Test
    void auditNamesTheStockSumsOfACountThatTheArchiveHasLost() throws IOException {
        postOperation(1, "/v1/counts", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 70))));
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listHubNodes());
        salvage.rebuildStores(List.of(1), List.of());

        assertThat(runAudit("").get(0).required("differences"))
                .map(difference -> difference.get("field").asString() + " " + difference.get("ledger_value"))
                .containsExactly("gain 70");
        runAudit("?book_gaps=1");
        assertCleanAudit();
    }

    /** The pruned sale has the quantity 10. Returns the salvaged logs. */
    private List<StoppedLog> salvageSaleUnderPrunedIdentity(long quantity) throws IOException {
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, quantity));
        lastSequence = 0;
        sellItems(1, 10);
        pruneWholeHistory(1);

        salvage.restartStores(List.of(1), logs);
        return logs;
    }

    @Test
    void archiveThatIsOlderThanTheLedgerRegainsEveryPageOfAnEarlierGeneration() throws IOException {
        for (int i = 0; i < SALE_COUNT_ABOVE_ONE_PAGE; i++) {
            client.await(createSale(1));
        }
        salvageStore();
        deleteArchives(listHubNodes());

        salvageStore();

        assertRecovered(SALE_COUNT_ABOVE_ONE_PAGE);
    }

    @Test
    void saleThatARebuildMergedCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut filter = blockReports();
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        filter.heal();
        rebuildStore(logs);
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void salvagedSaleCountsOnceAfterTheArchiveLosesIt() throws IOException {
        List<StoppedLog> logs = salvageSaleAndDeleteArchives();

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void gapIsBookedAgainWhenTheHistoryRegainsASalvagedSale() throws IOException {
        client.await(createSale(100));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = salvageSaleAndDeleteArchives();
        salvageStore();
        runAudit("?book_gaps=1");

        salvage.restartStores(List.of(1), logs);
        runAudit("?book_gaps=1");

        assertRecovered(111);
    }

    @Test
    void saleOfARetiredStoreThatWasSalvagedCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        blockReports();
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), logs);
        deleteArchives(listHubNodes());

        salvage.rebuildStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void saleBeforeACorrectedGapCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        archiveFilter.heal();
        rebuildStore(logs);
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void saleOfAShorterLogCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        List<StoppedLog> shorterLogs = copyLogs();
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> completeLogs = copyLogs();
        rebuildStore(List.of());
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), shorterLogs);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(11);
        salvage.restartStores(List.of(1), completeLogs);

        assertRecovered(11);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierBranchEntersTheBalancesAfterTheArchiveLosesTheMergedOne(boolean isEarlierBranchLonger)
            throws IOException {
        sellItems(1, 100);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> earlierLogs = recordAbandonedBranch(() -> {
            sellItems(1, 1);
            for (int count = isEarlierBranchLonger ? 10 : 0; count > 0; count--) {
                client.await(createCharge(count));
            }
        });
        sellItems(1, 4);
        sellItems(1, 6);
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> mergedLogs = copyLogs();
        rebuildStore(List.of());
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), earlierLogs);
        applyDecisions(new Decisions(
                1,
                createIdentities(LongStream.rangeClosed(2, isEarlierBranchLonger ? 12 : 2)
                        .toArray()),
                List.of(),
                false));
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(111);
        salvage.restartStores(List.of(1), mergedLogs);

        assertRecovered(111);
    }

    @Test
    void retryOnAnOldCopyCountsOnceAfterTheArchiveLosesTheOriginal() throws IOException {
        Request sale = createSale(1);
        forkStore(() -> client.await(sale), () -> {
            sellItems(1, 10);
            client.await(sale);
        });
        salvageStore();
        deleteArchives(listHubNodes());

        salvageStore();

        assertRecovered(11);
    }

    @Test
    void saleBeforeTheClockWasSetBackIsNotTakenForALaterBranch() throws IOException {
        sellItems(1, 100);
        shiftWallClocks(STORE_NODES, -1);
        sellItems(1, 10);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        recordRefusal();
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut reportFilter = blockReports();
        restoreBackups(STORE_NODES, backups);
        archiveFilter.heal();
        sellItems(1, 1);
        simulator.runFor(4 * SETTLE_TIME_MS);
        reportFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();

        assertRecovered(111);
    }

    @Test
    void lostSaleAtThePositionOfAnArchivedRefusalIsBookedAsAGap() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut reportFilter = blockReports();
        restoreBackups(STORE_NODES, backups);
        archiveFilter.heal();
        recordRefusal();
        simulator.runFor(4 * SETTLE_TIME_MS);
        reportFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();
        runAudit("?book_gaps=1");

        assertBalances(1);
    }

    @Test
    void mergedBranchsLogCorrectsTheAssumptionThatAnEarlierBranchFillsItsGap() throws IOException {
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        List<StoppedLog> earlierLogs = recordAbandonedBranch(() -> sellItems(1, 1));
        sellItems(1, 4);
        sellItems(1, 6);
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> mergedLogs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        archiveFilter.heal();
        rebuildStore(earlierLogs);

        salvage.restartStores(List.of(1), mergedLogs);
        runAudit("?book_gaps=1");

        assertRecovered(11);
    }

    @Test
    void salvagedSaleThatARestoredShardMergedFromTheArchiveCountsOnceAfterTheArchiveLosesIt() throws IOException {
        List<NodeId> otherShardNodes = listHubNodes().stream()
                .filter(node -> node.group() != Keys.getHomeShard(1, SHARD_COUNT))
                .toList();
        Map<NodeId, SimulatedDisk> backups = createBackups(otherShardNodes);
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, 10));
        salvage.restartStores(List.of(1), logs);
        restoreBackups(otherShardNodes, backups);
        salvage.restartStores(STORES, List.of());
        deleteArchives(listHubNodes());
        assertThat(listFindings())
                .containsExactly("store 1 cannot upload its history, because the hubs have lost what precedes its log");

        salvage.restartStores(STORES, logs);

        assertRecovered(10);
    }

    @Test
    void archivedChargeThatTheMergedBranchHadOnlyQueuedRunsOnce() throws IOException {
        Request charge = createCharge(7);
        SimulatedNetwork.Cut reportFilter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 1) || channel != Channel.SESSION);
        forkStore(() -> client.await(charge), () -> {
            simulator.runFor(SETTLE_TIME_MS);
            sellItems(1, 1);
            client.await(charge);
            sellItems(1, 10);
            reportFilter.heal();
        });

        salvageStore();

        assertRecovered(11);
        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void saleOfAnotherBranchIsSalvagedAfterTheHistoryAroundItIsPruned() throws IOException {
        sellItems(1, 100);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, 1));
        sellItems(1, 10);
        pruneWholeHistory(2);

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listArchivedSequences()).containsExactly(2L);
        assertBalances(111);
    }

    private void pruneWholeHistory(long expectedOperationCount) {
        simulator.runFor(SETTLE_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isEqualTo(expectedOperationCount);
        simulator.runFor(COMPACTION_TIME_MS);
    }

    /** Returns logs with a reported sale of 1 unit, and a sale of 10 units that a rebuild has salvaged. */
    private List<StoppedLog> salvageSaleAndDeleteArchives() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        client.await(createSale(10));
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        rebuildStore(logs);
        assertThat(progressLines).anyMatch(line -> line.startsWith("Store 1: 1 operations salvaged"));
        deleteArchives(listHubNodes());
        return logs;
    }
}
