package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.archive.query.OperationScanner.OperationPage;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.transfer.SourcePositions;
import com.valmere.escrow.hub.archive.transfer.SourcePositions.Source;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.OperationQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/**
 * Answers reads of the history that this node holds. Confined to the event loop; it decodes and renders in the
 * background.
 *
 * <p>History is immutable, so a full page or a found operation is current without a query to the ledger. Before it
 * answers "not found" or "last page", a read asks the ledger how far the store is merged, and gives the archive a short
 * time to get there. {@code complete_through} tells the client how far it got.
 */
public final class HistoryReader {
    private static final long CATCH_UP_TIMEOUT_MS = 2_000;
    private static final int MAX_CONCURRENT_TASKS = 4;
    private static final int MAX_OPEN_READ_COUNT = 512;

    private record Result(OperationPage page, long completeThrough, long prunedThrough) {}

    private final NodeContext context;
    private final LedgerClient ledger;
    private final ArchiveStorage storage;
    private final SourcePositions sources;
    private final HistoryClient client;
    private final SkuCache skus;
    private final PublicGiftCardKeys giftCardKeys;
    private final OperationScanner scanner;
    private final TaskQueue tasks = new TaskQueue(MAX_CONCURRENT_TASKS);
    private int openReadCount;

    public HistoryReader(
            NodeContext context,
            LedgerClient ledger,
            ArchiveStorage storage,
            SourcePositions sources,
            HistoryClient client,
            SkuCache skus,
            PublicGiftCardKeys giftCardKeys) {
        this.giftCardKeys = giftCardKeys;
        this.context = context;
        this.ledger = ledger;
        this.storage = storage;
        this.sources = sources;
        this.client = client;
        this.skus = skus;
        this.scanner = new OperationScanner(storage);
    }

    public CompletableFuture<RenderedResponse> readOperations(OperationQuery query) {
        if (openReadCount == MAX_OPEN_READ_COUNT) {
            return renderProblem(Problem.ofOverload("too many history reads are open"));
        }
        openReadCount++;
        return scanArchive(query)
                .thenCompose(result -> query.getAllowsStale() || isFinal(query, result.page())
                        ? renderResult(query, result)
                        : confirmResult(query, result))
                .whenComplete((_, _) -> openReadCount--);
    }

    private static boolean isFinal(OperationQuery query, OperationPage page) {
        return query.hasTill() ? !page.operations().isEmpty() : page.hasMore();
    }

