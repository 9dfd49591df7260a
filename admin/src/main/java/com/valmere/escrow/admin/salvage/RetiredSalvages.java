package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.node.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/**
 * Records in the deployment directory where the last salvage of each retired store has left the shards' cursors. Such a store has no
 * node that could show hubs from an old copy what they lack.
 */
public record RetiredSalvages(DeploymentClient client) {
    private static final String DIRECTORY = "salvaged-stores";

    private record Entry(long mergedPosition) {}

    /** Call it after a salvage has ended the histories of {@code stores}. */
    public void recordSalvages(Collection<Integer> stores) throws IOException {
        for (int store : stores) {
            ConfigFiles.writeJson(
                    getFile(store),
                    new Entry(client.createHubClient().getStore(store).mergedPosition()));
        }
    }

    /** Returns a sentence, without its period, for each retired store whose last salvage a shard lacks, except {@code salvagedStores}. */
    public List<String> describeLostSalvages(Collection<Integer> salvagedStores) {
        return client.createHubClient().listStores().stream()
                .filter(status -> status.isRetired() && status.mergedPosition() < readMergedPosition(status.store()))
                .map(HubClient.Store::store)
                .filter(store -> !salvagedStores.contains(store))
                .map(store -> "store " + store
                        + " was salvaged after the hubs' backup, so they may lack its operations; give its"
                        + " data directories to 'escrow store salvage --from' again, or if they are gone, run 'escrow store retire --lost --store "
                        + store + "'")
                .toList();
    }

    private long readMergedPosition(int store) {
        Path file = getFile(store);
        try {
            return Files.exists(file) ? ConfigFiles.readJson(file, Entry.class).mergedPosition() : 0;
        } catch (IOException e) {
            throw new CommandException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    private Path getFile(int store) {
        return client.getDirectory().root().resolve(DIRECTORY, store + ".json");
    }
}
