package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runEscrow;
import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The commands that open, close and run nodes, on a local cluster. {@link RunbookTest} has those of real hosts. */
@ExtendWith(ChainExtension.class)
class LocalOperationsTest {
    private static final long STOCK = 1_000_000;

    @Test
    void aStoreOpensSellsAndRetiresWithItsSalesMerged(TestChain chain) throws IOException {
        String sku = chain.createItem(STOCK);
        int store = chain.runCommand("store", "add", "--region", 2, "--json")
                .parseJson()
                .required("store")
                .asInt();
        try (DeploymentClient client = chain.getCluster().openClient()) {
            Till till = new Till(client, store, "1");
            assertThat(till.getSlice(sku)).isPositive();
            chain.getLinks().cutStores(List.of(store));
            till.sellItem(sku, 7);
        }
        assertThat(chain.runCommand("store", "retire", "--store", store, "--timeout-s", 0)
                        .requireFailure(1))
                .contains("has not yet returned its slices");

        chain.getLinks().healStores(List.of(store));
        chain.runCommand("store", "retire", "--store", store).requireSuccess();
        HubClient hubs = chain.getHubs();
        assertThat(hubs.getItem(sku).sold()).isEqualTo(7);
        assertThat(hubs.streamOperations(store)).hasSize(1);
        assertThat(hubs.api().getJson("/v1/items/" + sku + "/slices").path("slices"))
                .noneMatch(slice -> slice.path("store").asInt() == store
                        && slice.path("held").asLong() > 0);
        assertThat(chain.runCommand("cluster", "status").requireSuccess()).doesNotContain("store-" + store);
        assertThat(chain.runCommand("store", "add", "--store", store).requireFailure(1))
                .contains("retired")
                .doesNotContain("{");
        assertThat(chain.runCommand("store", "retire", "--store", 999).requireFailure(2))
                .contains("no store 999");
        // An import waits for the connected stores, which the retired one must not remain.
        chain.createAccount(100, 1);
        assertThat(hubs.getStore(store).mode()).isEqualTo("partitioned");
        chain.assertCleanAudit();
    }

    @Test
    void retirementWaitsUntilThePendingDeliveryLinesAreResolved(TestChain chain) throws IOException {
        int store = chain.runCommand("store", "add", "--region", 2, "--json")
                .parseJson()
                .required("store")
                .asInt();
        String sku = "pending-at-" + store;
        try (DeploymentClient client = chain.getCluster().openClient()) {
            Till till = new Till(client, store, "1");
            chain.getLinks().cutStores(List.of(store));
            waitForMode(
                    () -> till.getApi().getJson("/v1/status").required("mode").asString(), "partitioned");
            till.getApi()
                    .sendRequest(
                            "POST",
                            "/v1/deliveries",
                            till.createBody(Map.of("lines", List.of(Till.createLine(sku, 30)))))
                    .requireSuccess();
            chain.getLinks().healStores(List.of(store));
            waitForMode(
                    () -> till.getApi().getJson("/v1/status").required("mode").asString(), "connected");
        }

        assertThat(chain.runCommand("store", "retire", "--store", store).requireFailure(1))
                .contains("pending delivery lines", sku);

        chain.getHubs().putItem(sku, Map.of("name", sku));
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> chain.getHubs().getItem(sku).onHand() == 30))
                .isTrue();
        chain.runCommand("store", "retire", "--store", store).requireSuccess();
    }

    private static void waitForMode(Supplier<String> mode, String expectedMode) {
        assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> mode.get().equals(expectedMode)))
                .isTrue();
    }

    /** What systemd relies on. */
    @Test
    void aForegroundNodeKeepsItsPidAndExitsCleanlyOnSigterm(TestChain chain) throws IOException, InterruptedException {
        NodeId node = NodeId.ofStore(2, 3);
        chain.runCommand("cluster", "stop", node).requireSuccess();
        assertThat(runEscrow("host", "format", "--dir", chain.getDirectory(), "--host", "127.0.0.1", "--node", node)
                        .requireFailure(1))
                .contains(node.toString());

        Process process = Distribution.buildCommand("node", "--dir", chain.getDirectory(), node)
                .redirectError(
                        chain.getDirectory().resolve("logs", "foreground.log").toFile())
                .start();
        try {
            waitUntilReady(chain, node);
            assertThat(chain.getCluster().getStatuses(chain.getClient()))
                    .anyMatch(status -> status.id().equals(node.toString())
                            && Long.valueOf(process.pid()).equals(status.pid()));
        } finally {
            process.destroy();
        }
        assertThat(process.waitFor()).isZero();
    }

    private static void waitUntilReady(TestChain chain, NodeId node) {
        waitUntilAsserted(() -> assertThat(chain.getClient().probeNode(getPlacement(chain, node), "/readyz"))
                .isPresent());
    }

    private static NodePlacement getPlacement(TestChain chain, NodeId node) {
        return chain.getClient().getDeployment().getNode(node);
    }
}
