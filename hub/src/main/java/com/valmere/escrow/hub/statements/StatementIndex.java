package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.archive.query.RenderedResponses;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.statements.IndexWriter.Backlog;
import com.valmere.escrow.hub.statements.KeyValueStore.EngineException;
import com.valmere.escrow.hub.wire.IndexProgress;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.hub.wire.StatementPart;
import com.valmere.escrow.hub.wire.StatementQuery;
import com.valmere.escrow.hub.wire.TotalsQuery;
import com.valmere.escrow.hub.wire.TransferPart;
import com.valmere.escrow.hub.wire.TransferQuery;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.protocol.totals.DayTotals;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the index equal to this node's archive, and reads it. The archive only grows or is pruned while the node runs. Any other
 * change is found at the start, and clears the index, as does a failure of its engine. Confined to the archive's event loop.
 */
public final class StatementIndex {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementIndex.class);
    private static final long POLL_INTERVAL_MS = 250;
    private static final long RETRY_DELAY_MS = 5_000;
    private static final long CATCH_UP_TIMEOUT_MS = 2_000;
    private static final long CATCH_UP_POLL_INTERVAL_MS = 50;
    private static final int MAX_CONCURRENT_READS = 4;
    private static final int MAX_WAITING_READ_COUNT = 2_048;

    private enum State {
        /** Not yet compared with the archive. */
        UNVERIFIED,
        /** Must be cleared. */
        INVALID,
        /** Right as far as it goes, but has not reached the end of the archive yet. */
        FILLING,
        CURRENT
    }

    private final NodeContext context;
    private final EventLoop loop;
    private final ArchiveStorage storage;
    private final IndexTables tables;
    private final IndexWriter writer;
    private final BooleanSupplier isLedgerBusy;
    private final BooleanSupplier isArchiveRefilling;
    private final TaskQueue entryReads = new TaskQueue(MAX_CONCURRENT_READS);

    /** Also runs the reads of totals, whose {@code complete_through} must be exactly that of their rows. */
    private final TaskQueue writes = new TaskQueue(1);

    private final Map<Integer, Long> retryTimeMsByStore = new HashMap<>();

    /** Replaced after each write, and never modified, so that a background task may read it. */
    private Map<Integer, IndexProgress> progressByStore = Map.of();

    private State state = State.UNVERIFIED;
    private int clearCount;
    private int nextStore;
    private boolean needsSweep = true;

    /** @param isLedgerBusy whether indexing must yield to the merges of a storm */
    public StatementIndex(
            NodeContext context,
            ArchiveStorage storage,
            KeyValueStore engine,
            BooleanSupplier isLedgerBusy,
            BooleanSupplier isArchiveRefilling) {
        this.context = context;
        this.loop = context.loop();
        this.storage = storage;
        this.tables = new IndexTables(engine);
        this.writer = new IndexWriter(storage, tables);
        this.isLedgerBusy = isLedgerBusy;
        this.isArchiveRefilling = isArchiveRefilling;
    }

    public void start() {
        loop.schedule(POLL_INTERVAL_MS, this::runRound);
    }

    public CompletableFuture<StatementPart> readStatement(StatementQuery query) {
        return entryReads.submitUnlessFull(MAX_WAITING_READ_COUNT, () -> {
            Map<Integer, IndexProgress> progress = progressByStore;
            return runRead(query.getAllowsStale(), () -> {
                StatementPart.Builder part =
                        StatementPart.newBuilder().addAllEntries(tables.readEntries(query, progress));
                progress.forEach((store, indexed) ->
                        part.getIndexedPositionsBuilder().addStores(store).addPositions(indexed.getPosition()));
                progress.values().stream()
                        .filter(indexed -> indexed.getPrunedPosition() > 0)
                        .mapToLong(IndexProgress::getPrunedTimeMs)
                        .max()
                        .ifPresent(part::setRetainedSinceMs);
                return part.build();
            });
        });
    }

    /** Returns the JSON of a store's totals. Unless it is stale, the read first waits briefly for the merged position. */
    public CompletableFuture<RenderedResponse> renderTotals(TotalsQuery query) {
        long deadlineMs = loop.getMonotonicTimeMs() + (query.getAllowsStale() ? 0 : CATCH_UP_TIMEOUT_MS);
        DayTotals.Query dayQuery = new DayTotals.Query(query.getBusinessDate(), query.getAfterTill(), query.getLimit());
        return awaitPosition(query.getStore(), query.getMergedPosition(), deadlineMs)
                .thenCompose(_ -> writes.submitUnlessFull(MAX_WAITING_READ_COUNT, () -> {
                    IndexProgress progress = getProgress(query.getStore());
                    OptionalLong retainedSinceMs = progress.getPrunedPosition() > 0
                            ? OptionalLong.of(progress.getPrunedTimeMs())
                            : OptionalLong.empty();
                    return runRead(query.getAllowsStale(), () -> {
                        DayTotals totals = tables.readTotals(query.getStore(), dayQuery, progress.getPrunedPosition());
                        byte[] body = OperationWriter.encodeObject(json -> {
                            totals.writeFields(json, query.getStore(), progress.getPosition(), retainedSinceMs);
                            json.writeBooleanProperty("is_lagging", progress.getPosition() < query.getMergedPosition());
                        });
                        return RenderedResponses.fromHttp(new HttpResponse(200, HttpResponse.JSON, body, Map.of()));
                    });
                }));
    }

    /** Unless it is stale, the read fails if the index does not soon reach the archive's current positions. */
    public CompletableFuture<TransferPart> readTransfers(TransferQuery query) {
        long deadlineMs = loop.getMonotonicTimeMs() + CATCH_UP_TIMEOUT_MS;
        Map<Integer, Long> positionByStore = new TreeMap<>();
        if (!query.getAllowsStale()) {
            for (int store : storage.getStores()) {
                positionByStore.put(store, storage.getPosition(store));
            }
        }
        return Futures.awaitAll(positionByStore.entrySet().stream()
                        .map(entry -> awaitPosition(entry.getKey(), entry.getValue(), deadlineMs)))
                .thenCompose(_ -> entryReads.submitUnlessFull(MAX_WAITING_READ_COUNT, () -> {
                    positionByStore.forEach((store, position) -> {
                        if (getProgress(store).getPosition() < position) {
                            throw new UnavailableException(
                                    context.id() + " is still indexing the history of store " + store);
                        }
                    });
                    Map<Integer, IndexProgress> progress = progressByStore;
                    return runRead(query.getAllowsStale(), () -> {
                        TransferPart.Builder part = tables.readTransfers(query.getAfterHash(), progress);
                        progress.forEach((store, indexed) -> {
                            if (indexed.getPrunedPosition() > 0) {
                                part.putPrunedTimesMs(store, indexed.getPrunedTimeMs());
                            }
                            if (indexed.getLostTransfersTimeMs() != 0) {
                                part.putLostTransfersTimesMs(store, indexed.getLostTransfersTimeMs());
                            }
                        });
                        return part.build();
                    });
                }));
    }

    private CompletableFuture<Void> awaitPosition(int store, long position, long deadlineMs) {
        return getProgress(store).getPosition() >= position || loop.getMonotonicTimeMs() >= deadlineMs
                ? CompletableFuture.completedFuture(null)
                : Futures.createTimer(loop, CATCH_UP_POLL_INTERVAL_MS)
                        .thenCompose(_ -> awaitPosition(store, position, deadlineMs));
    }

    private <T> CompletableFuture<T> runRead(boolean allowsStale, Callable<T> read) {
        boolean isReadable = allowsStale ? isVerified() : state == State.CURRENT && !isArchiveRefilling.getAsBoolean();
        if (!isReadable) {
            return CompletableFuture.failedFuture(
                    new UnavailableException(context.id() + " is building its statement index"));
        }
        int initialClearCount = clearCount;
        return loop.runInBackground(read).handle((result, failure) -> {
            if (failure == null && clearCount == initialClearCount) {
                return result;
            }
            if (failure != null && clearCount == initialClearCount) {
                handleFailure(failure);
            }
            throw new UnavailableException(context.id() + " cannot read its statement index");
        });
    }

    private boolean isVerified() {
        return state == State.FILLING || state == State.CURRENT;
    }

    /** Pauses for as long as each round took, so the index takes at most half a core. */
    private void runRound() {
        long startTimeMs = loop.getMonotonicTimeMs();
        writes.submit(this::runStep).whenComplete((hasMore, failure) -> {
            if (failure != null) {
                handleFailure(failure);
            }
            long minPauseMs = failure != null ? RETRY_DELAY_MS : hasMore ? 0 : POLL_INTERVAL_MS;
            loop.schedule(
                    Math.clamp(loop.getMonotonicTimeMs() - startTimeMs, minPauseMs, RETRY_DELAY_MS), this::runRound);
        });
    }

    /** Completes with whether work is left. */
    private CompletableFuture<Boolean> runStep() {
        return switch (state) {
            case UNVERIFIED -> loop.runInBackground(tables::readProgress).thenCompose(this::verifyProgress);
            case INVALID -> clearIndex();
            case FILLING, CURRENT ->
                isLedgerBusy.getAsBoolean() ? CompletableFuture.completedFuture(false) : indexBacklogs();
        };
    }

    private void handleFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof EngineException) {
            state = State.INVALID;
        }
        LOGGER.warn("The statement index failed in state {}: {}", state, cause.toString());
    }

    private CompletableFuture<Boolean> verifyProgress(Map<Integer, IndexProgress> storedByStore) {
        List<Callable<Boolean>> checks = new ArrayList<>();
        storedByStore.forEach((store, progress) -> {
            boolean isCovered =
                    storage.getPosition(store) >= Math.max(progress.getPosition(), progress.getPrunedPosition());
            List<Extent> lastExtents = storage.getExtents(
                    store, Math.max(0, progress.getLastOperationPosition() - 1), progress.getPosition());
            List<Extent> prunedExtents = getExtentsAt(store, progress.getPrunedPosition());
            checks.add(() -> isCovered && writer.matchesArchive(progress, lastExtents, prunedExtents));
        });
        return loop.runInBackground(() -> {
                    for (Callable<Boolean> check : checks) {
                        if (!check.call()) {
                            return false;
                        }
                    }
                    return true;
                })
                .thenApply(isMatching -> {
                    if (isMatching) {
                        progressByStore = storedByStore;
                    } else {
                        LOGGER.info("The archive differs from the statement index, which will be rebuilt");
                    }
                    state = isMatching ? State.FILLING : State.INVALID;
                    return true;
                });
    }

    private CompletableFuture<Boolean> clearIndex() {
        clearCount++;
        progressByStore = Map.of();
        return loop.runInBackground(() -> {
                    tables.clearTables();
                    return true;
                })
                .thenApply(hasMore -> {
                    state = State.FILLING;
                    return hasMore;
                });
    }

    private CompletableFuture<Boolean> indexBacklogs() {
        List<Backlog> backlogs = listBacklogs();
        CompletableFuture<Boolean> step = backlogs.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : loop.runInBackground(() -> writer.writeStep(backlogs)).thenApply(this::recordStep);
        return step.thenCompose(hasMore -> {
            if (!hasMore && state == State.FILLING) {
                state = State.CURRENT;
            }
            return hasMore || !needsSweep ? CompletableFuture.completedFuture(hasMore) : deletePrunedRows();
        });
    }

    /** Lists the stores round-robin, so that a long backlog starves no other store. */
    private List<Backlog> listBacklogs() {
        retryTimeMsByStore.values().removeIf(timeMs -> timeMs <= loop.getMonotonicTimeMs());
        List<Backlog> backlogs = new ArrayList<>();
        for (int store : storage.getStores()) {
            IndexProgress progress = getProgress(store);
            List<Extent> extents = storage.getExtents(store, progress.getPosition(), storage.getPosition(store));
            long prunedPosition = storage.getPrunedPosition(store);
            List<Extent> prunedExtents = prunedPosition > progress.getPrunedPosition()
                    ? storage.getExtents(store, progress.getPrunedPosition(), prunedPosition)
                    : List.of();
            if (!(prunedExtents.isEmpty() && extents.isEmpty()) && !retryTimeMsByStore.containsKey(store)) {
                backlogs.add(new Backlog(store, progress, extents, prunedExtents));
            }
        }
        backlogs.sort(Comparator.comparing(backlog -> backlog.store() < nextStore));
        return backlogs;
    }

    private boolean recordStep(IndexWriter.Step step) {
        Map<Integer, IndexProgress> newProgressByStore = new HashMap<>(progressByStore);
        newProgressByStore.putAll(step.progressByStore());
        progressByStore = newProgressByStore;
        step.failureByStore().forEach((store, failure) -> {
            LOGGER.warn("Cannot index the history of store {}: {}", store, failure.toString());
            retryTimeMsByStore.put(store, loop.getMonotonicTimeMs() + RETRY_DELAY_MS);
        });
        needsSweep |= step.startsSweep();
        nextStore = step.nextStore();
        return nextStore != 0;
    }

    /** Runs one step of the sweep in each poll interval, because no answer waits for it. */
    private CompletableFuture<Boolean> deletePrunedRows() {
        Map<Integer, IndexProgress> progress = progressByStore;
        return loop.runInBackground(() -> tables.deletePrunedRows(progress)).thenApply(hasMore -> {
            needsSweep = hasMore;
            return false;
        });
    }

    /** Returns the extent that has {@code position}, or none if that is 0 or not archived. */
    private List<Extent> getExtentsAt(int store, long position) {
        return storage.getExtents(store, position - 1, position);
    }

    private IndexProgress getProgress(int store) {
        return progressByStore.getOrDefault(store, IndexProgress.getDefaultInstance());
    }
}
