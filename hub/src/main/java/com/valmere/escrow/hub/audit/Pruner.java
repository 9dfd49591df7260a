package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.ArchivedOrders;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.Checkpoint;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.PendingDeletion;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Deletes the history that the audit checkpoint of every shard marks as deletable, once those checkpoints are backed up. Confined to the event loop. */
public final class Pruner {
    private static final long POLL_INTERVAL_MS = 10_000;

    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final long MAX_CLOCK_ERROR_MS = DAY_MS;

    private final NodeContext context;
    private final LedgerClient ledger;
    private final ArchiveStorage storage;
    private List<PositionsByStore> backedUpCheckpoints = List.of();

    public Pruner(NodeContext context, LedgerClient ledger, ArchiveStorage storage) {
        this.context = context;
        this.ledger = ledger;
        this.storage = storage;
    }

    public void start() {
        context.loop().execute(() -> Futures.repeatThrottled(context.loop(), POLL_INTERVAL_MS, this::pruneStores));
    }

    /**
     * Returns the next checkpoint of {@code ledger}, without sums. History becomes deletable once a checkpoint has covered it for {@code
     * deletionDelayDays}, because a shard that is restored from an older copy needs it from the other shards' archives.
     */
    static Checkpoint createNextCheckpoint(
            LedgerView ledger, PositionsByStore positions, long nowMs, int deletionDelayDays) {
        Checkpoint previous = ledger.getCheckpoint();
        List<PendingDeletion> deletions = new ArrayList<>(previous.getPendingDeletionsList());
        if (!positions.equals(previous.getPositions())) {
            deletions.removeIf(deletion -> deletion.getSavedAtMs() / DAY_MS >= nowMs / DAY_MS);
            deletions.add(PendingDeletion.newBuilder()
                    .setSavedAtMs(nowMs)
                    .setPositions(positions)
                    .build());
        }
        Checkpoint.Builder next = Checkpoint.newBuilder()
                .setNumber(previous.getNumber() + 1)
                .setPositions(positions)
                .setHasShortfallCauses(ledger.hasShortfallCauses())
                .setDeletablePositions(ledger.getDeletablePositions());
        for (PendingDeletion deletion : deletions) {
            if (deletionDelayDays == 0 || nowMs - deletion.getSavedAtMs() >= deletionDelayDays * DAY_MS) {
                next.setDeletablePositions(deletion.getPositions());
            } else {
                next.addPendingDeletions(deletion);
            }
        }
        return next.build();
    }

