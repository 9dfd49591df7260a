package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.RunbookHosts;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A chain that the deployment runbook has installed on {@link RunbookHosts}, and the steps that runbooks share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RunbookFixture {
    static final List<String> HUB_HOSTS = List.of("hub1", "hub2", "hub3");
    static final List<String> STORE_1_HOSTS = List.of("s1a", "s1b", "s1c");
    static final List<String> STORE_2_HOSTS = List.of("s2a", "s2b", "s2c");
    static final List<String> INITIAL_HOSTS =
            Stream.concat(HUB_HOSTS.stream(), STORE_1_HOSTS.stream()).toList();

    static final int INIT_STEP = 2;
    static final int EXPORT_STEP = 3;
    static final int INSTALL_FILES_STEP = 5;
    static final int FORMAT_STEP = 6;
    static final int START_STEP = 7;
    static final int IMPORT_STEP = 8;

    static final String SKU = "milk";
    static final String SCARCE_SKU = "kettle";
    static final String RESTART_SKU = "bread";
    static final String ACCOUNT = "1001";
    static final String IMPORT_NEW_ITEMS = "escrow import products --dir chain new.csv";

    StubSupplier supplier;
    RunbookHosts hosts;
    DeploymentClient client;

    @BeforeAll
    void deployChain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        supplier = StubSupplier.start(0, directory.resolve("charges.jsonl"), true);
        hosts = new RunbookHosts(directory, supplier.getUrl());
        Files.writeString(
                directory.resolve("products.csv"),
                "sku,name,unit,stock\nmilk,Milk,each,1000000\nkettle,Kettle,each,1000\nbread,Bread,each,1000\n");
        Files.writeString(directory.resolve("accounts.csv"), "account,points,home_store\n1001,500,1\n");

        String initStep = readDeployStep(INIT_STEP);
        hosts.runAsOperator(hasRepository() ? initStep : initStep.replaceFirst("--backup-url \\S+", "--no-backup"));
        client = new DeploymentClient(hosts.getOperatorDirectory());
        hosts.installProgram(INITIAL_HOSTS);
        installFiles(INITIAL_HOSTS);
        formatAndStart(INITIAL_HOSTS);
        waitForMode(1, "connected");
        String importStep = readDeployStep(IMPORT_STEP);
        assertThat(hosts.runAsOperator(
                        hasRepository() ? importStep : importStep.replaceFirst(".*backup status.*\n", "")))
                .containsSubsequence("store-1-1", "connected", "3 rows of products", "1 row of accounts");
    }

    /** A runbook can leave a data directory in a state that only a start after a crash refuses. */
    @AfterEach
    void restartAllNodes() throws IOException {
        if (!Boolean.getBoolean("extended")) {
            return;
        }
        Deployment deployment = hosts.getOperatorDirectory().readDeployment();
        Collection<Integer> stores = deployment.getStores();
        stores.forEach(this::waitUntilMerged);
        long expectedSoldCount = getHubs().getItem(RESTART_SKU).sold() + stores.size();
        List<String> hostNames = new ArrayList<>(HUB_HOSTS);
        stores.forEach(store -> hostNames.addAll(getStoreHosts(store)));
        killNodes(hostNames);
        hosts.runOnHosts(hostNames, "systemctl start escrow.target");
        waitUntilAsserted(() -> assertThat(deployment.nodes()).allMatch(client::isConnected));
        stores.forEach(store -> createTill(store).sellItem(RESTART_SKU, 1));
        stores.forEach(this::waitUntilMerged);
        assertThat(getHubs().getItem(RESTART_SKU).sold()).isEqualTo(expectedSoldCount);
    }

    @AfterAll
    void stopChain() throws IOException {
        hosts.close();
        supplier.close();
        client.close();
    }

    boolean hasRepository() {
        return true;
    }

    /** Destroys all hubs, and follows steps 1 and 2 of their restore. */
    void destroyAndRestoreHubs() throws IOException {
        for (String host : HUB_HOSTS) {
            hosts.destroyHost(host);
        }
        List<String> steps = readRunbook("Restore the hubs");
        hosts.runAsOperator(steps.getFirst());
        installFiles(HUB_HOSTS);
        hosts.runOnHosts(HUB_HOSTS, steps.get(1) + readDeployStep(START_STEP));
    }

    /** Follows the last step of the hubs' restore. */
    void assertRestoreIsComplete() {
        List<String> commands =
                RunbookHosts.splitCommands(readRunbook("Restore the hubs").getLast());
        waitUntilAsserted(() -> hosts.runAsOperator(commands.getFirst()));
        for (int store : client.getDeployment().getStores()) {
            waitForMode(store, "connected");
            waitUntilMerged(store);
        }
        assertThat(hosts.runAsOperator(commands.getLast())).contains("Audit passed");
    }

    /** Returns {@link #SCARCE_SKU} after those writes. */
    ItemDocument recordWritesBeforeHubLoss() throws IOException {
        Till till = createTill(1);
        till.sellItem(SCARCE_SKU, 5);
        Files.writeString(
                hosts.getOperatorDirectory().root().resolveSibling("new.csv"),
                "sku,name,unit,stock\ntea,Tea,each,90\ncoffee,Coffee,gram,9000\ncocoa,Cocoa,each,90\n");
        hosts.runAsOperator(IMPORT_NEW_ITEMS);
        till.sellItem("coffee", 250);
        till.sellItem(SCARCE_SKU, till.getSlice(SCARCE_SKU));
        till.postOperation("/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 120))
                .requireSuccess();
        chargeSupplier(till);
        waitUntilMerged(1);
        waitUntilAsserted(() -> assertThat(supplier.listCharges()).hasSize(1));
        getHubs().putItem("tea", Map.of("blocked", true));
        return getHubs().getItem(SCARCE_SKU);
    }

    /** The deployment has strict tills, so the charge needs a named token. */
    private void chargeSupplier(Till till) throws IOException {
        Object charge = till.createBody(Map.of("supplier", "dairy", "amount", 900));
        assertThat(till.getApi()
                        .sendRequest("POST", "/v1/supplier-charges", charge)
                        .status())
                .isEqualTo(403);
        String token = hosts.runAsOperator(
                "escrow credentials add-token --dir chain --store 1 --scopes charges office-" + till.getName());
        installFiles(STORE_1_HOSTS);
        ApiClient office = till.getApi().withToken(token.strip());
        waitUntilAsserted(() -> assertThat(office.sendRequest("POST", "/v1/supplier-charges", charge)
                        .status())
                .isEqualTo(202));
    }

    void assertWritesSurvivedHubLoss(ItemDocument expected) {
        Till till = createTill(1);
        assertThat(getHubs().getItem("coffee"))
                .extracting(ItemDocument::unit, ItemDocument::sold, ItemDocument::onHand)
                .containsExactly("gram", 250L, 8_750L);
        assertThat(getHubs().getItem(SCARCE_SKU))
                .extracting(ItemDocument::sold, ItemDocument::onHand)
                .containsExactly(expected.sold(), expected.onHand());
        assertThat(getHubs().getAccount(ACCOUNT).balance()).isEqualTo(380);
        assertThat(getHubs().getItem("tea").blocked()).isTrue();
        assertThat(till.postSale("tea", 1).getProblemCode()).isEqualTo("item_blocked");
        waitUntilAsserted(() -> assertThat(getHubs().streamList("/v1/external-actions", "external_actions"))
                .map(action -> action.path("state").asString())
                .containsExactly("done"));
        assertThat(supplier.listCharges()).hasSize(1);
        till.sellItem(SCARCE_SKU, 1);
        waitUntilMerged(1);
    }

    static List<String> readRunbook(String heading) {
        return CodeBlocks.readSection("docs/operations.md", heading);
    }

    static String readDeployStep(int stepNumber) {
        return readRunbook("Deploy").get(stepNumber - 1);
    }

    void installFiles(List<String> hostNames) {
        hosts.runAsOperator(readDeployStep(EXPORT_STEP));
        hosts.runOnHosts(hostNames, readDeployStep(INSTALL_FILES_STEP));
    }

    void formatAndStart(List<String> hostNames) {
        hosts.runOnHosts(hostNames, readDeployStep(FORMAT_STEP) + readDeployStep(START_STEP));
    }

    void changeData(List<String> hostNames, String commands) {
        hosts.runOnHosts(hostNames, "systemctl stop escrow.target\n" + commands + "\nsystemctl start escrow.target");
    }

    void killNodes(List<String> hostNames) throws IOException {
        for (String host : hostNames) {
            hosts.killNodes(host);
        }
    }

    /**
     * Sells {@code quantity} while the hubs are stopped, kills the store's nodes, and moves their data directories to
     * {@code outputDirectory}, which then has the only record of that sale.
     */
    void removeDisksWithUnreportedSale(int store, long quantity, String outputDirectory) throws IOException {
        getHubs().waitForPropagation();
        hosts.runOnHosts(HUB_HOSTS, "systemctl stop escrow.target");
        createTill(store).sellItem(SKU, quantity);
        killNodes(getStoreHosts(store));
        hosts.runOnHosts(
                getStoreHosts(store), "mkdir -p %1$s && mv /var/lib/escrow/data/* %1$s".formatted(outputDirectory));
        hosts.runOnHosts(
                HUB_HOSTS,
                "systemctl start escrow.target\n"
                        + readRunbook("Replace a node").getFirst());
    }

    /** Store 3 opens on the hosts of store 2, which has closed by then. */
    private static List<String> getStoreHosts(int store) {
        return store == 1 ? STORE_1_HOSTS : STORE_2_HOSTS;
    }

    void upgradeHosts(List<String> hostNames, SalesLoad load) {
        for (String command : RunbookHosts.splitCommands(readRunbook("Upgrade").getFirst())) {
            hosts.runOnHosts(hostNames, command);
            load.waitForProgress();
        }
    }

    void reopenClient() throws IOException {
        client.close();
        client = new DeploymentClient(hosts.getOperatorDirectory());
    }

    HubClient getHubs() {
        return client.createHubClient();
    }

    Till createTill(int store) {
        return new Till(client, store, TestChain.createUniqueNumber());
    }

    String readCertificateExpiry(NodeId node) {
        return client.createNodeClient(node)
                .sendRequest("GET", "/metrics", null)
                .getText()
                .lines()
                .filter(line -> line.startsWith("escrow_certificate_expiry_time_seconds"))
                .findFirst()
                .orElseThrow();
    }

    int readReadinessStatus(NodeId node) {
        return assertDoesNotThrow(
                        () -> client.createNodeClient(node).sendOnce("GET", "/readyz", null, Duration.ofSeconds(10)))
                .status();
    }

    void waitForMode(int store, String mode) {
        new ChainWaits(client).waitForMode(store, mode);
    }

    void waitUntilMerged(int store) {
        new ChainWaits(client).waitUntilMerged(store);
    }
}
