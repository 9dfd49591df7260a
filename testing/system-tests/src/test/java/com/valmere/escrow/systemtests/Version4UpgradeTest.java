package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.PreviousRelease;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import tools.jackson.databind.JsonNode;

/** Upgrades a chain of release 0.4.0 that also has counts, open orders and blocks, and restores its repository. */
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
class Version4UpgradeTest extends UpgradeFixture {
    private Map<String, ?> unfilledOrder;
    private Map<String, ?> backlogOrder;
    private String blockedCode;

    @Override
    PreviousRelease getRelease() {
        return PreviousRelease.VERSION_4;
    }

    @BeforeEach
    void recordVersion4Operations() throws IOException {
        String deskToken = runPreviousEscrow("credentials", "add-token", "desk", "--store=3", "--scopes=gift_cards")
                .strip();
        runPreviousEscrow(
                "import",
                "products",
                writeCsv("sku,name,unit,stock\ngoose,Goose,each,0\nturkey,Turkey,each,0\ntea,Tea,each,5\n"));
        postLine(1, "/v1/deliveries", "goose", 5).requireSuccess();
        unfilledOrder = placeOrder(1, "goose", 5);
        postLine(1, "/v1/counts", "goose", 3).requireSuccess();
        postLine(2, "/v1/deliveries", "turkey", 10).requireSuccess();
        postLine(3, "/v1/deliveries", "turkey", 6).requireSuccess();
        blockedCode = createTill(1)
                .postOperation("/v1/gift-cards", Map.of("amount", 500))
                .requireSuccess()
                .required("code")
                .asString();
        recordOpenFind();
        STORES.forEach(waits::waitUntilMerged);
        hubs.waitForReallocation();

        recordPartitionedOperations();
        backlogOrder = placeOrder(2, "turkey", 4);
        postLine(2, "/v1/counts", "turkey", 9).requireSuccess();
        createTill(3).sellItem("turkey", 2);
        client.createStoreClient(3)
                .withToken(deskToken)
                .sendRequest("POST", "/v1/gift-card-blocks", createTill(3).createBody(Map.of("code", blockedCode)))
                .requireSuccess();
    }

    @Test
    @StartsChain
    void hubsAreMigratedAndStoresUpgradedWhileTillsSell() throws IOException {
        List<Receipt> sales;
        try (SalesLoad load = startSales()) {
            migrateHubsHostByHost(load);
            upgradeStoresNodeByNode(load);
            reconnectStore(3);
            waitForCurrentVersion();

            partitionStores(List.of(2));
            List<NodeId> killedNodes =
                    List.of(NodeId.ofStore(1, 1), NodeId.ofStore(2, 2), NodeId.ofHub(1, 1), NodeId.ofHub(3, 2));
            cluster.killNodes(killedNodes);
            load.waitForProgress();
            cluster.startNodes(killedNodes);
            reconnectStore(2);
            waitUntilReady(killedNodes);
            sales = load.stopTills();
        }
        assertDataIsIntact(sales);

        // The repository now has objects of both releases.
        restoreHubs();
        assertDataIsIntact(sales);
        assertOrdersAndBlocksAreIntact();
        assertNewFeaturesWork();
    }

    @Test
    @StartsChain
    void aRepositoryOfThatReleaseIsRestored() throws IOException {
        uploadSnapshots();
        hubs.adjustItem("turkey", Map.of("quantity", 7, "reason", "test"), "after-snapshot");
        List<Receipt> sales;
        try (SalesLoad load = startSales()) {
            load.waitForProgress();
            restoreHubs();
            upgradeStoresNodeByNode(load);
            reconnectStore(3);
            sales = load.stopTills();
        }
        assertDataIsIntact(sales);

        // The log now has commands of both versions after that snapshot.
        hubs.adjustItem("turkey", Map.of("quantity", -7, "reason", "test"), "after-restore");
        restoreHubs();
        assertDataIsIntact(sales);
        assertOrdersAndBlocksAreIntact();
    }

    /** The find stays open and uncancelled, because store 1 has drawn all unlocated stock. */
    private void recordOpenFind() throws IOException {
        createTill(1).sellItem("tea", 5);
        waits.waitUntilMerged(1);
        partitionStores(List.of(2));
        createTill(2)
                .postOperation("/v1/sales", Map.of("lines", createLines("tea", 8), "goods_in_hand", true))
                .requireSuccess();
        postLine(2, "/v1/deliveries", "tea", 20).requireSuccess();
        reconnectStore(2);
    }

    /** A leader uploads a snapshot when its repository has lost a segment. */
    private void uploadSnapshots() throws IOException {
        List<Path> shardDirectories = Stream.of("shard-1", "shard-2")
                .map(getChainDirectory().resolve("backup")::resolve)
                .toList();
        for (Path shardDirectory : shardDirectories) {
            Files.delete(shardDirectory.resolve("log/00000000/0001"));
        }
        waitUntilAsserted(() -> assertThat(shardDirectories)
                .allSatisfy(shardDirectory ->
                        assertThat(shardDirectory.resolve("snapshots")).isDirectoryContaining("regex:.*/\\d+-\\d+")));
    }

    private void restoreHubs() throws IOException {
        cluster.killNodes(listHubNodes(TestChain.HUBS));
        runEscrow("backup", "verify");
        runEscrow("cluster", "restore", "--old-lib", getRelease().findMigrationLibrary());
    }

    private void assertOrdersAndBlocksAreIntact() {
        createTill(1)
                .postOperation("/v1/voids", Map.of("original", unfilledOrder))
                .requireSuccess();
        createTill(2)
                .postOperation("/v1/sales", Map.of("lines", createLines("turkey", 4), "replaces", backlogOrder))
                .requireSuccess();
        assertThat(hubs.getItem("tea").onHand()).isEqualTo(20);
        createTill(2).sellItem("tea", 1);
        postLine(1, "/v1/counts", "tea", 0).requireSuccess();
        postLine(2, "/v1/counts", "tea", 19).requireSuccess();
        assertCleanAudit();

        Map.of("tea", 19L, "goose", 3L, "turkey", (9L - 4) + (6 - 2))
                .forEach((sku, shelfQuantity) -> assertThat(hubs.getItem(sku))
                        .extracting(item -> item.onHand() - item.debt(), _ -> sumStockRecords(sku))
                        .containsOnly(shelfQuantity));
        assertThat(createTill(2)
                        .postOperation(
                                "/v1/sales",
                                Map.of("lines", List.of(), "gift_card", Map.of("code", blockedCode, "amount", 1)))
                        .getProblemCode())
                .isEqualTo("gift_card_blocked");
    }

    /** Returns the order's identity. */
    private Map<String, ?> placeOrder(int store, String sku, long quantity) {
        JsonNode receipt = createTill(store)
                .postOperation("/v1/sales", Map.of("order", true, "lines", createLines(sku, quantity)))
                .requireSuccess();
        return Map.of(
                "till",
                receipt.required("till").asString(),
                "sequence",
                receipt.required("sequence").asLong());
    }
}
