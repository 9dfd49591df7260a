package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.HostLayout;
import com.valmere.escrow.admin.deployment.MoveFiles;
import com.valmere.escrow.admin.deployment.Regions;
import com.valmere.escrow.admin.salvage.DeploymentAccess;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.RetiredSalvages;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedDirectories;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "store",
        description = "Opens, closes, salvages and rebuilds stores.",
        subcommands = {
            StoreCommand.Add.class,
            StoreCommand.Retire.class,
            StoreSalvageCommand.class,
            StoreRebuildCommand.class
        },
        footer = {"  escrow store add --dir /tmp/chain --region 2", "  escrow store retire --dir /tmp/chain --store 4"})
final class StoreCommand {
    private StoreCommand() {}

    @Command(
            name = "add",
            description = {
                "Opens a store in a region, and gives it slices. In a local cluster it also starts the store's nodes.",
                "To complete an interrupted run, repeat it with --store."
            },
            footer = {
                "  escrow store add --dir /tmp/chain --region 2",
                "  escrow store add --dir chain --store 1801 --hosts s1801-a,s1801-b,s1801-c"
            })
    static final class Add extends BaseCommand {
        private record AddedStore(int store, int region, List<URI> urls, String tillToken) {}

        @Mixin
        private DirectoryOption directory;

        @Option(
                names = "--store",
                paramLabel = "N",
                converter = Converters.StoreNumber.class,
                description = "A number that no store ever had. Default: the next one.")
        private @Nullable Integer requestedStore;

        @Option(
                names = "--region",
                paramLabel = "R",
                converter = Converters.HubNumber.class,
                description = "The hub that the store prefers, 1 to 3. Default: round-robin by store number.")
        private @Nullable Integer requestedRegion;

        @Option(
                names = "--hosts",
                paramLabel = "HOST",
                split = ",",
                converter = Converters.HostName.class,
                description = "The store's three machines. Not for a local cluster.")
        private List<String> hosts = List.of();

        @Option(names = "--json", description = "Print the store's number, URLs and till token as a JSON object.")
        private boolean isJson;

        @Override
        void execute() throws IOException {
            try (DeploymentClient client = directory.openClient()) {
                boolean isLocal = LocalCluster.isLocalCluster(directory.path);
                if (hosts.size() != (isLocal ? 0 : NodeId.REPLICA_COUNT)) {
                    throw createUsageError(
                            isLocal ? "A local cluster takes no --hosts." : "--hosts must list 3 hosts.");
                }
                HubClient hubs = client.createHubClient();
                int store = requestedStore != null ? requestedStore : findNextStore(client);
                int region = Objects.requireNonNullElse(requestedRegion, Regions.getDefaultRegion(store));
                hubs.openStore(store);
                if (isLocal) {
                    directory.openCluster().addStore(store, region);
                    hubs.waitForPropagation();
                } else {
                    writeNodes(client.getDeployment(), store, region);
                }
                printStore(store, isLocal);
            }
        }

        /** Restored hubs lack the stores that were opened after their backup. */
        private static int findNextStore(DeploymentClient client) {
            return 1
                    + Stream.of(
                                    client.createHubClient().listStores().stream()
                                            .map(HubClient.Store::store),
                                    client.getDeployment().getStores().stream(),
                                    client.listRemovedStores().stream())
                            .flatMapToInt(stores -> stores.mapToInt(Integer::intValue))
                            .max()
                            .orElse(0);
        }

        private void writeNodes(Deployment deployment, int store, int region) throws IOException {
            if (!deployment.getStores().contains(store)) {
                HostLayout layout =
                        HostLayout.ofExistingNodes(new MoveFiles(directory.getDirectory()).listProcesses(deployment));
                directory.getDirectory().addStore(layout.placeStore(store, region, hosts, 0));
            }
        }

        private void printStore(int store, boolean isRunning) throws IOException {
            try (DeploymentClient client = directory.openClient()) {
                AddedStore added = new AddedStore(
                        store,
                        client.getDeployment().getNode(NodeId.ofStore(store, 1)).region(),
                        client.createStoreClient(store).getUrls(),
                        client.getTillToken(store));
                if (isJson) {
                    printJson(added);
                    return;
                }
                getOutput().printf("Store %d is open in region %d, at %s.%n", store, added.region, added.urls);
                if (!isRunning) {
                    getOutput().println(HostCommand.describeInstallation(directory.path));
                }
            }
        }
    }

    @Command(
            name = "retire",
            description = {
                "Closes a store for good: it stops selling, reports its last sales, and returns its slices to the pool.",
                "Its history stays at the hubs. In a local cluster its nodes are stopped, and their data stays."
            },
            footer = "  escrow store retire --dir /tmp/chain --store 4")
    static final class Retire extends BaseCommand {
        private static final int MAX_LISTED_SKU_COUNT = 20;

