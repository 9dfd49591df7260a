package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.routing.LedgerRouter;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.hub.wire.LinkView;
import com.valmere.escrow.hub.wire.OpenStore;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.StoreSliceView;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, opens and retires stores. A store has one session per shard, and is shown in the worst of their modes. */
final class StoreEndpoints {
    private static final long MAX_POSITION = 1L << 53;
    private static final long STALE_LINKS_TIMEOUT_MS = 1_500;

    record Store(
            int store,
            String mode,
            long epoch,
            long mergedPosition,
            long highestMergedPosition,
            long archivedPosition,
            long backedUpPosition,
            int openClaimCount,
            long pendingDirectiveCount,
            long memoryUsageBytes,
            boolean isReclaimable,
            boolean isRetiring,
            boolean isRetired,
            boolean awaitsFinalReport,
            boolean awaitsReset,
            boolean isStaging,
            boolean isArchiveAvailable) {}

    record Slice(String sku, long held) {}

    record StockRecord(String sku, long stock, long held, long exclusive) {
        static StockRecord of(StoreSliceView view) {
            return new StockRecord(view.getSku(), view.getStock(), view.getHeld(), view.getExclusive());
        }
    }

    record StorePage(List<Store> stores, @Nullable Integer next) {}

    /** {@code gatewayHub} is null if no shard's current leader has heard from the store. */
    record Link(int store, long silenceMs, @Nullable Integer gatewayHub, long reportedPosition) {}

    record LinkPage(List<Link> links, @Nullable Integer next) {}

    private final EventLoop loop;
    private final Shards shards;
    private final LedgerRouter router;
    private final Supplier<CompletableFuture<Map<Integer, HistoryClient.Positions>>> historyPositions;

    StoreEndpoints(
            EventLoop loop,
            Shards shards,
            LedgerRouter router,
            Supplier<CompletableFuture<Map<Integer, HistoryClient.Positions>>> historyPositions) {
        this.loop = loop;
        this.shards = shards;
        this.router = router;
        this.historyPositions = historyPositions;
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/stores", Access.READ, QueryParameters.PAGE, this::listStores);
        routes.add(
                "GET",
                "/v1/stores/{store}",
                Access.READ,
                QueryParameters.READ,
                request -> readStore(request).thenApply(store -> HttpResponse.ofJson(200, store)));
        routes.add("GET", "/v1/stores/{store}/slices", Access.READ, QueryParameters.PAGE, this::listSlices);
        routes.add("GET", "/v1/stores/{store}/stock", Access.READ, QueryParameters.PAGE, this::listStock);
        routes.add("PUT", "/v1/stores/{store}", Access.ADMIN, this::openStore);
        routes.add("POST", "/v1/stores/{store}/retire", Access.ADMIN, this::retireStore);
        routes.add(
                "POST",
                "/internal/stores/{store}/fence",
                Access.ADMIN,
                List.of("position", "max_cursor"),
                this::fenceStore);
        routes.add("GET", "/v1/links", Access.READ, QueryParameters.PAGE, this::listLinks);
    }

    private CompletableFuture<HttpResponse> listStores(HttpRequest request) {
        int after = QueryParameters.getStoreCursor(request);
        int limit = QueryParameters.getLimit(request);
        return readStores(request, after, limit + 1).thenApply(stores -> {
            List<Store> page = stores.stream().limit(limit).toList();
            return HttpResponse.ofJson(
                    200,
                    new StorePage(page, stores.size() > limit ? page.getLast().store() : null));
        });
    }

    private CompletableFuture<HttpResponse> listSlices(HttpRequest request) {
        return readItemPage(request, LedgerQuery.Builder::setListStoreSlices)
                .thenApply(page -> page.toResponse("slices", slice -> new Slice(slice.getSku(), slice.getHeld())));
    }

    private CompletableFuture<HttpResponse> listStock(HttpRequest request) {
        return readItemPage(request, LedgerQuery.Builder::setListStoreStock)
                .thenApply(page -> page.toResponse("stock", StockRecord::of));
    }

    private CompletableFuture<Pages.Result<StoreSliceView>> readItemPage(
            HttpRequest request, Pages.StoreQueryKind queryKind) {
        return readStore(request)
                .thenCompose(store -> new Pages(shards)
                        .readKeys(request, queryKind.bindStore(store.store()), QueryResult::getStoreSlicesList));
    }

