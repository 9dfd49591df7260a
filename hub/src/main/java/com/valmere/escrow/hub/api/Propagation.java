package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.routing.LedgerRouter;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Waits until the connected stores have applied a change that was made at the hub. */
final class Propagation {
    private static final long MIN_POLL_INTERVAL_MS = 20;

    /** A poll visits every session on the ledger's loop, so a long wait polls rarely. */
    private static final long MAX_POLL_INTERVAL_MS = 1_000;

    private static final long DEFAULT_TIMEOUT_MS = 10_000;
    private static final long MAX_TIMEOUT_MS = 20_000;

    private final NodeContext context;
    private final Shards shards;
    private final LedgerRouter router;

    Propagation(NodeContext context, Shards shards, LedgerRouter router) {
        this.context = context;
        this.shards = shards;
        this.router = router;
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/propagation", Routes.Access.READ, List.of("timeout_ms"), this::awaitAllShards);
    }

    /**
     * Completes with {@code result} once the connected stores have applied the directives of the command and of the pass
     * that it has queued. It waits one lease at most, after which an unreachable store no longer calls itself connected. It
     * never fails, because the command has committed.
     */
    CompletableFuture<CommandResult> awaitCommand(int shard, CommandResult result) {
        long deadlineMs =
                context.loop().getMonotonicTimeMs() + context.timeouts().leaseMs();
        return awaitDirectives(shard, result.getLedgerIndex(), deadlineMs)
                .thenCompose(count -> count == 0
                        ? queryLaggingStores(shard, result.getLedgerIndex())
                                .thenCompose(current -> awaitDirectives(shard, current.getLedgerIndex(), deadlineMs))
                        : CompletableFuture.completedFuture(count))
                .handle((_, _) -> result);
    }

    /**
     * Like {@link #awaitCommand}, but only until the shard has merged the rows of a stock import. The grants that follow are
     * routine: to wait for them would cost each batch two report intervals.
     */
    CompletableFuture<CommandResult> awaitStockRows(int shard, CommandResult result) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setCountStoresWithStockRows(result.getLedgerIndex())
                .build();
        return pollUntilZero(
                        () -> router.query(shard, query, false).thenApply(QueryResult::getLaggingStoreCount),
                        context.loop().getMonotonicTimeMs() + context.timeouts().leaseMs())
                .handle((_, _) -> result);
    }

    private CompletableFuture<Integer> awaitDirectives(int shard, long ledgerIndex, long deadlineMs) {
        return pollUntilZero(() -> countStoresBehindDirectives(shard, ledgerIndex), deadlineMs);
    }

    private CompletableFuture<HttpResponse> awaitAllShards(HttpRequest request) {
        long timeoutMs = request.getIntegerParameter("timeout_ms", 0, MAX_TIMEOUT_MS, DEFAULT_TIMEOUT_MS);
        long deadlineMs = context.loop().getMonotonicTimeMs() + timeoutMs;
        return shards.callAll(shard -> awaitShard(shard, deadlineMs))
                .thenApply(counts -> HttpResponse.ofJson(200, Map.of("lagging_store_count", Collections.max(counts))));
    }

    /** A pass that is due issues its directives at a later ledger index, which only the second wait covers. */
    private CompletableFuture<Integer> awaitShard(int shard, long deadlineMs) {
        return awaitCurrentIndex(shard, deadlineMs)
                .thenCompose(count ->
                        count == 0 ? awaitCurrentIndex(shard, deadlineMs) : CompletableFuture.completedFuture(count));
    }

    private CompletableFuture<Integer> awaitCurrentIndex(int shard, long deadlineMs) {
        return router.listLinks(shard)
                .thenCompose(start -> pollUntilZero(
                        () -> countStoresBehindDirectives(shard, start.getLedgerIndex())
                                .thenCombine(countStoresWithStaleAllowances(shard, start), Math::max),
                        deadlineMs));
    }

    private CompletableFuture<Integer> countStoresBehindDirectives(int shard, long ledgerIndex) {
        return queryLaggingStores(shard, ledgerIndex).thenApply(QueryResult::getLaggingStoreCount);
    }

    private CompletableFuture<QueryResult> queryLaggingStores(int shard, long ledgerIndex) {
        LedgerQuery query =
                LedgerQuery.newBuilder().setCountLaggingStores(ledgerIndex).build();
        return router.query(shard, query, false);
    }

    private CompletableFuture<Integer> countStoresWithStaleAllowances(int shard, LinkList start) {
        return router.listLinks(shard).thenApply(current -> (int) current.getLinksList().stream()
                .filter(link -> link.getMode() != SessionMode.SESSION_MODE_PARTITIONED)
                .filter(link -> link.getAllowanceIndex() < start.getAllowanceChangeIndex())
                .count());
    }

    private CompletableFuture<Integer> pollUntilZero(Supplier<CompletableFuture<Integer>> counter, long deadlineMs) {
        return pollUntilZero(counter, deadlineMs, MIN_POLL_INTERVAL_MS);
    }

    private CompletableFuture<Integer> pollUntilZero(
            Supplier<CompletableFuture<Integer>> counter, long deadlineMs, long intervalMs) {
        return counter.get().thenCompose(count -> {
            long remainingMs = deadlineMs - context.loop().getMonotonicTimeMs();
            if (count == 0 || remainingMs <= 0) {
                return CompletableFuture.completedFuture(count);
            }
            long nextIntervalMs = Math.min(intervalMs * 3 / 2, MAX_POLL_INTERVAL_MS);
            return Futures.createTimer(context.loop(), Math.min(intervalMs, remainingMs))
                    .thenCompose(_ -> pollUntilZero(counter, deadlineMs, nextIntervalMs));
        });
    }
}
