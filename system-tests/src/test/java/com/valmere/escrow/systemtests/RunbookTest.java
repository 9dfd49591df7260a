package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cluster.api.DeploymentClient;
import com.valmere.escrow.cluster.api.HubClient;
import com.valmere.escrow.cluster.api.Till;
import com.valmere.escrow.cluster.audit.Audit;
import com.valmere.escrow.cluster.config.Deployment;
import com.valmere.escrow.cluster.supplier.StandInSupplier;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.RunbookHosts;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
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
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the commands of docs/operations.md in order, on one deployment of {@link RunbookHosts}. The extended tests restart
 * every node after each runbook. {@link FirewallCutTest} deploys on hosts with their own networks, and with HTTPS.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@StartsChain
class RunbookTest {
    private static final List<String> HUB_HOSTS = List.of("hub1", "hub2", "hub3");
    private static final List<String> STORE_1_HOSTS = List.of("s1a", "s1b", "s1c");
    private static final List<String> STORE_2_HOSTS = List.of("s2a", "s2b", "s2c");
    private static final List<String> INITIAL_HOSTS =
            Stream.concat(HUB_HOSTS.stream(), STORE_1_HOSTS.stream()).toList();

    private static final int INIT_STEP = 2;
    private static final int EXPORT_STEP = 3;
    private static final int INSTALL_FILES_STEP = 5;
    private static final int FORMAT_STEP = 6;
    private static final int START_STEP = 7;
    private static final int IMPORT_STEP = 8;

    private static final String SKU = "milk";
    private static final String SCARCE_SKU = "kettle";
    private static final String RESTART_SKU = "bread";
    private static final String ACCOUNT = "1001";

    private StandInSupplier supplier;
    private RunbookHosts hosts;
    private DeploymentClient client;

    @BeforeAll
    void deployChain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        supplier = StandInSupplier.start(0, directory.resolve("charges.jsonl"), true);
        hosts = new RunbookHosts(directory, supplier.getUrl());
        Files.writeString(
                directory.resolve("products.csv"),
                "sku,name,unit,stock\nmilk,Milk,each,1000000\nkettle,Kettle,each,1000\nbread,Bread,each,1000\n");
        Files.writeString(directory.resolve("accounts.csv"), "account,points,home_store\n1001,500,1\n");

