package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Lists the compensations that a restore would keep, because their stores or the repository have them. A cursor has each shard's last
 * list id. If a restore has lost one of those, the cursor also keeps it, so that its reader skips the compensations that it has seen
 * when their stores return them.
 */
record CompensationEndpoint(Shards shards, LongSupplier wallClockMs) {
    /** A compensation is due within 60 s of a recovery, even if neither its store nor the repository is reachable. */
    private static final long MAX_DELAY_MS = 20_000;

    private static final Pages.RecordList<Compensation> COMPENSATIONS = new Pages.RecordList<>(
            LedgerQuery.Builder::setListCompensations,
            QueryResult::getCompensationsList,
            compensation -> Math.max(compensation.getId(), compensation.getListId()),
            Compensation::getRecordedAtMs);

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/compensations", Routes.Access.READ, QueryParameters.PAGE, this::listCompensations);
    }

    private CompletableFuture<HttpResponse> listCompensations(HttpRequest request) {
        int shardCount = shards.count();
        long separatorCount = Objects.requireNonNullElse(request.getQueryParameter("after"), "")
                .chars()
                .filter(character -> character == '-')
                .count();
        long[] parts = Pages.parseCursor(request, separatorCount < shardCount ? shardCount : 2 * shardCount);
        long[] lostIds = Arrays.copyOfRange(parts, shardCount, 2 * shardCount);
        return new Pages(shards)
                .readRecords(request, COMPENSATIONS, Arrays.copyOf(parts, shardCount), (shard, result) -> {
                    if (result.getFollowsLostId()) {
                        lostIds[shard - 1] = parts[shard - 1];
                    }
                    return awaitDurable(request, shard, result);
                })
                .thenApply(page ->
                        skipSeen(page, lostIds).toResponse("compensations", ActionDocuments::describeCompensation));
    }

    /** Ends the page of {@code shard} before the first compensation that only the hubs have, and that is not overdue. */
    private CompletableFuture<QueryResult> awaitDurable(HttpRequest request, int shard, QueryResult result) {
        long nowMs = wallClockMs.getAsLong();
        List<Compensation> all = result.getCompensationsList();
        int count = result.getCopiedCount()
                + (int) all.stream()
                        .skip(result.getCopiedCount())
                        .takeWhile(compensation -> Math.abs(nowMs - compensation.getRecordedAtMs()) >= MAX_DELAY_MS)
                        .count();
        if (count == all.size()) {
            return CompletableFuture.completedFuture(result);
        }
        return shards.client()
                .getBackedUpIndex(shard, result.getLedgerIndex(), QueryParameters.allowsStale(request))
                .handle((index, failure) -> failure == null && index >= result.getLedgerIndex()
                        ? result
                        : result.toBuilder()
                                .clearCompensations()
                                .addAllCompensations(all.subList(0, count))
                                .clearNext()
                                .build());
    }

    private static Pages.Result<Compensation> skipSeen(Pages.Result<Compensation> page, long[] lostIds) {
        if (Arrays.stream(lostIds).allMatch(id -> id == 0)) {
            return page;
        }
        List<Compensation> unseen = page.elements().stream()
                .filter(compensation -> compensation.getId() > lostIds[(int) (compensation.getId() % lostIds.length)])
                .toList();
        return new Pages.Result<>(unseen, page.cursor() + "-" + Pages.formatCursor(lostIds), page.hasMore());
    }
}
