package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The chain starts at format version 2, and is upgraded before a repair. */
class UpgradedChainRepairTest extends SalvageFixture {
    private static final Map<String, ?> SIGNUP = Map.of("account", "99");

    private boolean isUpgraded;

    @Override
    Replica.Factory createReplicaFactory(NodeContext context) {
        Replica.Factory factory = super.createReplicaFactory(context);
        return isUpgraded || context.id().role() == NodeId.Role.STORE
                ? factory
                : new Replica.Factory() {
                    @Override
                    public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
                        return factory.startReplica(limitToVersion2(stateMachine));
                    }
                };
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
    void restoreBeforeTheUpgradeStopsNoSignupOrNewItem() throws IOException {
        restoreBackups(listHubNodes(), createBackups(listHubNodes()));
        simulator.runFor(2 * SETTLE_TIME_MS);
        callHub("PUT", "/v1/stores/4", null);

        upgradeChain();

        assertThat(client.awaitAnswer(createWrite(2, "/v1/accounts", SIGNUP)).status())
                .isEqualTo(201);
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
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

    @Test
    void repeatedRowThatEqualledItsRecordBeforeTheUpgradeKeepsLaterSales() throws IOException {
        assertRepeatedRowKeepsUnlocatedStock(() -> {
            importRowOf100();
            upgradeChain();
            postApples("/v1/sales", 30);
        });
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void missedRowThatEqualsItsRecordBeforeTheUpgradeHasItsOriginalEffect() throws IOException {
        assertRepeatedRowKeepsUnlocatedStock(() -> {
            upgradeChain();
            postApples("/v1/sales", 30);
            // Without this directive, the restored hubs merge the store before its resync.
            Map<String, ?> row = Map.of("store", 1, "sku", "bread", "stock", 10);
            callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(row)));
            simulator.runFor(60_000);
            STORE_NODES.forEach(node -> simulator.getHost(node).crash());
            importRowOf100();
        });
    }

    private void importRowOf100() {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 100))));
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Store 1 has a record of 100 in the backup, which precedes {@code lostHistory}. */
    private void assertRepeatedRowKeepsUnlocatedStock(Runnable lostHistory) throws IOException {
        postApples("/v1/deliveries", 100);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        lostHistory.run();
        simulator.runFor(UPLOAD_TIME_MS);
        JsonNode expectedUnlocated = callHub("GET", "/v1/items/apple", null).required("unlocated");

        restoreBackups(listHubNodes(), backups);
        STORE_NODES.forEach(cluster::startNodeIfStopped);
        simulator.runFor(2 * SETTLE_TIME_MS);

        importRowOf100();
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/items/apple", null).required("unlocated"))
                .isEqualTo(expectedUnlocated);
    }

    /** The count of 70 already reflects the salvaged sale of 30. */
    @Test
    void salvagedSaleThatACountBeforeTheUpgradeReflectedIsDeductedOnce() throws IOException {
        assertThat(salvageCountedOperation("/v1/sales", 30, 70)).containsExactly(30L, 8_970L, 8_900L);
        assertThat(callHub("GET", "/v1/resync", null).required("uncertain_skus"))
                .isEmpty();
    }

    @Test
    void salvagedDeliveryThatACountBeforeTheUpgradeLocatedIsUncertainUntilARecount() throws IOException {
        salvageCountedOperation("/v1/deliveries", 50, 150);
        assertThat(callHub("GET", "/v1/resync", null).required("uncertain_skus"))
                .extracting(JsonNode::asString)
                .containsExactly("apple");

        postApples("/v1/counts", 150);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/resync", null).required("uncertain_skus"))
                .isEmpty();
    }

    /** The count of 150 took its gain from unlocated stock, which leaves no adjustment in the feed. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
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
    @ExpectedToFail(withExceptions = AssertionError.class)
    void issueRetriedAfterARollbackAcrossTheUpgradeFundsOneCard() throws IOException {
        assertThat(countCardsAfterRetriedIssue(this::upgradeChain)).isOne();
    }

    /** The keys and ids of release 0.2.0 omit the business date. */
    @Test
    void chargeFromBeforeTheUpgradeKeepsItsKeyAndFeedIdAfterARestore() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        client.await(createDatedCharge());
        List<String> expectedIds = List.of("d5504ccb-1807-38d3-88a3-f29a0239ccc4", "store-1-7bea78812bea7575-1");
        assertThat(listChargeKeysAndFeedIds()).isEqualTo(expectedIds);
        upgradeChain();

        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());

        assertThat(listChargeKeysAndFeedIds()).hasSize(2).isEqualTo(expectedIds);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void chargeRetriedAfterARollbackAcrossTheUpgradeKeepsItsKeyAndFeedId() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        Request charge = createDatedCharge();
        client.await(charge);
        List<String> expectedIds = listChargeKeysAndFeedIds();

        restoreBackups(cluster.getNodeIds(), backups);
        upgradeChain();
        client.await(charge);

        assertThat(listChargeKeysAndFeedIds()).hasSize(2).isEqualTo(expectedIds);
    }

    /** After the rollback, the disks and the request equal those of the previous test, but the lost charge was another one. */
    @Test
    void otherChargeUnderAnIdentityLostBeforeTheUpgradeGetsAnotherKeyAndFeedId() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        client.await(createCharge(10));
        List<String> lostIds = listChargeKeysAndFeedIds();
        restoreBackups(cluster.getNodeIds(), backups);
        upgradeChain();
        lastSequence--;

        client.await(createDatedCharge());

        assertThat(listChargeKeysAndFeedIds()).hasSize(2).doesNotContainAnyElementsOf(lostIds);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void adjustmentFromBeforeTheUpgradeKeepsItsFeedId() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        adjustItem("shipment");
        List<String> ids = callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("id");
        upgradeChain();

        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        adjustItem("shipment");

        assertThat(callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("id"))
                .isEqualTo(ids);
    }

    private Request createDatedCharge() {
        return createWrite(
                1, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 10, "business_date", "2027-01-31"));
    }

    private List<String> listChargeKeysAndFeedIds() {
        simulator.runFor(SETTLE_TIME_MS);
        return Stream.concat(
                        callHub("GET", "/v1/external-actions", null).findValuesAsString("idempotency_key").stream(),
                        callHub("GET", "/v1/feed?sources=1", null).findValuesAsString("id").stream())
                .toList();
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

    /** A new shard would start at the current version, so each reset also applies a command of version 2. */
    @SuppressWarnings("unchecked")
    private static <R> StateMachine<R> limitToVersion2(StateMachine<R> ledger) {
        LedgerCommand tick = LedgerCommand.newBuilder()
                .setFormatVersion(FormatVersion.V2)
                .setTick(Tick.getDefaultInstance())
                .build();
        InvocationHandler handler = (_, method, arguments) -> {
            Object result = method.invoke(ledger, arguments);
            if (method.getName().equals("reset")) {
                ledger.apply(0, tick.toByteString());
            }
            return method.getName().equals("getMaxFormatVersion") ? FormatVersion.V2 : result;
        };
        return (StateMachine<R>) Proxy.newProxyInstance(
                StateMachine.class.getClassLoader(), new Class<?>[] {StateMachine.class}, handler);
    }
}
