package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds what the hubs lack of the stores that have left the deployment, and so have no nodes that a diagnosis could ask. */
public final class RetiredStores {
    private static final int MAX_LISTED_SKU_COUNT = 20;

    private RetiredStores() {}

    /** Returns a sentence, without its period, for each store that has left the deployment but is not retired at the hubs. */
    public static List<String> describeLostRetirements(DeploymentClient client) {
        Set<Integer> stores = new TreeSet<>(client.listRemovedStores());
        client.createHubClient().listStores().stream()
                .filter(HubClient.Store::isRetired)
                .forEach(retired -> stores.remove(retired.store()));
        return stores.stream()
                .map(store -> "store " + store + " was retired after the hubs' backup, so they may lack its last"
                        + " operations; give its data directories to 'escrow store retire --lost --store " + store
                        + " --from'")
                .toList();
    }

    /** Returns the lost retirements. Adds the forced ones without a final report and the lost salvages, except those of {@code salvagedStores}. */
    public static List<String> describeIncompleteRetirements(DeploymentClient client, Set<Integer> salvagedStores) {
        Stream<String> forcedRetirements = client.createHubClient().listStores().stream()
                .filter(status ->
                        Boolean.TRUE.equals(status.awaitsFinalReport()) && !salvagedStores.contains(status.store()))
                .map(status -> describeForcedRetirement(status.store()));
        return Stream.of(
                        describeLostRetirements(client).stream(),
                        forcedRetirements,
                        new RetiredSalvages(client).describeLostSalvages(salvagedStores).stream())
                .flatMap(findings -> findings)
                .toList();
    }

    public static String describeForcedRetirement(int store) {
        return "store " + store
                + " was retired by force or by release 0.1.0, and the hubs may lack its last operations; reconnect it, or give its"
                + " data directories to 'escrow store retire --lost --store " + store + " --from'";
    }

    /** Returns a sentence, without its period, if {@code store} is retired and has pending delivery lines. */
    public static Optional<String> describePendingLines(int store, SalvageStatus status) {
        List<String> skus =
                status.pendingSkus().stream().limit(MAX_LISTED_SKU_COUNT).toList();
        return skus.isEmpty()
                ? Optional.empty()
                : Optional.of("store " + store + " is retired with pending delivery lines, such as those of "
                        + String.join(", ", skus)
                        + "; create those items, and book the lines with 'escrow store retire --lost --store " + store
                        + "'");
    }
}
