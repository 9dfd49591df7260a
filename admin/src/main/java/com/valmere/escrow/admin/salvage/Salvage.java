package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.rebuild.RebuiltStore;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Brings every operation on a store's surviving logs into the history and the ledger, once, and starts the store's next
 * generation. It keeps its state at the hubs, so it can be interrupted and repeated at any point. No sale can be lost: a store
 * adopts a restart point, and a node releases a preserved log, only if that restart point names the log as salvaged.
 */
public final class Salvage {
    private final SalvageClient client;
    private final NodeCaller caller;
    private final StorePauser pauser;
    private final SalvageFindings findings;
    private final Consumer<String> progressListener;
    private Decisions decisions = Decisions.NONE;
    private List<String> lostSkus = List.of();

    /** @param timeout how long one store may take for one step */
    public Salvage(NodeAccess access, Duration timeout, Consumer<String> progressListener) {
        this.client = new SalvageClient(access, timeout);
        this.caller = client.caller();
        this.pauser = new StorePauser(client, progressListener);
        this.findings = new SalvageFindings(progressListener);
        this.progressListener = progressListener;
    }

    /** Changes nothing. */
    public List<Diagnosis> diagnoseStores(Collection<Integer> stores) {
        return caller.access().mapAll(stores, store -> Diagnosis.diagnoseStore(client, store));
    }

    /** Returns the running nodes of {@code store} that hold operations which only a salvage would merge. Changes nothing. */
    public List<NodeId> listNodesWithPreservedLogs(int store) {
        return client.probeNodes(store).entrySet().stream()
                .filter(entry -> !entry.getValue().preservedLogs().isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the nodes of {@code store} that answer, with their log's position. Changes nothing. */
    public Map<NodeId, Long> probePositions(int store) {
        return client.probeNodes(store).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().position()));
    }

    /** Makes the later salvages of their store apply {@code newDecisions}. Throws unless the hubs list each of their operations. */
    public void setDecisions(Decisions newDecisions) {
        newDecisions.validateIdentities(client.getStatus(newDecisions.store()).unconfirmedOperations());
        decisions = newDecisions;
    }

    /** Makes the later salvages create {@code skus} in this order, after the lost items that the logs know. */
    public void setLostSkus(List<String> skus) {
        lostSkus = List.copyOf(skus);
    }

    /**
     * Salvages running stores from their nodes and from their {@code stoppedLogs}, and restarts them with new slices.
     * Each step ends for all stores before the next begins, because one's credits may cover another's debits. Only a store that
     * does not pause in time follows the others.
     */
    public void restartStores(Collection<Integer> stores, List<StoppedLog> stoppedLogs) {
        if (stores.isEmpty()) {
            return;
        }
        progressListener.accept("Waiting for the stores' history. The tills still sell.");
        pauser.checkStores(stores);
        createLostItems(stores, stoppedLogs, true);
        caller.runAll(stores, client::checkSalvage);
        // The merge moves the hubs' positions past these ranges.
        caller.runAll(stores, store -> new LogSalvager(client, findings, store, stoppedLogs).reportMissingRanges());
        // After the fence, a stalled hub would delay the tills.
        Map<Integer, RetainedLogs> retainedLogsByStore = new ConcurrentHashMap<>();
        caller.runAll(stores, store -> retainedLogsByStore.put(store, new RetainedLogs(client, store)));
        progressListener.accept("Pausing the tills.");
        Set<Integer> remainingStores = new TreeSet<>(stores);
        Map<Integer, List<NodeId>> unreachableNodesByStore = new ConcurrentHashMap<>();
        while (!remainingStores.isEmpty()) {
            List<Integer> pausedStores = pauser.pauseStores(remainingStores);
            Map<Integer, LogSalvager.Statements> statementsByStore = new ConcurrentSkipListMap<>();
            try {
                caller.runAll(pausedStores, pauser::recordMaxUploadedPosition);
                progressListener.accept("Merging the logs into the history and the ledger.");
                caller.runAll(
                        pausedStores,
                        store -> trySalvageRunningStore(
                                        store,
                                        stoppedLogs,
                                        Objects.requireNonNull(retainedLogsByStore.get(store)),
                                        unreachableNodesByStore)
                                .ifPresent(statements -> statementsByStore.put(store, statements)));
                progressListener.accept("Restarting the stores with new slices.");
                caller.runAll(
                        statementsByStore.keySet(),
                        store -> client.restartStore(store, Objects.requireNonNull(statementsByStore.get(store))));
            } finally {
                client.maxUploadedPositionByStore().clear();
            }
            remainingStores.removeAll(statementsByStore.keySet());
        }
        caller.runAll(stores, store -> pauser.waitForStore(store, "connect", client::isConnected));
        caller.runAll(stores, store -> printIssuesWithoutRequest(store, client.getStatus(store)));
    }

