package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.NamedTokens;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.LocalLinks;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.localcluster.TemporaryCluster;
import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A running chain of real processes with two shards. See {@link ChainExtension}. */
public final class TestChain implements AutoCloseable {
    /** One store in each region. */
    public static final int SHARED_STORE_COUNT = 3;

    public static final int SHARD_COUNT = 2;
    public static final List<Integer> HUBS = List.of(1, 2, 3);

    private static final Path LOG_ARCHIVE = Path.of("target", "chain-logs");
    private static final AtomicLong LAST_UNIQUE_NUMBER = new AtomicLong(7_000_000);

    private final Path supplierDirectory;
    private final StubSupplier supplier;
    private final TemporaryCluster temporaryCluster;
    private final LocalCluster cluster;
    private final DeploymentClient client;

    private TestChain(int storeCount, boolean hasStoreProxies, Timeouts timeouts) throws IOException {
        supplierDirectory = Files.createTempDirectory("escrow-supplier-");
        supplier = StubSupplier.start(0, supplierDirectory.resolve("charges.jsonl"), true);
        temporaryCluster = new TemporaryCluster(
                Path.of(System.getProperty("java.io.tmpdir")),
                new ChainSettings(SHARD_COUNT, storeCount, timeouts, Receiver.ofDeduplicating(supplier.getUrl()), null),
                basePort -> new LocalNetwork(basePort, 0, 0, hasStoreProxies));
        cluster = temporaryCluster.getCluster();
        client = cluster.openClient();
    }

    static TestChain start(int storeCount, boolean hasStoreProxies, Timeouts timeouts) throws IOException {
        Distribution.selectInstallation();
        TestChain chain = new TestChain(storeCount, hasStoreProxies, timeouts);
        try {
            chain.cluster.startAll();
            return chain;
        } catch (IOException | RuntimeException e) {
            chain.saveLogs("start-" + createUniqueNumber());
            chain.close();
            throw e;
        }
    }

    /** Returns digits that no other test uses, for a sku, an account or a till. */
    public static String createUniqueNumber() {
        return Long.toString(LAST_UNIQUE_NUMBER.incrementAndGet());
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public LocalLinks getLinks() {
        return cluster.getLinks();
    }

    public Path getDirectory() {
        return cluster.getDirectory().root();
    }

    public DeploymentClient getClient() {
        return client;
    }

    /** Returns the receiver of the chain's supplier charges, which deduplicates by their idempotency keys. */
    public StubSupplier getSupplier() {
        return supplier;
    }

    /** Returns a client of all hub nodes. */
    public HubClient getHubs() {
        return client.createHubClient();
    }

    public HubClient getHub(int hub) {
        return client.createHubClient(hub);
    }

    public Till createTill(int store) {
        return new Till(client, store, "till-" + createUniqueNumber());
    }

    /** Adds a named token, and returns it once every node of {@code store}, or of the hubs, accepts it. */
    public String addToken(int store, String name, String scopes, Object... options) throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("credentials", "add-token", name, "--scopes", scopes));
        if (store != NamedTokens.HUBS) {
            arguments.addAll(List.of("--store", store));
        }
        arguments.addAll(List.of(options));
        String token = runCommand(arguments.toArray()).requireSuccess().strip();
        waitForTokenStatus(store, token, 200);
        return token;
    }

    /** Waits until every node of {@code store}, or of the hubs, answers {@code token} with {@code expectedStatus}. */
    public void waitForTokenStatus(int store, String token, int expectedStatus) throws IOException {
        for (NodePlacement node : new NamedTokens(cluster.getDirectory()).listNodes(store)) {
            ApiClient api = client.createNodeClient(node.id()).withToken(token);
            Waits.waitUntilAsserted(
                    () -> assertThat(api.sendRequest("GET", "/metrics", null).status())
                            .as("%s", node.id())
                            .isEqualTo(expectedStatus));
        }
    }

    /** Imports a new item, and returns its sku once the connected stores hold their slices. */
    public String createItem(long stock) {
        String sku = "item-" + createUniqueNumber();
        importRow("products", Map.of("sku", sku, "name", sku, "unit", "each", "stock", stock));
        return sku;
    }

    /** Imports a new account, and returns its number once the connected stores hold their slices. */
    public String createAccount(long points, int homeStore) {
        String account = createUniqueNumber();
        importRow("accounts", Map.of("account", account, "points", points, "home_store", homeStore));
        return account;
    }

    /** Runs {@code escrow} with {@code arguments} and this chain's {@code --dir}. */
    public CommandResult runCommand(Object... arguments) {
        return CommandResult.runEscrow(Stream.concat(Stream.of(arguments), Stream.of("--dir", getDirectory()))
                .toArray());
    }

    /** Cuts {@code store} off, and returns once it is in the mode "partitioned". */
    public void partitionStore(int store) throws IOException {
        getLinks().cutStores(List.of(store));
        waitForMode(store, "partitioned");
    }

    /** Heals {@code store}, and returns once it is connected and all its operations are at every hub. */
    public void reconnectStore(int store) throws IOException {
        getLinks().healStores(List.of(store));
        waitForMode(store, "connected");
        waitUntilMerged(store);
    }

    public void waitForMode(int store, String mode) {
        new ChainWaits(client).waitForMode(store, mode);
    }

    public void waitUntilMerged(int store) {
        new ChainWaits(client).waitUntilMerged(store);
    }

    public NodeId waitForLeader(NodeId member) {
        return new ChainWaits(client).waitForLeader(member);
    }

    /** Asserts that {@code escrow audit} finds no difference. */
    public void assertCleanAudit() {
        runCommand("audit").requireSuccess();
    }

    /** Restores every link and the supplier's behavior, and restarts every stopped node. */
    void restoreAll() throws IOException {
        getLinks().resetShapes(getLinks().getConditions().shapes().keySet());
        supplier.setBehavior(_ -> StubSupplier.Behavior.ACCEPT);
        cluster.startAll();
    }

    void saveLogs(String name) throws IOException {
        Path outputDirectory = Files.createDirectories(LOG_ARCHIVE.resolve(name));
        try (Stream<Path> logs =
                Files.list(Files.createDirectories(getDirectory().resolve("logs")))) {
            for (Path log : logs.toList()) {
                Files.copy(log, outputDirectory.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    public static void deleteDirectory(Path directory) {
        try {
            FileTrees.deleteRecursively(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void importRow(String subject, Map<String, ?> row) {
        getHubs()
                .api()
                .sendRequest("POST", "/v1/imports/" + subject, Map.of("rows", List.of(row)))
                .requireSuccess();
        getHubs().waitForPropagation();
    }

    @Override
    public void close() {
        client.close();
        temporaryCluster.close();
        try {
            supplier.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        deleteDirectory(supplierDirectory);
    }
}
