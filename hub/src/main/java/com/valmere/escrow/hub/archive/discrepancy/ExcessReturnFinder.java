package com.valmere.escrow.hub.archive.discrepancy;

import com.valmere.escrow.hub.archive.TaskQueue;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ExcessReturnQuery;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.OverloadedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the reversals of this node's sales from all stores, and runs a {@link ReversalChecker} on them in the
 * background.
 *
 * <p>All of its state is derived from the archive. It is rebuilt in one way, after a restart as after a corruption: a
 * new incarnation makes every {@link ReversalScanner} send its reversals again. Confined to the event loop.
 */
public final class ExcessReturnFinder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExcessReturnFinder.class);

    /** About 250,000 reversals. The larger a batch, the more of its originals share the decoding of a block. */
    static final long MAX_UNCHECKED_SIZE_BYTES = 128 << 20;

    private static final long ROUND_INTERVAL_MS = 1_000;
    private static final int MAX_WAITING_READ_COUNT = 64;

    /** The work that is left on the sales of one store. */
    private static final class Backlog {
        final ArrayList<Reversal> unchecked = new ArrayList<>();
        /** Those whose original seems pruned, and may instead be in history that this node has yet to fetch. */
        final ArrayList<Reversal> deferred = new ArrayList<>();
        /** The originals that are listed as missing are not in the archive through this position. */
        long searchedPosition;

        long prunedPosition;
    }

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final Supplier<CompletableFuture<?>> historyBarrier;
    private final Disk indexDirectory;
    private final TaskQueue rounds = new TaskQueue(1);
    private final Map<Integer, Backlog> backlogByStore = new LinkedHashMap<>();
    private long uncheckedSizeBytes;
    private long incarnation;
    private ReversalIndex index;
    private ExcessReturns excessReturns;

    /** @param historyBarrier completes once {@code storage} has what the ledger had merged at the call, or fails */
    public ExcessReturnFinder(
            NodeContext context, ArchiveStorage storage, Supplier<CompletableFuture<?>> historyBarrier)
            throws IOException {
        this.context = context;
        this.storage = storage;
        this.historyBarrier = historyBarrier;
        this.indexDirectory = context.disk().openDirectory("archive").openDirectory("reversals");
        startIncarnation();
    }

    public void start() {
        Futures.repeatThrottled(context.loop(), ROUND_INTERVAL_MS, () -> rounds.submit(this::runRound));
    }

    /** Returns a value that changes whenever this finder discards the reversals that it has received. */
    public long getIncarnation() {
        return incarnation;
    }

    /** Returns the incarnation that has {@code batch}, or fails if too many reversals are unchecked. Idempotent. */
    public CompletableFuture<Long> addReversals(List<Reversal> batch) {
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
        return round.thenApply(_ -> excessReturns.listAfter(query.getAfterId(), query.getLimit()));
    }

    private void startIncarnation() {
        incarnation = context.random().nextLong();
        index = new ReversalIndex(indexDirectory);
        excessReturns = new ExcessReturns();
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
                        startIncarnation();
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
