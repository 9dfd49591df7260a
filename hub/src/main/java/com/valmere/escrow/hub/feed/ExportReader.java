package com.valmere.escrow.hub.feed;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.audit.CurrentViews;
import com.valmere.escrow.hub.audit.LedgerCapture;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.ExportPart;
import com.valmere.escrow.hub.wire.ExportQuery;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Keeps the frozen ledger of each open export, and renders its rows in the background. Confined to the event loop. */
public final class ExportReader {
    /** Each frozen ledger retains a copy of every page that has changed since. */
    static final int MAX_EXPORT_COUNT = 8;

    static final long IDLE_TIMEOUT_MS = 60_000;

    private record Snapshot(LedgerView view, ExportPart.Cut cut) {}

    private static final class Export {
        private final long id;
        private final CompletableFuture<Snapshot> snapshot;
        private long lastReadTimeMs;
        private int runningReadCount;
        private boolean isFinished;

        Export(long id, CompletableFuture<Snapshot> snapshot) {
            this.id = id;
            this.snapshot = snapshot;
        }
    }

    private final NodeContext context;
    private final LedgerClient ledger;
    private final LedgerCapture capture;
    private final SkuCache skus;
    private final PublicGiftCardKeys giftCardKeys;
    private final Map<Long, Export> exportById = new LinkedHashMap<>();

    public ExportReader(
            NodeContext context,
            LedgerClient ledger,
            LedgerCapture capture,
            SkuCache skus,
            PublicGiftCardKeys giftCardKeys) {
        this.context = context;
        this.ledger = ledger;
        this.capture = capture;
        this.skus = skus;
        this.giftCardKeys = giftCardKeys;
        context.loop().scheduleRepeatedly(IDLE_TIMEOUT_MS / 10, this::closeIdleExports);
    }

    public CompletableFuture<ExportPart> readPart(ExportQuery query) {
        if (query.getIsFirst() && query.getIsLast()) {
            return captureSnapshot().thenApply(snapshot -> {
                capture.closeView(snapshot.view());
                return ExportPart.newBuilder().setCut(snapshot.cut()).build();
            });
        }
        if (query.getIsFirst()) {
            openExport(query.getId());
        }
        Export export = exportById.get(query.getId());
        if (export == null) {
            return CompletableFuture.completedFuture(ExportPart.newBuilder()
                    .setStatus(
                            query.getIsFirst()
                                    ? ExportPart.Status.STATUS_TOO_MANY_EXPORTS
                                    : ExportPart.Status.STATUS_UNKNOWN_EXPORT)
                    .build());
        }
        export.runningReadCount++;
        return export.snapshot
                .thenCompose(snapshot -> renderPart(snapshot, query))
                .whenComplete((_, _) -> {
                    export.runningReadCount--;
                    export.lastReadTimeMs = context.loop().getMonotonicTimeMs();
                    export.isFinished |= query.getIsLast() || export.snapshot.isCompletedExceptionally();
                });
    }

    /** A finished export stays until its slot is needed, because the client may repeat the request for its last page. */
    private void openExport(long id) {
        if (exportById.size() == MAX_EXPORT_COUNT) {
            exportById.values().stream()
                    .filter(export -> export.isFinished && export.runningReadCount == 0)
                    .min(Comparator.comparingLong(export -> export.lastReadTimeMs))
                    .ifPresent(this::closeExport);
        }
        if (exportById.size() < MAX_EXPORT_COUNT) {
            exportById.computeIfAbsent(id, _ -> new Export(id, captureSnapshot()));
        }
    }

    private void closeIdleExports() {
        long nowMs = context.loop().getMonotonicTimeMs();
        for (Export export : List.copyOf(exportById.values())) {
            if (export.runningReadCount == 0 && nowMs - export.lastReadTimeMs >= IDLE_TIMEOUT_MS) {
                closeExport(export);
            }
        }
    }

    private void closeExport(Export export) {
        exportById.remove(export.id);
        export.snapshot.thenAccept(snapshot -> capture.closeView(snapshot.view()));
    }

    private CompletableFuture<Snapshot> captureSnapshot() {
        return new CurrentViews(context, ledger, capture)
                .captureView()
                .thenCompose(view -> readLastEntryTimeMs(view)
                        .thenApply(entryTimeMs -> new Snapshot(view, createCut(view, entryTimeMs)))
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                capture.closeView(view);
                            }
                        }));
    }

    private CompletableFuture<Long> readLastEntryTimeMs(LedgerView view) {
        if (view.getLastFeedEntryId() == 0) {
            return CompletableFuture.completedFuture(0L);
        }
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListFeed(Page.newBuilder()
                        .setAfter(view.getLastFeedEntryId() - 1)
                        .setLimit(1))
                .build();
        return ledger.query(context.id().group(), query, false)
                .thenApply(result -> result.getFeedEntries(0).getRecordedAtMs());
    }

    private static ExportPart.Cut createCut(LedgerView view, long entryTimeMs) {
        ExportPart.Cut.Builder cut = ExportPart.Cut.newBuilder()
                .setEntryId(view.getLastFeedEntryId())
                .setEntryTimeMs(entryTimeMs)
                .setLossyRestoreTimeMs(view.getLossyRestoreTimeMs());
        Arrays.stream(view.getMergedPositions()).forEach(cut.getPositionsBuilder()::addPositions);
        return cut.build();
    }

    private CompletableFuture<ExportPart> renderPart(Snapshot snapshot, ExportQuery query) {
        LedgerView view = snapshot.view();
        ExportPart.Builder part = ExportPart.newBuilder().setTotalRowCount(view.getRowCount());
        if (query.getIsLast()) {
            part.setCut(snapshot.cut());
        }
        IntStream indexes = IntStream.range(
                Math.clamp(query.getFirstIndex(), 0, view.getRowCount()),
                Math.clamp(query.getEndIndex(), 0, view.getRowCount()));
        return context.loop()
                .runInBackground(() -> indexes.mapToObj(view::getRow).toList())
                .thenCompose(this::renderRows)
                .thenApply(array -> part.setRowsJson(UnsafeByteOperations.unsafeWrap(array, 1, array.length - 2))
                        .build());
    }

    private CompletableFuture<byte[]> renderRows(List<LedgerView.Row> rows) {
        return skus.loadSkus(LongArrayList.toList(
                        rows.stream().mapToLong(LedgerView.Row::key).filter(Keys::isItem)))
                .thenCompose(skuOfKey -> context.loop()
                        .runInBackground(() -> OperationWriter.encodeValue(json -> {
                            BalanceWriter writer = new BalanceWriter(skuOfKey, giftCardKeys);
                            json.writeStartArray();
                            rows.forEach(row -> writer.writeRow(json, row));
                            json.writeEndArray();
                        })));
    }
}
