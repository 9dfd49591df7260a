package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.store.salvage.LogSummary;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Checks that running stores can be salvaged, and stops them recording. Thread-safe. */
record StorePauser(SalvageClient client, Consumer<String> progressListener) {
    static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration UPLOAD_STALL_TIMEOUT = Duration.ofSeconds(3);

    /** Throws unless {@code stores} can be fenced, and waits for their history. Their tills still sell. */
    void checkStores(Collection<Integer> stores) {
        client.caller().runAll(stores, this::requireOpen);
        requireLinks(stores);
        requireCurrentVersion(stores);
        client.caller().runAll(stores, this::waitUntilUploaded);
    }

    /** Returns those of {@code stores} that have stopped recording and uploaded their history, once there is one. */
    List<Integer> pauseStores(Collection<Integer> stores) {
        NodeCaller caller = client.caller();
        // The tills of the paused stores wait for the slowest store, and so at most for this timeout at each step.
        Duration timeout = Collections.min(List.of(PAUSE_TIMEOUT, caller.timeout()));
        StorePauser attempt = new StorePauser(client.withTimeout(timeout), progressListener);
        Map<Integer, String> failureByStore = new ConcurrentSkipListMap<>();
        boolean isAnyStorePaused = caller.waitUntil(() -> {
            failureByStore.clear();
            caller.runAll(stores, store -> {
                long deadlineMs = caller.access().getMonotonicTimeMs() + timeout.toMillis();
                try {
                    attempt.waitForStore(store, "stop recording", attempt::fenceStore);
                    attempt.waitUntilUploaded(store);
                } catch (CommandException e) {
                    // Only a timeout defers the store. Any other failure ends the command.
                    if (caller.access().getMonotonicTimeMs() < deadlineMs) {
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

    /**
     * Lets the later steps run without one hub. All three had the same history at the check, and can since have fetched only the log of
     * the paused {@code store}, if that continues it.
     */
    void recordMaxUploadedPosition(int store) {
        SalvageStatus status = client.getStatus(store);
        LogSummary summary = client.getSummary(store, status);
        client.maxUploadedPositionByStore()
                .put(
                        store,
                        Diagnosis.canUpload(status, summary)
                                ? Math.min(summary.position(), status.getHomeCursor(store))
                                : status.archivedPosition());
    }

    /** Fences {@code store} again, because the restart point of an interrupted salvage may have restarted it since. */
    void closeHistory(int store) {
        waitForStore(store, "stop recording", _ -> fenceStore(store) && client.tryCloseHistory(store));
    }

    void waitForStore(int store, String action, IntPredicate condition) {
        if (!client.caller().waitUntil(() -> condition.test(store))) {
            throw describeTimeout(store, action);
        }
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
        boolean areLinked = client.caller().waitUntil(() -> {
            unlinkedStores.removeAll(client.listLinkedStores());
            unlinkedStores.removeIf(store -> isSealed(readSummary(store)));
            return unlinkedStores.isEmpty();
        });
        if (!areLinked) {
            throw describeTimeout(unlinkedStores.iterator().next(), "reach a hub");
        }
    }

    /** An old copy cannot change its format version, because it cannot connect. Its nodes' release then suffices. */
    private void requireCurrentVersion(Collection<Integer> stores) {
        Set<Integer> earlierStores = new ConcurrentSkipListSet<>(stores);
        // A store that was upgraded in a cut changes its version only after each shard's reply.
        boolean areUpgraded = client.caller().withTimeout(PAUSE_TIMEOUT).waitUntil(() -> {
            client.caller().runAll(List.copyOf(earlierStores), store -> {
                LogSummary summary = readSummary(store);
                Integer version = summary.formatVersion();
                if (version != null
                        && (!summary.hasConnected()
                                || version
                                        >= (summary.isSuperseded() || summary.isDiverged()
                                                ? FormatVersion.V3
                                                : FormatVersion.V4))) {
                    earlierStores.remove(store);
                }
            });
            return earlierStores.isEmpty();
        });
        if (!areUpgraded) {
            throw new CommandException(
                    "the stores " + earlierStores + " have not reached format version " + FormatVersion.V4
                            + ". Run this release on all three nodes of each and repeat the command, or leave them out with --stores.");
        }
    }

    /** Returns whether the store had already stopped recording. */
    private boolean fenceStore(int store) {
        SalvageStatus status = client.getStatus(store);
        LogSummary summary = client.getSummary(store, status);
        client.fenceStore(store, summary.position(), status);
        return isSealed(summary);
    }

    /** Uploaded operations keep their positions. The salvage appends the rest, so it waits only while the upload advances. */
    private void waitUntilUploaded(int store) {
        long position = readSummary(store).position();
        NodeCaller progressCaller = client.caller().withTimeout(UPLOAD_STALL_TIMEOUT);
        for (SalvageStatus status = client.getStatus(store); ; status = client.getStatus(store)) {
            long archivedPosition = status.archivedPosition();
            if (archivedPosition >= Math.min(position, status.getHomeCursor(store))
                    || !Diagnosis.canUpload(status, client.getSummary(store, status))
                    || !progressCaller.waitUntil(() -> client.getStatus(store).archivedPosition() > archivedPosition)) {
                return;
            }
        }
    }

    private LogSummary readSummary(int store) {
        return client.getSummary(store, client.getStatus(store));
    }

    private static boolean isSealed(LogSummary summary) {
        return summary.isSealed() || !summary.hasConnected();
    }

    private CommandException describeTimeout(int store, String action) {
        return new CommandException("store " + store + " did not " + action + " within "
                + client.caller().timeout().toSeconds()
                + " s. It keeps its log. Repair its link and repeat the command, or leave it out with --stores.");
    }
}
