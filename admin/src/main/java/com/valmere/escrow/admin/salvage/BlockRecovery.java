package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Gives restored hubs the blocks that were made after their backup. It must run before the stores take new state from
 * the hubs. It never unblocks: a store that lacks a block may only have been cut off.
 */
public record BlockRecovery(DeploymentClient client) {
    /** Blocks each item that is blocked at one of {@code stores} and not at the hubs, and returns their skus. */
    public List<String> recoverBlocks(Collection<Integer> stores) {
        HubClient hubs = client.createHubClient();
        // Any other store has its blocks from this ledger, which may have lifted one since.
        List<Integer> replayingStores = hubs.listStores().stream()
                .filter(HubClient.Store::isReplaying)
                .map(HubClient.Store::store)
                .filter(stores::contains)
                .toList();
        List<String> skus =
                ParallelTasks.mapAll(replayingStores, DeploymentAccess.PARALLEL_STORE_COUNT, this::listBlockedSkus)
                        .stream()
                        .flatMap(List::stream)
                        .distinct()
                        .filter(sku -> !hubs.getItem(sku).blocked())
                        .toList();
        ParallelTasks.runAll(
                skus, DeploymentAccess.PARALLEL_STORE_COUNT, sku -> hubs.putItem(sku, Map.of("blocked", true)));
        return skus;
    }

    private List<String> listBlockedSkus(int store) {
        return client.createStoreClient(store)
                .getJson("/v1/blocked-items")
                .required("skus")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }
}