        @Mixin
        private DirectoryOption directory;

        @Mixin
        private SalvageSources sources;

        @Option(
                names = "--store",
                paramLabel = "N",
                required = true,
                converter = Converters.StoreNumber.class,
                description = "The store to close.")
        private int store;

        @Option(
                names = "--force",
                description = "Do not wait for the store. Its unreported sales are merged only if it reconnects.")
        private boolean isForced;

        @Option(
                names = "--lost",
                description = "As --force, for a store that will never reconnect: also end its history, which audits"
                        + " would otherwise wait for. All three hubs must run.")
        private boolean isLost;

        @Option(
                names = "--timeout-s",
                paramLabel = "SECONDS",
                converter = Converters.NonNegativeNumber.class,
                description = "How long to wait for the store. Default: 60.")
        private double timeoutSeconds = 60;

        @Override
        void execute() throws IOException {
            if (sources.hasNamedDirectories() && !isLost) {
                throw createUsageError("--from needs --lost.");
            }
            try (DeploymentClient client = directory.openClient()) {
                HubClient hubs = client.createHubClient();
                // After an earlier run, only the hubs know the store.
                if (hubs.listStores().stream().noneMatch(known -> known.store() == store)) {
                    if (!isLost || !client.listRemovedStores().contains(store)) {
                        throw new InvalidArgumentException("the chain has no store " + store + ".");
                    }
                    // The hubs' backup precedes its opening.
                    hubs.openStore(store);
                }
                if (isLost) {
                    try (StoppedDirectories stopped = sources.readNamedDirectories(directory, List.of(store))) {
                        retireLostStore(client, hubs, stopped);
                    }
                } else if (isForced) {
                    if (client.getDeployment().getStores().contains(store)) {
                        requireNoPreservedLogs(client);
                    }
                    retireStore(client, () -> hubs.retireStore(store, true));
                    getOutput()
                            .println(
                                    "Its gift cards stay with it until it reconnects. If it will never reconnect, repeat this"
                                            + " command with --lost. It voids its open orders when it reconnects.");
                } else {
                    retireRunningStore(client, hubs);
                }
            }
        }

        private void retireRunningStore(DeploymentClient client, HubClient hubs) throws IOException {
            boolean hasNodes = client.getDeployment().getStores().contains(store);
            if (hasNodes) {
                requireNoPreservedLogs(client);
                HubClient.Store status = hubs.getStore(store);
                if (!status.isRetiring() && !status.isRetired()) {
                    requireNoSalvageFindings(client);
                    if (status.mode().equals(Mode.CONNECTED.getApiName())) {
                        requireNoPendingLines(client, "Create those items, and repeat this command.");
                        describeOpenOrders(client).ifPresent(orders -> {
                            throw new CommandException(
                                    orders + ". It stays open. Replace or void them, and repeat this command.");
                        });
                    }
                }
            }
            retireStore(client, () -> {
                if (!hubs.retireStore(store, false)) {
                    return false;
                }
                // A decision that follows the retirement still adds an operation to the history.
                HubClient.Store status = hubs.getStore(store);
                // After --lost, the merged position is the start of a generation, which no history reaches.
                boolean isComplete =
                        (status.isArchived() || Generations.isGenerationStart(status.highestMergedPosition()))
                                && !Boolean.TRUE.equals(status.awaitsFinalReport())
                                && !(hasNodes && status.hasPendingDirectives());
                if (isComplete && hasNodes) {
                    requireRunningNodes(client);
                    requireNoPreservedLogs(client);
                    requireNoPendingLines(
                            client,
                            "It is retired, so create those items, stop its nodes, and repeat this command with --lost, which books the lines.");
                    describeOpenOrders(client)
                            .ifPresent(orders -> getOutput()
                                    .println("Warning: " + orders
                                            + ". Their units stay sold. Cancel them with the customers,"
                                            + " and add the units by a hub adjustment."));
                }
                return isComplete;
            });
        }

        /** The store keeps its slices until its logs are merged, because those may have spent them. */
        private void retireLostStore(DeploymentClient client, HubClient hubs, StoppedDirectories stopped)
                throws IOException {
            HubClient.Store status = hubs.getStore(store);
            if (!status.isRetiring() && !status.isRetired()) {
                hubs.fenceStore(store);
            } else if (!status.mode().equals(Mode.PARTITIONED.getApiName())) {
                waitUntilDisconnected(hubs);
                // A fence does not apply to a store that is closing, and the merge needs its session expired.
                hubs.retireStore(store, true);
            }
            stopNodes(client.getDeployment());
            Salvage salvage =
                    StoreRebuildCommand.mergeLogs(client, directory, sources, stopped, List.of(store), getOutput());
            retireStore(client, () -> hubs.retireStore(store, true));
            StoreRebuildCommand.endHistories(salvage, List.of(store), getOutput());
            new RetiredSalvages(client).recordSalvages(List.of(store));
            StoreRebuildCommand.recordGapAdjustments(client, getOutput());
            salvage.requireVerifiedLogs();
        }

