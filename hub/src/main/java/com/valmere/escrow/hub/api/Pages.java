package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.StorePage;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Pages through lists that span the shards. A cursor is numbers joined by hyphens, and is valid at every hub. */
final class Pages {
    /** Sets the list that a query reads. */
    interface QueryKind extends BiFunction<LedgerQuery.Builder, Page, LedgerQuery.Builder> {}

    /** Sets a list that belongs to one store. */
    interface StoreQueryKind extends BiFunction<LedgerQuery.Builder, StorePage, LedgerQuery.Builder> {
        default QueryKind bindStore(int store) {
            return (query, page) -> apply(
                    query, StorePage.newBuilder().setStore(store).setPage(page).build());
        }
    }

    /** An append-only list in each shard, in which ids rise. */
    record RecordList<T>(
            QueryKind queryKind,
            Function<QueryResult, List<T>> records,
            ToLongFunction<T> id,
            ToLongFunction<T> timeMs) {}

    /** {@code cursor} is the position after the last element, whether or not more follow. */
    record Result<T>(List<T> elements, String cursor, boolean hasMore) {
        HttpResponse toResponse(String name, Function<T, ?> view) {
            Map<String, @Nullable Object> fields = new LinkedHashMap<>();
            fields.put(name, elements.stream().map(view).toList());
            fields.put("next", hasMore ? cursor : null);
            fields.put("cursor", cursor);
            return HttpResponse.ofJson(200, fields);
        }
    }

    private final Shards shards;

    Pages(Shards shards) {
        this.shards = shards;
    }

    /**
     * Merges the shards' records by time. The cursor holds the last id of every shard, so a record that a slow shard
     * commits later is still found after it, whatever its time.
     */
    <T> CompletableFuture<Result<T>> readRecords(HttpRequest request, RecordList<T> list) {
        return readRecords(
                request,
                list,
                parseCursor(request, shards.count()),
                (_, result) -> CompletableFuture.completedFuture(result));
    }

    /** @param gate gets each shard's number and page, and returns the part that may be listed */
    <T> CompletableFuture<Result<T>> readRecords(
            HttpRequest request,
            RecordList<T> list,
            long[] lastIds,
            BiFunction<Integer, QueryResult, CompletableFuture<QueryResult>> gate) {
        int limit = QueryParameters.getLimit(request);
        return shards.callAll(shard -> queryRecords(request, list, shard, lastIds[shard - 1], limit)
                        .thenCompose(result -> gate.apply(shard, result)))
                .thenApply(results -> mergeRecords(list, results, lastIds, limit));
    }

    /** A shard ends a filtered page after a bounded scan, so this continues until it has a record or the list's end. */
    private <T> CompletableFuture<QueryResult> queryRecords(
            HttpRequest request, RecordList<T> list, int shard, long after, int limit) {
        return queryPage(request, list.queryKind(), shard, after, limit)
                .thenCompose(result ->
                        result.hasNext() && list.records().apply(result).isEmpty()
                                ? queryRecords(request, list, shard, result.getNext(), limit)
                                : CompletableFuture.completedFuture(result));
    }

    /** Lists one shard after another. Every element that existed at the first page appears exactly once. */
    <T> CompletableFuture<Result<T>> readKeys(
            HttpRequest request, QueryKind queryKind, Function<QueryResult, List<T>> elements) {
        long[] cursor = parseCursor(request, 2);
        if (cursor[0] < 0 || cursor[0] > shards.count()) {
            throw createCursorProblem();
        }
        return new KeyScan<>(request, queryKind, elements).readFrom((int) cursor[0] + 1, cursor[1]);
    }

    private final class KeyScan<T> {
        private final HttpRequest request;
        private final QueryKind queryKind;
        private final Function<QueryResult, List<T>> elements;
        private final int limit;
        private final List<T> page = new ArrayList<>();

        KeyScan(HttpRequest request, QueryKind queryKind, Function<QueryResult, List<T>> elements) {
            this.request = request;
            this.queryKind = queryKind;
            this.elements = elements;
            this.limit = QueryParameters.getLimit(request);
        }

        CompletableFuture<Result<T>> readFrom(int shard, long after) {
            boolean hasMore = shard <= shards.count();
            if (!hasMore || page.size() >= limit) {
                return CompletableFuture.completedFuture(new Result<>(page, formatCursor(shard - 1, after), hasMore));
            }
            return queryPage(request, queryKind, shard, after, limit - page.size())
                    .thenCompose(result -> {
                        page.addAll(elements.apply(result));
                        return result.hasNext() ? readFrom(shard, result.getNext()) : readFrom(shard + 1, 0);
                    });
        }
    }

    private CompletableFuture<QueryResult> queryPage(
            HttpRequest request, QueryKind queryKind, int shard, long after, int limit) {
        Page page = Page.newBuilder().setAfter(after).setLimit(limit).build();
        return shards.query(shard, queryKind.apply(LedgerQuery.newBuilder(), page), request);
    }

    private static <T> Result<T> mergeRecords(
            RecordList<T> list, List<QueryResult> results, long[] lastIds, int limit) {
        List<List<T>> recordsByShard = results.stream().map(list.records()).toList();
        int[] takenCounts = new int[lastIds.length];
        int recordCount = recordsByShard.stream().mapToInt(List::size).sum();
        List<T> merged = new ArrayList<>();
        while (merged.size() < Math.min(limit, recordCount)) {
            int shardIndex = findEarliestHead(recordsByShard, takenCounts, list.timeMs());
            merged.add(recordsByShard.get(shardIndex).get(takenCounts[shardIndex]++));
            lastIds[shardIndex] = list.id().applyAsLong(merged.getLast());
        }
        boolean hasMore = recordCount > limit || results.stream().anyMatch(QueryResult::hasNext);
        return new Result<>(merged, formatCursor(lastIds), hasMore);
    }

    private static <T> int findEarliestHead(List<List<T>> recordsByShard, int[] takenCounts, ToLongFunction<T> timeMs) {
        int earliestIndex = -1;
        long earliestTimeMs = 0;
        for (int index = 0; index < takenCounts.length; index++) {
            if (takenCounts[index] < recordsByShard.get(index).size()) {
                long headTimeMs = timeMs.applyAsLong(recordsByShard.get(index).get(takenCounts[index]));
                if (earliestIndex < 0 || headTimeMs < earliestTimeMs) {
                    earliestIndex = index;
                    earliestTimeMs = headTimeMs;
                }
            }
        }
        return earliestIndex;
    }

    static long[] parseCursor(HttpRequest request, int partCount) {
        String cursor = request.getQueryParameter("after");
        if (cursor == null || cursor.equals("0")) {
            return new long[partCount];
        }
        String[] parts = cursor.split("-", -1);
        if (parts.length != partCount) {
            throw createCursorProblem();
        }
        try {
            return Arrays.stream(parts).mapToLong(Long::parseLong).toArray();
        } catch (NumberFormatException _) {
            throw createCursorProblem();
        }
    }

    static String formatCursor(long... parts) {
        return Arrays.stream(parts).mapToObj(Long::toString).collect(Collectors.joining("-"));
    }

    private static Problem createCursorProblem() {
        return Problem.ofInvalidField("after", "must be the value of next from the previous page of this list");
    }
}
