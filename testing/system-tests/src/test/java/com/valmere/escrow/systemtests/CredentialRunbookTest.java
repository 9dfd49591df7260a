package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.RunbookHosts;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands of docs/security.md on {@link RunbookHosts}. Every node restarts after each runbook. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@StartsChain
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
class CredentialRunbookTest {
    /** One node each, in the order of the deployment's nodes. */
    private static final List<String> HOSTS = List.of("hub1", "hub2", "hub3", "s1a", "s1b", "s1c");

    private static final String SKU = "milk";

    private RunbookHosts hosts;
    private DeploymentClient client;
    private int saleCount;

    @BeforeAll
    void deployChain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        hosts = new RunbookHosts(directory, URI.create("http://supplier.invalid/"));
        Files.writeString(directory.resolve("products.csv"), "sku,name,unit,stock\nmilk,Milk,each,1000000\n");
        hosts.runAsOperator(findDeployStep("escrow init").replace("--shards 2", "--shards 1"));
        client = new DeploymentClient(hosts.getOperatorDirectory());
        installFiles();
        hosts.runOnHosts(HOSTS, findDeployStep("host format") + findDeployStep("systemctl enable"));
        new ChainWaits(client).waitForMode(1, "connected");
        hosts.runAsOperator("escrow import products --dir chain products.csv");
    }

    @AfterEach
    void restartAllNodesAndSell() throws IOException {
        hosts.runOnHosts(HOSTS, "systemctl stop escrow.target\nsystemctl start escrow.target");
        client.close();
        client = new DeploymentClient(hosts.getOperatorDirectory());
        waitUntilAsserted(() -> assertThat(client.getDeployment().nodes()).allMatch(client::isConnected));

        createTill().sellItem(SKU, 1);
        saleCount++;

        new ChainWaits(client).waitUntilMerged(1);
        assertThat(client.createHubClient().getItem(SKU).sold()).isEqualTo(saleCount);
    }

    @AfterAll
    void stopChain() throws IOException {
        hosts.close();
        client.close();
    }

    @Test
    void aRotatedTokenWorksUntilItIsRetired() {
        List<String> commands = readCommands("A token");

        runWhileSelling(() -> changeCredentials(commands.getFirst()));
        changeCredentials(commands.getLast());

        assertTillTokenIsRefused();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Node keys", "The certificate authority"})
    void keysAreReplacedWhileATillSells(String heading) {
        for (String command : readCommands(heading)) {
            runWhileSelling(() -> changeCredentials(command));
        }
    }

    @Test
    void theTimersCommandExtendsTheCertificatesOfTheRunningNodes() {
        String command = readCommands("Node certificates").getFirst();
        assertThat(Path.of("../..", "deploy", "escrow-certificates.service"))
                .content()
                .contains(command.replace("chain", "${DEPLOYMENT_DIRECTORY}"));

        runWhileSelling(() -> runAndWaitForReload(
                () -> assertThat(hosts.runAsOperator(command)).contains("6 of 6 nodes")));
        hosts.runOnHosts(List.of("s1c"), "systemctl stop escrow.target");

        assertThat(hosts.runCommand(command).requireFailure(1))
                .contains("store-1-3")
                .doesNotContain("store-1-2");
    }

    @Test
    void revokedNodesRejoinWithTheirNewCredentials() {
        readCommands("Revocation").forEach(this::changeCredentials);

        assertTillTokenIsRefused();
    }

    private void runWhileSelling(Runnable step) {
        try (SalesLoad load = new SalesLoad(List.of(createTill()), SKU)) {
            step.run();
            load.waitForProgress();
            saleCount += load.stopTills().size();
        }
    }

    private void changeCredentials(String command) {
        hosts.runAsOperator(command);
        runAndWaitForReload(this::installFiles);
    }

    private void runAndWaitForReload(Runnable step) {
        List<Long> previousCounts = HOSTS.stream().map(this::countReloads).toList();
        step.run();
        waitUntilAsserted(
                () -> assertThat(HOSTS).allMatch(host -> countReloads(host) > previousCounts.get(HOSTS.indexOf(host))));
    }

    private long countReloads(String host) {
        NodeId node = client.getDeployment().nodes().get(HOSTS.indexOf(host)).id();
        return contentOf(hosts.getHostDirectory(host)
                        .resolve("logs", node + ".log")
                        .toFile())
                .lines()
                .filter(line -> line.contains("reloaded"))
                .count();
    }

    private void installFiles() {
        hosts.runAsOperator(findDeployStep("host export"));
        hosts.runOnHosts(HOSTS, findDeployStep("files/$HOST"));
    }

    private void assertTillTokenIsRefused() {
        assertThat(createTill().postSale(SKU, 1).status()).isEqualTo(401);
    }

    private Till createTill() {
        return new Till(client, 1, TestChain.createUniqueNumber());
    }

    private static List<String> readCommands(String heading) {
        return RunbookHosts.splitCommands(
                CodeBlocks.readSection("docs/security.md", heading).getFirst());
    }

    private static String findDeployStep(String command) {
        return CodeBlocks.readSection("docs/operations.md", "Deploy").stream()
                .filter(block -> block.contains(command))
                .findFirst()
                .orElseThrow();
    }
}