    private CompletableFuture<RenderedResponse> confirmResult(OperationQuery query, Result result) {
        int store = query.getStore();
        LedgerQuery sessionQuery = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setAfter(store - 1).setLimit(1))
                .build();
        return ledger.query(context.id().group(), sessionQuery, false)
                .handle((sessions, failure) -> {
                    if (failure != null) {
                        String detail = "this hub cannot confirm that it is current; add consistency=stale to read it";
                        return renderProblem(new Problem(503, "no_quorum", detail), result);
                    }
                    if (sessions.getSessionsCount() == 0
                            || sessions.getSessions(0).getStore() != store) {
                        return renderProblem(new Problem(404, "unknown_store", "there is no store " + store), result);
                    }
                    long mergedPosition = sessions.getSessions(0).getMergedPosition();
                    return mergedPosition <= result.completeThrough()
                            ? renderResult(query, result)
                            : readThrough(query, mergedPosition);
                })
                .thenCompose(response -> response);
    }

    private CompletableFuture<RenderedResponse> readThrough(OperationQuery query, long mergedPosition) {
        int store = query.getStore();
        return storage.awaitPosition(store, mergedPosition, CATCH_UP_TIMEOUT_MS).thenCompose(position -> {
            OperationQuery staleQuery = query.toBuilder().setAllowsStale(true).build();
            Source peer = position < mergedPosition ? sources.findLeadingPeer(store, position) : null;
            return peer == null ? readOperations(staleQuery) : client.readOperationsAt(peer.node(), staleQuery);
        });
    }

    private CompletableFuture<Result> scanArchive(OperationQuery query) {
        long position = storage.getPosition(query.getStore());
        List<Extent> extents = storage.getExtents(query.getStore(), query.getAfterPosition(), position);
        long checkpointPosition = storage.getCheckpointPosition(query.getStore());
        return runTask(() -> {
            OperationPage page = scanExtents(query, extents);
            // A node can receive a pruned block before it learns the checkpoint.
            long lastPosition =
                    isFinal(query, page) ? page.operations().getLast().position() : position;
            long prunedPosition = scanner.findPrunedPosition(extents, lastPosition);
            return new Result(page, position, Math.max(checkpointPosition, prunedPosition));
        });
    }

    private OperationPage scanExtents(OperationQuery query, List<Extent> extents) throws IOException {
        if (!query.hasTill()) {
            return scanner.readPage(
                    extents, query.getAfterPosition(), query.getLimit(), OperationScanner.MAX_PAGE_SIZE_BYTES);
        }
        Identity identity = new Identity(query.getTill(), query.getSequence());
        List<RecordedOperation> found = scanner.findOperations(extents, Set.of(identity));
        return new OperationPage(
                query.getSelectsVoid() && !found.isEmpty() ? scanner.findVoid(extents, found.getFirst()) : found,
                false);
    }

    private CompletableFuture<RenderedResponse> renderResult(OperationQuery query, Result result) {
        List<RecordedOperation> operations = result.page().operations();
        if (query.hasTill() && operations.isEmpty()) {
            String detail = "store " + query.getStore()
                    + (query.getSelectsVoid() ? " has no void of a sale" : " has no accepted operation")
                    + " with this till and sequence through position "
                    + result.completeThrough() + "; a partitioned store's later operations arrive when it reconnects";
            if (result.prunedThrough() > 0) {
                detail = "the operation may be in the history that is pruned through position " + result.prunedThrough()
                        + "; in the rest, " + detail;
            }
            return renderProblem(new Problem(404, "not_found", detail), result);
        }
        LongArrayList itemKeys = new LongArrayList();
        operations.forEach(recorded -> recorded.getLines().forEach(line -> itemKeys.add(line.itemKey())));
        return skus.loadSkus(itemKeys)
                .thenCompose(skuOfKey -> runTask(() -> OperationWriter.encodeObject(json -> writeResult(
                        json, OperationWriter.ofHubHistory(skuOfKey, giftCardKeys::formatKey), query, result))))
                .thenApply(
                        body -> RenderedResponses.fromHttp(new HttpResponse(200, HttpResponse.JSON, body, Map.of())));
    }

    private static void writeResult(JsonGenerator json, OperationWriter writer, OperationQuery query, Result result) {
        List<RecordedOperation> operations = result.page().operations();
        if (query.hasTill()) {
            writer.writeRecordedFields(json, query.getStore(), operations.getFirst());
        } else {
            json.writeArrayPropertyStart("operations");
            for (RecordedOperation recorded : operations) {
                json.writeStartObject();
                writer.writeRecordedFields(json, query.getStore(), recorded);
                json.writeEndObject();
            }
            json.writeEndArray();
            if (result.page().hasMore()) {
                json.writeNumberProperty("next", operations.getLast().position());
            } else {
                json.writeNullProperty("next");
            }
        }
        json.writeNumberProperty("complete_through", result.completeThrough());
        json.writeNumberProperty("pruned_through", result.prunedThrough());
    }

    private static CompletableFuture<RenderedResponse> renderProblem(Problem problem, Result result) {
        return renderProblem(problem.addMember("complete_through", result.completeThrough())
                .addMember("pruned_through", result.prunedThrough()));
    }

    private static CompletableFuture<RenderedResponse> renderProblem(Problem problem) {
        return CompletableFuture.completedFuture(RenderedResponses.fromHttp(problem.toResponse()));
    }

    private <T> CompletableFuture<T> runTask(Callable<T> task) {
        return tasks.submit(() -> context.loop().runInBackground(task));
    }
}
