package com.valmere.escrow.cluster.restore;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.ParallelTasks;
import com.valmere.escrow.cluster.Polling;
import com.valmere.escrow.cluster.api.DeploymentClient;
import com.valmere.escrow.cluster.api.HubClient;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.runtime.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Reconciles running stores with hubs that were restored from a backup. Each step ends for all stores before the next
 * begins, and the whole can be repeated after a failure. No sale can be lost: a store keeps its log until the hubs offer
 * it a seed whose archived position is the end of that log.
 */
public final class StoreResync {
    static final int PARALLEL_STORE_COUNT = 32;
    /** Each holds a store's unmerged sums in the memory of a hub node. */
    private static final int PARALLEL_MERGE_COUNT = 16;

    private final DeploymentClient client;
    private final HubClient hubs;
    private final Collection<Integer> stores;
    private final Duration timeout;

    /** @param timeout how long one store may take for one step */
    public StoreResync(DeploymentClient client, Collection<Integer> stores, Duration timeout) {
        this.client = client;
        this.hubs = client.createHubClient();
        this.stores = stores;
        this.timeout = timeout;
    }

    /** Returns those of {@code stores} that do not answer. It waits through an election, but not for stopped nodes. */
    public static List<Integer> listUnreachableStores(DeploymentClient client, Collection<Integer> stores) {
        return ParallelTasks.mapAll(stores, PARALLEL_STORE_COUNT, store -> Map.entry(store, isReachable(client, store)))
                .stream()
                .filter(isReachable -> !isReachable.getValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean isReachable(DeploymentClient client, int store) {
        boolean hasRunningNode = NodeId.ofStore(store, 1).getGroupMembers().stream()
                .map(client.getDeployment()::getNode)
                .anyMatch(node -> client.probeNode(node, "/healthz").isPresent());
        try {
            return hasRunningNode
                    && client.createStoreClient(store)
                            .sendRequest("GET", "/v1/status", null)
                            .isSuccess();
        } catch (CommandException _) {
            return false;
        }
    }

    public void resyncStores(Consumer<String> progressListener) {
        progressListener.accept("Waiting for the stores' history. The tills still sell.");
        ParallelTasks.runAll(stores, PARALLEL_STORE_COUNT, store -> {
            hubs.openStore(store);
            waitUntilArchived(store);
        });

        progressListener.accept("Pausing the tills.");
        ParallelTasks.runAll(stores, PARALLEL_STORE_COUNT, store -> {
            if (!isSealed(store)) {
                hubs.fenceStore(store);
            }
        });
        ParallelTasks.runAll(stores, PARALLEL_STORE_COUNT, store -> {
            waitForStore(store, "stop recording", this::isSealed);
            waitUntilArchived(store);
        });

        // No store restarts before all are merged, because one's credits may cover another's debits.
        progressListener.accept("Merging the history into the ledger.");
        ParallelTasks.runAll(stores, PARALLEL_MERGE_COUNT, store -> hubs.resyncStore(store, "merge"));

        progressListener.accept("Restarting the stores with new slices.");
        ParallelTasks.runAll(stores, PARALLEL_MERGE_COUNT, store -> hubs.resyncStore(store, "restart"));
        ParallelTasks.runAll(stores, PARALLEL_STORE_COUNT, store -> waitForStore(store, "connect", this::isConnected));
    }

    private void waitUntilArchived(int store) {
        long position = getStatus(store).required("position").asLong();
        waitForStore(
                store,
                "upload its history through position " + position + " to all three hubs",
                _ -> IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                        .allMatch(hub ->
                                client.createHubClient(hub).getStore(store).archivedPosition() >= position));
    }

    private void waitForStore(int store, String action, IntPredicate condition) {
        if (!Polling.waitUntil(timeout, () -> condition.test(store))) {
            throw new CommandException("store " + store + " did not " + action + " within " + timeout.toSeconds()
                    + " s. Nothing is lost. Repair its link and repeat the command, or leave it out with --stores.");
        }
    }

    private boolean isSealed(int store) {
        return getStatus(store).required("is_sealed").asBoolean();
    }

    private boolean isConnected(int store) {
        return getStatus(store).required("mode").asString().equals(Mode.CONNECTED.getApiName());
    }

    private JsonNode getStatus(int store) {
        return client.createStoreClient(store).getJson("/v1/status");
    }
}
