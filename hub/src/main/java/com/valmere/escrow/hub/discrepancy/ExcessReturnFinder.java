package com.valmere.escrow.hub.discrepancy;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ExcessReturnQuery;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.hub.wire.Reversals;
import com.valmere.escrow.hub.wire.ScanCursor;
import com.valmere.escrow.hub.wire.ScanCursors;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.TaskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the reversals of this node's sales from all stores, and runs a {@link ReversalChecker} on them in the
 * background.
 *
 * <p>All of its state is derived from the archive, and saved in a periodic checkpoint with the cursors that it covers. A
 * restart or a corruption starts a new incarnation, which makes every {@link ReversalScanner} resume at this finder's
 * cursors: those of the checkpoint, or none. Confined to the event loop.
 */
public final class ExcessReturnFinder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExcessReturnFinder.class);

    /** About 250,000 reversals. The larger a batch, the more of its originals share the decoding of a block. */
    static final long MAX_UNCHECKED_SIZE_BYTES = 128 << 20;

    private static final long ROUND_INTERVAL_MS = 1_000;
    private static final long CHECKPOINT_INTERVAL_MS = 30_000;
    private static final int MAX_WAITING_READ_COUNT = 64;

    /** The reversals of one store's sales that have yet to be checked. */
    private static final class Backlog {
        final ArrayList<Reversal> unchecked = new ArrayList<>();
        /** The reversals whose original seems pruned, but may be in history that this node has yet to fetch. */
        final ArrayList<Reversal> deferred = new ArrayList<>();
        /** The originals that are listed as missing are not in the archive through this position. */
        long searchedPosition;

        long prunedPosition;
    }

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final Supplier<CompletableFuture<?>> historyBarrier;
    private final Disk indexDirectory;
    private final CheckpointFile checkpointFile;
    private final Map<Integer, ScanCursor> cursorByStore = new TreeMap<>();
    private final TaskQueue rounds = new TaskQueue(1);
    private final Map<Integer, Backlog> backlogByStore = new LinkedHashMap<>();
    private long uncheckedSizeBytes;
    private long incarnation;
    private ReversalIndex index;
    private ExcessReturns excessReturns;

    /** The part of the last checkpoint that the event loop captured. The rest changes only with it. */
    private @Nullable FinderCheckpoint savedProgress;

    /** @param historyBarrier completes once {@code storage} has what the ledger had merged at the call, or fails */
    public ExcessReturnFinder(
            NodeContext context, ArchiveStorage storage, Supplier<CompletableFuture<?>> historyBarrier)
            throws IOException {
        this.context = context;
        this.storage = storage;
        this.historyBarrier = historyBarrier;
        Disk archiveDirectory = context.disk().openDirectory("archive");
        this.indexDirectory = archiveDirectory.openDirectory("reversals");
        this.checkpointFile = new CheckpointFile(archiveDirectory);
        startIncarnation(checkpointFile.readCheckpoint(storage));
    }

    public void start() {
        Futures.repeatThrottled(context.loop(), ROUND_INTERVAL_MS, () -> rounds.submit(this::runRound));
        context.loop()
                .schedule(
                        CHECKPOINT_INTERVAL_MS,
                        () -> Futures.repeatThrottled(
                                context.loop(),
                                CHECKPOINT_INTERVAL_MS,
                                () -> rounds.submit(this::saveCheckpoint).thenApply(_ -> false)));
    }

    /** Returns a value that changes whenever this finder discards the reversals that it has received. */
    public long getIncarnation() {
        return incarnation;
    }

    /** Answers a {@link ReversalScanner}. A batch for another incarnation is ignored. */
    public CompletableFuture<HistoryResponse.Builder> receiveBatch(Reversals batch) {
        HistoryResponse.Builder response = HistoryResponse.newBuilder();
        if (batch.getRequestingShard() != 0) {
            return CompletableFuture.completedFuture(
                    response.setIncarnation(incarnation).setScanCursors(getCursors(batch.getRequestingShard())));
        }
        if (batch.getScanCursors().getIncarnation() != incarnation) {
            return CompletableFuture.completedFuture(response.setIncarnation(incarnation));
        }

        return addReversals(batch.getReversalsList()).thenApply(_ -> {
            for (ScanCursor cursor : batch.getScanCursors().getCursorsList()) {
                cursorByStore.merge(
                        cursor.getStore(), cursor, (old, next) -> next.getPosition() >= old.getPosition() ? next : old);
            }
            return response.setIncarnation(incarnation);
        });
    }

    /** Discards every received reversal, unless {@code discardedIncarnation} has ended. Returns the current incarnation. */
    public CompletableFuture<Long> discardIncarnation(long discardedIncarnation) {
        return rounds.submit(() -> {
            if (incarnation == discardedIncarnation) {
                backlogByStore.clear();
                uncheckedSizeBytes = 0;

                startIncarnation(FinderCheckpoint.getDefaultInstance());
            }
            return CompletableFuture.completedFuture(incarnation);
        });
    }

    /** Returns the incarnation that has {@code batch}, or fails if too many reversals are unchecked. Idempotent. */
    CompletableFuture<Long> addReversals(List<Reversal> batch) {
        if (uncheckedSizeBytes >= MAX_UNCHECKED_SIZE_BYTES) {
            return CompletableFuture.failedFuture(new OverloadedException(
                    context.id() + " has " + uncheckedSizeBytes + " bytes of unchecked reversals"));
        }
        for (Reversal reversal : batch) {
            backlogByStore
                    .computeIfAbsent(reversal.getOriginalStore(), _ -> new Backlog())
                    .unchecked
                    .add(reversal);
        }
        uncheckedSizeBytes += ExcessReturns.estimateSizeBytes(batch);
        return CompletableFuture.completedFuture(incarnation);
    }

    /** The incarnation may change before the result is complete. */
    public CompletableFuture<List<ExcessReturn>> listExcessReturns(ExcessReturnQuery query) {
        CompletableFuture<Boolean> round = query.getAllowsStale()
                ? CompletableFuture.completedFuture(false)
                : rounds.submitUnlessFull(MAX_WAITING_READ_COUNT, this::runRound);
        return round.thenCompose(_ -> excessReturns
                .listAfterIfComplete(query.getAfterId(), query.getLimit())
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> rounds.submitUnlessFull(MAX_WAITING_READ_COUNT, () -> listWithOverflow(query))));
    }

    private CompletableFuture<List<ExcessReturn>> listWithOverflow(ExcessReturnQuery query) {
        Map<Integer, List<Extent>> historyByStore = new TreeMap<>();
        backlogByStore
                .keySet()
                .forEach(store -> historyByStore.put(store, storage.getExtents(store, 0, storage.getPosition(store))));
        Predicate<Reversal> isPruned = createPrunedFilter();
        return context.loop()
                .runInBackground(() -> new OverflowScan(
                                new OverflowReversals(index, excessReturns),
                                overflow -> loadSales(overflow, historyByStore, isPruned),
                                query.getAfterId(),
                                query.getLimit())
                        .listEntries());
    }

    /** Blocking. */
    private List<ReversedSale> loadSales(
            List<Reversal> overflow, Map<Integer, List<Extent>> historyByStore, Predicate<Reversal> isPruned)
            throws IOException {
        Map<Integer, List<Reversal>> overflowByStore =
                overflow.stream().collect(groupingBy(Reversal::getOriginalStore));
        List<ReversedSale> sales = new ArrayList<>();
        for (Map.Entry<Integer, List<Reversal>> entry : overflowByStore.entrySet()) {
            sales.addAll(new ReversalChecker(entry.getKey(), storage, index, excessReturns, false)
                    .loadSales(entry.getValue(), historyByStore.getOrDefault(entry.getKey(), List.of()), isPruned));
        }
        return sales;
    }

    /** The result is thread-safe. */
    private Predicate<Reversal> createPrunedFilter() {
        Map<Integer, ScanCursor> cursors = Map.copyOf(cursorByStore);
        return reversal -> reversal.getPosition()
                <= cursors.getOrDefault(reversal.getStore(), ScanCursor.getDefaultInstance())
                        .getPrunedPosition();
    }

    private ScanCursors getCursors(int shard) {
        ScanCursors.Builder cursors = ScanCursors.newBuilder().setIncarnation(incarnation);
        cursorByStore.values().stream()
                .filter(cursor -> Keys.getHomeShard(cursor.getStore(), context.shardCount()) == shard)
                .forEach(cursors::addCursors);
        return cursors.build();
    }

    private void startIncarnation(FinderCheckpoint checkpoint) {
        incarnation = context.random().nextLong();
        index = new ReversalIndex(indexDirectory, checkpoint);
        excessReturns = new ExcessReturns(checkpoint);
        savedProgress = null;
        cursorByStore.clear();
        checkpoint.getCursorsList().forEach(cursor -> cursorByStore.put(cursor.getStore(), cursor));
        for (FinderCheckpoint.Backlog saved : checkpoint.getBacklogsList()) {
            Backlog backlog = new Backlog();
            backlog.searchedPosition = saved.getSearchedPosition();
            backlog.prunedPosition = saved.getPrunedPosition();
            backlog.unchecked.addAll(saved.getUncheckedList());
            backlogByStore.put(saved.getStore(), backlog);
            uncheckedSizeBytes += ExcessReturns.estimateSizeBytes(backlog.unchecked);
        }
    }

    /** Must run between rounds, when each received reversal is in a backlog, in the index or in the list. */
    private CompletableFuture<Void> saveCheckpoint() {
        FinderCheckpoint progress = captureProgress();
        if (Objects.equals(progress, savedProgress)) {
            return CompletableFuture.completedFuture(null);
        }
        Predicate<Reversal> isPruned = createPrunedFilter();
        return context.loop()
                .runInBackground(() -> {
                    new OverflowReversals(index, excessReturns).writePendingReversals();
                    excessReturns.removePrunedReversals(isPruned);
                    FinderCheckpoint.Builder checkpoint = progress.toBuilder();
                    excessReturns.saveTo(checkpoint);
                    index.saveTo(checkpoint);
                    checkpointFile.writeCheckpoint(checkpoint.build());
                    return progress;
                })
                .thenAccept(saved -> savedProgress = saved)
                .exceptionally(failure -> {
                    LOGGER.warn("Cannot save the checkpoint of the reversals: {}", Futures.describeFailure(failure));
                    return null;
                });
    }

    private FinderCheckpoint captureProgress() {
        FinderCheckpoint.Builder progress = FinderCheckpoint.newBuilder().addAllCursors(cursorByStore.values());
        backlogByStore.forEach((store, backlog) -> progress.addBacklogsBuilder()
                .setStore(store)
                .setSearchedPosition(backlog.searchedPosition)
                .setPrunedPosition(backlog.prunedPosition)
                .addAllUnchecked(backlog.deferred)
                .addAllUnchecked(backlog.unchecked));
        return progress.build();
    }

    private CompletableFuture<Boolean> runRound() {
        return checkStores(false)
                .thenCompose(_ -> checkPrunedSales())
                .thenApply(_ -> false)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.warn("Cannot check the reversals: {}", Futures.describeFailure(failure));
                    }
                    if (index.isCorrupt() || excessReturns.hasCapacityForEvicted()) {
                        startIncarnation(FinderCheckpoint.getDefaultInstance());
                    }
                });
    }

    private CompletableFuture<?> checkPrunedSales() {
        boolean hasWork = backlogByStore.entrySet().stream()
                .anyMatch(entry -> !entry.getValue().deferred.isEmpty()
                        || storage.getPrunedPosition(entry.getKey()) > entry.getValue().prunedPosition);
        return hasWork
                ? historyBarrier.get().thenCompose(_ -> checkStores(true))
                : CompletableFuture.completedFuture(null);
    }

    /** Takes the stores one after another, so that the check uses one background thread at most. */
    private CompletableFuture<?> checkStores(boolean isArchiveCurrent) {
        TaskQueue checks = new TaskQueue(1);
        return Futures.awaitAll(backlogByStore.entrySet().stream()
                .map(entry -> checks.submit(() -> checkStore(entry.getKey(), entry.getValue(), isArchiveCurrent))));
    }

    private CompletableFuture<?> checkStore(int store, Backlog backlog, boolean isArchiveCurrent) {
        ArrayList<Reversal> queue = isArchiveCurrent ? backlog.deferred : backlog.unchecked;
        List<Reversal> reversals = List.copyOf(queue);
        long position = storage.getPosition(store);
        long prunedPosition = storage.getPrunedPosition(store);
        boolean isNewlyPruned = isArchiveCurrent && prunedPosition > backlog.prunedPosition;
        boolean needsHistory = isNewlyPruned || !reversals.isEmpty();
        if (!needsHistory && (position == backlog.searchedPosition || !excessReturns.hasOriginals(store))) {
            return CompletableFuture.completedFuture(null);
        }
        List<Extent> newExtents = storage.getExtents(store, backlog.searchedPosition, position);
        List<Extent> history = needsHistory ? storage.getExtents(store, 0, position) : List.of();
        ReversalChecker checker = new ReversalChecker(store, storage, index, excessReturns, isArchiveCurrent);
        return context.loop()
                .runInBackground(() -> {
                    checker.checkArrivals(newExtents);
                    List<Reversal> deferred = checker.checkReversals(reversals, history);
                    if (isNewlyPruned) {
                        checker.removePrunedSales(prunedPosition, history);
                    }
                    new OverflowReversals(index, excessReturns).writePendingReversals();
                    return deferred;
                })
                .thenAccept(deferred -> {
                    uncheckedSizeBytes +=
                            ExcessReturns.estimateSizeBytes(deferred) - ExcessReturns.estimateSizeBytes(reversals);
                    queue.subList(0, reversals.size()).clear();
                    queue.trimToSize();
                    backlog.deferred.addAll(deferred);
                    backlog.searchedPosition = position;
                    if (isNewlyPruned) {
                        backlog.prunedPosition = prunedPosition;
                    }
                });
    }
}
