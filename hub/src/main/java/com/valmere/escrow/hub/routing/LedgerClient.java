package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.Problem;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reaches any ledger shard from any hub node. Confined to the node's event loop, where its futures complete too.
 *
 * <p>A future fails with {@link com.valmere.escrow.runtime.UnavailableException} after a bounded time.
 */
public interface LedgerClient {
    /** Commits {@code command} at the shard's leader, which sets its time, and completes once it is backed up. After a failure, the outcome is unknown. */
    CompletableFuture<CommandResult> submit(int shard, LedgerCommand command);

    /**
     * Reads a state that includes everything committed before the call or, if {@code allowStale}, whatever this hub's
     * replica of the shard holds.
     */
    CompletableFuture<QueryResult> query(int shard, LedgerQuery query, boolean allowStale);

    /** Completes once everything that {@code shard} has committed so far is backed up, or fails with 503. */
    CompletableFuture<Void> awaitBackup(int shard);

    /** Returns the backed-up index of {@code shard}, after a short wait for {@code index}. Without a repository, all indexes count. */
    CompletableFuture<Long> getBackedUpIndex(int shard, long index, boolean allowStale);

    /** Reads every page of the summary of the rebuilds that {@code shard} has recorded. */
    default CompletableFuture<RebuildsImage> readRebuilds(int shard, boolean allowStale) {
        return readRebuilds(shard, allowStale, RebuildsImage.newBuilder());
    }

    private CompletableFuture<RebuildsImage> readRebuilds(
            int shard, boolean allowStale, RebuildsImage.Builder earlierPages) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListRebuilds(true)
                .setFirstRebuildIndex(earlierPages.getRebuildsCount())
                .build();
        return query(shard, query, allowStale).thenCompose(result -> {
            earlierPages.mergeFrom(result.getRebuilds());
            return result.hasNext()
                    ? readRebuilds(shard, allowStale, earlierPages)
                    : CompletableFuture.completedFuture(earlierPages.build());
        });
    }

    /** Returns how the replicas of {@code shard} that answer differ, if they do. */
    CompletableFuture<Optional<String>> findDivergence(int shard);

    /** Fails with 503 unless every shard can commit a command and back it up now. Changes nothing. */
    default CompletableFuture<?> requireWritableShards(int shardCount) {
        LedgerCommand probe = LedgerCommand.newBuilder()
                .setIssueFencingToken(Tick.getDefaultInstance())
                .build();
        return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                .mapToObj(shard -> submit(shard, probe).thenCompose(_ -> awaitBackup(shard))));
    }

    /** Fails with 409 if the replicas of a shard have diverged. */
    default CompletableFuture<Void> requireEqualReplicas(int shardCount) {
        return Futures.awaitAll(IntStream.rangeClosed(1, shardCount).mapToObj(this::findDivergence))
                .thenAccept(divergences -> {
                    String detail =
                            divergences.stream().flatMap(Optional::stream).collect(Collectors.joining(". "));
                    if (!detail.isEmpty()) {
                        throw new Problem(409, "replicas_diverged", detail);
                    }
                });
    }
}
