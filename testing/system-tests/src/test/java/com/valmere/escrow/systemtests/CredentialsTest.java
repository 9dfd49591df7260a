package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Rotation and revocation on running nodes. The tests leave valid the tokens that the shared chain's client holds. */
@ExtendWith(ChainExtension.class)
class CredentialsTest {
    private static final NodeId HUB_NODE = NodeId.ofHub(1, 1);

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @Test
    void salesContinueThroughAnAuthorityRotationAndARevocation(TestChain chain) throws IOException {
        String sku = chain.createItem(10_000_000);
        NodeId stolenNode = NodeId.ofStore(1, 3);
        Path credentialsFile = new DeploymentDirectory(chain.getDirectory()).getCredentialsFile(stolenNode);
        int saleCount;
        try (SalesLoad load = new SalesLoad(List.of(chain.createTill(1), chain.createTill(2)), sku)) {
            for (String step : List.of("trust", "issue", "retire")) {
                changeAndWaitForReload(chain, "rotate-authority", step);
                load.waitForProgress();
            }

            byte[] stolenCredentials = Files.readAllBytes(credentialsFile);
            chain.getCluster().killNodes(List.of(stolenNode));
            chain.runCommand("credentials", "revoke-node", stolenNode).requireSuccess();
            byte[] replacementCredentials = Files.readAllBytes(credentialsFile);
            Files.write(credentialsFile, stolenCredentials);
            chain.getCluster().startNodes(List.of(stolenNode));
            waitUntilAsserted(() -> assertThat(readLog(chain, NodeId.ofStore(1, 1)))
                    .contains("the certificate of store-1-3 is revoked"));
            load.waitForProgress();

            Files.write(credentialsFile, replacementCredentials);
            waitForStatus(chain, stolenNode, "GET", "/readyz", "", 200);
            saleCount = load.stopTills().size();
        }

        List.of(1, 2).forEach(chain::waitUntilMerged);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(saleCount);
    }

    @Test
    void aRetiredTokenStopsWorkingAndNoTokenIsLogged(TestChain chain) throws IOException {
        String oldToken = runTokenCommand(chain, "show-token");
        String newToken = runTokenCommand(chain, "rotate-token");
        waitForStatus(chain, HUB_NODE, "GET", "/v1/stores", newToken, 200);
        waitForStatus(chain, HUB_NODE, "GET", "/v1/stores", oldToken, 200);
        waitForStatus(chain, HUB_NODE, "PUT", "/v1/items/forbidden", newToken, 403);

        runTokenCommand(chain, "retire-tokens");

        waitForStatus(chain, HUB_NODE, "GET", "/v1/stores", oldToken, 401);
        assertThat(readLog(chain, HUB_NODE)).doesNotContain(oldToken, newToken);
        assertThat(chain.runCommand("credentials", "rotate-token", "till-999").requireFailure(2))
                .contains("no token till-999");
    }

    private static String runTokenCommand(TestChain chain, String command) {
        return chain.runCommand("credentials", command, "read").requireSuccess().strip();
    }

    private static void changeAndWaitForReload(TestChain chain, String command, String argument) {
        List<NodeId> nodes = chain.getClient().getDeployment().nodes().stream()
                .map(NodePlacement::id)
                .toList();
        List<Long> reloadCounts =
                nodes.stream().map(node -> countReloads(chain, node)).toList();
        chain.runCommand("credentials", command, argument).requireSuccess();
        for (NodeId node : nodes) {
            waitUntilAsserted(
                    () -> assertThat(countReloads(chain, node)).isGreaterThan(reloadCounts.get(nodes.indexOf(node))));
        }
    }

    private static long countReloads(TestChain chain, NodeId node) {
        return readLog(chain, node)
                .lines()
                .filter(line -> line.contains("reloaded"))
                .count();
    }

    private static String readLog(TestChain chain, NodeId node) {
        return contentOf(chain.getDirectory().resolve("logs", node + ".log").toFile());
    }

    private void waitForStatus(TestChain chain, NodeId node, String method, String path, String token, int expected) {
        HttpRequest request = HttpRequest.newBuilder(
                        chain.getClient().getDeployment().getNode(node).getUrl().resolve(path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Authorization", "Bearer " + token)
                .build();
        waitUntilAsserted(() -> assertThat(httpClient
                        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                        .join()
                        .statusCode())
                .isEqualTo(expected));
    }
}
