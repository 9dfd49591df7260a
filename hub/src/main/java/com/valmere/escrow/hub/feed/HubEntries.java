package com.valmere.escrow.hub.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the feed's entries that originate at the hub: imports, adjustments and compensations. */
record HubEntries(EventLoop loop, LedgerClient ledger) {
    private static final long LEADER_TIMEOUT_MS = 1_000;

    record Entry(String id, String type, String recordedAt, Object data) {}

    record ImportData(String subject, int rowCount, long totalQuantity) {}

    /** {@code store} is present if the shard recorded the effect of that store's count or cancelled find. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record AdjustmentData(
            String sku,
            long quantity,
            String reason,
            String idempotencyKey,
            @Nullable Integer store,
            @Nullable String reverses,
            @Nullable String effectiveAt,
            @Nullable Long derivedTotal) {}

    /** {@code awaitsBackup} says that a shard has further entries, which are not backed up. */
    record Result(List<Entry> entries, boolean hasMore, boolean awaitsBackup) {}

    /** Returns up to {@code limit} backed-up entries, shard by shard, and moves {@code cursor} past them.
     *
     * @param isRewound whether the stores' positions have been moved back, so that one 409 covers all sources
     */
    CompletableFuture<Result> readEntries(FeedCursor cursor, boolean isRewound, int limit, boolean allowsStale) {
        return Futures.awaitAll(IntStream.rangeClosed(1, cursor.getShardCount())
                        .mapToObj(shard ->
                                ledger.query(shard, createQuery(cursor.getEntryId(shard), limit), allowsStale)))
                .thenCompose(results -> Futures.awaitAll(IntStream.rangeClosed(1, results.size())
                                .mapToObj(shard -> detectLostEntry(cursor, shard, results.get(shard - 1), allowsStale)))
                        .thenAccept(isLostByShard -> checkContinuity(cursor, isLostByShard, isRewound))
                        .thenCompose(_ -> Futures.awaitAll(IntStream.rangeClosed(1, results.size())
                                .mapToObj(shard ->
                                        readBackedUpIndex(cursor, shard, results.get(shard - 1), allowsStale))))
                        .thenApply(backedUpIndexes -> takeEntries(cursor, results, backedUpIndexes, limit)));
    }

    /** Asks only if {@code result} has a new entry. */
    private CompletableFuture<Long> readBackedUpIndex(
            FeedCursor cursor, int shard, QueryResult result, boolean allowsStale) {
        List<FeedEntry> entries = result.getFeedEntriesList();
        return entries.isEmpty() || entries.getLast().getId() <= cursor.getEntryId(shard)
                ? CompletableFuture.completedFuture(0L)
                : ledger.getBackedUpIndex(shard, entries.getLast().getLedgerIndex(), allowsStale);
    }

    /** Returns whether the shard has lost the last entry read. If a stale replica ends before it, only the leader can tell. */
    private CompletableFuture<Boolean> detectLostEntry(
            FeedCursor cursor, int shard, QueryResult result, boolean isStale) {
        boolean isMissing = !continuesCursor(cursor, shard, result);
        if (!isMissing || !isStale || result.getFeedEntriesCount() > 0) {
            return CompletableFuture.completedFuture(isMissing);
        }
        CompletableFuture<Boolean> isMissingAtLeader = ledger.query(
                        shard, createQuery(cursor.getEntryId(shard), 0), false)
                .handle((current, failure) -> failure == null && !continuesCursor(cursor, shard, current));
        return Futures.awaitOrElse(loop, isMissingAtLeader, LEADER_TIMEOUT_MS, false);
    }

    /** Starts with the last entry read, so that the answer shows whether the shard still has it. */
    private static LedgerQuery createQuery(long lastId, int limit) {
        return LedgerQuery.newBuilder()
                .setListFeed(Page.newBuilder().setAfter(Math.max(0, lastId - 1)).setLimit(limit + 1))
                .build();
    }

