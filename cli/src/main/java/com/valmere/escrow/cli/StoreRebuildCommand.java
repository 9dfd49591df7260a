package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.audit.Audit;
import com.valmere.escrow.admin.audit.SalvageResidue;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.admin.salvage.DeploymentAccess;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedDirectories;
import com.valmere.escrow.hub.rebuild.RebuiltStore;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rebuild",
        description = {
            "Rebuilds a store that lost all three disks, from the hubs. All three hubs must run.",
            "What is neither at a hub nor in a directory of --from is lost, and GET /v1/discrepancies lists the gap. If one"
                    + " node can still run, use 'escrow host promote' instead."
        },
        footer = "  escrow store rebuild --dir /tmp/chain --store 4")
final class StoreRebuildCommand extends BaseCommand {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(1);

    @Mixin
    private DirectoryOption directory;

    @Mixin
    private SalvageSources sources;

    @Option(
            names = {"--store", "--stores"},
            paramLabel = "LIST",
            required = true,
            description = "The stores to rebuild, such as 4 or 1,4-9.")
    private Converters.StoreList stores;

    @Option(
            names = "--discard-data",
            description =
                    "In a local cluster, salvage and then rename the store's data directories if they are not empty.")
    private boolean discardsData;

    @Override
    void execute() throws IOException {
        directory.requireStores(stores.stores());
        try (DeploymentClient client = directory.openClient();
                StoppedDirectories stopped = sources.readNamedDirectories(directory, stores.stores())) {
            List<NodePlacement> nodes = listLostNodes(client);
            LocalCluster cluster = LocalCluster.isLocalCluster(directory.path) ? directory.openCluster() : null;
            if (cluster != null) {
                requireEmptyDirectories(nodes);
                cluster.killNodes(nodes.stream().map(NodePlacement::id).toList());
            } else {
                ParallelTasks.runAll(
                        stores.stores(),
                        DeploymentAccess.PARALLEL_STORE_COUNT,
                        store -> SalvageSources.requireNoPreservedLogs(
                                client, store, "Stop it, and give its data directory to --from."));
            }
            Salvage salvage = mergeLogs(client, directory, sources, stopped, stores.stores(), getOutput());
            endHistories(salvage, stores.stores(), getOutput());
            if (cluster != null) {
                startNewNodes(cluster, nodes);
            } else {
                getOutput().println("Now run 'escrow host format' on the stores' hosts, and start their nodes.");
            }
            recordGapAdjustments(client, getOutput());
            salvage.requireVerifiedLogs();
        }
    }

    private List<NodePlacement> listLostNodes(DeploymentClient client) {
        List<NodePlacement> nodes = client.getDeployment().getNodes(NodeId.Role.STORE).stream()
                .filter(node -> stores.stores().contains(node.id().group()))
                .toList();
        Map<NodeId, Long> positionByNode = new HashMap<>();
        stores.stores().forEach(store -> positionByNode.putAll(SalvageSources.probePositions(client, store)));
        for (NodePlacement node : nodes) {
            if (client.probeNode(node, "/readyz").isPresent() || positionByNode.getOrDefault(node.id(), 0L) > 0) {
                throw new CommandException(node.id() + " is running with intact data, so its store is not lost."
                        + " See 'escrow store salvage', or stop the store's nodes first.");
            }
        }
        return nodes;
    }

    private void requireEmptyDirectories(List<NodePlacement> nodes) throws IOException {
        for (NodePlacement node : nodes) {
            Path dataDirectory = directory.getDirectory().getDataDirectory(node);
            if (!discardsData && SalvageSources.hasFiles(dataDirectory)) {
                throw new CommandException(dataDirectory + " is not empty, and may hold sales that no hub has."
                        + " Add --discard-data to salvage those, and then rename it.");
            }
        }
    }

    private void startNewNodes(LocalCluster cluster, List<NodePlacement> nodes) throws IOException {
        for (NodePlacement node : nodes) {
            Path dataDirectory = cluster.getDirectory().getDataDirectory(node);
            if (SalvageSources.hasFiles(dataDirectory)) {
                Files.move(
                        dataDirectory,
                        Path.of(dataDirectory
                                + SalvageSources.DISCARDED_INFIX
                                + Instant.now().toEpochMilli()));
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

    /** Books the sealed gaps, and names what the salvages could not decide. */
    static void recordGapAdjustments(DeploymentClient client, PrintWriter output) {
        Optional<SalvageResidue> residue = Audit.recordGapAdjustments(client.createHubClient());
        residue.ifPresentOrElse(
                found -> AuditCommand.printResidue(output, found),
                () -> output.println("No hub could be audited. Run 'escrow audit --book-gaps' later."));
    }

    /** Salvages what is left of {@code stores}, whose nodes do not run. */
    static Salvage mergeLogs(
            DeploymentClient client,
            DirectoryOption directory,
            SalvageSources sources,
            StoppedDirectories stopped,
            Collection<Integer> stores,
            PrintWriter output)
            throws IOException {
        SalvageSources.addLocalDirectories(stopped, directory, stores, true, output);
        Salvage salvage = sources.createSalvage(client, STEP_TIMEOUT, output);
        salvage.mergeStoppedStores(stores, stopped.getLogs());

        return salvage;
    }

    static void endHistories(Salvage salvage, Collection<Integer> stores, PrintWriter output) {
        salvage.endHistories(stores).forEach(rebuilt -> output.println(describeHistory(rebuilt)));
    }

    private static String describeHistory(RebuiltStore rebuilt) {
        return "The hubs have the history of store %d through position %d, and its balances through %d."
                        .formatted(rebuilt.store(), rebuilt.archivedPosition(), rebuilt.mergedPosition())
                + " Count its stock, and if one of its disks is found, give it to 'escrow store salvage --from'.";
    }
}