    private CompletableFuture<Store> readStore(HttpRequest request) {
        int store = QueryParameters.getStore(request);
        return readStores(request, store - 1, 1).thenApply(stores -> {
            if (stores.isEmpty() || stores.getFirst().store() != store) {
                throw new Problem(404, "unknown_store", "the ledger has no store " + store);
            }
            return stores.getFirst();
        });
    }

    private CompletableFuture<List<Store>> readStores(HttpRequest request, int after, int limit) {
        LedgerQuery.Builder query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setAfter(after).setLimit(limit));
        return shards.queryAll(query, QueryParameters.allowsStale(request))
                .thenCombine(historyPositions.get(), (results, positions) -> combineShards(results, positions, limit));
    }

    private List<Store> combineShards(
            List<QueryResult> results, Map<Integer, HistoryClient.Positions> positions, int limit) {
        Set<Integer> archiveShards =
                positions.keySet().stream().map(this::getHomeShard).collect(Collectors.toSet());
        return results.stream()
                .flatMap(result -> result.getSessionsList().stream())
                .collect(Collectors.groupingBy(SessionView::getStore, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .limit(limit)
                .map(entry -> combineSessions(
                        entry.getValue(),
                        positions.getOrDefault(entry.getKey(), new HistoryClient.Positions(0, 0)),
                        archiveShards.contains(getHomeShard(entry.getKey()))))
                .toList();
    }

    private int getHomeShard(int store) {
        return Keys.getHomeShard(store, shards.count());
    }

    private Store combineSessions(
            List<SessionView> sessions, HistoryClient.Positions history, boolean isArchiveAvailable) {
        // While a store is being opened, some shards have no session for it.
        boolean isOpenAtAllShards = sessions.size() == shards.count();
        Mode mode = sessions.stream()
                .map(session -> isOpenAtAllShards ? ModeCodec.decodeMode(session.getMode()) : Mode.PARTITIONED)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        long mergedPosition = sessions.stream()
                .mapToLong(session -> isOpenAtAllShards ? session.getMergedPosition() : 0)
                .min()
                .orElseThrow();
        boolean isRetired = sessions.stream().allMatch(SessionView::getIsRetired);
        return new Store(
                sessions.getFirst().getStore(),
                mode.getApiName(),
                sessions.stream().mapToLong(SessionView::getEpoch).max().orElseThrow(),
                mergedPosition,
                sessions.stream()
                        .mapToLong(SessionView::getMergedPosition)
                        .max()
                        .orElseThrow(),
                history.archived(),
                history.backedUp(),
                sessions.stream().mapToInt(SessionView::getOpenClaimCount).sum(),
                sessions.stream()
                        .mapToLong(session -> session.getLastDirective() - session.getAppliedDirective())
                        .sum(),
                sessions.stream()
                        .mapToLong(SessionView::getMemoryUsageBytes)
                        .max()
                        .orElseThrow(),
                sessions.stream().anyMatch(SessionView::getIsReclaimable),
                !isRetired && sessions.stream().anyMatch(session -> session.getIsRetiring() || session.getIsRetired()),
                isRetired,
                sessions.stream().anyMatch(SessionView::getAwaitsFinalReport),
                sessions.stream().anyMatch(SessionView::getAwaitsReset),
                sessions.stream().anyMatch(session -> session.getCursor() > session.getMergedPosition()),
                isArchiveAvailable);
    }

    private CompletableFuture<HttpResponse> openStore(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        OpenStore.Builder open = OpenStore.newBuilder().setStore(QueryParameters.getStore(request));
        return shards.submitAll(LedgerCommand.newBuilder().setOpenStore(open)).thenCompose(results -> {
            int status =
                    results.stream().mapToInt(ItemEndpoints::getStatus).max().orElseThrow();
            return readStore(request).thenApply(store -> HttpResponse.ofJson(status, store));
        });
    }

    private CompletableFuture<HttpResponse> retireStore(HttpRequest request) {
        RetireStore.Builder retire = RetireStore.newBuilder().setStore(QueryParameters.getStore(request));
        new ObjectReader()
                .allowField(Field.FORCE, json -> retire.setIsForced(json.readBoolean()))
                .readBody(request.getBody());
        return shards.submitAll(LedgerCommand.newBuilder().setRetireStore(retire))
                .thenCompose(_ -> readStore(request))
                .thenApply(store -> HttpResponse.ofJson(store.isRetired() ? 200 : 202, store));
    }

    /**
     * A restored ledger may have forgotten a rebuild. The store's {@code position} shows its range of epochs, and makes a
     * repeated fence change nothing. Without it, only the archive can show that range.
     */
    private CompletableFuture<HttpResponse> fenceStore(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        long position = request.getIntegerParameter("position", 0, MAX_POSITION, -1);
        long maxCursor = request.getIntegerParameter("max_cursor", 0, Long.MAX_VALUE, Long.MAX_VALUE);
        return readStore(request)
                .thenCompose(store -> {
                    // A request that has outlasted its repair must not stop the restarted store.
                    if (Generations.getGeneration(store.mergedPosition()) > Generations.getGeneration(maxCursor)) {
                        return CompletableFuture.completedFuture(List.of());
                    }
                    RestartPoint.Builder next = position < 0
                            ? Generations.createNextRestartPoint(store.archivedPosition(), store.epoch())
                            : Generations.createNextRestartPoint(position, store.epoch() - 1);
                    SessionEpoch.Builder fence =
                            SessionEpoch.newBuilder().setStore(store.store()).setEpoch(next.getEpoch());
                    return shards.submitAll(LedgerCommand.newBuilder().setFenceStore(fence));
                })
                .thenCompose(_ -> readStore(request))
                .thenApply(store -> HttpResponse.ofJson(200, store));
    }

    private CompletableFuture<HttpResponse> listLinks(HttpRequest request) {
        boolean allowsStale = QueryParameters.allowsStale(request);
        return shards.callAll(shard -> readLinks(shard, allowsStale)).thenApply(lists -> {
            Map<Integer, Link> links = new TreeMap<>();
            lists.stream()
                    .flatMap(List::stream)
                    .forEach(link -> links.merge(link.store(), link, StoreEndpoints::mergeLinks));
            StoreListPage<Link> page = StoreListPage.selectPage(request, links.values().stream(), Link::store);
            return HttpResponse.ofJson(200, new LinkPage(page.elements(), page.next()));
        });
    }

    private CompletableFuture<List<Link>> readLinks(int shard, boolean allowsStale) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setLimit(Limits.MAX_STORE_COUNT))
                .build();
        CompletableFuture<LinkList> leaderLinks = allowsStale
                ? Futures.awaitOrElse(
                        loop,
                        router.listLinks(shard).exceptionally(_ -> LinkList.getDefaultInstance()),
                        STALE_LINKS_TIMEOUT_MS,
                        LinkList.getDefaultInstance())
                : router.listLinks(shard);
        return leaderLinks.thenCombine(router.query(shard, query, true), (links, result) -> {
            Map<Integer, Long> expiryTimesMs = result.getSessionsList().stream()
                    .collect(Collectors.toMap(SessionView::getStore, SessionView::getExpiredAtMs));
            // Without a leader, the replica knows only what was committed.
            Stream<LinkView> views = links.getLinksCount() > 0 || !allowsStale
                    ? links.getLinksList().stream()
                    : result.getSessionsList().stream()
                            .map(session -> LinkView.newBuilder()
                                    .setStore(session.getStore())
                                    .setReportedPosition(session.getCursor())
                                    .build());
            return views.map(view -> toLink(view, expiryTimesMs.getOrDefault(view.getStore(), 0L)))
                    .toList();
        });
    }

    /** A new leader measures silence from its election, but the session may have expired long before that. */
    private Link toLink(LinkView view, long expiredAtMs) {
        if (view.getGatewayHub() != 0) {
            return new Link(view.getStore(), view.getSilenceMs(), view.getGatewayHub(), view.getReportedPosition());
        }
        long expiredMs = expiredAtMs == 0 ? 0 : loop.getWallTimeMs() - expiredAtMs;
        return new Link(view.getStore(), Math.max(view.getSilenceMs(), expiredMs), null, view.getReportedPosition());
    }

    /** A leader that never heard from the store knows only a lower bound of its silence, so the longest bound counts. */
    private static Link mergeLinks(Link first, Link second) {
        Comparator<Link> byRelevance = Comparator.comparing((Link link) -> link.gatewayHub() == null)
                .thenComparingLong(link -> link.gatewayHub() == null ? -link.silenceMs() : link.silenceMs());
        Link contact = byRelevance.compare(first, second) <= 0 ? first : second;
        long reportedPosition = Math.max(first.reportedPosition(), second.reportedPosition());
        return new Link(first.store(), contact.silenceMs(), contact.gatewayHub(), reportedPosition);
    }
}
