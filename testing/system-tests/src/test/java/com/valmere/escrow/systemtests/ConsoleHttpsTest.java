package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runEscrow;
import static com.valmere.escrow.systemtests.harness.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.browser.Browser;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows docs/console.md on a deployment with HTTPS, in a browser that verifies the node's certificate. */
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
@StartsChain
class ConsoleHttpsTest {
    private static final String HOST = "127.0.0.1";
    private static final NodeId CONSOLE_NODE = NodeId.ofHub(2, 1);

    @TempDir
    private Path directory;

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(12);

    @Test
    void readTokenShowsARealStoresRefusalAndVoid() throws IOException {
        DeploymentDirectory chain = new DeploymentDirectory(directory.resolve("chain"));
        runEscrow(
                        "init",
                        "--dir",
                        chain.root(),
                        "--stores=1",
                        "--shards=1",
                        "--hub-hosts=" + HOST,
                        "--store-hosts=" + HOST,
                        "--base-port=" + ports.getBasePort())
                .requireSuccess();
        enableHttps(chain);
        try (Browser browser = startTrustingBrowser(chain);
                DeploymentClient client = new DeploymentClient(chain)) {
            runOnHost(chain, "format");
            runOnHost(chain, "start");
            recordOperations(client);
            String url = client.getDeployment().getNode(CONSOLE_NODE).getUrl().toString();
            JsonNode status = runEscrow("cluster", "status", "--json", "--dir", chain.root())
                    .parseJson();

            browser.driver.get(url);
            browser.submitForm("sign-in", status.required("read_token").asString());

            browser.waitForText("#refused-item-table", "milk Whole milk 1 1");
            browser.waitForText("#refusal-table", "2 50.0% 1 exhausted");
            browser.submitForm("operation-form", "1", "7", "1");
            browser.waitForText("#operation", "voided by till 7, sequence 3");
            assertThat(url).startsWith("https://");
            assertThat(status.get("read_token")).isNotEqualTo(status.get("admin_token"));
            assertThat(browser.listErrors()).isEmpty();
        } finally {
            runOnHost(chain, "stop");
        }
    }

    /** A node serves HTTPS unless it listens on a loopback address alone. */
    private static void enableHttps(DeploymentDirectory chain) throws IOException {
        int port =
                chain.readDeployment().getNode(CONSOLE_NODE).httpListenAddress().port();
        for (Path file : List.of(chain.root().resolve("deployment.json"), chain.getConfigFile(CONSOLE_NODE))) {
            Files.writeString(file, Files.readString(file).replace(HOST + ":" + port, "0.0.0.0:" + port));
        }
    }

    private static void recordOperations(DeploymentClient client) {
        ChainWaits waits = new ChainWaits(client);
        waits.waitForMode(1, "connected");
        client.createHubClient().putItem("milk", Map.of("name", "Whole milk"));
        client.createHubClient()
                .adjustItem("milk", Map.of("quantity", 100, "reason", "launch", "allocation", "even"), "launch");
        Till till = new Till(client, 1, "7");
        till.sellItem("milk", 2);
        assertThat(till.postSale("milk", 500).status()).isEqualTo(409);
        till.postOperation("/v1/voids", Map.of("original", Map.of("till", "7", "sequence", 1)))
                .requireSuccess();
        waits.waitUntilMerged(1);
    }

    private Browser startTrustingBrowser(DeploymentDirectory chain) throws IOException {
        Path database = Files.createDirectories(directory.resolve(".pki/nssdb"));
        ProcessBuilder certutil = new ProcessBuilder(
                Browser.findProgram("certutil").toString(),
                "-d",
                "sql:" + database,
                "-A",
                "-n",
                "escrow",
                "-t",
                "C,,",
                "-a");
        runProcess(certutil.redirectInput(chain.getAuthorityCertificatesFile().toFile()))
                .requireSuccess();
        return new Browser(Map.of("HOME", directory.toString()));
    }

    private static void runOnHost(DeploymentDirectory chain, String command) {
        runEscrow("host", command, "--dir", chain.root(), "--host", HOST).requireSuccess();
    }
}
