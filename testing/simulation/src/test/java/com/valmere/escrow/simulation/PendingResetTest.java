package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests and decisions wait for the stores' resets after a restore of copies of the hubs, and not after a move. */
class PendingResetTest extends ResetFixture {
    private Map<NodeId, SimulatedDisk> backups;

    @Override
    boolean hasRepository() {
        return false;
    }

    @BeforeEach
    void backUpHubs() {
        backups = createBackups(listHubNodes());
    }

    @Test
    void refusedAdjustmentIsFinalAfterARestore() throws IOException {
        restoreHubs();
        finishRestore();
        callHub("PUT", "/v1/stores/4", null);

        assertThat(adjustApples("removal", -9_001)).isEqualTo(409);
        adjustItem("shipment");

        assertThat(adjustApples("removal", -9_001)).isEqualTo(409);
    }

    @Test
    void movedHubsServeEverythingWhileAStoreIsCutOff() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        moveHubs();
        simulator.runFor(2 * SETTLE_TIME_MS);

        redeemPoints(1, 400);
        redeemPoints(2, 900);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listCompensatedQuantities()).containsExactly("300");
        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(signUp(2, "77")).isEqualTo("201");
    }

    @ParameterizedTest
    @ValueSource(longs = {UPLOAD_TIME_MS, 2 * SETTLE_TIME_MS})
    void rebuildAfterAMoveIsNotTakenForARestore(long rebuildDelayMs) throws IOException {
        STORE_NODES.forEach(this::destroyNode);
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        moveHubs();
        simulator.runFor(rebuildDelayMs);

        rebuildStore(List.of());

        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(signUp(2, "77")).isEqualTo("201");
    }

    @Test
    void rebuildBeforeTheFirstReportAfterAMoveIsNotTakenForARestore() throws IOException {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        STORE_NODES.forEach(this::destroyNode);
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        moveHubs();

        rebuildStore(List.of());
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(createItem("tea")).isEqualTo(201);
    }

    @Test
    void lostItemKeepsItsKeyAfterARebuildAndTwoLateResets() throws IOException {
        SimulatedNetwork.Cut earlyCut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);
        backUpHubs();
        createItem("tea");
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut lateCut = simulator.getNetwork().isolate(node -> isStore(node, 3));
        STORE_NODES.forEach(this::destroyNode);
        restoreHubs();
        rebuildStore(List.of());
        assertThat(createItem("tea")).isEqualTo(409);

        earlyCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(createItem("tea")).isEqualTo(409);
        lateCut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(createItem("tea")).isEqualTo(200);
    }

    @Test
    void claimDoesNotWaitForASilentStoreAfterAMove() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(SETTLE_TIME_MS);
        redeemPoints(1, 400);
        redeemPoints(2, 900);
        simulator.runFor(UPLOAD_TIME_MS);
        moveHubs();
        cut.heal();

        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listCompensatedQuantities()).containsExactly("300");
    }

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
        simulator.runFor(SETTLE_TIME_MS);
        finishRestore();

        assertThat(listCompensatedQuantities()).isEmpty();
    }

    @Test
    void restoredHubsCreateNoItemUntilEveryStoreHasReset() throws IOException {
        List<String> skus = List.of("tea", "coffee", "cocoa", "mate", "chai");
        skus.forEach(this::createItem);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB);
        restoreHubs();
        Map<String, ?> row = Map.of("sku", "rooibos", "name", "Rooibos", "unit", "each", "stock", 1);

        assertThat(client.awaitAnswer(Request.ofWrite(
                                HUB_NODES, "POST", "/v1/imports/products", Map.of("rows", List.of(row))))
                        .status())
                .isEqualTo(409);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(skus).map(this::createItem).containsOnly(200);
        assertThat(createItem("rooibos")).isEqualTo(201);
    }

    @Test
    void signupThatIsPendingDuringARestoreDoesNotDuplicateALostOne() throws IOException {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        List<Integer> statuses = sendSignup(2, "78");
        restoreAfterSignup();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        finishRestore();

        assertThat(statuses).containsOnly(409);
        assertCleanAudit();
    }

    @Test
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
    void signupThatIsPendingDuringAMoveIsDecidedAsAfterAnyCut() throws IOException {
        cutStore();
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        List<Integer> statuses = sendSignup(2, "78");
        simulator.runFor(SETTLE_TIME_MS);
        moveHubs();
        cut.heal();
        simulator.runFor(3 * SETTLE_TIME_MS);

        assertThat(statuses).containsOnly(409);
        assertThat(signUp(2, "78")).isEqualTo("201");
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
    void signupsAndNewItemsResumeOnceTheLastStoreHasReset() throws IOException {
        postOperation(1, "/v1/accounts", Map.of("account", "78"));
        SimulatedNetwork.Cut cut = cutStore();
        restoreHubs();
        assertThat(signUp(2, "77")).isEqualTo("blocked_while_partitioned");

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(signUp(2, "77")).isEqualTo("201");
        assertThat(signUp(2, "78")).isEqualTo("already_exists");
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

    @Test
    void restoredHubsCreateItemsAfterARebuildAlthoughNoStoreReports() throws IOException {
        simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB);
        restoreHubs();

        salvage.rebuildStores(List.of(1), List.of());
        assertThat(createItem("tea")).isEqualTo(409);
        salvage.rebuildStores(List.of(2, 3), List.of());

        assertThat(createItem("tea")).isEqualTo(201);
    }

    private void restoreAfterSignup() throws IOException {
        sellItems(1, 4_000);
        postOperation(1, "/v1/accounts", Map.of("account", "78"));
        restoreHubs();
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

    private void moveHubs() throws IOException {
        for (NodeId node : listHubNodes()) {
            SimulatedHost host = simulator.getHost(node);
            host.crash();
            host.replaceDisk(host.getDisk().copy());
            HostSteps.moveDisk(simulator, node);
        }
        simulator.runFor(1_000);
        listHubNodes().forEach(cluster::startNode);
    }
}
