package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.protocol.Skus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Gives restored hubs the items that were created after their backup. History names an item by its index in its shard,
 * so with any other order, sales would be booked on the wrong items.
 */
public final class CatalogRecovery {
    private final DeploymentClient client;
    private final HubClient hubs;

    public CatalogRecovery(DeploymentClient client) {
        this.client = client;
        this.hubs = client.createHubClient();
    }

    /** Creates, without stock, the items that {@code stores} know and the hubs do not, and returns their skus. */
    public List<String> createMissingItems(Collection<Integer> stores) {
        int shardCount =
                hubs.api().getJson("/v1/status").required("shard_count").asInt();
        List<String> hubSkus = listHubSkus();
        List<List<String>> tailByShard = IntStream.rangeClosed(1, shardCount)
                .mapToObj(shard -> findMissingSkus(
                        stores,
                        shard,
                        hubSkus.stream()
                                .filter(sku -> Skus.getShard(sku, shardCount) == shard)
                                .toList()))
                .toList();
        if (tailByShard.stream().allMatch(List::isEmpty)) {
            return List.of();
        }
        // A store also has the items that were created since the first listing.
        Set<String> currentSkus = Set.copyOf(listHubSkus());
        List<List<String>> missingByShard = tailByShard.stream()
                .map(skus ->
                        skus.stream().filter(sku -> !currentSkus.contains(sku)).toList())
                .toList();
        ParallelTasks.runAll(missingByShard, shardCount, skus -> skus.forEach(hubs::recoverItem));
        return missingByShard.stream().flatMap(List::stream).toList();
    }

    private List<String> listHubSkus() {
        return hubs.streamList("/v1/items", "items", QueryParameters.MAX_LIMIT)
                .map(item -> item.required("sku").asString())
                .toList();
    }

    private List<String> findMissingSkus(Collection<Integer> stores, int shard, List<String> hubSkus) {
        String path = "/v1/catalog?shard=" + shard + "&after=" + hubSkus.size();
        List<JsonNode> tails = ParallelTasks.mapAll(
                stores,
                DeploymentAccess.PARALLEL_STORE_COUNT,
                store -> client.createStoreClient(store).getJson(path));
        List<String> skus = new ArrayList<>(hubSkus);
        for (JsonNode tail : tails) {
            tail.required("skus")
                    .valueStream()
                    .skip(skus.size() - hubSkus.size())
                    .forEach(sku -> skus.add(sku.asString()));
        }
        for (JsonNode tail : tails) {
            if (skus.subList(0, tail.required("item_count").asInt()).hashCode()
                    != tail.required("checksum").asInt()) {
                throw new CommandException(
                        "the items of shard " + shard + " are in another order at the hubs than at a store,"
                                + " because an item was created after the restore. Restore the hubs again, and run this command before creating any item.");
            }
        }
        return skus.subList(hubSkus.size(), skus.size());
    }
}
