package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.ArchivedOrders;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.OpenOrder;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Appends the operations that no store will record: the resolutions of all pending delivery lines and the voids of all open orders of a retired store, and the resolutions, the voids of orders and the transfers that a shard has merged in a gap. Confined to the event loop. */
record GapBooker(
        NodeContext context,
        LedgerClient ledger,
        StoreSessions sessions,
        ArchiveStorage storage,
        PageSalvager salvager) {
    /** Must fit one block. */
    private static final int MAX_BATCH_SIZE = 2_000;

    /** The store's history must be closed by a merge. */
    CompletableFuture<Void> bookOperations(int store) {
        return appendBatches(store, () -> listResolutions(store))
                .thenCompose(_ -> appendBatches(store, () -> listOrderVoids(store)))
                .thenCompose(_ -> appendTransfers(store));
    }

    /** A shard that lacks its half of one of these then merges it from the history. */
    private CompletableFuture<Void> appendTransfers(int store) {
        return sessions.readBranches(store)
                .thenCompose(shards -> context.loop().runInBackground(() -> MergedRanges.listGapTransfers(shards)))
                .thenCompose(transfers -> {
                    CompletableFuture<?> result = CompletableFuture.completedFuture(null);
                    for (List<RecordedOperation> batch : transfers.stream()
                            .gather(Gatherers.windowFixed(MAX_BATCH_SIZE))
                            .toList()) {
                        result = result.thenCompose(_ -> salvager.salvagePage(store, encodePage(store, batch)));
                    }
                    return result.thenAccept(_ -> {});
                });
    }

    /** Returns a delivery for each line whose item exists. */
    private CompletableFuture<List<RecordedOperation>> listResolutions(int store) {
        return readPendingLines(store)
                .thenCompose(lines -> Futures.awaitAll(lines.stream().map(this::resolveLine)))
                .thenApply(resolutions ->
                        resolutions.stream().flatMap(Optional::stream).toList());
    }

    /**
     * Returns the voids that the balances include, so that the restarted store does not take their orders for open, and those of a retired
     * store's other orders. A sealed gap may already have the void of an order that precedes its end.
     */
    private CompletableFuture<List<RecordedOperation>> listOrderVoids(int store) {
        return sessions.readBranches(store).thenCompose(shards -> {
            Set<Integer> gapHashes = MergedRanges.listGapHashes(shards);
            boolean isRetired = shards.getFirst().getSession().getIsRetired();
            long sealedPosition = MergedRanges.getSealedPosition(shards);
            List<Extent> extents =
                    gapHashes.isEmpty() && !isRetired ? List.of() : storage.getExtents(store, 0, Long.MAX_VALUE);
            long nowMs = context.loop().getWallTimeMs();
            return context.loop()
                    .runInBackground(() -> ArchivedOrders.listOpenOrders(storage, extents).stream()
                            .filter(order -> (isRetired && order.getPosition() > sealedPosition)
                                    || gapHashes.contains(ReportHashes.computeHash(createVoid(order, nowMs))))
                            .map(order -> createVoid(order, nowMs))
                            .toList());
        });
    }

    private static RecordedOperation createVoid(OpenOrder order, long nowMs) {
        Identity identity = OpenOrders.getIdentity(order);
        TillRequest request =
                new TillRequest(VoidMatcher.deriveVoidIdentity(identity), new Operation.VoidSale(identity), null, null);
        return new RecordedOperation(0, nowMs, Mode.RECOVERY, request, OpenOrders.decodeSale(order));
    }

    /** Repeats until {@code missingOperations} supplies nothing new. */
    private CompletableFuture<Void> appendBatches(
            int store, Supplier<CompletableFuture<List<RecordedOperation>>> missingOperations) {
        return missingOperations
                .get()
                .thenApply(operations -> operations.subList(0, Math.min(operations.size(), MAX_BATCH_SIZE)))
                .thenCompose(batch -> batch.isEmpty()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : salvager.salvagePage(store, encodePage(store, batch))
                                .thenCompose(page -> page.salvagedCount() == 0
                                        ? CompletableFuture.<Void>completedFuture(null)
                                        : appendBatches(store, missingOperations)));
    }

    /** The operations follow the whole history, and are in no gap of it. */
    private LogPage encodePage(int store, List<RecordedOperation> operations) {
        long position = OperationOrder.getGenerationEnd(storage.getPosition(store));
        BlockEncoder encoder = new BlockEncoder(store, position);
        for (RecordedOperation recorded : operations) {
            encoder.add(recorded.withPosition(++position));
        }
        return LogPage.newBuilder()
                .setBlock(encoder.finish(position).getBytes())
                .setPredecessorPosition(storage.getPosition(store))
                .setIsLatestBranch(true)
                .build();
    }

    private CompletableFuture<List<PendingDeliveryLine>> readPendingLines(int store) {
        return sessions.readBranches(store).thenCompose(shards -> {
            ArchivedHistory history = new ArchivedHistory(storage, storage.getExtents(store, 0, Long.MAX_VALUE));
            return context.loop()
                    .runInBackground(() -> new PendingLineScanner()
                            .findUnresolvedLines(shards, history).stream()
                                    .filter(PendingLineScanner.createGapFilter(shards)
                                            .or(_ -> shards.getFirst()
                                                    .getSession()
                                                    .getIsRetired()))
                                    .toList());
        });
    }

    private CompletableFuture<Optional<RecordedOperation>> resolveLine(PendingDeliveryLine pending) {
        LedgerQuery query =
                LedgerQuery.newBuilder().setGetItem(pending.getSku()).build();
        return ledger.query(Skus.getShard(pending.getSku(), context.shardCount()), query, false)
                .thenApply(result -> result.getItemsList().stream()
                        .findAny()
                        .map(item -> PendingLines.createResolution(
                                pending,
                                List.of(new Line(item.getKey(), pending.getQuantity(), pending.getUnitPrice()))))
                        .map(request -> new RecordedOperation(
                                0, context.loop().getWallTimeMs(), Mode.RECOVERY, request, null)));
    }
}
