package com.valmere.escrow.cli;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.api.DeploymentClient;
import com.valmere.escrow.cluster.api.HubClient;
import com.valmere.escrow.cluster.audit.Audit;
import com.valmere.escrow.cluster.config.NodePlacement;
import com.valmere.escrow.cluster.local.LocalCluster;
import com.valmere.escrow.cluster.process.NodeProcesses;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rebuild",
        description = {
            "Rebuilds a store that lost all three disks, from the hubs. All three hubs must run.",
            "What the store had not sent to a hub is lost, and GET /v1/discrepancies lists the gap. If even one disk"
                    + " survived, recover from that disk instead."
        },
        footer = "  escrow store rebuild --dir /tmp/chain --store 4")
final class StoreRebuildCommand extends BaseCommand {
    @Mixin
    private DirectoryOption directory;

    @Option(
            names = {"--store", "--stores"},
            paramLabel = "LIST",
            required = true,
            description = "The stores to rebuild, such as 4 or 1,4-9.")
    private Converters.StoreList stores;

    @Option(
            names = "--discard-data",
            description = "In a local cluster, rename the store's data directories if they are not empty.")
    private boolean discardsData;

    @Override
    void execute() throws IOException {
        directory.requireStores(stores.stores());
        try (DeploymentClient client = directory.openClient()) {
            List<NodePlacement> nodes = listLostNodes(client);
            LocalCluster cluster = LocalCluster.isLocalCluster(directory.path) ? directory.openCluster() : null;
            if (cluster != null) {
                requireEmptyDirectories(nodes);
                cluster.killNodes(nodes.stream().map(NodePlacement::id).toList());
            }
            HubClient hubs = client.createHubClient();
            // No store starts before all are merged, because one's credits may cover another's debits.
            stores.stores().forEach(store -> getOutput().println(describeHistory(hubs.rebuildStore(store))));
            if (cluster != null) {
                startNewNodes(cluster, nodes);
            } else {
                getOutput().println("Now run 'escrow host format' on the stores' hosts, and start their nodes.");
            }
            bookGaps(hubs, getOutput());
        }
    }

    private List<NodePlacement> listLostNodes(DeploymentClient client) {
        List<NodePlacement> nodes = client.getDeployment().getNodes(NodeId.Role.STORE).stream()
                .filter(node -> stores.stores().contains(node.id().group()))
                .toList();
        for (NodePlacement node : nodes) {
            if (client.probeNode(node, "/readyz").isPresent()) {
                throw new CommandException(node.id() + " is running with intact data, so its store is not lost."
                        + " To abandon that data, stop the store's nodes first.");
            }
        }
        return nodes;
    }

    private void requireEmptyDirectories(List<NodePlacement> nodes) throws IOException {
        for (NodePlacement node : nodes) {
            Path dataDirectory = directory.getDirectory().getDataDirectory(node);
            if (!discardsData && hasFiles(dataDirectory)) {
                throw new CommandException(dataDirectory + " is not empty, and may hold sales that no hub has."
                        + " Add --discard-data to rebuild the store without it.");
            }
        }
    }

    private void startNewNodes(LocalCluster cluster, List<NodePlacement> nodes) throws IOException {
        for (NodePlacement node : nodes) {
            Path dataDirectory = cluster.getDirectory().getDataDirectory(node);
            if (hasFiles(dataDirectory)) {
                Files.move(
                        dataDirectory,
                        Path.of(dataDirectory + ".discarded-" + Instant.now().toEpochMilli()));
            }
        }
        new NodeProcesses(cluster.getDirectory()).formatNodes(nodes);
        for (int store : stores.stores()) {
            cluster.addStore(
                    store,
                    cluster.getDirectory()
                            .readDeployment()
                            .getNode(NodeId.ofStore(store, 1))
                            .region());
            getOutput().println("Store " + store + " is rebuilt and connected.");
        }
    }

    static void bookGaps(HubClient hubs, PrintWriter output) {
        if (!Audit.bookGaps(hubs)) {
            output.println("No hub could be audited. Run 'escrow audit --book-gaps' later.");
        }
    }

    static String describeHistory(HubClient.RebuiltStore rebuilt) {
        return "The hubs have the history of store %d through position %d, and its balances through %d."
                        .formatted(rebuilt.store(), rebuilt.archivedPosition(), rebuilt.mergedPosition())
                + " Later sales are lost, so count its stock.";
    }

    private static boolean hasFiles(Path dataDirectory) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(dataDirectory)) {
            return entries.findAny().isPresent();
        }
    }
}
