package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.http.ResyncStatus;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.rebuild.RebuiltStore;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.hub.rebuild.SalvagedPage;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.block.RangeDigest;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.salvage.Doubts;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.PreservedLogs;
import com.valmere.escrow.store.salvage.RefusedSequences;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import com.valmere.escrow.store.salvage.SalvageSource;
import com.valmere.escrow.store.salvage.SurvivingLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings every operation on a store's surviving logs into the history and the ledger, once, and starts the store's next
 * generation. It keeps its state at the hubs, so it can be interrupted and repeated at any point. No sale can be lost: a store
 * adopts a restart point, and a node releases a preserved log, only if that restart point names the log as salvaged.
 */
public final class Salvage {
    private record NamedLog(String name, SalvageSource source, boolean isDiscarded, LogDifferences differences) {}

    private record CurrentLog(NamedLog log, String id, Doubts doubts, boolean isHistoryPrefix) {}

    private record SalvagedStore(int store, List<String> logIds) {}

    private static final String CURRENT_LOG_NAME = "its log";
    private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(20);

    private final NodeAccess access;
    private final SalvageClient client;
    private final Consumer<String> progressListener;
    private final Set<String> unverifiedLogs = new ConcurrentSkipListSet<>();
    private final Set<String> damagedLogs = new ConcurrentSkipListSet<>();
    private final Set<String> pendingLineFindings = new ConcurrentSkipListSet<>();
    private final Set<Integer> storesWithOtherLogs = new ConcurrentSkipListSet<>();
    private final Set<ResyncStatus.Range> reportedRanges = ConcurrentHashMap.newKeySet();
    private final Set<Integer> incompleteStores = new ConcurrentSkipListSet<>();

    /** @param timeout how long one store may take for one step */
    public Salvage(NodeAccess access, Duration timeout, Consumer<String> progressListener) {
        this(new SalvageClient(access, timeout), progressListener);
    }

    private Salvage(SalvageClient client, Consumer<String> progressListener) {
        this.access = client.access();
        this.client = client;
        this.progressListener = progressListener;
    }

    /** Changes nothing. */
    public List<Diagnosis> diagnoseStores(Collection<Integer> stores) {
        return access.mapAll(stores, store -> Diagnosis.diagnoseStore(client, store));
    }

