package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which requests and decisions wait for the resync after a restore or a move of the hubs. */
class PendingResyncTest extends SalvageFixture {
    private Map<NodeId, SimulatedDisk> backups;

    @BeforeEach
    void backUpHubs() {
        backups = createBackups(listHubNodes());
    }

    @ParameterizedTest
    @CsvSource({"false, 409", "true, 201"})
    void refusedAdjustmentIsFinalUnlessAnOpenedStoreWasLost(boolean isRestored, int expectedStatus) throws IOException {
        restoreHubs();
        salvage.restartStores(STORES, List.of());
        callHub("PUT", "/v1/stores/4?restored=" + isRestored, null);
        assertThat(adjustApples("removal", -9_001)).isEqualTo(409);

        adjustItem("shipment");

        assertThat(adjustApples("removal", -9_001)).isEqualTo(expectedStatus);
    }

    @Test
    void movedHubsServeEverythingWhileAStoreIsCutOff() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        backUpHubs();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        redeemPoints(1, 400);
        redeemPoints(2, 900);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listCompensatedQuantities()).containsExactly("300");
        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(signUp(2)).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(longs = {UPLOAD_TIME_MS, 2 * SETTLE_TIME_MS})
    void rebuildAfterAMoveIsNotTakenForARestore(long rebuildDelayMs) throws IOException {
        STORE_NODES.forEach(this::destroyNode);
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        backUpHubs();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(rebuildDelayMs);

        rebuildStore(List.of());

        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(signUp(2)).isEqualTo(201);
    }

    @Test
    void rebuildBeforeTheFirstReportAfterAMoveIsNotTakenForARestore() throws IOException {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        STORE_NODES.forEach(this::destroyNode);
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        backUpHubs();
        restoreBackups(listHubNodes(), backups);

        rebuildStore(List.of());
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(createItem("tea")).isEqualTo(201);
    }

    /** Store 2 was cut off before the backup, so only store 3, which reports after it, is ahead. */
    @Test
    void reportAfterARebuildRestartsTheCollectionOfEvidence() throws IOException {
        SimulatedNetwork.Cut earlyCut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);
        backUpHubs();
        createItem("tea");
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut lateCut = simulator.getNetwork().isolate(node -> isStore(node, 3));
        STORE_NODES.forEach(this::destroyNode);
        restoreHubs();
        rebuildStore(List.of());
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(createItem("tea")).isEqualTo(409);

        earlyCut.heal();
        simulator.runFor(UPLOAD_TIME_MS);
        simulator.schedule(UPLOAD_TIME_MS, lateCut::heal);

        assertThat(createItem("tea")).isEqualTo(409);
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(createItem("tea")).isEqualTo(409);
    }

    @Test
    void claimThatWaitsForASilentStoreIsCompensatedAfterTheTimeout() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        redeemPoints(1, 400);
        redeemPoints(2, 900);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listCompensatedQuantities()).containsExactly("300");
    }

    /** Store 2 applies no directive of the lost ledger, so it reconnects without a resync. */
    @Test
    void pointsThatACutOffStoreHasEarnedSinceTheBackupAreNotCompensated() throws IOException {
        postOperation(1, "/v1/accounts", Map.of("account", "77"));
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "account", "77", "earn_points", 300));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut firstCut = cutStore();
        SimulatedNetwork.Cut secondCut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", Map.of("lines", createLines(1), "account", "77", "redeem_points", 100));
        restoreHubs();

        secondCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        firstCut.heal();
        salvage.restartStores(STORES, List.of());

        assertThat(listCompensatedQuantities()).isEmpty();
    }

    @Test
    void restoredHubsCreateNoItemUntilAStoreHasReported() throws IOException {
        List<String> skus = List.of("tea", "coffee", "cocoa", "mate", "chai");
        skus.forEach(this::createItem);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB);
        restoreHubs();
        Map<String, ?> row = Map.of("sku", "rooibos", "name", "Rooibos", "unit", "each", "stock", 1);
        simulator.schedule(SETTLE_TIME_MS, cut::heal);

        assertThat(client.awaitAnswer(Request.ofWrite(
                                HUB_NODES, "POST", "/v1/imports/products", Map.of("rows", List.of(row))))
                        .status())
                .isEqualTo(409);

        skus.forEach(sku -> callHub("PUT", "/v1/items/" + sku + "?recovered=true", Map.of("name", "")));
        assertThat(createItem("rooibos")).isEqualTo(201);
    }

    @Test
    void signupThatIsPendingDuringARestoreDoesNotDuplicateALostOne() throws IOException {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        List<Integer> statuses = sendSignup(2, "78");
        restoreAfterSignup();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvage.recoverImportDependencies(STORES);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(statuses).containsOnly(409);
        assertCleanAudit();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void pendingSignupDoesNotDuplicateThatOfACutOffStore() throws IOException {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        List<Integer> statuses = sendSignup(2, "78");
        postOperation(1, "/v1/accounts", Map.of("account", "78"));
        cutStore();
        restoreHubs();
        cut.heal();
        simulator.runFor(3 * SETTLE_TIME_MS);

        assertThat(statuses).doesNotContain(201);
    }

    @Test
    void signupThatIsPendingDuringAMoveIsDecidedWithoutAResync() throws IOException {
        cutStore();
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        List<Integer> statuses = sendSignup(2, "78");
        simulator.runFor(SETTLE_TIME_MS);
        restoreBackups(listHubNodes(), createBackups(listHubNodes()));
        cut.heal();
        simulator.runFor(3 * SETTLE_TIME_MS);

        assertThat(statuses).containsOnly(201);
    }

    /** Returns a list that receives the status of the final response. */
    private List<Integer> sendSignup(int store, String account) {
        List<Integer> statuses = new ArrayList<>();
        client.send(
                createWrite(store, "/v1/accounts", Map.of("account", account)),
                answer -> statuses.add(answer.status()));
        return statuses;
    }

    @Test
    void signupsResumeAfterAResyncThatLeavesAStoreOut() throws IOException {
        restoreAfterSignup();
        cutStore();

        salvage.recoverImportDependencies(List.of(2, 3));
        salvage.restartStores(List.of(2, 3), List.of());

        assertThat(signUp(2)).isEqualTo(201);
        assertThat(client.awaitAnswer(createWrite(2, "/v1/accounts", Map.of("account", "78")))
                        .body()
                        .path("code")
                        .asString())
                .isEqualTo("already_exists");
    }

    @Test
    void signupsAndNewItemsResumeOnceTheOmittedStoreIsResynced() throws IOException {
        restoreAfterSignup();
        SimulatedNetwork.Cut cut = cutStore();

        salvage.restartStores(List.of(2, 3), List.of());
        assertThat(signUp(2)).isEqualTo(409);
        cut.heal();
        salvageStore();

        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(signUp(2)).isEqualTo(201);
    }

    @Test
    void storesForgetTheLostAllowancesOfTheOnlyRestoredShard() throws IOException {
        // Takes the shard's Raft index beyond what the restored one reaches in this test.
        for (int count = 0; count < 200; count++) {
            callHub("PUT", "/v1/settings", Map.of());
        }
        List<String> accounts = List.of("77", "78", "79", "80", "81", "82");
        accounts.forEach(account -> importAccount(account, 400));
        simulator.runFor(SETTLE_TIME_MS);
        int shard = Keys.getShard(Keys.ofAccount("77"), SHARD_COUNT);
        restoreBackups(
                listHubNodes().stream().filter(node -> node.group() == shard).toList(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        importAccount("77", 0);

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        for (String account : accounts) {
            boolean isLost = Keys.getShard(Keys.ofAccount(account), SHARD_COUNT) == shard;
            importAccount(account, 0);
            assertThat(STORES)
                    .map(store ->
                            client.await(Request.ofGet(ApiClient.getStoreNodes(store), "/v1/accounts/" + account)))
                    .allMatch(document -> (document.get("slice").asLong() == 0) == isLost);
        }
    }

    private void importAccount(String account, long points) {
        callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", account, "points", points))));
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "2, 0, 2", "2, 2, 0"})
    void resyncReportsLostAdjustmentsOnce(int lostCount, int repeatedCount, long expectedCount) throws IOException {
        IntStream.range(0, lostCount).forEach(index -> adjustItem("shipment-" + index));
        sellItems(1, 4_000);
        restoreHubs();
        STORES.stream()
                .flatMap(store -> ApiClient.getStoreNodes(store).stream())
                .forEach(node -> {
                    simulator.getHost(node).crash();
                    cluster.startNode(node);
                });
        IntStream.range(0, repeatedCount).forEach(index -> adjustItem("shipment-" + index));

        assertThat(salvage.takeLostHubChangeCount(STORES)).isEqualTo(expectedCount);
        assertThat(salvage.takeLostHubChangeCount(STORES)).isZero();
    }

    @Test
    void restoredHubsCreateItemsAfterARebuildAlthoughNoStoreReports() throws IOException {
        simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB);
        restoreHubs();

        salvage.rebuildStores(List.of(1), List.of());
        assertThat(createItem("tea")).isEqualTo(409);
        salvage.rebuildStores(List.of(2, 3), List.of());

        assertThat(createItem("tea")).isEqualTo(201);
    }

    @Test
    void resyncOfTheEarlierReleaseRecreatesALostItem() throws IOException {
        createItem("tea");
        restoreHubs();
        assertThat(createItem("tea")).isEqualTo(409);

        assertThat(client.awaitAnswer(
                                Request.ofWrite(HUB_NODES, "PUT", "/v1/items/tea?verbatim=true", Map.of("name", "")))
                        .status())
                .isEqualTo(201);
        List.of("77", "78", "79", "80", "81", "82").forEach(account -> importAccount(account, 5));
    }

    @Test
    void storeOfTheEarlierReleaseHasNoImportDependencies() throws IOException {
        restoreHubs();
        SimulatedAccess access = new SimulatedAccess(simulator) {
            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                return super.sendRequest(
                        node, method, target.replace("/v1/import-dependencies", "/v1/absent"), body, timeout);
            }
        };

        assertThatCode(() -> new Salvage(access, STEP_TIMEOUT, _ -> {}).recoverImportDependencies(STORES))
                .doesNotThrowAnyException();
    }

    private void restoreAfterSignup() throws IOException {
        sellItems(1, 4_000);
        postOperation(1, "/v1/accounts", Map.of("account", "78"));
        restoreHubs();
    }

    private void redeemPoints(int store, long points) {
        postOperation(store, "/v1/sales", Map.of("lines", createLines(1), "account", ACCOUNT, "redeem_points", points));
    }

    private List<String> listCompensatedQuantities() {
        return callHub("GET", "/v1/compensations", null).findValuesAsString("quantity");
    }

    private int createItem(String sku) {
        return client.awaitAnswer(Request.ofWrite(HUB_NODES, "PUT", "/v1/items/" + sku, Map.of("name", sku)))
                .status();
    }

    private int signUp(int store) {
        return client.awaitAnswer(createWrite(store, "/v1/accounts", Map.of("account", "77")))
                .status();
    }

    private int adjustApples(String idempotencyKey, long quantity) {
        return client.awaitAnswer(new Request(
                        HUB_NODES,
                        "POST",
                        "/v1/items/apple/adjustments",
                        Map.of("Idempotency-Key", idempotencyKey),
                        Map.of("quantity", quantity, "reason", "count")))
                .status();
    }

    private void restoreHubs() throws IOException {
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }
}
