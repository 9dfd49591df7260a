package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.node.DataDirectories;
import com.valmere.escrow.node.NodeMain;
import com.valmere.escrow.node.NodeProcess;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workload that the {@link AotCache} records: a chain of one store and one shard, on loopback and in a
 * temporary directory, through an import, sales at each node and a change of leaders. The hubs run in this process.
 */
final class TrainingRun {
    private static final List<NodeId> HUB_NODES = NodeId.ofHub(1, 1).getGroupMembers();
    private static final List<NodeId> STORE_NODES = NodeId.ofStore(1, 1).getGroupMembers();
    private static final List<NodeId> NODES =
            Stream.concat(HUB_NODES.stream(), STORE_NODES.stream()).toList();
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final int ITEM_COUNT = 300;
    private static final int SALE_COUNT = 60;
    private static final int LINE_COUNT = 8;

    /** Frequent reports keep the run short. No timeout may refuse a sale, however busy the machine is. */
    private static final Timeouts TIMEOUTS = new Timeouts(10, 30_000, 30_000, 30_000, 30_000);

    private TrainingRun() {}

    /** {@code storeCommand} starts a {@code TrainingStore}. The exit code is that process's. */
    public static void main(String[] storeCommand) throws IOException {
        NodeMain.haltOnUncaughtException();
        DeploymentDirectory directory = new DeploymentDirectory(Files.createTempDirectory("escrow-training-"));
        int exitCode;
        try (PortReservation ports = PortReservation.reservePorts(2 * NODES.size())) {
            directory.create(createDeployment(ports.getBasePort()));
            exitCode = runChain(directory, List.of(storeCommand));
        } finally {
            FileTrees.deleteRecursively(directory.root());
        }
        System.exit(exitCode);
    }

    private static int runChain(DeploymentDirectory directory, List<String> storeCommand) throws IOException {
        List<String> command = new ArrayList<>(storeCommand);
        for (NodeId node : NODES) {
            DataDirectories.formatDirectory(directory.getConfigFile(node));
        }
        STORE_NODES.forEach(node -> command.add(directory.getConfigFile(node).toString()));
        Process store = new ProcessBuilder(command)
                .inheritIO()
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start();
        List<NodeProcess> hubs = new ArrayList<>();
        for (NodeId node : HUB_NODES) {
            hubs.add(NodeMain.startProcess(NodeConfig.read(directory.getConfigFile(node))));
        }
        try (DeploymentClient client = new DeploymentClient(directory)) {
            importCatalog(client.createHubClient());
            for (NodeId node : STORE_NODES) {
                NodePlacement placement = client.getDeployment().getNode(node);
                Polling.waitUntil(START_TIMEOUT, () -> client.isConnected(placement));
                client.probeNode(placement, "/metrics");
            }
            client.createHubClient().waitForPropagation();
            sellBaskets(client.createStoreClient(1));
        }
        store.getOutputStream().close();
        for (NodeProcess hub : hubs) {
            hub.close();
        }
        return store.onExit().join().exitValue();
    }

    private static Deployment createDeployment(int basePort) {
        List<NodePlacement> nodes = new ArrayList<>();
        for (NodeId node : NODES) {
            int port = basePort + 2 * nodes.size();
            nodes.add(NodePlacement.ofHost(node, 1, Address.LOOPBACK_HOST, port, port + 1));
        }
        return new Deployment(new ChainSettings(1, 1, TIMEOUTS, null, null), nodes);
    }

    private static void importCatalog(HubClient hub) {
        List<Map<String, ?>> products = new ArrayList<>();
        List<Map<String, ?>> accounts = new ArrayList<>();
        for (int index = 0; index < ITEM_COUNT; index++) {
            products.add(Map.of("sku", formatNumber(index), "name", "Item", "unit", "each", "stock", 100_000));
            accounts.add(Map.of("account", formatNumber(index), "points", 1_000, "home_store", 1));
        }
        hub.api()
                .sendRequest("POST", "/v1/imports/products", Map.of("rows", products))
                .requireSuccess();
        hub.api()
                .sendRequest("POST", "/v1/imports/accounts", Map.of("rows", accounts))
                .requireSuccess();
    }

    private static void sellBaskets(ApiClient store) {
        IntStream.range(0, NodeId.REPLICA_COUNT).parallel().forEach(till -> {
            ApiClient node = store.withPreferredUrl(till);
            for (int sequence = 0; sequence < SALE_COUNT / NodeId.REPLICA_COUNT; sequence++) {
                node.sendRequest("POST", "/v1/sales", createSale(till, sequence))
                        .requireSuccess();
                node.sendRequest("POST", "/v1/prefetch", Map.of("account", formatNumber(sequence)));
            }
        });
    }

    private static Map<String, ?> createSale(int till, int sequence) {
        List<?> lines = IntStream.range(0, LINE_COUNT)
                .mapToObj(line ->
                        Map.of("sku", formatNumber(sequence * LINE_COUNT + line), "quantity", 1, "unit_price", 99))
                .toList();
        return Map.of(
                "till",
                till,
                "sequence",
                sequence,
                "lines",
                lines,
                "account",
                formatNumber(sequence),
                "earn_points",
                10,
                "redeem_points",
                sequence % 2);
    }

    /** Returns 13 digits that serve as a sku and as an account. */
    private static String formatNumber(int index) {
        return Long.toString(4_000_000_000_000L + index % ITEM_COUNT);
    }
}
