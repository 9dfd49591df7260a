package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the retirements that a restore of the hubs has lost. Such a store has no nodes that a diagnosis could ask. */
public final class RemovedStores {
    private RemovedStores() {}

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
}
