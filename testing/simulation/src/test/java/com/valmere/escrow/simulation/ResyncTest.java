package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The steps of {@code escrow store resync}, after a restore of the hubs. */
class ResyncTest extends ChainFixture {
    private static final List<Integer> STORES = List.of(1, 2, 3);

    private List<NodeId> hubNodes;
    private Map<NodeId, SimulatedDisk> backups;

    @BeforeEach
    void backUpHubs() {
        sellItems(1, 1);
        simulator.runFor(3_000);
        hubNodes = cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB)
                .toList();
        backups = createBackups(hubNodes);
    }

    @Test
    void everySaleCountsOnceAlthoughTillsKeepSellingAndNodesRestart() throws IOException {
        Request oldSale = createWrite(1, "/v1/sales", Map.of("lines", createLines(5_000)));
        client.await(oldSale);
        postOperation(2, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 10));
        restoreHubs();
        Map<Integer, Integer> statusByTill = new HashMap<>();
        int saleCount = 300;
        for (int i = 0; i < saleCount; i++) {
            int till = i;
            int store = 2 + i % 2;
            // Each from a till of its own, because a restart expires a till's lower sequences.
            Map<String, ?> body = Map.of("till", "till-" + i, "sequence", 1, "lines", createLines(1));
            simulator.schedule(
                    i * 50L,
                    () -> client.send(
                            Request.ofWrite(ApiClient.getStoreNodes(store), "POST", "/v1/sales", body),
                            answer -> statusByTill.merge(till, answer.status(), Math::max)));
        }
        simulator.runFor(1_000);

        STORES.forEach(store -> callStoreStep(store, "fence"));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(statusByTill).hasSizeBetween(1, saleCount - 1);
        restartStore(2);
        STORES.forEach(store -> callStoreStep(store, "rebuild?resync=merge"));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(STORES)
                .allMatch(
                        store -> readStore(store, "/v1/status").get("is_sealed").asBoolean());
        STORES.forEach(store -> callStoreStep(store, "rebuild?resync=restart"));
        simulator.runFor(2 * SETTLE_TIME_MS);
        restartStore(3);

        assertThat(statusByTill.values()).hasSize(saleCount).containsOnly(201);
        assertThat(client.awaitAnswer(oldSale).status()).isEqualTo(201);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(5_001 + saleCount);
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("done");
        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .isEmpty();
        assertThat(listDiscrepancies()).isEmpty();
        // Exactly the remaining stock can be sold, so no store has kept a slice of the lost ledger.
        sellItems(1, 9_000 - 5_001 - saleCount);
        assertThat(client.awaitAnswer(createWrite(2, "/v1/sales", Map.of("lines", createLines(1))))
                        .status())
                .isEqualTo(409);
        assertCleanAudit();
    }

    @Test
    void storeKeepsASaleThatIsNotArchived() throws IOException {
        restoreHubs();
        blockUploads();
        long position = sellItems(1, 2).get("position").asLong();
        callStoreStep(1, "fence");
        simulator.runFor(SETTLE_TIME_MS);

        callStoreStep(1, "rebuild?resync=restart");
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readStore(1, "/v1/operations/t/" + lastSequence)
                        .get("position")
                        .asLong())
                .isEqualTo(position);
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
        importAccount(0);

        resyncStores();

        assertOnlyRestoredAllowances();
    }

    @Test
    void followerThatMissesTheResyncDoesNotServeTheAllowancesOfTheLostLedger() throws IOException {
        importAccountAfterBackup();
        restoreHubs();
        importAccount(0);
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .addFilter((sender, receiver, channel, _) ->
                        channel == Channel.ALLOWANCES || !(isLastStoreNode(sender) || isLastStoreNode(receiver)));
        simulator.runFor(SETTLE_TIME_MS);

        resyncStores();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertOnlyRestoredAllowances();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 300", "4000, 0", "4000, 600"})
    void storesSurviveTheRecreationOfItemsThatTheyKnow(long downtimeMs, long stepMs) throws IOException {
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

        for (String sku : skus) {
            simulator.runFor(stepMs);
            callHub("PUT", "/v1/items/" + sku + "?recovered=true", Map.of("name", ""));
        }
        simulator.runFor(stepMs);
        callHub("POST", "/v1/imports/products", rows);
        simulator.runFor(SETTLE_TIME_MS);
        resyncStores();

        assertThat(callHub("GET", "/v1/items/cocoa", null).get("on_hand").asLong())
                .isEqualTo(88);
        assertCleanAudit();
    }

    private void importAccountAfterBackup() {
        // Takes every shard's Raft index beyond what the restored ledger reaches in a test.
        for (int i = 0; i < 200; i++) {
            callHub("PUT", "/v1/settings", Map.of());
        }
        importAccount(400);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readStore(2, "/v1/accounts/77").get("slice").asLong()).isPositive();
    }

    private void importAccount(int points) {
        callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", "77", "points", points))));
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

    private void resyncStores() {
        for (String step : List.of("fence", "rebuild?resync=merge", "rebuild?resync=restart")) {
            STORES.forEach(store -> callStoreStep(store, step));
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    private void restoreHubs() throws IOException {
        simulator.runFor(3_000);
        restoreBackups(hubNodes, backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    private void restartStore(int store) {
        ApiClient.getStoreNodes(store).forEach(node -> simulator.getHost(node).losePower());
        ApiClient.getStoreNodes(store).forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void callStoreStep(int store, String step) {
        callHub("POST", "/v1/stores/" + store + "/" + step, null);
    }

    private JsonNode readStore(int store, String target) {
        return client.await(Request.ofGet(ApiClient.getStoreNodes(store), target));
    }
}