    /** Returns, for each of this node's stores, the end of its leading blocks that are older than {@code timeMs}. */
    static CompletableFuture<PositionsByStore> findPositionsBefore(
            NodeContext context, LedgerClient ledger, ArchiveStorage storage, long timeMs) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setLimit(Limits.MAX_STORE_COUNT))
                .build();
        return ledger.query(context.id().group(), query, false).thenCompose(result -> {
            Map<Integer, SessionView> sessionByStore = new HashMap<>();
            result.getSessionsList().forEach(session -> sessionByStore.put(session.getStore(), session));
            return findPositionsBefore(context, storage, sessionByStore, timeMs);
        });
    }

    private static CompletableFuture<PositionsByStore> findPositionsBefore(
            NodeContext context, ArchiveStorage storage, Map<Integer, SessionView> sessionByStore, long timeMs) {
        int[] stores = storage.getStores();
        List<List<Extent>> histories = Arrays.stream(stores)
                .mapToObj(store -> storage.getExtents(store, 0, Long.MAX_VALUE))
                .toList();
        long nowMs = context.loop().getWallTimeMs();
        return context.loop().runInBackground(() -> {
            long[] positions = new long[stores.length == 0 ? 0 : stores[stores.length - 1] + 1];
            for (int i = 0; i < stores.length; i++) {
                SessionView session = sessionByStore.getOrDefault(stores[i], SessionView.getDefaultInstance());
                // A retired store never restarts, so it needs no orders.
                long orderPosition = session.getIsRetired()
                        ? Long.MAX_VALUE
                        : ArchivedOrders.findPositionBeforeOpenOrders(storage, histories.get(i));
                positions[stores[i]] = Math.min(
                        findPositionBefore(storage, histories.get(i), session.getFirstConnectedAtMs(), timeMs, nowMs),
                        Math.min(findPositionBeforePendingLines(storage, histories.get(i)), orderPosition));
            }
            return Positions.of(positions);
        });
    }

    /**
     * A time that goes backward, precedes the store's first connection at {@code startTimeMs}, or lies in the hub's future,
     * comes from a wrong clock. Its block has an unknown age, and counts as old only if a later block with a valid
     * time does.
     */
    private static long findPositionBefore(
            ArchiveStorage storage, List<Extent> extents, long startTimeMs, long timeMs, long nowMs)
            throws IOException {
        long position = 0;
        long latestTimeMs = startTimeMs <= nowMs + MAX_CLOCK_ERROR_MS ? startTimeMs : 0;
        boolean isTimeValid = true;
        for (Extent extent : extents) {
            for (long recordedAtMs : OperationScanner.readTimes(storage, extent)) {
                isTimeValid =
                        recordedAtMs >= latestTimeMs - MAX_CLOCK_ERROR_MS && recordedAtMs <= nowMs + MAX_CLOCK_ERROR_MS;
                latestTimeMs = isTimeValid ? Math.max(latestTimeMs, recordedAtMs) : latestTimeMs;
            }
            if (latestTimeMs >= timeMs) {
                break;
            }
            position = isTimeValid ? extent.lastPosition() : position;
        }
        return position;
    }

    /** Returns the start of the first block with an unresolved pending line. A rebuild takes such lines from the history. */
    private static long findPositionBeforePendingLines(ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        Map<Identity, Long> positionByResolution = new HashMap<>();
        Set<Identity> resolutions = new HashSet<>();
        for (Extent extent : extents) {
            if (PendingLines.isRelevantBlock(storage.readHeader(extent))) {
                storage.openExtent(extent, 0).forEachRemaining(recorded -> {
                    Identity identity = recorded.request().identity();
                    if (identity.till().equals(PendingLine.TILL)) {
                        resolutions.add(identity);
                    } else if (recorded.request().operation() instanceof Operation.Delivery delivery) {
                        PendingLines.listLines(identity, delivery)
                                .forEach(line -> positionByResolution.putIfAbsent(
                                        PendingLines.computeResolutionIdentity(line), extent.afterPosition()));
                    }
                });
            }
        }
        positionByResolution.keySet().removeAll(resolutions);
        return positionByResolution.values().stream().reduce(Long.MAX_VALUE, Math::min);
    }

    /** A stale replica has an older checkpoint, which only delays the deletion. */
    private CompletableFuture<Boolean> pruneStores() {
        LedgerQuery query = LedgerQuery.newBuilder().setGetCheckpoint(true).build();
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                        .mapToObj(shard -> ledger.query(shard, query, true)))
                .thenApply(results ->
                        results.stream().map(QueryResult::getCheckpoint).toList())
                .thenCompose(checkpoints -> awaitBackup(checkpoints).thenApply(_ -> checkpoints))
                .thenCompose(checkpoints -> Futures.awaitAll(Arrays.stream(storage.getStores())
                        .mapToObj(store -> storage.pruneHistory(store, Positions.getLowest(checkpoints, store)))))
                .thenApply(_ -> false);
    }

    /** A shard that is restored without its checkpoint would need the history. */
    private CompletableFuture<?> awaitBackup(List<PositionsByStore> checkpoints) {
        if (checkpoints.equals(backedUpCheckpoints)) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount()).mapToObj(ledger::awaitBackup))
                .thenRun(() -> backedUpCheckpoints = checkpoints);
    }
}
