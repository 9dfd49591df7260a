package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.audit.Audit;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.RunbookHosts;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the commands of docs/operations.md in order, on one deployment of {@link RunbookHosts}. The extended tests restart
 * every node after each runbook. {@link FirewallCutTest} deploys on hosts with their own networks, and with HTTPS.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@StartsChain
class RunbookTest extends RunbookFixture {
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
        tillWithOldToken.sellItem(SKU, 1);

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
    void lostHubsAreRestoredFromTheRepository() throws IOException {
        List<String> backupSteps = readRunbook("Back up the hubs");
        assertThat(hosts.runAsOperator(backupSteps.getLast() + backupSteps.getFirst()))
                .containsSubsequence("is disabled", "The hubs back up", "can restore every shard");
        assertThat(hosts.runCommand(readRunbook("Restore the hubs").getFirst().strip())
                        .requireFailure(1))
                .contains("still run", "hub-1-1");
        ItemDocument expected = recordWritesBeforeHubLoss();

        destroyAndRestoreHubs();

        assertRestoreIsComplete();
        assertWritesSurvivedHubLoss(expected);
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

        createTill(1).sellItem(SCARCE_SKU, 1);
        waitUntilMerged(1);
        assertThat(getHubs().getItem(SCARCE_SKU).sold()).isEqualTo(expectedSoldCount);
    }

    @Test
    @Order(6)
    void anOldCopyAndAFoundDiskAreSalvaged() {
        long previousSoldCount = getHubs().getItem(SKU).sold();
        Till till = createTill(1);
        changeData(STORE_1_HOSTS, "cp -R /var/lib/escrow/data /var/lib/escrow/old");
        till.sellItem(SKU, 1);
        waitUntilMerged(1);
        hosts.runOnHosts(HUB_HOSTS, "systemctl stop escrow.target");
        till.sellItem(SKU, 10);
        changeData(
                STORE_1_HOSTS,
                "mkdir -p found && mv /var/lib/escrow/data/* found && mv /var/lib/escrow/old/* /var/lib/escrow/data\n"
                        + readRunbook("Move a whole store or all hubs")
                                .getFirst()
                                .strip());
        till.sellItem(SKU, 100);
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
    @CsvSource({"s1a, s1b, s1c", "hub3, hub1, hub2"})
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void aGroupRecoversFromOneSurvivingDisk(String survivor, String firstLost, String secondLost) throws IOException {
        long expectedSoldCount = getHubs().getItem(SKU).sold() + 21;
        Till till = createTill(1);
        hosts.destroyHost(firstLost);
        till.sellItem(SKU, 20);
        hosts.destroyHost(secondLost);
        NodeId node = HUB_HOSTS.contains(survivor) ? NodeId.ofHub(3, 1) : NodeId.ofStore(1, 1);
        waitUntilAsserted(() -> assertThat(readReadinessStatus(node)).isEqualTo(503));

        hosts.runOnHosts(
                List.of(survivor),
                readRunbook("Recover from one surviving disk").getFirst());
        installFiles(List.of(firstLost, secondLost));
        hosts.runOnHosts(
                List.of(firstLost, secondLost),
                readDeployStep(START_STEP) + readRunbook("Replace a node").getFirst());
        if (HUB_HOSTS.contains(survivor)) {
            assertRestoreIsComplete();
        } else {
            hosts.runAsOperator(readRunbook("Salvage a store").getFirst());
        }

        till.sellItem(SKU, 1);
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
        till.sellItem(SKU, 3);
        restartAllNodes();

        hosts.runOnHosts(STORE_2_HOSTS, """
                systemctl stop escrow.target
                mv /var/lib/escrow/data /var/lib/escrow/old && cp -R /var/lib/escrow/old /var/lib/escrow/data
                """);
        hosts.runOnHosts(
                STORE_2_HOSTS, readRunbook("Move a whole store or all hubs").getFirst() + readDeployStep(START_STEP));
        till.sellItem(SKU, 4);
        restartAllNodes();

        hosts.runAsOperator(readRunbook("Close a store").getFirst());
        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(previousSoldCount + 7);
        assertThat(till.postSale(SKU, 1).isSuccess()).isFalse();
        assertThat(hosts.runCommand("escrow store retire --dir chain --store 2 --lost --timeout-s 0")
                        .requireFailure(1))
                .contains("Stop its nodes");
        hosts.runOnHosts(STORE_2_HOSTS, "systemctl stop escrow.target");
    }

    @Test
    @Order(9)
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void aRebuildMergesTheSalesOnAFoundDisk() throws IOException {
        long expectedSoldCount = getHubs().getItem(SKU).sold() + 31;
        removeDisksWithUnreportedSale(1, 30, "found/rebuilt");

        hosts.runAsOperator(readRunbook("Rebuild a store that lost all three disks")
                        .getFirst()
                        .strip() + " --from found/rebuilt/store-1-1 --from found/rebuilt/store-1-2");
        formatAndStart(STORE_1_HOSTS);
        waitForMode(1, "connected");

        createTill(1).sellItem(SKU, 1);
        waitUntilMerged(1);
        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(expectedSoldCount);
        assertThat(hosts.runAsOperator("escrow audit --dir chain")).contains("Audit passed");
    }

    @Test
    @Order(10)
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void retiringALostStoreMergesTheSalesOnAFoundDisk() throws IOException {
        long expectedSoldCount = getHubs().getItem(SKU).sold() + 40;
        hosts.runAsOperator(readRunbook("Open a store").getFirst());
        reopenClient();
        installFiles(STORE_2_HOSTS);
        formatAndStart(STORE_2_HOSTS);
        waitForMode(3, "connected");
        removeDisksWithUnreportedSale(3, 40, "found/retired");

        hosts.runAsOperator(readRunbook("Close a store").getLast().strip().replace("--store 1", "--store 3")
                + " --from found/retired/store-3-1 --from found/retired/store-3-2");

        assertThat(getHubs().getItem(SKU).sold()).isEqualTo(expectedSoldCount);
        assertThat(hosts.runAsOperator("escrow audit --dir chain")).contains("Audit passed");
    }

    @Test
    @Order(11)
    void aLostStoreIsRetired() throws IOException {
        ItemDocument before = getHubs().getItem(SKU);
        assertThat(before.held()).isPositive();
        for (String host : STORE_1_HOSTS) {
            hosts.destroyHost(host);
        }
        String command = readRunbook("Close a store").getLast();
        hosts.runAsOperator(command.replace("--lost", "--force"));
        String exportCommand = "escrow host export --dir chain --to files --host " + STORE_1_HOSTS.getFirst();
        hosts.runAsOperator(exportCommand);
        assertThat(getHubs().getItem(SKU))
                .extracting(ItemDocument::held, ItemDocument::pool)
                .containsExactly(0L, before.onHand());
        assertThat(hosts.runAsOperator(command)).contains("The hubs have the history of store 1");
        assertThat(hosts.runCommand(exportCommand).exitCode()).isNotZero();
    }

    /** The shortest retention is seven days, so only the simulation's clock lets a test delete history. */
    @Test
    @Order(12)
    void theAuditPassesFromACheckpoint() {
        assertThat(hosts.runAsOperator(
                        CodeBlocks.readSection("docs/archive.md", "Retention").getFirst()))
                .contains("Pruned 0 operations");
        assertThat(hosts.runAsOperator(
                        CodeBlocks.readSection("docs/archive.md", "Audit").getFirst()))
                .contains("Audit passed");
    }
}
