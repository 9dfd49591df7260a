package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Appends the resolutions of pending delivery lines that no store will record: all those of a retired store, and those that a shard has merged in a gap. Confined to the event loop. */
record PendingLineBooker(
        NodeContext context,
        LedgerClient ledger,
        StoreSessions sessions,
        ArchiveStorage storage,
        PageSalvager salvager) {
    /** Must fit one block. */
    private static final int MAX_BATCH_SIZE = 2_000;

    /** Appends a delivery for each line whose item exists. The store's history must be closed by a merge. */
    CompletableFuture<Void> bookKnownLines(int store) {
        return readPendingLines(store)
                .thenCompose(lines -> Futures.awaitAll(lines.stream().map(this::resolveLine)))
                .thenApply(resolutions -> resolutions.stream()
                        .flatMap(Optional::stream)
                        .limit(MAX_BATCH_SIZE)
                        .toList())
                .thenCompose(batch -> batch.isEmpty()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : salvager.salvagePage(store, encodePage(store, batch))
                                .thenCompose(page -> page.salvagedCount() == 0
                                        ? CompletableFuture.<Void>completedFuture(null)
                                        : bookKnownLines(store)));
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