    /** Returns those of {@code stores} of which the hubs have archived different branches. Changes nothing. */
    public List<Integer> selectForkedStores(Collection<Integer> stores) {
        return access.mapAll(stores, store -> Optional.of(store).filter(client::probeArchiveFork)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns the running nodes of {@code store} that hold operations which only a salvage would merge. Changes nothing. */
    public List<NodeId> listNodesWithPreservedLogs(int store) {
        return client.probeNodes(store).entrySet().stream()
                .filter(entry -> !entry.getValue().preservedLogs().isEmpty())
                .map(Map.Entry::getKey)
                .toList();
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
        storesWithOtherLogs.clear();
        progressListener.accept("Waiting for the stores' history. The tills still sell.");
        openStores(stores);
        requireLinks(stores);
        requireUpgradedStores(stores);
        runAll(stores, this::waitUntilUploaded);
        // A comparison reads the whole log, so it precedes the pause.
        Map<Integer, NamedLog> currentLogByStore = new ConcurrentHashMap<>();
        runAll(
                stores,
                store -> currentLogByStore.put(
                        store,
                        compareLog(
                                store,
                                CURRENT_LOG_NAME,
                                new RemoteLog(
                                        client, SalvageClient.listStoreNodes(store), SalvageEndpoints.CURRENT_LOG),
                                false)));

        Set<Integer> unforkedStores = ConcurrentHashMap.newKeySet();
        runAll(stores, store -> {
            if (client.checkSalvage(store)) {
                unforkedStores.add(store);
            }
        });
        runAll(stores, store -> client.copyCountDecisions(store, stoppedLogs));
        runAll(stores, client::copyCountDecisions);
        // A restarted store fetches its allowances again, from a node whose own shard may not have been restored.
        if (client.getResyncStatus().awaitsFirstRestart()) {
            client.clearAllowanceMirrors();
        }
        runAll(stores, store -> recordMissingRange(store, Objects.requireNonNull(currentLogByStore.get(store))));
        progressListener.accept("Pausing the tills.");
        Set<Integer> remainingStores = new TreeSet<>(stores);
        Map<Integer, List<NodeId>> unreachableNodesByStore = new ConcurrentHashMap<>();
        while (!remainingStores.isEmpty()) {
            List<Integer> pausedStores = pauseStores(remainingStores);
            try {
                runAll(
                        pausedStores.stream().filter(unforkedStores::contains).toList(),
                        this::recordMaxUploadedPosition);
                restartPausedStores(
                                pausedStores,
                                store -> trySalvageRunningStore(
                                        store,
                                        Objects.requireNonNull(currentLogByStore.get(store)),
                                        stoppedLogs,
                                        unreachableNodesByStore))
                        .forEach(remainingStores::remove);
            } finally {
                client.maxUploadedPositionByStore().clear();
            }
        }
        runAll(stores, store -> waitForStore(store, "connect", client::isConnected));
        reviewMissingRanges(stores, stoppedLogs);
        reportMissingRanges(stores);
    }

    /**
     * Lets the later steps run without one hub. All three had the same history at the check, and can since have fetched only the log of
     * the paused {@code store}, if that continues it.
     */
    private void recordMaxUploadedPosition(int store) {
        SalvageStatus status = client.getStatus(store);
        LogSummary summary = client.getSummary(store, status);
        client.maxUploadedPositionByStore()
                .put(store, Diagnosis.canUpload(status, summary) ? summary.position() : status.archivedPosition());
    }

    /** Returns those of {@code stores} that have stopped recording and uploaded their history, once there is one. */
    private List<Integer> pauseStores(Collection<Integer> stores) {
        // The tills of the paused stores wait for the slowest store, and so at most for this timeout at each step.
        Salvage attempt = new Salvage(
                client.withTimeout(Collections.min(List.of(PAUSE_TIMEOUT, client.timeout()))), progressListener);
        Map<Integer, String> failureByStore = new ConcurrentSkipListMap<>();
        boolean isAnyStorePaused = client.waitUntil(() -> {
            failureByStore.clear();
            runAll(stores, store -> {
                long deadlineMs =
                        access.getMonotonicTimeMs() + attempt.client.timeout().toMillis();
                try {
                    attempt.waitForStore(store, "stop recording", attempt::fenceStore);
                    attempt.waitUntilUploaded(store);
                } catch (CommandException e) {
                    // Only a timeout defers the store. Any other failure ends the command.
                    if (access.getMonotonicTimeMs() < deadlineMs) {
                        throw e;
                    }
                    failureByStore.put(store, String.valueOf(e.getMessage()));
                }
            });
            return failureByStore.size() < stores.size();
        });
        if (!isAnyStorePaused) {
            throw new CommandException(failureByStore.values().iterator().next());
        }
        failureByStore
                .keySet()
                .forEach(store -> progressListener.accept(
                        "Store " + store + " is not paused yet, so it restarts after the others."));
        return stores.stream()
                .filter(store -> !failureByStore.containsKey(store))
                .toList();
    }

    /** Restarts and returns those of {@code stores} for which {@code salvageStep} has a result. */
    private List<Integer> restartPausedStores(
            List<Integer> stores, Function<Integer, Optional<SalvagedStore>> salvageStep) {
        progressListener.accept("Merging the logs into the history and the ledger.");
        List<SalvagedStore> salvaged = access.mapAll(stores, salvageStep).stream()
                .flatMap(Optional::stream)
                .toList();
        progressListener.accept("Restarting the stores with new slices.");
        return access.mapAll(salvaged, result -> {
            // A store that is connected has restarted through an attempt whose response was lost.
            client.tryRebuildStore(
                    result.store(), "?resync=restart&salvaged_logs=" + String.join(",", result.logIds()));
            return result.store();
        });
    }

    /** Returns nothing the first time that nodes of {@code store} do not answer, and adds them to {@code unreachableNodesByStore}. */
    private Optional<SalvagedStore> trySalvageRunningStore(
            int store,
            NamedLog currentLog,
            List<StoppedLog> stoppedLogs,
            Map<Integer, List<NodeId>> unreachableNodesByStore) {
        List<NodeId> unreachableNodes = unreachableNodesByStore.get(store);
        if (unreachableNodes == null) {
            client.timeoutByStore().put(store, PAUSE_TIMEOUT);
        } else {
            // The salvage would omit the preserved log of a node that is still unreachable.
            client.callNodes(unreachableNodes, "GET", "/v1/logs", null, SalvageEndpoints.NodeLogs.class);
        }
        try {
            return Optional.of(new SalvagedStore(store, salvageRunningStore(store, currentLog, stoppedLogs)));
        } catch (SalvageClient.StoreTimeoutException e) {
            unreachableNodesByStore.put(store, e.nodes);
            progressListener.accept("Store " + store + " does not answer, so it restarts after the others.");
            return Optional.empty();
        } finally {
            client.timeoutByStore().remove(store);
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
        runAll(stores, store -> {
            if (client.findStatus(store).isEmpty()) {
                client.openStore(store);
            }
            client.copyCountDecisions(store, stoppedLogs);
            client.rebuildStore(store, SalvageClient.MERGE_QUERY);
            List<NamedLog> logs = listStoppedLogs(store, stoppedLogs);
            salvageLogs(store, logs);
            if (!logs.isEmpty()) {
                client.copySkippedRowKeys(store, stoppedLogs);
                storesWithOtherLogs.add(store);
                reviewMissingRanges(List.of(store), stoppedLogs);
            }
        });
    }

    /** The second step of {@link #rebuildStores}. */
    public List<RebuiltStore> endHistories(Collection<Integer> stores) {
        return access.mapAll(stores, store -> {
            RebuiltStore rebuilt = client.rebuildStore(store, "");
            RemovedStores.describePendingLines(store, client.getStatus(store)).ifPresent(finding -> {
                progressListener.accept("Found: " + finding + ".");
                pendingLineFindings.add(finding);
            });
            return rebuilt;
        });
    }

    /**
     * Throws {@link CommandException} if a log was damaged, or if a stopped, preserved or diverged one had operations that pruned
     * history may or may not have held, or if some of a store's positions are neither at the hubs nor in a log, or if a
     * retired store has pending delivery lines.
     */
    public void requireVerifiedLogs() {
        if (!incompleteStores.isEmpty()) {
            throw new CommandException(
                    "the stores " + incompleteStores
                            + " have positions that neither the hubs nor any log has, so the operations there are missing. All other operations are merged."
                            + " Give an older disk of each store to 'escrow store salvage --from', or count its stock and run 'escrow store salvage --accept-missing'.");
        }
        if (!unverifiedLogs.isEmpty()) {
            throw new CommandException(
                    "the history is pruned past operations of " + String.join(", ", unverifiedLogs)
                            + ", so they were left out, although the hubs may never have had them. Preserved logs are kept. All other operations are merged.");
        }
        if (!damagedLogs.isEmpty()) {
            throw new CommandException(
                    "these logs are damaged: " + String.join(", ", damagedLogs)
                            + ". All that is readable in them is merged. Give the stores' other disks to --from, or compare the history with the tills' receipts.");
        }
        if (!pendingLineFindings.isEmpty()) {
            throw new CommandException(String.join(". ", pendingLineFindings) + ". All other operations are merged.");
        }
    }

    /** Must precede the merge, which moves the hubs' positions past the range. */
    private void recordMissingRange(int store, NamedLog currentLog) {
        // The store is read first, so the hubs have at least what it has expired.
        LogSummary summary = client.getSummary(store, client.getStatus(store));
        SalvageStatus status = client.getStatus(store);
        recordUnmergedPrunedRange(store, status);
        MissingRanges.findMissingRanges(status, summary).forEach(range -> {
            long position = MissingRanges.skipCoveredPositions(
                    List.of(currentLog.source()), range.afterPosition(), range.lastPosition());
            if (position < range.lastPosition()) {
                client.putMissingRange(store, position, range.lastPosition());
            }
        });
    }

    /** A shard whose backup precedes an immediate deletion of history may lack operations that a salvage leaves out. */
    private void recordUnmergedPrunedRange(int store, SalvageStatus status) {
        long minCursor = MissingRanges.getMinCursor(status);
        if (minCursor < status.archivedPosition()) {
            long prunedPosition = client.readHistoryDigest(store, minCursor, status.archivedPosition())
                    .afterPosition();
            if (minCursor < prunedPosition) {
                client.putMissingRange(store, minCursor, prunedPosition);
            }
        }
    }

    /** Shortens the recorded ranges of {@code stores} by what the merged {@code stoppedLogs} cover. */
    private void reviewMissingRanges(Collection<Integer> stores, List<StoppedLog> stoppedLogs) {
        for (ResyncStatus.Range range : listMissingRanges(stores)) {
            int store = range.store();
            List<SalvageSource> logs = stoppedLogs.stream()
                    .filter(stopped -> stopped.log().getStore() == store)
                    .<SalvageSource>map(StoppedLog::log)
                    .toList();
            // A salvage position is in no log, although its operation may be, so no log can prove that it has them all.
            long position = Generations.isSalvagePosition(range.lastPosition()) && storesWithOtherLogs.contains(store)
                    ? range.lastPosition()
                    : MissingRanges.skipCoveredPositions(logs, range.afterPosition(), range.lastPosition());
            client.putMissingRange(store, position, range.lastPosition());
        }
    }

    /** Prints the recorded ranges of {@code stores}, for which {@link #requireVerifiedLogs} then fails. Changes nothing. */
    public void reportMissingRanges(Collection<Integer> stores) {
        for (ResyncStatus.Range range : listMissingRanges(stores)) {
            if (reportedRanges.add(range)) {
                progressListener.accept(
                        "Store " + range.store() + ": neither the hubs nor any log has the positions after "
                                + range.afterPosition() + ", through " + range.lastPosition() + ".");
                incompleteStores.add(range.store());
            }
        }
    }

    /** Deletes the missing ranges that earlier runs have recorded for {@code stores}. */
    public void acceptMissingRanges(Collection<Integer> stores) {
        for (ResyncStatus.Range range : listMissingRanges(stores)) {
            client.putMissingRange(range.store(), range.lastPosition(), range.lastPosition());
            progressListener.accept("Store " + range.store() + ": accepted the loss of the positions after "
                    + range.afterPosition() + ", through " + range.lastPosition() + ".");
        }
    }

    private List<ResyncStatus.Range> listMissingRanges(Collection<Integer> stores) {
        return client.listMissingRanges().stream()
                .filter(range -> stores.contains(range.store()))
                .toList();
    }

    /** Gives the hubs the {@link com.valmere.escrow.protocol.ImportDependencies} that they lack of the open {@code stores}, and of the other stores that answer, so that signups and imports need not wait for their resync. */
    public void recoverImportDependencies(Collection<Integer> stores) {
        ResyncStatus status = client.getResyncStatus();
        runAll(stores, store -> {
            if (status.awaitsFirstRestart() || client.isReplaying(store)) {
                copyDependencies(store);
            }
        });
        runAll(
                status.storesWithUnknownSignups().stream()
                        .filter(store -> !stores.contains(store))
                        .toList(),
                this::copyDependenciesIfReachable);
    }

    private void copyDependencies(int store) {
        client.copyCountDecisions(store);
        // No surviving state proves that a replaying store has received every stock row.
        client.copyImportDependencies(store, client.getMergedPosition(store), client.isReplaying(store));
    }

    private List<LogSummary> readSummaries(Collection<Integer> stores) {
        return access.mapAll(stores, store -> client.getSummary(store, client.getStatus(store)));
    }

    /** Returns each shard's highest count of {@code hubCounts} and {@code summaries}. */
    private static List<Long> listKnownHubChangeCounts(List<LogSummary> summaries, List<Long> hubCounts) {
        return IntStream.range(0, hubCounts.size())
                .mapToObj(index -> summaries.stream()
                        .map(summary -> summary.sessions().get(index).hubChangeCount())
                        .reduce(hubCounts.get(index), Math::max))
                .toList();
    }

    private void copyDependenciesIfReachable(int store) {
        client.timeoutByStore().put(store, PAUSE_TIMEOUT);
        try {
            if (client.probeQuorum(store)) {
                copyDependencies(store);
            }
        } catch (SalvageClient.StoreTimeoutException _) {
            progressListener.accept("Store " + store + " stopped answering, so its signups are not copied.");
        } finally {
            client.timeoutByStore().remove(store);
        }
    }

    /** Returns the stores for which restored hubs refuse new signups. */
    public List<Integer> listStoresWithUnknownSignups() {
        return client.getResyncStatus().storesWithUnknownSignups();
    }

    /**
     * Returns how many import rows and adjustments the hubs lack that {@code stores} know of. It records that at the hubs, so the next
     * call returns 0: the caller must tell the operator to repeat them. The stores must be open.
     */
    public long takeLostHubChangeCount(Collection<Integer> stores) {
        // The stores are read first, so the hubs have at least what they have told them.
        List<LogSummary> summaries = readSummaries(stores);
        List<Long> hubCounts = client.getResyncStatus().hubChangeCounts();
        List<Long> knownCounts = listKnownHubChangeCounts(summaries, hubCounts);
        long lostCount = 0;
        for (int shard = 1; shard <= hubCounts.size(); shard++) {
            long knownCount = knownCounts.get(shard - 1);
            if (knownCount > hubCounts.get(shard - 1)) {
                client.raiseHubChangeCount(shard, knownCount);
                lostCount += knownCount - hubCounts.get(shard - 1);
            }
        }
        return lostCount;
    }

    /** Opens {@code stores} at restored shards that lack them, so that the hubs accept imports of their stock. */
    public void openStores(Collection<Integer> stores) {
        runAll(stores, this::requireOpen);
    }

    /** Also opens the store at restored shards that lack it. */
    private void requireOpen(int store) {
        SalvageStatus status = client.findStatus(store).orElse(null);
        if (status == null) {
            client.openStore(store);
        } else if (status.sessions().stream().anyMatch(SalvageStatus.ShardSession::isRetiring)) {
            throw new CommandException(
                    "store " + store
                            + " is closing, so it cannot restart. Stop its nodes, and give their data directories to 'escrow store retire --lost --from'.");
        }
    }

    /** A fence would take the slices of a cut-off store, which goes on selling them. */
    private void requireLinks(Collection<Integer> stores) {
        Set<Integer> unlinkedStores = new TreeSet<>(stores);
        boolean areLinked = client.waitUntil(() -> {
            unlinkedStores.removeAll(client.listLinkedStores());
            unlinkedStores.removeIf(store -> isSealed(client.getSummary(store, client.getStatus(store))));
            return unlinkedStores.isEmpty();
        });
        if (!areLinked) {
            throw describeTimeout(unlinkedStores.iterator().next(), "reach a hub");
        }
    }

    /** At format version 1 a restart deletes the store's log, which another restore of the hubs would need. */
    private void requireUpgradedStores(Collection<Integer> stores) {
        Set<Integer> version1Stores = new ConcurrentSkipListSet<>(stores);
        // A store that was upgraded in a cut changes its version only after each shard's reply.
        boolean areUpgraded = client.withTimeout(PAUSE_TIMEOUT).waitUntil(() -> {
            runAll(List.copyOf(version1Stores), store -> {
                if (!mayHaveVersion1Log(store)) {
                    version1Stores.remove(store);
                }
            });
            return version1Stores.isEmpty();
        });
        if (!areUpgraded) {
            throw new CommandException("the stores " + version1Stores
                    + " may still have format version 1, at which a restart deletes their logs. Run this release on all three"
                    + " nodes of each and repeat the command, or leave them out with --stores.");
        }
    }

    /** Release 0.2.0 does not report its format version, but leaves version 1 once all three nodes run it. */
    private boolean mayHaveVersion1Log(int store) {
        LogSummary summary = client.getSummary(store, client.getStatus(store));
        return summary.hasConnected()
                && Objects.requireNonNullElseGet(
                        summary.isVersion1(),
                        () -> !client.probeNodes(store).keySet().containsAll(SalvageClient.listStoreNodes(store)));
    }

    /** Returns whether the store had already stopped recording. */
    private boolean fenceStore(int store) {
        SalvageStatus status = client.getStatus(store);
        LogSummary summary = client.getSummary(store, status);
        client.fenceStore(store, summary.position(), status);
        return isSealed(summary);
    }

    private static boolean isSealed(LogSummary summary) {
        return summary.isSealed() || !summary.hasConnected();
    }

    private void waitUntilUploaded(int store) {
        long position = client.getSummary(store, client.getStatus(store)).position();
        waitForStore(store, "upload its history through position " + position, _ -> {
            SalvageStatus status = client.getStatus(store);
            return status.archivedPosition() >= position
                    || !Diagnosis.canUpload(status, client.getSummary(store, status));
        });
    }

    private List<String> salvageRunningStore(int store, NamedLog currentLog, List<StoppedLog> stoppedLogs) {
        // The restart point of an interrupted salvage may restart the store after its fence.
        waitForStore(store, "stop recording", _ -> fenceStore(store) && client.tryCloseHistory(store));
        List<NamedLog> logs = new ArrayList<>();

        List<String> knownLogIds = client.getStatus(store).salvagedLogIds();
        client.probeNodes(store)
                .forEach((node, nodeLogs) -> Stream.concat(
                                nodeLogs.listForgottenLogs(knownLogIds).stream(),
                                nodeLogs.preservedLogs().stream().map(PreservedLogs.Description::name))
                        .forEach(name -> logs.add(compareLog(
                                store,
                                "the log " + name + " of " + node,
                                new RemoteLog(client, List.of(node), name),
                                false))));
        logs.addAll(listStoppedLogs(store, stoppedLogs));
        if (!logs.isEmpty()) {
            storesWithOtherLogs.add(store);
        }
        // Last, because the hubs normally got the earlier branches first, and the first form of a request is kept.
        logs.add(currentLog);
        return salvageLogs(store, logs);
    }

    private NamedLog compareLog(int store, String name, SalvageSource source, boolean isDiscarded) {
        return new NamedLog(name, source, isDiscarded, LogDifferences.compareLog(client, store, source, 0));
    }

    private List<NamedLog> listStoppedLogs(int store, List<StoppedLog> stoppedLogs) {
        return stoppedLogs.stream()
                .filter(stopped -> stopped.log().getStore() == store)
                .map(stopped -> compareLog(store, stopped.name(), stopped.log(), stopped.isDiscarded()))
                .toList();
    }

    /**
     * Returns the ids of the logs. A merge must have closed the history. A second merge then adds the salvaged
     * operations.
     */
    private List<String> salvageLogs(int store, List<NamedLog> logs) {
        SalvageStatus status = client.getStatus(store);
        List<String> logIds = new ArrayList<>();
        DoubtResolver resolver = new DoubtResolver(client, store);
        CurrentLog current = null;
        try {
            for (NamedLog log : logs) {
                boolean isCurrent = log.name().equals(CURRENT_LOG_NAME);
                boolean isHistoryPrefix = isCurrent && isHistoryPrefixOf(store, log);
                Optional<String> logId = salvageLog(store, log, status);
                logId.ifPresent(logIds::add);
                Doubts doubts = readDoubts(store, log);
                resolver.addLog(log.source(), doubts);
                if (isCurrent) {
                    current = new CurrentLog(log, logId.orElseThrow(), doubts, isHistoryPrefix);
                }
            }
            salvageRefusals(store, logs);
            salvagePendingLines(store, logs);
            List<Identity> doubtedIdentities = resolver.salvageRequests();
            doubtedIdentities.forEach(
                    identity -> reportIdentity(store, "no log has the outcome, so counted as accepted:", identity));
            client.rebuildStore(store, SalvageClient.MERGE_QUERY);
            if (current != null) {
                logIds.addAll(listStatements(store, current, resolver, !doubtedIdentities.isEmpty()));
            }
        } catch (IOException e) {
            throw new CommandException("cannot read a log of store " + store + ": " + e.getMessage(), e);
        }
        return logIds;
    }

    /** Returns what the restart point tells the store about its log. It must follow the merge, after which all hubs have the same history. */
    private List<String> listStatements(
            int store, CurrentLog current, DoubtResolver resolver, boolean hasAppendedDoubts) throws IOException {
        List<String> statements = new ArrayList<>();
        if (resolver.hasAcceptedAll(current.doubts())) {
            statements.add(RestartPoints.formatAcceptedDoubtsId(current.id()));
        }
        if (current.isHistoryPrefix() && !hasAppendedDoubts) {
            statements.add(RestartPoints.formatSoleBranchId(current.id()));
            return statements;
        }
        LogSummary summary = client.getSummary(store, client.getStatus(store));
        if (!summary.isDiverged()) {
            LoggedOperations.findConflicts(
                            client, store, current.log().source(), findSharedPosition(current.log(), summary))
                    .ifPresent(identities -> {
                        statements.add(RestartPoints.formatNoForeignReversalId(current.id()));
                        statements.add(RestartPoints.formatConflictsId(current.id(), identities));
                    });
        }
        return statements;
    }

    /** Returns a position through which the history equals {@code currentLog}. */
    private static long findSharedPosition(NamedLog currentLog, LogSummary summary) {
        List<RangeDigest> differences = currentLog.differences().ranges();
        return differences.isEmpty()
                ? summary.position()
                : differences.getFirst().afterPosition();
    }

    /** Returns whether the history so far is only of the branch of {@code currentLog}. Every salvaged operation follows that log. */
    private boolean isHistoryPrefixOf(int store, NamedLog currentLog) throws IOException {
        SalvageStatus status = client.getStatus(store);
        LogSummary summary = client.getSummary(store, status);
        if (status.archivedPosition() <= summary.position()) {
            return currentLog.differences().ranges().isEmpty();
        }
        // An interrupted salvage, or another disk with the same log, has appended operations at new positions.
        return !summary.isDiverged()
                && Generations.isSalvagePosition(status.archivedPosition())
                && LoggedOperations.containsHistory(
                        client, store, currentLog.source(), findSharedPosition(currentLog, summary));
    }

    /** A running store keeps the outcomes of its own log, so only the stopped logs matter. */
    private void salvageRefusals(int store, List<NamedLog> logs) throws IOException {
        RefusedSequences refusals = new RefusedSequences();
        for (NamedLog log : logs) {
            if (log.source() instanceof SurvivingLog stopped) {
                refusals.addLog(stopped);
            }
        }
        refusals.encodePages(store).forEach(page -> client.salvagePage(store, page));
    }

    private void salvagePendingLines(int store, List<NamedLog> logs) throws IOException {
        for (NamedLog log : logs) {
            if (log.source() instanceof SurvivingLog stopped) {
                stopped.encodePendingLinePages().forEach(page -> client.salvagePage(store, page));
            }
        }
    }

    private Doubts readDoubts(int store, NamedLog log) throws IOException {
        Doubts doubts = log.source().readDoubts();
        for (String part : doubts.damagedParts()) {
            progressListener.accept("Store " + store + ": " + log.name() + " has a damaged " + part + ".");
            if (!log.isDiscarded()) {
                damagedLogs.add(log.name());
            }
        }
        return doubts;
    }

    /** Returns the id of the log, unless it must be kept. */
    private Optional<String> salvageLog(int store, NamedLog log, SalvageStatus status) throws IOException {
        String name = log.name();
        SalvagedPage total = SalvagedPage.NONE;
        SalvageSource.Page page = log.source().readPage(0, status.stampPositions());
        while (page.page() != null) {
            total = total.addPage(client.salvagePage(store, page.page()));
            long afterPosition = log.differences().limitSkip(total.lastPosition(), total.completeThrough());
            page = log.source().readPage(afterPosition, status.stampPositions());
        }
        reportCount(store, total.salvagedCount(), "operations salvaged from " + name);
        reportCount(
                store,
                total.reusedIdentityCount(),
                "of them under an identity that a till also used for another request");
        reportCount(
                store,
                total.olderThanPrunedCount(),
                "of them precede pruned history, whose counts may already include them. Count the store's stock again");
        total.duplicateIssues()
                .forEach(issue -> reportIdentity(
                        store,
                        "two gift cards of " + issue.amount() + " each, ****"
                                + String.join(" and ****", issue.codeSuffixes()) + ", are valid for",
                        new Identity(issue.till(), issue.sequence())));
        reportCount(
                store,
                total.prunedIdentities().size(),
                "operations of " + name + " left out, because the history is pruned past them");
        // An intact store's log regularly overlaps pruned history, because both are retained for seven days.
        boolean isCurrent = name.equals(CURRENT_LOG_NAME);
        if (total.prunedIdentities().isEmpty()
                || (isCurrent && !client.getSummary(store, status).isDiverged())) {
            return Optional.of(page.logId());
        }
        total.prunedIdentities().forEach(identity -> reportIdentity(store, "left out", identity));
        unverifiedLogs.add(isCurrent ? "the log of store " + store : name);
        // The store restarts only if the restart point lists its log as salvaged.
        return isCurrent ? Optional.of(page.logId()) : Optional.empty();
    }

    private void reportIdentity(int store, String result, Identity identity) {
        progressListener.accept("Store " + store + ": " + result + " till " + identity.till() + ", sequence "
                + identity.sequence() + ".");
    }

    private void reportCount(int store, long count, String subject) {
        if (count > 0) {
            progressListener.accept("Store " + store + ": " + count + " " + subject + ".");
        }
    }

    private void waitForStore(int store, String action, IntPredicate condition) {
        if (!client.waitUntil(() -> condition.test(store))) {
            throw describeTimeout(store, action);
        }
    }

    private CommandException describeTimeout(int store, String action) {
        return new CommandException("store " + store + " did not " + action + " within "
                + client.timeout().toSeconds()
                + " s. It keeps its log. Repair its link and repeat the command, or leave it out with --stores.");
    }

    private void runAll(Collection<Integer> stores, IntConsumer task) {
        access.mapAll(stores, store -> {
            task.accept(store);
            return store;
        });
    }
}
