package com.valmere.escrow.hub.feed;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.MergedPositions;
import com.valmere.escrow.hub.archive.query.MergedPositions.MergedPosition;
import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.BackupProblems;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.FeedPart;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the feed: the hub's own entries, then the stores' operations from the archive nodes. A page changes nothing at
 * any hub, so a request that fails can be sent again to another. Confined to the event loop.
 */
public final class FeedEndpoint {
    private static final int MAX_CURSOR_LENGTH = 1 << 20;

    private record Progress(
            @Nullable String next, String cursor, @Nullable List<Integer> laggingStores) {}

    private final NodeContext context;
    private final LedgerClient ledger;
    private final HistoryClient history;
    private final LongSupplier chainFingerprint;
    private final MergedPositions positions;
    private final ExportEndpoint exports;

    public FeedEndpoint(
            NodeContext context, LedgerClient ledger, HistoryClient history, LongSupplier chainFingerprint) {
        this.chainFingerprint = chainFingerprint;
        this.context = context;
        this.ledger = ledger;
        this.history = history;
        this.positions = new MergedPositions(ledger, context.shardCount());
        this.exports = new ExportEndpoint(context, ledger, history, chainFingerprint);
    }

    public void registerRoutes(Routes routes) {
        exports.registerRoutes(routes);
        routes.add(
                "GET",
                "/v1/feed",
                Routes.Access.READ,
                QueryParameters.ofFilteredPage("sources"),
                request -> readPage(request, request.getQueryParameter("after")));
        routes.add(
                "POST",
                "/v1/feed",
                Routes.Access.READ,
                QueryParameters.ofFilteredPage("sources"),
                request -> readPage(request, parseBody(request)));
    }

    private CompletableFuture<HttpResponse> readPage(HttpRequest request, @Nullable String after) {
        return "latest".equals(after)
                ? exports.readLatestCursor().thenCompose(latest -> new PageRead(request, latest).readPage())
                : new PageRead(request, after).readPage();
    }

    private static @Nullable String parseBody(HttpRequest request) {
        AtomicReference<@Nullable String> after = new AtomicReference<>(request.getQueryParameter("after"));
        new ObjectReader()
                .allowField(Field.AFTER, json -> after.set(json.readText(1, MAX_CURSOR_LENGTH)))
                .readBody(request.getBody());
        return after.get();
    }

    private final class PageRead {
        private final FeedCursor cursor;
        private final boolean allowsStale;
        private final int startStore;
        private int remainingCount;
        private boolean awaitsBackup;
        private final List<ByteString> entriesJson = new ArrayList<>();

        PageRead(HttpRequest request, @Nullable String after) {
            cursor = FeedCursor.parseCursor(after, request.getQueryParameter("sources"), context.shardCount())
                    .bindToChain(chainFingerprint.getAsLong());
            allowsStale = QueryParameters.allowsStale(request);
            startStore = cursor.getNextStore();
            remainingCount = QueryParameters.getLimit(request);
        }

        CompletableFuture<HttpResponse> readPage() {

            return applyLossyRestores()
                    .thenCompose(isRewound -> new HubEntries(context.loop(), ledger)
                            .readEntries(cursor, isRewound, remainingCount, allowsStale))
                    .thenCompose(result -> {
                        awaitsBackup = result.awaitsBackup();
                        ByteString array = ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(result.entries()));
                        addEntries(
                                array.substring(1, array.size() - 1),
                                result.entries().size());
                        return result.hasMore() ? CompletableFuture.completedFuture(true) : readArchives(0);
                    })
                    .thenApply(hasMore -> hasMore || checkWithheldEntries())
                    .thenCompose(hasMore -> hasMore
                            ? CompletableFuture.completedFuture(createResponse(true, null))
                            : listLaggingStores().thenApply(stores -> createResponse(false, stores)));
        }

        /** Returns whether a position has moved back. */
        private CompletableFuture<Boolean> applyLossyRestores() {
            LedgerQuery query = LedgerQuery.newBuilder()
                    .setGetBackup(Tick.getDefaultInstance())
                    .build();
            int shardCount = cursor.getLastStore() == 0 ? 0 : context.shardCount();
            return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                            .mapToObj(shard -> ledger.query(shard, query, allowsStale)
                                    .thenApply(result -> cursor.applyLossyRestore(
                                            shard,
                                            shardCount,
                                            result.getBackup().getLastLossyRestoreTimeMs()))))
                    .thenApply(results -> results.contains(true));
        }

        /** Returns whether hub entries follow this page. A current read must not call the feed complete while they await the backup. */
        private boolean checkWithheldEntries() {
            if (awaitsBackup && !allowsStale && entriesJson.isEmpty()) {
                throw BackupProblems.createUnavailableProblem("the next entries of the feed are not backed up");
            }
            return awaitsBackup && !allowsStale;
        }

        /**
         * Visits every store once, and returns whether more entries follow. Step 0 reads the archive node of {@link
         * #startStore} from that store on, and the last step returns to that node for the stores before it.
         */
        private CompletableFuture<Boolean> readArchives(int step) {
            int shardCount = context.shardCount();
            int firstStore = step == 0 ? startStore : cursor.getFirstStore();
            int lastStore = step == shardCount ? startStore - 1 : cursor.getLastStore();
            if (step > shardCount || firstStore > lastStore) {
                return CompletableFuture.completedFuture(false);
            }
            int shard = (Keys.getHomeShard(startStore, shardCount) - 1 + step) % shardCount + 1;
            HistoryRequest request = HistoryRequest.newBuilder()
                    .setReadFeed(cursor.createQuery(firstStore, lastStore, remainingCount))
                    .build();
            Predicate<HistoryResponse> isPreferred =
                    response -> allowsStale || !response.getFeedPart().getIsBehind();
            return history.callAnyHub(shard, request, isPreferred).thenCompose(response -> {
                FeedPart part = response.getFeedPart();
                addEntries(part.getEntriesJson(), part.getEntryCount());
                cursor.advancePositions(part);
                if (part.getNextStore() == 0) {
                    return readArchives(step + 1);
                }
                cursor.setNextStore(part.getNextStore());
                return CompletableFuture.completedFuture(true);
            });
        }

        private CompletableFuture<List<Integer>> listLaggingStores() {
            if (cursor.getLastStore() == 0) {
                return CompletableFuture.completedFuture(List.of());
            }
            return positions
                    .readPositions(cursor.getFirstStore(), cursor.getLastStore(), allowsStale)
                    .thenApply(stores -> stores.stream()
                            .filter(merged -> merged.awaitsIntentOutcome()
                                    || merged.position() > cursor.getPosition(merged.store()))
                            .map(MergedPosition::store)
                            .toList());
        }

        private void addEntries(ByteString json, int count) {
            if (count > 0) {
                entriesJson.add(json);
                remainingCount -= count;
            }
        }

        private HttpResponse createResponse(boolean hasMore, @Nullable List<Integer> laggingStores) {
            String text = cursor.formatCursor();
            return JsonPages.createResponse(
                    "entries", entriesJson, new Progress(hasMore ? text : null, text, laggingStores));
        }
    }
}