    /** Must precede the first merge, because the history of any store may name those items. */
    private void createLostItems(Collection<Integer> stores, List<StoppedLog> stoppedLogs, boolean areStoresRunning) {
        caller.runAll(
                stores,
                store -> new LogSalvager(client, findings, store, stoppedLogs).createLostItems(areStoresRunning));
        stores.stream().findFirst().ifPresent(store -> lostSkus.forEach(sku -> createLostItem(store, sku)));
    }

    /** A sku that exists contradicts the next index, so a repetition creates nothing. */
    private void createLostItem(int store, String sku) {
        int shard = Skus.getShard(sku, caller.access().getShardCount());
        Integer catalogSize = client.getStatus(store).sessions().get(shard - 1).incompleteCatalogSize();
        if (catalogSize != null) {
            client.createItems(store, shard, catalogSize, List.of(sku));
        }
    }

    /** Returns nothing the first time that nodes of {@code store} do not answer, and adds them to {@code unreachableNodesByStore}. */
    private Optional<LogSalvager.Statements> trySalvageRunningStore(
            int store,
            List<StoppedLog> stoppedLogs,
            RetainedLogs retainedLogs,
            Map<Integer, List<NodeId>> unreachableNodesByStore) {
        List<NodeId> unreachableNodes = unreachableNodesByStore.get(store);
        if (unreachableNodes == null) {
            caller.timeoutByStore().put(store, StorePauser.PAUSE_TIMEOUT);
        } else {
            // The salvage would omit the preserved log of a node that is still unreachable.
            caller.callNodes(unreachableNodes, "GET", "/internal/logs", null, SalvageEndpoints.NodeLogs.class);
        }
        try {
            pauser.closeHistory(store);
            return Optional.of(
                    new LogSalvager(client, findings, store, stoppedLogs).salvageRunningStore(decisions, retainedLogs));
        } catch (NodeCaller.StoreTimeoutException e) {
            unreachableNodesByStore.put(store, e.nodes);
            progressListener.accept("Store " + store + " does not answer, so it restarts after the others.");
            return Optional.empty();
        } finally {
            caller.timeoutByStore().remove(store);
        }
    }

    /**
     * Salvages stores that do not run from their {@code stoppedLogs}, and ends their histories. New nodes can then start,
     * unless the store is retired.
     */
    public List<RebuiltStore> rebuildStores(Collection<Integer> stores, List<StoppedLog> stoppedLogs) {
        mergeStoppedStores(stores, stoppedLogs);
        return endHistories(stores);
    }

    /** The first step of {@link #rebuildStores}. The stores keep their slices. */
    public void mergeStoppedStores(Collection<Integer> stores, List<StoppedLog> stoppedLogs) {
        caller.runAll(stores, store -> {
            if (client.findStatus(store).isEmpty()) {
                client.openStore(store);
            }
        });
        createLostItems(stores, stoppedLogs, false);
        caller.runAll(stores, store -> {
            client.rebuildStore(store, SalvageClient.MERGE_QUERY);
            new LogSalvager(client, findings, store, stoppedLogs).salvageStoppedStore(decisions);
        });
    }

    /** The second step of {@link #rebuildStores}. */
    public List<RebuiltStore> endHistories(Collection<Integer> stores) {
        return caller.access().mapAll(stores, store -> {
            RebuiltStore rebuilt = client.rebuildStore(store, "");
            SalvageStatus status = client.getStatus(store);
            RetiredStores.describePendingLines(store, status).ifPresent(findings::addPendingLines);
            printIssuesWithoutRequest(store, status);
            return rebuilt;
        });
    }

    /** Only the last step lists them. */
    private void printIssuesWithoutRequest(int store, SalvageStatus status) {
        status.unconfirmedOperations().stream()
                .filter(SalvageStatus.Unconfirmed::lacksRequest)
                .forEach(operation -> findings.printLine(store, "not booked: " + operation.describe()));
    }

    /**
     * Throws {@link CommandException} if a log was damaged, or had accepted operations that were not booked, or if neither the hubs nor any log has some of a store's positions, or if a retired store has
     * pending delivery lines.
     */
    public void requireVerifiedLogs() {
        findings.requireNone();
    }
}
