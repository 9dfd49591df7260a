package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import com.valmere.escrow.systemtests.harness.WriteLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Destroys all hubs amid every kind of write, restores them, and compares the ledger with what the clients were told. */
@StartsChain
class HubLossTest {
    private static final List<Integer> STORES = List.of(1, 2, 3);
    private static final long INITIAL_STOCK = 9_000_000;
    private static final int PORT_COUNT = 128;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(PORT_COUNT);

    @AutoClose
    private StubSupplier supplier;

    @AutoClose
    private DeploymentClient client;

    private LocalCluster cluster;
    private HubClient hubs;

    /** The supplier does not deduplicate, so it runs every repeated attempt. */
    @BeforeEach
    void startChain() throws IOException {
        supplier = StubSupplier.start(0, directory.resolve("charges.jsonl"), false);
        runCommand(
                        "cluster",
                        "up",
                        "--base-port",
                        ports.getBasePort(),
                        "--supplier-url",
                        supplier.getUrl(),
                        "--deduplication-hours=0")
                .requireSuccess();
        cluster = LocalCluster.open(directory.resolve("chain"));
        client = cluster.openClient();
        hubs = client.createHubClient();
        importProduct("milk", INITIAL_STOCK).requireSuccess();
        hubs.waitForPropagation();
    }

