package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.PreviousRelease;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** A chain that a {@link PreviousRelease} created. {@link #recordPartitionedOperations} leaves stores 2 and 3 cut off with backlogs. */
@Execution(ExecutionMode.CONCURRENT)
abstract class UpgradeFixture {
    static final List<Integer> STORES = List.of(1, 2, 3);
    private static final List<Integer> CUT_STORES = List.of(2, 3);
    private static final int PORT_COUNT = 128;
    /** The release takes a snapshot of a store after 20,000 commands. */
    private static final int SNAPSHOT_SALE_COUNT = 21_000;

    private static final String HOST = "127.0.0.1";
    private static final String ACCOUNT = "1001";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(PORT_COUNT);

    @AutoClose
    private StubSupplier supplier;

    @AutoClose
    DeploymentClient client;

    LocalCluster cluster;
    HubClient hubs;
    ChainWaits waits;
    private String giftCardCode;
    private List<HubClient.Compensation> compensations;
    private Map<String, Object> paidSale;
    private JsonNode paidSaleReceipt;

    abstract PreviousRelease getRelease();

    @BeforeAll
    @Timeout(value = PreviousRelease.BUILD_TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    static void prepareBuilds() throws IOException {
        PreviousRelease.buildAll();
        Distribution.selectInstallation();
    }

    @BeforeEach
    void runPreviousRelease() throws IOException {
        supplier = StubSupplier.start(0, directory.resolve("charges.jsonl"), true);
        runPreviousEscrow("cluster", "up", "--base-port", ports.getBasePort(), "--supplier-url", supplier.getUrl());
        cluster = LocalCluster.open(getChainDirectory());
        client = cluster.openClient();
        hubs = client.createHubClient();
        waits = new ChainWaits(client);
        runPreviousEscrow("import", "products", writeCsv("""
                sku,name,unit,stock
                milk,Milk,each,9000000
                gouda,Gouda,gram,90000
                heater,Heater,each,60
                salt,Salt,each,9000000
                """));
        runPreviousEscrow("import", "accounts", writeCsv("account,points,home_store\n1001,500,3\n"));
        recordConnectedOperations();
        oversellHeaters();
    }

    @AfterEach
    void killChain() throws IOException {
        if (LocalCluster.isLocalCluster(getChainDirectory())) {
            LocalCluster.open(getChainDirectory()).killAll();
            runPreviousEscrow("cluster", "down");
        }
    }

    private void recordConnectedOperations() {
        Till till = createTill(1);
        giftCardCode = till.postOperation("/v1/gift-cards", Map.of("amount", 2_000))
                .requireSuccess()
                .required("code")
                .asString();
        paidSale = till.createBody(Map.of("lines", createLines("gouda", 500), "gift_card", createCardPayment(700)));
        paidSaleReceipt =
                till.getApi().sendRequest("POST", "/v1/sales", paidSale).requireSuccess();
        till.postOperation("/v1/accounts", Map.of("account", "1002")).requireSuccess();
        postLine(1, "/v1/deliveries", "gouda", 3_000).requireSuccess();
        chargeSupplier(1);
    }

    /** Store 1 sells all 60 once the slice of store 2 is reclaimed. */
    private void oversellHeaters() throws IOException {
        hubs.api()
                .sendRequest("PUT", "/v1/items/heater", Map.of("oversell_limit", 60))
                .requireSuccess();
        partitionStores(List.of(2));
        createTill(2).sellItem("heater", 2);
        waitUntilAsserted(
                () -> assertThat(createTill(1).postSale("heater", 60).status()).isEqualTo(201));
        reconnectStore(2);
        waitUntilAsserted(() -> assertThat(hubs.listCompensations()).hasSize(1));
        compensations = hubs.listCompensations();
    }

    void recordPartitionedOperations() throws IOException {
        partitionStores(CUT_STORES);
        for (int store : CUT_STORES) {
            createTill(store).sellItem("gouda", 250);
            postLine(store, "/v1/deliveries", "gouda", 1_000).requireSuccess();
            chargeSupplier(store);
            Till till = createTill(store);
            ParallelTasks.runAll(Collections.nCopies(SNAPSHOT_SALE_COUNT, "salt"), 32, sku -> till.sellItem(sku, 1));
        }
        createTill(3)
                .postOperation("/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 120))
                .requireSuccess();
    }

    /** Hub 1 stops first, so its log is behind. Each hub's nodes are migrated as if they had their own host. */
    void migrateHubsHostByHost(SalesLoad load) throws IOException {
        List<Object> positionOptions = new ArrayList<>(List.of("--positions"));
        for (int hub : TestChain.HUBS) {
            listHubNodes(List.of(hub)).forEach(node -> runPreviousEscrow("cluster", "stop", node));
            load.waitForProgress();
            positionOptions.add(directory.resolve("hub" + hub + ".json"));
            migrateHub(hub, List.of("--save-positions", positionOptions.getLast()));
        }
        for (int hub : TestChain.HUBS) {
            migrateHub(hub, positionOptions);
            cluster.startNodes(listHubNodes(List.of(hub)));
        }
        waitUntilReady(listHubNodes(TestChain.HUBS));
    }

    private void migrateHub(int hub, List<Object> options) throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("host", "migrate", "--host", HOST));
        arguments.addAll(List.of("--old-lib", getRelease().findMigrationLibrary()));
        listHubNodes(List.of(hub)).forEach(node -> arguments.add("--node=" + node));
        arguments.addAll(options);
        runEscrow(arguments.toArray());
    }

    static List<NodeId> listHubNodes(List<Integer> hubNumbers) {
        return hubNumbers.stream()
                .flatMap(hub -> Stream.of(NodeId.ofHub(hub, 1), NodeId.ofHub(hub, 2)))
                .toList();
    }

    void upgradeStoresNodeByNode(SalesLoad load) throws IOException {
        reconnectStore(2);
        for (int store : List.of(1, 3, 2)) {
            for (NodeId node : NodeId.ofStore(store, 1).getGroupMembers()) {
                runPreviousEscrow("cluster", "stop", node);
                load.waitForProgress();
                cluster.startNodes(List.of(node));
                waitUntilReady(List.of(node));
                load.waitForProgress();
                assertStore1Borrows();
            }
        }
    }

    void restartStoresOnThisBuild() throws IOException {
        for (int store : STORES) {
            List<NodeId> nodes = NodeId.ofStore(store, 1).getGroupMembers();
            nodes.forEach(node -> runPreviousEscrow("cluster", "stop", node));
            cluster.startNodes(nodes);
            waitUntilReady(nodes);
        }
        reconnectStore(2);
        assertStore1Borrows();
    }

    void waitUntilReady(List<NodeId> nodes) {
        nodes.forEach(node -> runEscrow("host", "wait", "--host", HOST, "--node", node));
    }

    /** Selling a new item's whole stock takes a catalog page, a grant, and a recall from any other connected store. */
    private void assertStore1Borrows() throws IOException {
        String sku = "item-" + TestChain.createUniqueNumber();
        runEscrow("import", "products", writeCsv("sku,name,unit,stock\n" + sku + ",Item,each,300\n"));
        waitUntilAsserted(
                () -> assertThat(createTill(1).postSale(sku, 300).status()).isEqualTo(201));
        assertThat(createTill(1).postSale(sku, 1).getProblemCode()).isEqualTo("insufficient_stock");
    }

    void assertDataIsIntact(List<Receipt> sales) {
        assertCleanAudit();
        assertThat(STORES.stream().flatMap(hubs::streamOperations).map(Receipt::parse))
                .doesNotHaveDuplicates()
                .containsAll(sales);
        // Milk is also sold at version 2, which lowers the stores' records instead.
        assertThat(hubs.getItem("milk"))
                .extracting(ItemDocument::onHand, item -> item.unlocated() + sumStockRecords("milk"))
                .containsOnly(9_000_000L - sales.size());
        assertUnlocatedBalance("gouda", 90_000 - 500 + 3_000 + 2 * (1_000 - 250));
        assertUnlocatedBalance("salt", 9_000_000 - 2 * SNAPSHOT_SALE_COUNT);
        assertUnlocatedBalance("heater", -2);
        assertThat(hubs.listCompensations()).isEqualTo(compensations);
        assertThat(hubs.getAccount(ACCOUNT).balance()).isEqualTo(380);
        assertThat(hubs.getAccount("1002").balance()).isZero();
        assertThat(getGiftCardBalance()).isEqualTo(1_300);
        waitUntilAsserted(() -> assertThat(supplier.listCharges()).hasSameSizeAs(STORES));
        assertThat(client.createStoreClient(1)
                        .sendRequest("POST", "/v1/sales", paidSale)
                        .requireSuccess())
                .isEqualTo(paidSaleReceipt);
    }

    void assertNewFeaturesWork() throws IOException {
        Map<String, ?> original =
                Map.of("store", 1, "till", paidSale.get("till"), "sequence", paidSale.get("sequence"));
        createTill(1)
                .postOperation(
                        "/v1/returns",
                        Map.of("lines", List.of(), "original", original, "gift_card", createCardPayment(200)))
                .requireSuccess();
        runEscrow("import", "stock", writeCsv("store,sku,stock\n3,gouda,60000\n"));
        postLine(2, "/v1/counts", "gouda", 4_000).requireSuccess();
        postLine(3, "/v1/deliveries", "heater", 24).requireSuccess();
        waits.waitUntilMerged(3);

        partitionStores(List.of(3));
        Till till = createTill(3);
        till.sellItem("gouda", 60_000);
        long shortQuantity = till.getSlice("heater") + 1;
        assertThat(till.postSale("heater", shortQuantity)
                        .parseJson()
                        .path("cause")
                        .asString())
                .isEqualTo("partitioned");
        JsonNode receipt = till.postOperation(
                        "/v1/sales", Map.of("lines", createLines("heater", shortQuantity), "goods_in_hand", true))
                .requireSuccess();
        reconnectStore(3);

        assertCleanAudit();
        assertThat(receipt.at("/found_lines/0/quantity").asLong()).isEqualTo(1);
        assertThat(hubs.getItem("gouda"))
                .extracting(ItemDocument::onHand, ItemDocument::unlocated)
                .containsExactly(34_000L, getRelease() == PreviousRelease.VERSION_1 ? 30_000L : 27_500L);
        assertThat(getGiftCardBalance()).isEqualTo(1_500);
        waitUntilAsserted(
                () -> assertThat(hubs.api().getJson("/v1/refusals?store=3").findValuesAsString("sku"))
                        .containsExactly("heater"));
    }

    private void assertUnlocatedBalance(String sku, long expectedBalance) {
        ItemDocument item = hubs.getItem(sku);
        // Version 2 books a store's operations in its stock record.
        long recordedStock = getRelease() == PreviousRelease.VERSION_1 ? 0 : sumStockRecords(sku);
        assertThat(List.of(item.onHand() - item.debt(), item.unlocated() + recordedStock))
                .as("%s", item)
                .containsOnly(expectedBalance);
    }

    long sumStockRecords(String sku) {
        return hubs.api().getJson("/v1/items/" + sku + "/slices").findValues("stock").stream()
                .mapToLong(stock -> stock.asLong(0))
                .sum();
    }

    void assertCleanAudit() {
        STORES.forEach(waits::waitUntilMerged);
        assertThat(runEscrow("audit")).contains("Audit passed");
    }

    void waitForCurrentVersion() {
        for (int store : STORES) {
            waitUntilAsserted(() -> assertThat(client.createStoreClient(store)
                            .sendRequest("GET", "/metrics", null)
                            .getText())
                    .contains("\nescrow_store_format_version " + FormatVersion.CURRENT));
        }
    }

    void partitionStores(List<Integer> stores) throws IOException {
        cluster.getLinks().cutStores(stores);
        for (int store : stores) {
            waits.waitForMode(store, "partitioned");
            waitUntilAsserted(() -> assertThat(hubs.getStore(store).mode()).isEqualTo("partitioned"));
        }
    }

    void reconnectStore(int store) throws IOException {
        cluster.getLinks().healStores(List.of(store));
        waits.waitForMode(store, "connected");
        waits.waitUntilMerged(store);
    }

    SalesLoad startSales() {
        return new SalesLoad(STORES.stream().map(this::createTill).toList(), "milk");
    }

    private void chargeSupplier(int store) {
        createTill(store)
                .postOperation("/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 900))
                .requireSuccess();
    }

    private long getGiftCardBalance() {
        return client.createStoreClient(2)
                .sendRequest("POST", "/v1/gift-cards/lookup", Map.of("code", giftCardCode))
                .requireSuccess()
                .required("balance")
                .asLong();
    }

    ApiResponse postLine(int store, String path, String sku, long quantity) {
        return createTill(store).postOperation(path, Map.of("lines", createLines(sku, quantity)));
    }

    Till createTill(int store) {
        return new Till(client, store, TestChain.createUniqueNumber());
    }

    private Map<String, ?> createCardPayment(long amount) {
        return Map.of("code", giftCardCode, "amount", amount);
    }

    static List<?> createLines(String sku, long quantity) {
        return List.of(Till.createLine(sku, quantity));
    }

    Path writeCsv(String text) throws IOException {
        return Files.writeString(directory.resolve("import.csv"), text);
    }

    Path getChainDirectory() {
        return directory.resolve("chain");
    }

    String runPreviousEscrow(Object... arguments) {
        return getRelease().runEscrow(appendDirectory(arguments)).requireSuccess();
    }

    String runEscrow(Object... arguments) {
        return CommandResult.runEscrow(appendDirectory(arguments)).requireSuccess();
    }

    private Object[] appendDirectory(Object[] arguments) {
        return Stream.concat(Stream.of(arguments), Stream.of("--dir", getChainDirectory()))
                .toArray();
    }
}
