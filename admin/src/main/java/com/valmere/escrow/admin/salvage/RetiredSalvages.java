package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.protocol.Identity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Records the salvaged operations of retired stores in the deployment directory. Such a store has no running log that could show
 * that restored hubs lack them. They are compared by identity, because another salvage gives them other positions.
 */
public final class RetiredSalvages {
    /** The position of an operation that the history lacks. It exceeds every pruned position. */
    private static final long MISSING_POSITION = Long.MAX_VALUE;

    private final DeploymentDirectory directory;
    private final HubClient hubs;
    private final SalvageClient client;

    public RetiredSalvages(DeploymentClient deployment, Duration timeout) {
        directory = deployment.getDirectory();
        hubs = deployment.createHubClient();
        client = new SalvageClient(new DeploymentAccess(deployment), timeout);
    }

    /** Call after a salvage of {@code stores}. Ignores those that are not retired. */
    public void recordOperations(Collection<Integer> stores) throws IOException {
        for (int store : selectRetiredStores(stores)) {
            directory.writeSalvagedPositions(store, readCurrentPositions(store));
        }
    }

    /** Deletes the recorded operations of {@code stores} that the hubs lack. */
    public void acceptMissingOperations(Collection<Integer> stores, Consumer<String> progressListener)
            throws IOException {
        for (int store : selectRetiredStores(
                directory.listSalvagedStores().stream().filter(stores::contains).toList())) {
            Map<Long, Long> positionByHash = readCurrentPositions(store);
            if (positionByHash.values().removeIf(position -> position == MISSING_POSITION)) {
                directory.writeSalvagedPositions(store, positionByHash);
                progressListener.accept("Store " + store + ": accepted the loss of salvaged operations.");
            }
        }
    }

    /** Returns a sentence, without its period, for each retired store with recorded operations that the hubs lack. */
    public List<String> describeMissingOperations() {
        List<String> findings = new ArrayList<>();
        try {
            for (int store : selectRetiredStores(directory.listSalvagedStores())) {
                long missingCount = readCurrentPositions(store).values().stream()
                        .filter(position -> position == MISSING_POSITION)
                        .count();
                if (missingCount > 0) {
                    findings.add(
                            "the hubs lack " + missingCount + " salvaged operations of the retired store " + store
                                    + "; give its data directories to 'escrow store salvage --from' again, or run 'escrow store salvage --accept-missing'");
                }
            }
        } catch (IOException e) {
            throw new CommandException("cannot read the record of salvaged operations: " + e.getMessage(), e);
        }
        return findings;
    }

    private List<Integer> selectRetiredStores(Collection<Integer> stores) {
        return stores.isEmpty()
                ? List.of()
                : hubs.listStores().stream()
                        .filter(HubClient.Store::isRetired)
                        .map(HubClient.Store::store)
                        .filter(stores::contains)
                        .toList();
    }

    /** Returns the position of each salvaged operation of {@code store} that is recorded or in its history, by identity hash. */
    private Map<Long, Long> readCurrentPositions(int store) throws IOException {
        Map<Long, Long> positionByHash = new HashMap<>();
        long prunedPosition = 0;
        long position = Generations.getSalvageStart(0);
        while (true) {
            JsonNode page = client.readHistoryPage(store, position);
            prunedPosition =
                    Math.max(prunedPosition, page.path("pruned_through").asLong(0));
            for (JsonNode operation : page.required("operations")) {
                Identity identity = LoggedOperations.parseIdentity(operation);
                long operationPosition = operation.required("position").asLong();
                // The voids that a salvage derives depend on the order of the logs.
                if (Generations.isSalvagePosition(operationPosition)
                        && !identity.till().equals(Identity.SALVAGE_TILL)) {
                    positionByHash.put(identity.computeHash(), operationPosition);
                }
            }
            if (!page.hasNonNull("next")) {
                break;
            }
            long nextPosition = page.required("next").asLong();
            position =
                    Math.max(nextPosition, Generations.getSalvageStart(Generations.getGenerationStart(nextPosition)));
        }
        for (Map.Entry<Long, Long> recorded :
                directory.readSalvagedPositions(store).entrySet()) {
            positionByHash.putIfAbsent(
                    recorded.getKey(), recorded.getValue() <= prunedPosition ? recorded.getValue() : MISSING_POSITION);
        }
        return positionByHash;
    }
}
