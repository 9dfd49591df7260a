package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The salvage of a forked node, a lone survivor, a found disk, and stores that are ahead of restored hubs. */
class SurvivingDiskSalvageTest extends SalvageFixture {
    @Test
    void aDuplicateRebuildRequestKeepsTheRestartPoint() {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        JsonNode expected = callHub("POST", "/internal/stores/1/rebuild", Map.of());

        assertThat(callHub("POST", "/internal/stores/1/rebuild", Map.of())).isEqualTo(expected);
    }

    @Test
    void theBranchThatAForkedNodePreservesIsMergedAndThenDeleted() {
        forkFirstNode();

        salvageStore();

        assertRecovered(152);
        assertThat(countUnmergedOperations(STORE_NODES.getFirst())).isZero();
        expireSalvagedLogs();
        assertThat(listPreservedFiles(STORE_NODES.getFirst())).isEmpty();
    }

    @Test
    @WithoutRepository
    void restoredHubsSalvageAPreservedBranchAgain() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        forkFirstNode();
        salvageStore();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());

        assertRecovered(152);
        salvage.requireVerifiedLogs();
    }

    @Test
    @WithoutRepository
    void hubsThatLostTheirArchivesSalvageAPreservedBranchAgain() throws IOException {
        forkFirstNode();
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
        deleteArchives(listHubNodes());

        salvage.restartStores(STORES, List.of());

        assertRecovered(152);
        salvage.requireVerifiedLogs();
    }

    @Test
    @WithoutRepository
    void resyncFailsWithoutTheDiskOfAnEarlierSalvage() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, 1));
        salvage.restartStores(List.of(1), logs);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());

        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("have positions");
        Salvage laterSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, _ -> {});
        laterSalvage.restartStores(List.of(1), logs);
        laterSalvage.requireVerifiedLogs();
        assertRecovered(1);
    }

    /** The first node preserves 150 sales, and its group has 2. */
    private void forkFirstNode() {
        SimulatedNetwork.Cut cut = cutStore();
        SimulatedHost intact = simulator.getHost(STORE_NODES.get(0));
        SimulatedHost reverted = simulator.getHost(STORE_NODES.get(1));
        sellItems(1, 1);
        simulator.runFor(1_000);
        SimulatedDisk volumeSnapshot = reverted.getDisk().copyBlockDevice();
        simulator.getHost(STORE_NODES.get(2)).crash();
        IntStream.range(0, 150).forEach(_ -> sellItems(1, 1));
        intact.crash();
        reverted.crash();
        reverted.replaceDisk(volumeSnapshot);
        simulator.runFor(1_000);
        STORE_NODES.subList(1, 3).forEach(cluster::startNode);
        sellItems(1, 1);
        cluster.startNode(intact.getId());
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).singleElement().asString().contains("store-1-1 preserves");
        assertThat(countUnmergedOperations(intact.getId())).isEqualTo(150);
    }

    @Test
    void aStoreContinuesFromItsOnlyDisk() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        destroyNode(STORE_NODES.get(2));
        sellItems(1, 20);

        recoverFromSurvivor(STORE_NODES.getFirst());
        cut.heal();

        sellItems(1, 1);
        assertRecovered(21);
    }

    @Test
    @WithoutRepository
    void aShardContinuesFromItsOnlyDiskAlthoughThatOneLags() throws IOException {
        NodeId survivor = NodeId.ofHub(3, Skus.getShard("apple", SHARD_COUNT));
        simulator.getHost(survivor).crash();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 5_000);
        simulator.runFor(UPLOAD_TIME_MS);

        recoverFromSurvivor(survivor);

        sellItems(1, 4_000);
        assertRecovered(9_000);
    }

    @Test
    void aDiskThatIsFoundAfterARebuildFillsTheBookedGap() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut filter = blockUploads();
        sellItems(1, 10);
        client.await(createCharge(7));
        postOperation(1, "/v1/gift-cards", Map.of("amount", 500));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 100);
        client.await(createCharge(8));
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        filter.heal();
        cut.heal();
        rebuildStore(List.of());

        salvage.restartStores(List.of(1), logs);
        runAudit("?book_gaps=1");

        assertRecovered(111);
        assertThat(supplierRequestCount).isEqualTo(2);
    }

    /** The shelf holds 100, loses 10 on the lost disk, and loses 1 after the rebuild. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCountAppliesAtItsTimeAndNotAtItsNewPosition(boolean isCountSalvaged) throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        postTea("/v1/deliveries", 100);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postTea("/v1/sales", 10);
        if (isCountSalvaged) {
            postTea("/v1/counts", 90);
        }
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());
        if (!isCountSalvaged) {
            postTea("/v1/counts", 90);
        }
        postTea("/v1/sales", 1);

        salvage.restartStores(List.of(1), logs);

        assertRecovered(0);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(89);
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/items/tea"))
                        .get("stock")
                        .asLong())
                .isEqualTo(89);
    }

    /** Of 1,000 units, the store has 100 and 900 are unlocated. The expectations are those without a lost disk. */
    @ParameterizedTest
    @CsvSource({
        "/v1/sales, 70, 970, 900",
        "/v1/sales, 60, 960, 900",
        "/v1/sales, 90, 970, 880",
        "/v1/sales, 120, 970, 850",
        "/v1/deliveries, 130, 1030, 900",
        "/v1/deliveries, 110, 1010, 900",
        "/v1/deliveries, 150, 1030, 880"
    })
    void aSalvageRevisesTheCountThatReflectedItsOperation(
            String lostPath, long countedStock, long expectedOnHand, long expectedUnlocated) throws IOException {
        callHub(
                "POST",
                "/v1/imports/products",
                Map.of("rows", List.of(Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 1_000))));
        simulator.runFor(UPLOAD_TIME_MS);
        postTea("/v1/counts", 100);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postTea(lostPath, 30);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        // A sooner count would be a correction of the first one.
        shiftWallClocks(cluster.getNodeIds(), 1);
        rebuildStore(List.of());
        postTea("/v1/counts", countedStock);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);

        assertRecovered(0);
        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(List.of(item.get("on_hand").asLong(), item.get("unlocated").asLong()))
                .containsExactly(expectedOnHand, expectedUnlocated);
    }

    /** The lost ledger cancelled the backup's pending grants, and used their numbers again. */
    @Test
    @WithoutRepository
    void restoredHubsResetAStoreThatAppliedOtherDirectivesUnderTheirNumbers() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        for (int i = 0; i < 10; i++) {
            client.await(new Request(
                    HUB_NODES,
                    "POST",
                    "/v1/items/apple/adjustments",
                    Map.of("Idempotency-Key", "grant-" + i),
                    Map.of("quantity", 30, "reason", "test", "allocation", "even")));
        }
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        callHub("PUT", "/v1/items/apple", Map.of("blocked", true));
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        assertRecovered(0);
    }

    @Test
    void aFenceKeepsAGiftCardFromOtherStoresUntilTheMerge() {
        Map<String, ?> payment = Map.of("code", issueGiftCard(1, 100), "amount", 70);
        blockReports();
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "gift_card", payment));

        callHub("POST", "/internal/stores/1/fence", null);

        assertThat(client.awaitAnswer(
                                createWrite(2, "/v1/sales", Map.of("lines", createLines(1), "gift_card", payment)))
                        .status())
                .isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "{\"page\": \"?\"}", "{\"page\": \"AAAA\"}", "{\"page\": \"\"}"})
    void aMalformedPageIsRefused(String body) {
        assertThat(simulator
                        .await(simulator.getHost(HUB_NODES.getFirst()).sendPost("/internal/stores/1/salvage", body))
                        .status())
                .isEqualTo(400);
    }

    @Test
    void aPageIsRefusedForAnotherStoreAndOutsideASalvage() {
        sellItems(1, 1);
        Map<String, ?> body = Map.of(
                "page",
                client.await(Request.ofGet(STORE_NODES, "/internal/logs/current"))
                        .get("page"));

        assertThat(List.of(2, 1))
                .map(store -> client.awaitAnswer(
                                Request.ofWrite(HUB_NODES, "POST", "/internal/stores/" + store + "/salvage", body))
                        .status())
                .containsExactly(400, 409);
    }

    @Test
    void aDamagedEntryIsSalvagedFromItsEvent() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 1);
        postOperation(1, "/v1/sales", Map.of("lines", createLines(10), "reference", "damaged"));
        sellItems(1, 100);
        simulator.runFor(1_000);
        SimulatedDisk disk = simulator.getHost(STORE_NODES.getFirst()).getDisk().copy();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        damageText(disk, RaftLog.DIRECTORY, "damaged");

        rebuildStore(List.of(readLog("damaged", disk)));

        assertRecovered(111);
    }

    @Test
    void theHubsBookThePendingLinesOfARetiredStoreAndItsFeedEnds() {
        cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        postTea("/v1/deliveries", 8);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));

        salvage.rebuildStores(List.of(1), logs);
        salvage.rebuildStores(List.of(1), logs);

        assertRecovered(0);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(8);
        assertThat(callHub("GET", "/v1/feed", null).get("lagging_stores").toString())
                .isEqualTo("[]");
    }

    @Test
    void theDiskOfARetiredStoreIsSalvagedInSeveralPages() {
        cutStore();
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(2_100)));
        IntStream.range(0, 2_100).forEach(_ -> sellItems(1, 1));
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), List.of());

        salvage.rebuildStores(List.of(1), logs);

        assertRecovered(2_100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @WithoutRepository
    void hubsWhoseBackupPrecedesARestartRegainEverySale(boolean isRebuilt) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        sellItems(1, 1);
        List<StoppedLog> discardedLogs = isRebuilt ? copyLogs() : List.of();
        if (isRebuilt) {
            rebuildStore(discardedLogs);
        } else {
            salvageStore();
        }
        sellItems(1, 10);
        client.await(createCharge(7));
        simulator.runFor(UPLOAD_TIME_MS);
        List<String> expectedKeys = listChargeKeys();
        List<String> deliveredIds = listFeedIds();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 100);
        assertThat(listFindings()).anyMatch(finding -> finding.startsWith("store 1 is ahead of the hubs"));

        salvage.restartStores(STORES, discardedLogs);

        assertRecovered(111);
        assertThat(listChargeKeys()).hasSize(1).isEqualTo(expectedKeys);
        assertThat(listFeedIds()).hasSize(4).doesNotHaveDuplicates().containsAll(deliveredIds);
    }

    @Test
    void aSaleFromBeforeARestartIsReplayedAndVoided() {
        Request sale = createSale(5);
        JsonNode receipt = client.await(sale);

        salvageStore();

        assertThat(client.await(sale)).isEqualTo(receipt);
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
        assertRecovered(0);
    }

    @Test
    void aCutOffStoreIsNotFenced() {
        cutStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertThatThrownBy(this::salvageStore).hasMessageContaining("store 1 did not reach a hub");

        assertThat(listFindings()).isEmpty();
    }

    @Test
    void aStoreInAnElectionHasAQuorumAndAStoppedOneHasNone() {
        ApiClient.getStoreNodes(2).forEach(node -> simulator.getHost(node).crash());
        STORE_NODES.stream()
                .filter(node -> client.await(Request.ofGet(List.of(node), "/v1/status"))
                        .get("is_leader")
                        .asBoolean())
                .findFirst()
                .map(simulator::getHost)
                .orElseThrow()
                .losePower();

        assertThat(salvage.diagnoseStores(STORES)).map(Diagnosis::hasQuorum).containsExactly(true, false, true);
    }

    private void postTea(String path, long quantity) {
        postOperation(1, path, Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity))));
    }

    private void recoverFromSurvivor(NodeId survivor) throws IOException {
        survivor.getGroupMembers().stream()
                .filter(node -> !node.equals(survivor))
                .forEach(this::destroyNode);
        SimulatedHost host = simulator.getHost(survivor);
        simulator.runFor(SETTLE_TIME_MS);
        if (survivor.role() == NodeId.Role.STORE) {
            assertThat(listFindings()).singleElement().asString().contains("has no quorum");
        }
        host.crash();
        HostSteps.promoteDisk(simulator, survivor);
        survivor.getGroupMembers().forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private int countUnmergedOperations(NodeId node) {
        int count = 0;
        for (JsonNode next = Json.MAPPER.readTree("0"); !next.isNull(); ) {
            JsonNode page = client.await(Request.ofGet(List.of(node), "/v1/unmerged-operations?after=" + next));
            count += page.get("operations").size();
            next = page.get("next");
        }
        return count;
    }

    private List<String> listFeedIds() {
        return callHub("GET", "/v1/feed?sources=1", null).findValuesAsString("id");
    }

    private List<String> listChargeKeys() {
        return callHub("GET", "/v1/external-actions", null).findValuesAsString("idempotency_key");
    }
}