    @AfterEach
    void killChain() throws IOException {
        LocalCluster.open(directory.resolve("chain")).killAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noAcknowledgedWriteIsLostOrRepeated(boolean isRepositoryDown) throws IOException {
        List<Till> tills =
                STORES.stream().map(store -> new Till(client, store, "sales")).toList();
        try (SalesLoad sales = new SalesLoad(tills, "milk");
                WriteLoad imports = new WriteLoad(number -> importProduct("item-" + number, number));
                WriteLoad adjustments = new WriteLoad(this::addMilk);
                WriteLoad signups =
                        new WriteLoad(number -> postOperation("accounts", number, Map.of("account", "" + number)));
                WriteLoad charges = new WriteLoad(number ->
                        postOperation("supplier-charges", number, Map.of("supplier", "dairy", "amount", number)))) {
            List<WriteLoad> loads = List.of(imports, adjustments, signups, charges);
            for (int lossCount = 0; lossCount < 2; lossCount++) {
                loads.forEach(WriteLoad::waitForProgress);
                destroyHubs(isRepositoryDown, sales);
                sales.waitForProgress();
                runCommand("cluster", "restore").requireSuccess();
            }
            loads.forEach(WriteLoad::waitForProgress);
            loads.forEach(WriteLoad::close);
            List<Receipt> receipts = sales.stopTills();
            loads.forEach(WriteLoad::stopWrites);

            STORES.forEach(new ChainWaits(client)::waitUntilMerged);
            assertSalesAndAdjustments(receipts, adjustments.stopWrites().size());
            imports.stopWrites()
                    .forEach(number ->
                            assertThat(hubs.getItem("item-" + number).onHand()).isEqualTo((long) number));
            assertSignups(signups.stopWrites());
            assertCharges(charges.stopWrites());
        }
        waitUntilAsserted(() -> runCommand("backup", "status").requireSuccess());
        runCommand("backup", "verify").requireSuccess();
        assertThat(runCommand("audit").requireSuccess()).contains("Audit passed");
    }

    @Test
    void theCommandLinePageRestoresALocalCluster() {
        new Till(client, 1, "sales").sellItem("milk", 3);
        String script = CodeBlocks.readSection("docs/cli.md", "Lose and restore the hubs")
                .getFirst()
                .replace("/tmp/chain", directory.resolve("chain").toString())
                .replaceAll("(?m)^escrow ", "bin/escrow ");

        String output = CommandResult.runProcess(new ProcessBuilder("bash", "-euc", script)
                        .directory(Distribution.getHome().toFile()))
                .requireSuccess();

        assertThat(output).containsSubsequence("Restored shards [1, 2]", "Audit passed");
        assertThat(hubs.getItem("milk").sold()).isEqualTo(3);
    }

    @Test
    void statusAndVerifyNoticeAChangeThroughTheApi() {
        String url = "file:" + directory.resolve("other");
        hubs.api().sendRequest("PUT", "/v1/backup", Map.of("url", url)).requireSuccess();
        assertThat(runCommand("backup", "status").requireFailure(1)).contains("the hubs back up to " + url);
        assertThat(runCommand("backup", "verify").requireFailure(1)).contains("the hubs back up to " + url);

        runCommand("backup", "enable", "--url", url).requireSuccess();
        assertThat(runCommand("backup", "verify").requireSuccess()).contains(url);

        hubs.api().sendRequest("DELETE", "/v1/backup", null).requireSuccess();
        assertThat(runCommand("backup", "verify").requireFailure(1)).contains("the backup is disabled");
    }

    @Test
    void onlyTheFirstRestoreAfterADisableIsLossy() throws IOException {
        List<NodeId> hubNodes = client.getDeployment().getNodes(NodeId.Role.HUB).stream()
                .map(NodePlacement::id)
                .toList();
        runCommand("backup", "disable").requireSuccess();
        cluster.killNodes(hubNodes);
        CommandResult first = runCommand("cluster", "restore");
        first.requireSuccess();
        assertThat(first.errorOutput()).contains("lacks the hubs' last writes");
        waitUntilAsserted(() -> runCommand("backup", "finish-restore").requireSuccess());
        waitUntilAsserted(() -> runCommand("backup", "status").requireSuccess());

        cluster.killNodes(hubNodes);
        CommandResult second = runCommand("cluster", "restore");

        second.requireSuccess();
        assertThat(second.errorOutput()).doesNotContain("lacks the hubs' last writes");
        waitUntilAsserted(() -> runCommand("backup", "status").requireSuccess());
    }

    private void destroyHubs(boolean isRepositoryDown, SalesLoad sales) throws IOException {
        Path repository = directory.resolve("chain/backup");
        Path unmountedRepository = directory.resolve("unmounted");
        if (isRepositoryDown) {
            Files.move(repository, unmountedRepository);
            waitUntilAsserted(() ->
                    assertThat(runCommand("backup", "status").requireFailure(1)).contains("cannot upload"));
            sales.waitForProgress();
        }
        List<NodePlacement> nodes = client.getDeployment().getNodes(NodeId.Role.HUB);
        cluster.killNodes(nodes.stream().map(NodePlacement::id).toList());
        nodes.forEach(node -> TestChain.deleteDirectory(cluster.getDirectory().getDataDirectory(node)));
        if (isRepositoryDown) {
            runCommand("cluster", "restore").requireFailure(1);
            Files.move(unmountedRepository, repository);
        }
    }

    private void assertSalesAndAdjustments(List<Receipt> receipts, int adjustmentCount) {
        assertThat(STORES.stream()
                        .flatMap(hubs::streamOperations)
                        .map(Receipt::parse)
                        .filter(receipt -> receipt.till().equals("sales")))
                .containsExactlyInAnyOrderElementsOf(receipts);
        assertThat(hubs.getItem("milk").onHand()).isEqualTo(INITIAL_STOCK + adjustmentCount - receipts.size());
        assertThat(hubs.listCompensations()).isEmpty();
    }

    /** A signup that was refused while the hubs were lost must not exist. */
    private void assertSignups(Set<Integer> numbers) {
        assertThat(IntStream.rangeClosed(1, Collections.max(numbers))
                        .filter(number -> hubs.api()
                                .sendRequest("GET", "/v1/accounts/" + number, null)
                                .isSuccess()))
                .containsExactlyInAnyOrderElementsOf(numbers);
    }

    /** A charge whose attempt was running at the loss is in doubt, and has run at most once. */
    private void assertCharges(Set<Integer> amounts) {
        waitUntilAsserted(() -> assertThat(listActions())
                .hasSameSizeAs(amounts)
                .allMatch(action -> action.path("state").asString().matches("done|in_doubt")));
        assertThat(supplier.listCharges())
                .map(charge -> charge.body().required("amount").asInt())
                .doesNotHaveDuplicates()
                .isSubsetOf(amounts);
        assertThat(listActions())
                .filteredOn(action -> action.path("state").asString().equals("done"))
                .isNotEmpty()
                .map(action -> action.required("idempotency_key").asString())
                .isSubsetOf(supplier.listCharges().stream()
                        .map(charge -> charge.idempotencyKey().replace("\"", ""))
                        .toList());
    }

    private List<JsonNode> listActions() {
        return hubs.streamList("/v1/external-actions", "external_actions").toList();
    }

    private ApiResponse importProduct(String sku, long stock) {
        Map<String, ?> row = Map.of("sku", sku, "name", sku, "unit", "each", "stock", stock);
        return hubs.api().sendRequest("POST", "/v1/imports/products", Map.of("rows", List.of(row)));
    }

    private ApiResponse addMilk(int number) {
        return hubs.api()
                .sendRequest(
                        "POST",
                        "/v1/items/milk/adjustments",
                        Map.of("quantity", 1, "reason", "test"),
                        Map.of("Idempotency-Key", "adjustment-" + number));
    }

    private ApiResponse postOperation(String endpoint, int number, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(Map.of("till", endpoint, "sequence", number));
        return client.createStoreClient(STORES.get(number % STORES.size()))
                .sendRequest("POST", "/v1/" + endpoint, body);
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runEscrow(
                Stream.concat(Stream.of(arguments), Stream.of("--dir", directory.resolve("chain")))
                        .toArray());
    }
}
