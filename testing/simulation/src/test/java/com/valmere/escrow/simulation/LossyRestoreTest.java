package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stores' resets after a restore of copies of the hubs, without a repository. */
class LossyRestoreTest extends ResetFixture {
    private List<NodeId> hubNodes;
    private Map<NodeId, SimulatedDisk> backups;

    @Override
    boolean hasRepository() {
        return false;
    }

    @BeforeEach
    void backUpHubs() {
        sellItems(1, 1);
        simulator.runFor(3_000);
        hubNodes = listHubNodes();
        backups = createBackups(hubNodes);
    }

    @Test
    void everySaleCountsOnceAlthoughTillsKeepSellingAndNodesRestart() throws IOException {
        Request oldSale = createWrite(1, "/v1/sales", Map.of("lines", createLines(5_000)));
        client.await(oldSale);
        postOperation(2, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 10));
        int saleCount = 300;
        Map<Integer, SaleResult> results = scheduleSales(saleCount, 50);
        simulator.runFor(3_000);
        restoreBackups(hubNodes, backups);
        simulator.runFor(2_000);
        restartStore(2);
        restartStore(3);
        finishRestore();

        assertThat(results.values()).hasSize(saleCount).map(SaleResult::status).containsOnly(201);
        assertThat(client.awaitAnswer(oldSale).status()).isEqualTo(201);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(5_001 + saleCount);
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("done");
        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .isEmpty();
        assertThat(listDiscrepancies()).isEmpty();
        assertExactlySellable(9_000 - 5_001 - saleCount);
        assertCleanAudit();
    }

    @Test
    void storeKeepsASaleThatIsNotArchived() throws IOException {
        blockUploads();
        long position = sellItems(1, 2).get("position").asLong();

        restoreHubs();

        assertThat(readStore(1, "/v1/operations/t/" + lastSequence)
                        .get("position")
                        .asLong())
                .isEqualTo(position);
    }

    @Test
    void oneCopyIsRestoredAgainWithAnEarlierClock() throws IOException {
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(hubNodes);
        shiftWallClocks(hubNodes, 1);
        restoreHubs();
        sellItems(2, 4_000);
        shiftWallClocks(hubNodes, -1);
        backups = secondBackups;

        restoreHubs();

        assertAllConnected();
        assertExactlySellable(4_999);
        assertCleanAudit();
    }

    @Test
    void oneCopyIsRestoredTwice() throws IOException {
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(hubNodes);
        sellItems(1, 4_000);
        restoreHubs();
        sellItems(2, 4_000);
        backups = secondBackups;

        restoreHubs();

        assertAllConnected();
        assertExactlySellable(999);
        assertCleanAudit();
    }

    @Test
    void blockAfterTheBackupStaysInForce() throws IOException {
        callHub("PUT", "/v1/items/apple", Map.of("blocked", true));

        restoreHubs();

        assertThat(callHub("GET", "/v1/items/apple", null).get("blocked").asBoolean())
                .isTrue();
        assertThat(client.awaitAnswer(createSale(1)).body().get("code").asString())
                .isEqualTo("item_blocked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesForgetTheAllowancesOfTheLostLedger(boolean isOtherShardBackedUpLater) throws IOException {
        importAccountAfterBackup();
        if (isOtherShardBackedUpLater) {
            // Those nodes' directories mirror the account's shard beyond the end of its restored log.
            int shard = Keys.getShard(Keys.ofAccount("77"), SHARD_COUNT);
            backups.putAll(createBackups(
                    hubNodes.stream().filter(node -> node.group() != shard).toList()));
        }
        restoreHubs();
        importAccount("77", 0);

        simulator.runFor(SETTLE_TIME_MS);

        assertOnlyRestoredAllowances();
    }

    @Test
    void followerThatMissesTheResetDoesNotServeTheAllowancesOfTheLostLedger() throws IOException {
        importAccountAfterBackup();
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .addFilter((sender, receiver, channel, _) ->
                        channel == Channel.ALLOWANCES || !(isLastStoreNode(sender) || isLastStoreNode(receiver)));
        simulator.runFor(SETTLE_TIME_MS);

        restoreHubs();
        importAccount("77", 0);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertOnlyRestoredAllowances();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1500", "4000, 0", "4000, 3000"})
    void storesSurviveTheRecreationOfItemsThatTheyKnow(long downtimeMs, long delayMs) throws IOException {
        List<String> skus = List.of("tea", "coffee", "cocoa", "mate", "chai");
        Map<String, ?> rows = Map.of(
                "rows",
                skus.stream()
                        .map(sku -> Map.of("sku", sku, "name", sku, "unit", "each", "stock", 90))
                        .toList());
        callHub("POST", "/v1/imports/products", rows);
        simulator.runFor(3_000);
        postOperation(1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "cocoa", "quantity", 2))));
        simulator.runFor(3_000);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB);
        simulator.runFor(downtimeMs);
        restoreBackups(hubNodes, backups);
        cut.heal();

        simulator.runFor(delayMs);
        // The hubs refuse this while a store awaits its reset.
        client.awaitAnswer(Request.ofWrite(HUB_NODES, "POST", "/v1/imports/products", rows));
        simulator.runFor(SETTLE_TIME_MS);
        callHub("POST", "/v1/imports/products", rows);
        finishRestore();

        assertThat(callHub("GET", "/v1/items/cocoa", null).get("on_hand").asLong())
                .isEqualTo(88);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(90);
        assertThat(listCompensatedQuantities()).isEmpty();
        assertCleanAudit();
    }

    private void importAccountAfterBackup() {
        // Takes every shard's Raft index beyond what the restored ledger reaches in a test.
        for (int i = 0; i < 200; i++) {
            callHub("PUT", "/v1/settings", Map.of());
        }
        importAccount("77", 400);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readStore(2, "/v1/accounts/77").get("slice").asLong()).isPositive();
    }

    private void assertOnlyRestoredAllowances() {
        assertThat(STORES)
                .extracting(store ->
                        readStore(store, "/v1/accounts/77").get("slice").asLong())
                .containsOnly(0L);
        assertThat(readStore(2, "/v1/accounts/" + ACCOUNT).get("slice").asLong())
                .isPositive();
    }

    private static boolean isLastStoreNode(NodeId node) {
        return node.role() == NodeId.Role.STORE && node.replica() == NodeId.REPLICA_COUNT;
    }

    private void restoreHubs() throws IOException {
        simulator.runFor(3_000);
        restoreBackups(hubNodes, backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }
}