        /** A closing store's nodes renew its session for as long as they run. Only a local cluster's are stopped by this command. */
        private void waitUntilDisconnected(HubClient hubs) {
            if (!LocalCluster.isLocalCluster(directory.path)
                    && !Polling.waitUntil(
                            getTimeout(), () -> hubs.getStore(store).mode().equals(Mode.PARTITIONED.getApiName()))) {
                throw new CommandException(
                        "store " + store + " is still connected. Stop its nodes, and repeat this command.");
            }
        }

        private Duration getTimeout() {
            return Duration.ofMillis((long) (timeoutSeconds * 1_000));
        }

        /** Repeats {@code attempt} until it returns true, and then removes the store from the deployment. */
        private void retireStore(DeploymentClient client, BooleanSupplier attempt) throws IOException {
            if (!Polling.waitUntil(getTimeout(), attempt)) {
                throw new CommandException("store " + store + " is closing, but has not yet returned its slices and"
                        + " history; its mode is "
                        + client.createHubClient().getStore(store).mode() + ". Repeat this command when it"
                        + " is connected, or see --force and --lost.");
            }
            stopNodes(client.getDeployment());
            boolean mayReconnect = !isLost
                    && Boolean.TRUE.equals(
                            client.createHubClient().getStore(store).awaitsFinalReport());
            directory.getDirectory().removeStore(store, mayReconnect);
            getOutput().println("Store " + store + " is retired, and its slices are back in the pool.");
        }

        private void requireNoPreservedLogs(DeploymentClient client) {
            SalvageSources.requireNoPreservedLogs(
                    client,
                    store,
                    "Run 'escrow store salvage' first. If the store is cut off or already closing, stop its nodes, and"
                            + " give their data directories to this command with --lost and --from.");
        }

        /** A store that needs a salvage cannot complete its retirement, and a closing store cannot be restarted by a salvage. */
        private void requireNoSalvageFindings(DeploymentClient client) {
            Diagnosis diagnosis = new Salvage(new DeploymentAccess(client), getTimeout(), _ -> {})
                    .diagnoseStores(List.of(store))
                    .getFirst();
            if (diagnosis.hasQuorum() && diagnosis.needsSalvage()) {
                throw new CommandException(
                        String.join("; ", diagnosis.describeFindings().toList())
                                + ". It stays open. Run 'escrow store salvage', and repeat this command.");
            }
        }

        private void requireRunningNodes(DeploymentClient client) {
            Set<NodeId> runningNodes =
                    SalvageSources.probePositions(client, store).keySet();
            for (NodeId node : NodeId.ofStore(store, 1).getGroupMembers()) {
                if (!runningNodes.contains(node)) {
                    throw new CommandException("store " + store + " has returned its slices and history, but " + node
                            + " does not answer, and may preserve a log with other operations. Start it, and repeat this"
                            + " command. If its disk is lost, add --force.");
                }
            }
        }

        private void requireNoPendingLines(DeploymentClient client, String remedy) {
            List<String> skus = client.createStoreClient(store)
                    .getJson("/v1/pending-deliveries")
                    .required("pending_lines")
                    .valueStream()
                    .map(line -> line.required("sku").asString())
                    .distinct()
                    .limit(MAX_LISTED_SKU_COUNT)
                    .toList();
            if (!skus.isEmpty()) {
                throw new CommandException("store " + store + " has pending delivery lines of unknown skus, such as "
                        + String.join(", ", skus) + ". " + remedy
                        + " If a sku is wrong, drop its lines with DELETE /v1/pending-deliveries/{sku} at the store.");
            }
        }

        private Optional<String> describeOpenOrders(DeploymentClient client) {
            ApiResponse response = client.createStoreClient(store).sendRequest("GET", "/v1/orders", null);
            // A store of 0.3.0 has no orders.
            if (response.status() == 404) {
                return Optional.empty();
            }
            JsonNode orders = response.requireSuccess().required("orders");
            return orders.isEmpty()
                    ? Optional.empty()
                    : Optional.of(orders.valueStream()
                            .limit(MAX_LISTED_SKU_COUNT)
                            .map(order -> order.required("till").asString() + "/" + order.required("sequence"))
                            .collect(Collectors.joining(", ", "store " + store + " has open orders, such as ", "")));
        }

        private void stopNodes(Deployment deployment) throws IOException {
            if (deployment.getStores().contains(store) && LocalCluster.isLocalCluster(directory.path)) {
                directory.openCluster().stopNodes(NodeId.ofStore(store, 1).getGroupMembers());
            }
        }
    }
}
