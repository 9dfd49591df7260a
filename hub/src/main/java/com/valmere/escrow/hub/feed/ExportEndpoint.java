package com.valmere.escrow.hub.feed;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.ExportPart;
import com.valmere.escrow.hub.wire.ExportQuery;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the export: every balance of one hub's frozen shards, and the feed's cursor that follows them. The shards' rows are
 * interleaved, so each page renews the export at all of them. Confined to the event loop.
 */
final class ExportEndpoint {
    private record Progress(@Nullable String next, @Nullable String cursor) {}

    /** Offset {@code n} is row {@code n / shardCount} of shard {@code n % shardCount + 1}, which may have no such row. */
    private record PageToken(int hub, long id, long offset, long endOffset) {
        static PageToken parseToken(String text) {
            String[] fields = text.split("-", -1);
            try {
                if (fields.length == 5) {
                    PageToken token = new PageToken(
                            Integer.parseInt(fields[0]),
                            Long.parseUnsignedLong(fields[1], 16),
                            Long.parseLong(fields[2]),
                            Long.parseLong(fields[3]));
                    if (token.formatToken().equals(text)
                            && token.hub >= 1
                            && token.hub <= NodeId.REPLICA_COUNT
                            && token.offset < token.endOffset) {
                        return token;
                    }
                }
            } catch (NumberFormatException _) {
                // Reported below, like a wrong checksum.
            }
            throw Problem.ofInvalidField("after", "must be the whole next of an earlier page of the export");
        }

        String formatToken() {
            String fields = hub + "-" + Long.toHexString(id) + "-" + offset + "-" + endOffset;
            return fields + "-" + Integer.toHexString(Checksums.computeChecksum(ByteString.copyFromUtf8(fields)));
        }
    }

    private final NodeContext context;
    private final LedgerClient ledger;
    private final HistoryClient history;
    private final LongSupplier chainFingerprint;

    ExportEndpoint(NodeContext context, LedgerClient ledger, HistoryClient history, LongSupplier chainFingerprint) {
        this.chainFingerprint = chainFingerprint;
        this.context = context;
        this.ledger = ledger;
        this.history = history;
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/export", Routes.Access.READ, List.of("after", "limit"), this::readPage);
    }

    /** Returns a cursor that follows everything that any shard has merged. */
    CompletableFuture<String> readLatestCursor() {
        ExportQuery query =
                ExportQuery.newBuilder().setIsFirst(true).setIsLast(true).build();
        return history.tryWholeHubs(hub -> readParts(hub, _ -> query))
                .thenCompose(parts -> awaitBackup().thenApply(_ -> formatCursor(parts, false)));
    }

    private CompletableFuture<HttpResponse> readPage(HttpRequest request) {
        int limit = QueryParameters.getLimit(request);
        String after = request.getQueryParameter("after");
        return after == null || after.equals("0")
                ? history.tryWholeHubs(this::openExport)
                        .thenCompose(token -> finishOnFailure(
                                token.hub(), token.id(), awaitBackup().thenCompose(_ -> readRows(token, limit))))
                : readRows(PageToken.parseToken(after), limit);
    }

    private CompletableFuture<PageToken> openExport(int hub) {
        long id = context.random().nextLong();
        ExportQuery query = ExportQuery.newBuilder().setId(id).setIsFirst(true).build();
        return finishOnFailure(hub, id, readParts(hub, _ -> query)).thenApply(parts -> {
            long maxRowCount =
                    parts.stream().mapToLong(ExportPart::getTotalRowCount).max().orElseThrow();
            return new PageToken(hub, id, 0, maxRowCount * context.shardCount());
        });
    }

    /** Call it once the shards are frozen, so that their cursor survives a restore like any other. */
    private CompletableFuture<?> awaitBackup() {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount()).mapToObj(ledger::awaitBackup));
    }

    /** No client can continue an export whose first page has failed, so another export may evict it. */
    private <T> CompletableFuture<T> finishOnFailure(int hub, long id, CompletableFuture<T> step) {
        return step.whenComplete((_, failure) -> {
            if (failure != null) {
                readParts(
                        hub,
                        _ -> ExportQuery.newBuilder().setId(id).setIsLast(true).build());
            }
        });
    }

    private CompletableFuture<HttpResponse> readRows(PageToken token, int limit) {
        long nextOffset = token.offset() + Math.min(limit, token.endOffset() - token.offset());
        boolean isLast = nextOffset == token.endOffset();
        return readParts(
                        token.hub(),
                        shard -> ExportQuery.newBuilder()
                                .setId(token.id())
                                .setIsLast(isLast)
                                .setFirstIndex(Math.ceilDiv(token.offset() - (shard - 1), context.shardCount()))
                                .setEndIndex(Math.ceilDiv(nextOffset - (shard - 1), context.shardCount()))
                                .build())
                .thenApply(parts -> createResponse(
                        parts,
                        isLast
                                ? new Progress(null, formatCursor(parts, true))
                                : new Progress(
                                        new PageToken(token.hub(), token.id(), nextOffset, token.endOffset())
                                                .formatToken(),
                                        null)));
    }

    private CompletableFuture<List<ExportPart>> readParts(int hub, IntFunction<ExportQuery> queryOfShard) {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> history.callHub(
                                hub,
                                shard,
                                HistoryRequest.newBuilder()
                                        .setReadExport(queryOfShard.apply(shard))
                                        .build())
                        .thenApply(ExportEndpoint::requirePart)));
    }

    private static ExportPart requirePart(HistoryResponse response) {
        return switch (response.getExportPart().getStatus()) {
            case STATUS_OK -> response.getExportPart();
            case STATUS_TOO_MANY_EXPORTS ->
                throw Problem.ofOverload(
                        "the hubs are at their limit of " + ExportReader.MAX_EXPORT_COUNT + " unfinished exports each");
            case STATUS_UNKNOWN_EXPORT, UNRECOGNIZED ->
                throw new Problem(
                        410,
                        "export_expired",
                        "the export of after was idle for " + ExportReader.IDLE_TIMEOUT_MS / 1_000
                                + " s, or a node of its hub restarted; discard its rows, and start again without after");
        };
    }

    private String formatCursor(List<ExportPart> parts, boolean isExport) {
        return FeedCursor.ofCuts(parts.stream().map(ExportPart::getCut).toList(), isExport)
                .bindToChain(chainFingerprint.getAsLong())
                .formatCursor();
    }

    private static HttpResponse createResponse(List<ExportPart> parts, Progress progress) {
        return JsonPages.createResponse(
                "balances", parts.stream().map(ExportPart::getRowsJson).toList(), progress);
    }
}
