package com.valmere.escrow.hub.audit;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.AuditCut;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sums the history of this node's stores up to an audit's cut. Started on the event loop; used once. */
final class ArchiveSummer {
    private static final int MAX_CONCURRENT_TASKS = 3;
    /** Keeps a task below a second, so that other users of the background threads are not starved. */
    private static final int MAX_EXTENTS_PER_TASK = 32;

    private static final long PROGRESS_TIMEOUT_MS = 4_000;
    private static final int MAX_NAMED_STORE_COUNT = 10;

    /** {@code pagesByShard} holds the result of {@link HistorySums#createPages} for each shard. */
    record Result(
            long operationCount,
            PositionsByStore archivedPositions,
            List<List<ByteString>> pagesByShard,
            ShardAudit compensationAudit) {}

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final AuditCut cut;
    private final CompensatedSales compensatedSales;
    private final int[] stores;
    /** Guarded by {@code this}, as is {@link #operationCount}. */
    private final List<HistorySums> sumsByShard;

    private long operationCount;
    private final long[] archivedPositions;

    ArchiveSummer(NodeContext context, ArchiveStorage storage, AuditCut cut, CompensatedSales compensatedSales) {
        this.compensatedSales = compensatedSales;
        this.context = context;
        this.storage = storage;
        this.cut = cut;
        this.stores = IntStream.range(1, Positions.getStoreLimit(cut.getEndsList()))
                .filter(store -> Keys.getHomeShard(store, context.shardCount())
                        == context.id().group())
                .toArray();
        this.archivedPositions = new long[Positions.getStoreLimit(cut.getEndsList())];
        this.sumsByShard =
                Stream.generate(HistorySums::new).limit(context.shardCount()).toList();
    }

    CompletableFuture<Result> sumHistory() {
        return Futures.createTimer(context.loop(), cut.getDelayMs())
                .thenCompose(_ -> awaitCut())
                .thenCompose(_ -> sumStores())
                .thenCompose(_ -> context.loop().runInBackground(this::createResult));
    }

    /** Waits for as long as the archive keeps getting closer to the cut. */
    private CompletableFuture<Void> awaitCut() {
        long missingCount = countMissingPositions();
        if (missingCount == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.awaitAll(Arrays.stream(stores)
                        .mapToObj(store -> storage.awaitPosition(store, getHighestCut(store), PROGRESS_TIMEOUT_MS)))
                .thenCompose(_ -> {
                    if (countMissingPositions() != missingCount) {
                        return awaitCut();
                    }
                    if (!cut.getAcceptsUnarchived()) {
                        throw new UnavailableException(describeLaggingStores());
                    }
                    return CompletableFuture.completedFuture(null);
                });
    }

    private long countMissingPositions() {
        return Arrays.stream(stores)
                .mapToLong(store -> Math.max(0, getHighestCut(store) - storage.getPosition(store)))
                .sum();
    }

    private String describeLaggingStores() {
        return "the ledger has merged history that has not reached the archive: "
                + Arrays.stream(stores)
                        .filter(store -> storage.getPosition(store) < getHighestCut(store))
                        .limit(MAX_NAMED_STORE_COUNT)
                        .mapToObj(store -> describeLag(store, storage.getPosition(store), getHighestCut(store)))
                        .collect(Collectors.joining(", "));
    }

    static String describeLag(int store, long archivedPosition, long mergedPosition) {
        return "store " + store + " is archived through position " + archivedPosition + " of " + mergedPosition;
    }

    private CompletableFuture<Void> sumStores() {
        TaskQueue tasks = new TaskQueue(MAX_CONCURRENT_TASKS);
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int store : stores) {
            archivedPositions[store] = storage.getPosition(store);
            storage.getExtents(store, Positions.getLowest(cut.getStartsList(), store), Long.MAX_VALUE).stream()
                    .gather(Gatherers.windowFixed(MAX_EXTENTS_PER_TASK))
                    .forEach(extents -> results.add(
                            tasks.submit(() -> context.loop().runInBackground(() -> sumExtents(store, extents)))));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    }

    /** Sums into a table of its own first, which stays in the CPU cache because a store sells few of the items. */
    private long sumExtents(int store, List<Extent> extents) throws IOException {
        long[] starts = Positions.getByShard(cut.getStartsList(), store);
        long[] ends = Positions.getByShard(cut.getEndsList(), store);
        long lowestStart = Positions.getLowest(cut.getStartsList(), store);
        long highestStart = Positions.getHighest(cut.getStartsList(), store);
        long lowestEnd = Positions.getLowest(cut.getEndsList(), store);
        LongPredicate allKeys = _ -> true;
        HistorySums sums = new HistorySums();
        long summedCount = 0;
        for (Extent extent : extents) {
            Block block = storage.readBlock(extent);
            if (block.getHeader().getIsPruned()) {
                throw new IOException(block + " was pruned during the audit");
            }
            BlockDecoder decoder =
                    new BlockDecoder(block, Math.max(lowestStart, extent.afterPosition()), extent.lastPosition());
            for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                long position = recorded.position();
                compensatedSales.addOperation(store, recorded);
                if (position > highestStart && position <= lowestEnd) {
                    sums.addOperation(recorded, allKeys);
                    summedCount++;
                } else {
                    sums.addOperation(recorded, key -> {
                        int shardIndex = Keys.getShard(key, ends.length) - 1;
                        return position > starts[shardIndex] && position <= ends[shardIndex];
                    });
                }
            }
        }
        synchronized (this) {
            sums.addToShards(sumsByShard);
            operationCount += summedCount;
        }
        return summedCount;
    }

    private synchronized Result createResult() {
        return new Result(
                operationCount,
                Positions.of(archivedPositions),
                sumsByShard.stream()
                        .map(sums -> sums.createPages().stream()
                                .map(SumPage::toByteString)
                                .toList())
                        .toList(),
                compensatedSales.compareCompensations());
    }

    private long getHighestCut(int store) {
        return Positions.getHighest(cut.getEndsList(), store);
    }
}
