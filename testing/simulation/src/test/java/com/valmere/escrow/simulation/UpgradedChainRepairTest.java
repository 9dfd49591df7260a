package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The stores start at format version 3, and are upgraded before a repair. */
class UpgradedChainRepairTest extends SalvageFixture {
    private static final Map<String, ?> SIGNUP = Map.of("account", "99");

    private boolean isUpgraded;

    @Override
    Replica.Factory createReplicaFactory(NodeContext context) {
        Replica.Factory factory = super.createReplicaFactory(context);
        return isUpgraded ? factory : EarlierStores.limitFactory(factory, context, FormatVersion.V3);
    }

    /** Hubs of release 0.3.0 did not record which stores had used an allowance, so they sent such a store no block. */
    @Test
    void refundOfARedemptionFromBeforeTheUpgradeJoinsNoSlice() {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 400));
        Map<String, ?> original = Map.of("till", "t", "sequence", lastSequence);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        upgradeChain();
        callHub("PUT", "/v1/settings", Map.of("roaming_allowance_cap", 0));
        simulator.runFor(SETTLE_TIME_MS);
        cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);

        postOperation(2, "/v1/voids", Map.of("original", original));

        Request account = Request.ofGet(ApiClient.getStoreNodes(2), "/v1/accounts/" + ACCOUNT);
        assertThat(client.await(account).required("slice").asLong()).isZero();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(client.await(account).required("balance").asLong()).isEqualTo(1_000);
        assertCleanAudit();
    }

    @Test
    void undecidedSignupOfAnAccountFromBeforeTheUpgradeIsListed() throws IOException {
        postOperation(2, "/v1/accounts", SIGNUP);
        upgradeChain();
        SimulatedNetwork.Cut cut = cutStore();
        client.send(createWrite(1, "/v1/accounts", SIGNUP), _ -> {});

        rebuildFromPendingSignup(cut);

        assertThat(listDiscrepancyKinds()).containsOnlyOnce("duplicate_signup");
    }

    @Test
    void signupThatAShardAcceptedBeforeTheUpgradeIsNoDuplicateOfItself() throws IOException {
        SimulatedNetwork.Cut replyFilter = simulator
                .getNetwork()
                .addFilter((sender, recipient, _, _) -> STORE_NODES.contains(sender) || !isStore(recipient, 1));
        client.send(createWrite(1, "/v1/accounts", SIGNUP), _ -> {});
        simulator.runFor(1_000);
        upgradeChain();

        rebuildFromPendingSignup(replyFilter);

        assertThat(listDiscrepancyKinds()).doesNotContain("duplicate_signup");
    }

    /** The count of 70 already reflects the salvaged sale of 30. */
    @Test
    void salvagedSaleThatACountBeforeTheUpgradeReflectedIsDeductedOnce() throws IOException {
        assertThat(salvageCountedOperation("/v1/sales", 30, 70)).containsExactly(30L, 8_970L, 8_900L);
    }

    @Test
    void salvagedDeliveryThatACountBeforeTheUpgradeLocatedIsUncertainUntilARecount() throws IOException {
        salvageCountedOperation("/v1/deliveries", 50, 150);
        assertThat(listUncertainSkus()).containsExactly("apple");

        postApples("/v1/counts", 150);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listUncertainSkus()).isEmpty();
    }

    /** The count of 150 took its gain from unlocated stock, which leaves no adjustment in the feed. */
    @Test
    void salvagedDeliveryThatACountBeforeTheUpgradeLocatedIsAdded() throws IOException {
        assertThat(salvageCountedOperation("/v1/deliveries", 50, 150)).containsExactly(0L, 9_050L, 8_900L);
    }

    /** Returns the item's {@code sold}, {@code on_hand} and {@code unlocated}. Its record is 100 before the operation. */
    private List<Long> salvageCountedOperation(String path, long quantity, long countedStock) throws IOException {
        postApples("/v1/counts", 100);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(() -> postApples(path, quantity));
        // A count within an hour would be a correction of the previous one.
        shiftWallClocks(cluster.getNodeIds(), 1);
        simulator.runFor(SETTLE_TIME_MS);
        postApples("/v1/counts", countedStock);
        simulator.runFor(SETTLE_TIME_MS);
        upgradeChain();

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        JsonNode item = callHub("GET", "/v1/items/apple", null);
        return Stream.of("sold", "on_hand", "unlocated")
                .map(field -> item.required(field).asLong())
                .toList();
    }

    @Test
    void storeOfAnEarlierVersionIsRefusedAndStillSells() {
        sellItems(1, 1);

        assertThatThrownBy(this::salvageStore).hasMessageContaining("have not reached format version 4");

        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
    }

    @Test
    void mergedLogFillsASealedGap() throws IOException {
        List<StoppedLog> logs = new ArrayList<>();
        loseUnarchivedSale(() -> logs.addAll(copyLogs()));
        assertBalances(11);

        salvage.restartStores(List.of(1), logs);
        runAudit("?book_gaps=1");

        assertRecovered(11);
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    @Test
    void saleOfAnotherBranchInASealedGapIsBookedOnlyOnceConfirmed() throws IOException {
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, 100));
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        sellItems(1, 10);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        isUpgraded = true;

        rebuildStore(logs);

        assertBalances(10);
        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("not booked");
        confirmOperations(1);
        assertBalances(110);
    }

    @Test
    void prunedLineOutlastsARebuild() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 40))));
        cut.heal();
        pruneLikeVersion2();
        upgradeChain();

        rebuildStore(List.of());
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(40);
    }

    @Test
    void missedRowThatEqualsItsRecordBeforeTheUpgradeHasItsOriginalEffect() throws IOException {
        postApples("/v1/deliveries", 100);
        importMissedRow();

        HostSteps.destroyAndRestoreHubs(simulator, cluster);

        assertUnlocatedAfterRestart(() -> {});
    }

    @Test
    @WithoutRepository
    void missedRowThatIsRepeatedAfterARestoreFromACopyHasItsOriginalEffect() throws IOException {
        postApples("/v1/deliveries", 100);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        importMissedRow();

        restoreBackups(listHubNodes(), backups);

        assertUnlocatedAfterRestart(this::importRowOf100);
    }

    /** The row raises the record of store 1 from 70 to 100, which takes 30 unlocated units. */
    private void importMissedRow() {
        upgradeChain();
        postApples("/v1/sales", 30);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        importRowOf100();
    }

    private void importRowOf100() {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 100))));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void assertUnlocatedAfterRestart(Runnable repeatedWrites) {
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);
        repeatedWrites.run();
        JsonNode item = callHub("GET", "/v1/items/apple", null);
        assertThat(Stream.of("on_hand", "unlocated")
                        .map(field -> item.required(field).asLong()))
                .containsExactly(9_070L, 8_970L);
        assertCleanAudit();
    }

    @Test
    @WithoutRepository
    void chargeRetriedAfterARollbackAcrossTheUpgradeKeepsItsKeyAndFeedId() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        Request charge = createCharge(10);
        client.await(charge);
        List<String> expectedIds = listChargeKeysAndFeedIds();

        restoreBackups(cluster.getNodeIds(), backups);
        upgradeChain();
        client.await(charge);

        assertThat(listChargeKeysAndFeedIds()).hasSize(2).isEqualTo(expectedIds);
    }

    @Test
    void chargeFromBeforeTheUpgradeRunsOnceIfItIsRetriedAfterARollbackAndARestore() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        Request charge = createCharge(10);
        client.await(charge);
        List<String> expectedIds = listChargeKeysAndFeedIds();
        upgradeChain();

        SimulatedNetwork.Cut cut = cutStore();
        restoreBackups(STORE_NODES, backups);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        client.await(charge);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvageStore();

        assertThat(listChargeKeysAndFeedIds()).hasSize(2).isEqualTo(expectedIds);
        assertThat(supplierRequestCount).isOne();
    }

    private List<String> listChargeKeysAndFeedIds() {
        simulator.runFor(SETTLE_TIME_MS);
        return Stream.concat(
                        callHub("GET", "/v1/external-actions", null).findValuesAsString("idempotency_key").stream(),
                        callHub("GET", "/v1/feed?sources=1", null).findValuesAsString("id").stream())
                .toList();
    }

    /** Runs {@code lastStep} just before the store loses its disks. Its new nodes have the current version. */
    private void loseUnarchivedSale(Runnable lastStep) throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        lastStep.run();
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        isUpgraded = true;
        rebuildStore(List.of());
    }

    private void postApples(String path, long quantity) {
        postOperation(1, path, Map.of("lines", List.of(Map.of("sku", "apple", "quantity", quantity))));
    }

    private void rebuildFromPendingSignup(SimulatedNetwork.Cut cut) throws IOException {
        simulator.runFor(1_000);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(logs);
        confirmOperations(lastSequence);
        assertThat(listArchivedSequences()).hasSize(1);
    }

    private List<String> listDiscrepancyKinds() {
        return listDiscrepancies().stream()
                .map(entry -> entry.required("kind").asString())
                .toList();
    }

    private void upgradeChain() {
        isUpgraded = true;
        cluster.getNodeIds().forEach(node -> simulator.getHost(node).crash());
        cluster.getNodeIds().forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }
}