        hosts.runAsOperator(readDeployStep(INIT_STEP));
        client = new DeploymentClient(hosts.getOperatorDirectory());
        installFiles(INITIAL_HOSTS);
        formatAndStart(INITIAL_HOSTS);
        waitForMode(1, "connected");
        assertThat(hosts.runAsOperator(readDeployStep(IMPORT_STEP)))
                .containsSubsequence("store-1-1", "connected", "3 rows of products", "1 row of accounts");
    }

    /** A runbook can leave a data directory in a state that only the next start refuses. */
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
        stores.forEach(store -> hostNames.addAll(store == 1 ? STORE_1_HOSTS : STORE_2_HOSTS));
        hosts.runOnHosts(hostNames, "systemctl stop escrow.target\nsystemctl start escrow.target");
        waitUntilAsserted(() -> assertThat(deployment.nodes()).allMatch(client::isConnected));
        stores.forEach(store -> createTill(store).sellItem(RESTART_SKU, 1).requireSuccess());
        stores.forEach(this::waitUntilMerged);
        assertThat(getHubs().getItem(RESTART_SKU).sold()).isEqualTo(expectedSoldCount);
    }

    @AfterAll
    void stopChain() throws IOException {
        hosts.close();
        supplier.close();
        client.close();
    }

    @Test
    @Order(1)
    void hostsAreUpgradedAndReplacedWhileATillSells() throws IOException {
        int saleCount;
        try (SalesLoad load = new SalesLoad(List.of(createTill(1)), SKU)) {
            upgradeHosts(List.of("hub1", "s1a"), load);

            List<String> replacedHosts = List.of("hub2", "s1b");
            for (String host : replacedHosts) {
                hosts.destroyHost(host);
            }
            load.waitForProgress();
            installFiles(replacedHosts);
            String waitCommand = readRunbook("Replace a node").getFirst().strip();
            assertThat(hosts.runOnHost("s1b", waitCommand + " --timeout-s 0").requireFailure(1))
                    .contains("store-1-2 is not ready");
            hosts.runOnHosts(replacedHosts, readDeployStep(START_STEP) + waitCommand);

            upgradeHosts(List.of("hub3", "s1c"), load);
            saleCount = load.stopTills().size();
        }
        waitUntilMerged(1);
        assertThat(client.createHubClient(2).getItem(SKU).sold()).isEqualTo(saleCount);
    }

    @Test
    @Order(2)
    void certificatesAreRenewedWhileATillSells() {
        long previousSoldCount = getHubs().getItem(SKU).sold();
        String previousExpiry = readCertificateExpiry(NodeId.ofStore(1, 1));
        int saleCount;
        try (SalesLoad load = new SalesLoad(List.of(createTill(1)), SKU)) {
            hosts.runAsOperator(
                    CodeBlocks.readSection("docs/security.md", "Node keys").getFirst());
            installFiles(INITIAL_HOSTS);
            waitUntilAsserted(() ->
                    assertThat(readCertificateExpiry(NodeId.ofStore(1, 1))).isNotEqualTo(previousExpiry));
            load.waitForProgress();
            saleCount = load.stopTills().size();
        }
        waitUntilMerged(1);
        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(previousSoldCount + saleCount);
    }

    @Test
    @Order(3)
    void aRevokedStoreIsCutOffUntilItHasNewCredentials() throws IOException {
        Till tillWithOldToken = createTill(1);
        String newToken = hosts.runAsOperator(
                CodeBlocks.readSection("docs/security.md", "Revocation").getFirst());
        installFiles(HUB_HOSTS);
        waitForMode(1, "partitioned");
        tillWithOldToken.sellItem(SKU, 1).requireSuccess();

        installFiles(STORE_1_HOSTS);
        waitUntilAsserted(() -> assertThat(tillWithOldToken
                        .getApi()
                        .sendRequest("GET", "/v1/status", null)
                        .status())
                .isEqualTo(401));
        reopenClient();
        assertThat(client.getTillToken(1)).isEqualTo(newToken.strip());
        waitForMode(1, "connected");
        waitUntilMerged(1);
    }

    @Test
    @Order(4)
    void salesAfterTheHubsBackupComeBackFromTheStore() throws IOException {
        Till till = createTill(1);
        till.sellItem(SCARCE_SKU, 5).requireSuccess();
        waitUntilMerged(1);
        List<String> backedUpHosts = HUB_HOSTS.subList(0, 2);
        for (String host : backedUpHosts) {
            hosts.runOnHosts(List.of(host), readRunbook("Back up the hubs").getFirst());
        }
        restartAllNodes();
        waitForMode(1, "connected");

        Files.writeString(
                hosts.getOperatorDirectory().root().resolveSibling("new.csv"),
                "sku,name,unit,stock\ntea,Tea,each,90\ncoffee,Coffee,gram,9000\ncocoa,Cocoa,each,90\n");
        String importCommand = "escrow import products --dir chain new.csv";
        hosts.runAsOperator(importCommand);
        till.sellItem("coffee", 250).requireSuccess();
        till.sellItem(SCARCE_SKU, till.getSlice(SCARCE_SKU)).requireSuccess();
        till.postOperation("/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 120))
                .requireSuccess();
        till.postOperation("/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 900))
                .requireSuccess();
        waitUntilMerged(1);
        waitUntilAsserted(() -> assertThat(supplier.listCharges()).hasSize(1));
        getHubs().putItem("tea", Map.of("blocked", true));
        ItemDocument expected = getHubs().getItem(SCARCE_SKU);

        for (String host : HUB_HOSTS) {
            hosts.destroyHost(host);
        }
        List<String> restoreSteps = readRunbook("Restore the hubs");
        installFiles(HUB_HOSTS);
        hosts.runOnHosts(backedUpHosts, restoreSteps.get(0));
        hosts.runOnHosts(HUB_HOSTS, readDeployStep(START_STEP));
        assertThat(hosts.runCommand(restoreSteps.get(1).strip()).requireFailure(1))
                .contains("the backup lacked these items", "tea", "coffee", "cocoa");
        hosts.runAsOperator(importCommand);
        hosts.runAsOperator(restoreSteps.get(1));

        assertThat(getHubs().getItem("coffee"))
                .extracting(ItemDocument::unit, ItemDocument::sold, ItemDocument::onHand)
                .containsExactly("gram", 250L, 8_750L);
        assertThat(getHubs().getItem(SCARCE_SKU))
                .extracting(ItemDocument::sold, ItemDocument::onHand)
                .containsExactly(expected.sold(), expected.onHand());
        assertThat(getHubs().getAccount(ACCOUNT).balance()).isEqualTo(380);
        assertThat(getHubs().getItem("tea").blocked()).isTrue();
        assertThat(till.sellItem("tea", 1).getProblemCode()).isEqualTo("item_blocked");
        waitUntilAsserted(() -> assertThat(getHubs().streamList("/v1/external-actions", "external_actions"))
                .map(action -> action.path("state").asString())
                .containsExactly("done"));
        assertThat(supplier.listCharges()).hasSize(1);
        till.sellItem(SCARCE_SKU, 1).requireSuccess();
        waitUntilMerged(1);
        assertThat(hosts.runAsOperator(restoreSteps.get(2))).contains("Audit passed");
    }

    @Test
    @Order(5)
    void aStoreThatLostItsDisksIsRebuilt() throws IOException {
        long expectedSoldCount = getHubs().getItem(SCARCE_SKU).sold() + 1;
        hosts.runOnHosts(STORE_1_HOSTS, "systemctl stop escrow.target\nrm -r /var/lib/escrow/data");

        hosts.runAsOperator(
                readRunbook("Rebuild a store that lost all three disks").getFirst());
        formatAndStart(STORE_1_HOSTS);
        waitForMode(1, "connected");

        createTill(1).sellItem(SCARCE_SKU, 1).requireSuccess();
        waitUntilMerged(1);
        assertThat(getHubs().getItem(SCARCE_SKU).sold()).isEqualTo(expectedSoldCount);
    }

    @Test
    @Order(6)
    void anOldCopyAndAFoundDiskAreSalvaged() {
        long previousSoldCount = getHubs().getItem(SKU).sold();
        Till till = createTill(1);
        changeData(STORE_1_HOSTS, "cp -R /var/lib/escrow/data /var/lib/escrow/old");
        till.sellItem(SKU, 1).requireSuccess();
        waitUntilMerged(1);
        hosts.runOnHosts(HUB_HOSTS, "systemctl stop escrow.target");
        till.sellItem(SKU, 10).requireSuccess();
        changeData(
                STORE_1_HOSTS,
                "mkdir -p found && mv /var/lib/escrow/data/* found && mv /var/lib/escrow/old/* /var/lib/escrow/data\n"
                        + readRunbook("Move a whole store or all hubs")
                                .getFirst()
                                .strip());
        till.sellItem(SKU, 100).requireSuccess();
        hosts.runOnHosts(HUB_HOSTS, "systemctl start escrow.target");
        waitUntilAsserted(
                () -> assertThat(Audit.auditHubs(getHubs(), Duration.ZERO).differences())
                        .singleElement()
                        .asString()
                        .contains("escrow store salvage"));
        assertThat(hosts.runCommand("escrow audit --dir chain").output()).contains("store 1 runs from an old copy");
        List<String> steps = readRunbook("Salvage a store");

        assertThat(hosts.runAsOperator(steps.getFirst()))
                .containsSubsequence("old copy", "Plan", "old copy", "Plan", "salvaged from its log");
        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(previousSoldCount + 101);
        hosts.runAsOperator(steps.getLast().strip() + " found/store-1-3");

        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(previousSoldCount + 111);
        assertThat(hosts.runAsOperator(steps.getFirst() + "escrow audit --dir chain"))
                .contains("Nothing to salvage", "Audit passed");
        assertThat(hosts.runCommand("escrow store salvage --dir chain --from backup")
                        .requireFailure(1))
                .contains("is not the data directory of a store node");
    }

    @ParameterizedTest
    @Order(7)
    @CsvSource({"s1a, s1b, s1c, Salvage a store, 0", "hub3, hub1, hub2, Restore the hubs, 1"})
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void aGroupRecoversFromOneSurvivingDisk(
            String survivor, String firstLost, String secondLost, String lastRunbook, int lastStepIndex)
            throws IOException {
        long expectedSoldCount = getHubs().getItem(SKU).sold() + 21;
        Till till = createTill(1);
        hosts.destroyHost(firstLost);
        till.sellItem(SKU, 20).requireSuccess();
        hosts.destroyHost(secondLost);

        hosts.runOnHosts(
                List.of(survivor),
                readRunbook("Recover from one surviving disk").getFirst());
        installFiles(List.of(firstLost, secondLost));
        hosts.runOnHosts(
                List.of(firstLost, secondLost),
                readDeployStep(START_STEP) + readRunbook("Replace a node").getFirst());
        hosts.runAsOperator(readRunbook(lastRunbook).get(lastStepIndex));

        till.sellItem(SKU, 1).requireSuccess();
        waitUntilMerged(1);
        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(expectedSoldCount);
        hosts.runAsOperator("escrow audit --dir chain");
    }

    @Test
    @Order(8)
    void aStoreOpensMovesAndCloses() throws IOException {
        long previousSoldCount = getHubs().getItem(SKU).sold();
        hosts.runAsOperator(readRunbook("Open a store").getFirst());
        reopenClient();
        installFiles(STORE_2_HOSTS);
        formatAndStart(STORE_2_HOSTS);
        waitForMode(2, "connected");
        getHubs().waitForPropagation();
        Till till = createTill(2);
        till.sellItem(SKU, 3).requireSuccess();
        restartAllNodes();

        hosts.runOnHosts(STORE_2_HOSTS, """
                systemctl stop escrow.target
                mv /var/lib/escrow/data /var/lib/escrow/old && cp -R /var/lib/escrow/old /var/lib/escrow/data
                """);
        hosts.runOnHosts(
                STORE_2_HOSTS, readRunbook("Move a whole store or all hubs").getFirst() + readDeployStep(START_STEP));
        till.sellItem(SKU, 4).requireSuccess();
        restartAllNodes();

        hosts.runAsOperator(readRunbook("Close a store").getFirst());
        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(previousSoldCount + 7);
        assertThat(till.sellItem(SKU, 1).isSuccess()).isFalse();
        hosts.runOnHosts(STORE_2_HOSTS, "systemctl stop escrow.target");
    }

    @Test
    @Order(9)
    void aLostStoreIsRetired() throws IOException {
        ItemDocument before = getHubs().getItem(SKU);
        assertThat(before.held()).isPositive();
        for (String host : STORE_1_HOSTS) {
            hosts.destroyHost(host);
        }
        String command = readRunbook("Close a store").getLast();
        hosts.runAsOperator(command.replace("--lost", "--force"));
        assertThat(getHubs().getItem(SKU))
                .extracting(ItemDocument::held, ItemDocument::pool)
                .containsExactly(0L, before.onHand());
        assertThat(hosts.runAsOperator(command)).contains("The hubs have the history of store 1");
    }

    /** The shortest retention is seven days, so only the simulation's clock lets a test delete history. */
    @Test
    @Order(10)
    void theAuditPassesFromACheckpoint() {
        assertThat(hosts.runAsOperator(
                        CodeBlocks.readSection("docs/archive.md", "Retention").getFirst()))
                .contains("Pruned 0 operations");
        assertThat(hosts.runAsOperator(
                        CodeBlocks.readSection("docs/archive.md", "Audit").getFirst()))
                .contains("Audit passed");
    }

    private static List<String> readRunbook(String heading) {
        return CodeBlocks.readSection("docs/operations.md", heading);
    }

    private static String readDeployStep(int stepNumber) {
        return readRunbook("Deploy").get(stepNumber - 1);
    }

    private void installFiles(List<String> hostNames) {
        hosts.runAsOperator(readDeployStep(EXPORT_STEP));
        hosts.runOnHosts(hostNames, readDeployStep(INSTALL_FILES_STEP));
    }

    private void formatAndStart(List<String> hostNames) {
        hosts.runOnHosts(hostNames, readDeployStep(FORMAT_STEP) + readDeployStep(START_STEP));
    }

    private void changeData(List<String> hostNames, String commands) {
        hosts.runOnHosts(hostNames, "systemctl stop escrow.target\n" + commands + "\nsystemctl start escrow.target");
    }

    private void upgradeHosts(List<String> hostNames, SalesLoad load) {
        for (String command : RunbookHosts.splitCommands(readRunbook("Upgrade").getFirst())) {
            hosts.runOnHosts(hostNames, command);
            load.waitForProgress();
        }
    }

    private void reopenClient() throws IOException {
        client.close();
        client = new DeploymentClient(hosts.getOperatorDirectory());
    }

    private HubClient getHubs() {
        return client.createHubClient();
    }

    private Till createTill(int store) {
        return new Till(client.createStoreClient(store), TestChain.createUniqueNumber());
    }

    private String readCertificateExpiry(NodeId node) {
        return client.createNodeClient(node)
                .sendRequest("GET", "/metrics", null)
                .getText()
                .lines()
                .filter(line -> line.startsWith("escrow_certificate_expiry_time_seconds"))
                .findFirst()
                .orElseThrow();
    }

    private void waitForMode(int store, String mode) {
        new ChainWaits(client).waitForMode(store, mode);
    }

    private void waitUntilMerged(int store) {
        new ChainWaits(client).waitUntilMerged(store);
    }
}