    private static void checkContinuity(FeedCursor cursor, List<Boolean> isLostByShard, boolean isRewound) {
        List<Integer> restoredShards = IntStream.rangeClosed(1, isLostByShard.size())
                .filter(shard -> isLostByShard.get(shard - 1))
                .boxed()
                .toList();
        restoredShards.forEach(shard -> cursor.setLastRead(shard, FeedEntry.getDefaultInstance()));
        if (!restoredShards.isEmpty() || isRewound) {
            throw cursor.createRestoreProblem();
        }
    }

    private static boolean continuesCursor(FeedCursor cursor, int shard, QueryResult result) {
        return cursor.getEntryId(shard) == 0
                || (result.getFeedEntriesCount() > 0 && cursor.isLastRead(shard, result.getFeedEntries(0)));
    }

    private static Result takeEntries(
            FeedCursor cursor, List<QueryResult> results, List<Long> backedUpIndexes, int limit) {
        List<Entry> entries = new ArrayList<>();
        boolean awaitsBackup = false;
        boolean hasMore = false;
        for (int shard = 1; shard <= results.size(); shard++) {
            QueryResult result = results.get(shard - 1);
            // A stale replica may not have reached the cursor.
            if (!continuesCursor(cursor, shard, result)) {
                continue;
            }
            boolean isWithheld = false;
            for (FeedEntry entry : result.getFeedEntriesList()) {
                if (entry.getId() <= cursor.getEntryId(shard)) {
                    continue;
                }
                isWithheld = entry.getLedgerIndex() > backedUpIndexes.get(shard - 1);
                if (isWithheld) {
                    break;
                }
                if (entries.size() == limit) {
                    return new Result(entries, true, awaitsBackup);
                }
                entries.add(describeEntry(entry));
                cursor.setLastRead(shard, entry);
            }
            hasMore |= result.hasNext() && !isWithheld;
            awaitsBackup |= isWithheld;
        }
        return new Result(entries, hasMore, awaitsBackup);
    }

    private static Entry describeEntry(FeedEntry entry) {
        String id = formatId(entry);
        String time = ApiValues.formatTime(entry.getRecordedAtMs());
        return switch (entry.getKindCase()) {
            case APPLIED_IMPORT -> new Entry(id, "import", time, describeImport(entry.getAppliedImport()));
            case ADJUSTMENT -> new Entry(id, "adjustment", time, describeAdjustment(entry.getAdjustment()));
            case COMPENSATION ->
                new Entry(id, "compensation", time, ActionDocuments.describeCompensation(entry.getCompensation()));
            case KIND_NOT_SET ->
                throw new IllegalStateException("feed entry " + entry.getId() + " has an unknown kind");
        };
    }

    /** A restored ledger repeats a count, an adjustment or an import in another entry. A consumer must recognize it. */
    private static String formatId(FeedEntry entry) {
        if (entry.getContentHash() != 0) {
            return "hub-" + Long.toHexString(entry.getContentHash());
        }
        Adjustment adjustment = entry.getAdjustment();
        return adjustment.getCountId() == 0
                ? "hub-" + entry.getId() + "-" + entry.getRecordedAtMs()
                : "count-" + adjustment.getStore() + "-" + Long.toHexString(adjustment.getCountId());
    }

    private static ImportData describeImport(FeedEntry.AppliedImport applied) {
        return new ImportData(
                ApiValues.formatEnum(applied.getSubject(), "SUBJECT_"),
                applied.getRowCount(),
                applied.getTotalQuantity());
    }

    private static AdjustmentData describeAdjustment(Adjustment adjustment) {
        return new AdjustmentData(
                adjustment.getSku(),
                adjustment.getQuantity(),
                adjustment.getReason(),
                adjustment.getIdempotencyKey(),
                adjustment.getStore() == 0 ? null : adjustment.getStore(),
                adjustment.getReverses().isEmpty() ? null : adjustment.getReverses(),
                adjustment.getEffectiveAtMs() == 0 ? null : ApiValues.formatTime(adjustment.getEffectiveAtMs()),
                adjustment.hasDerivedTotal() ? adjustment.getDerivedTotal() : null);
    }
}
