package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads how much of each store's history is in the balances. A store reports to each shard separately. */
public record MergedPositions(LedgerClient ledger, int shardCount) {
    /** A history that reaches {@code position} has every archived operation of {@code store} that any shard has merged.
     *
     * @param isPartitioned whether its session with its home shard is. A store uploads only what that shard has merged.
     */
    public record MergedPosition(int store, long position, boolean isPartitioned, boolean awaitsIntentOutcome) {
        private MergedPosition mergePosition(MergedPosition other) {
            return new MergedPosition(
                    store,
                    Math.max(position, other.position),
                    isPartitioned || other.isPartitioned,
                    awaitsIntentOutcome || other.awaitsIntentOutcome);
        }
    }

    /** Returns the position of each store from {@code firstStore} to {@code lastStore}, in that order. */
    public CompletableFuture<List<MergedPosition>> readPositions(int firstStore, int lastStore, boolean allowsStale) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setAfter(firstStore - 1).setLimit(lastStore - firstStore + 1))
                .build();
        return Futures.awaitAll(
                        IntStream.rangeClosed(1, shardCount).mapToObj(shard -> readShard(shard, query, allowsStale)))
                .thenApply(shards -> {
                    Map<Integer, MergedPosition> highestByStore = new TreeMap<>();
                    shards.stream()
                            .flatMap(List::stream)
                            .filter(merged -> merged.store() <= lastStore)
                            .forEach(merged ->
                                    highestByStore.merge(merged.store(), merged, MergedPosition::mergePosition));
                    return List.copyOf(highestByStore.values());
                });
    }

    private CompletableFuture<List<MergedPosition>> readShard(int shard, LedgerQuery query, boolean allowsStale) {
        return ledger.query(shard, query, allowsStale)
                .thenCompose(result -> result.getSessionsList().stream().anyMatch(MergedPositions::isAtRestartPoint)
                        ? ledger.readRebuilds(shard, allowsStale)
                                .thenApply(rebuilds ->
                                        toPositions(shard, result.getSessionsList(), rebuilds.getRebuildsList()))
                        : CompletableFuture.completedFuture(toPositions(shard, result.getSessionsList(), List.of())));
    }

    /** The archive may never reach a restart point, so the end of the history that its rebuild merged replaces it. */
    private List<MergedPosition> toPositions(int shard, List<SessionView> sessions, List<StoreRebuild> rebuilds) {
        Map<Integer, Long> historyEndByStore = new HashMap<>();
        rebuilds.forEach(rebuild -> historyEndByStore.put(
                rebuild.getStore(), rebuild.getRestartPoint().getArchivedPosition()));
        return sessions.stream()
                .map(session -> new MergedPosition(
                        session.getStore(),
                        isAtRestartPoint(session)
                                ? historyEndByStore.getOrDefault(session.getStore(), session.getMergedPosition())
                                : session.getMergedPosition(),
                        session.getMode() == SessionMode.SESSION_MODE_PARTITIONED
                                && Keys.getHomeShard(session.getStore(), shardCount) == shard,
                        session.getAwaitsIntentOutcome()))
                .toList();
    }

    private static boolean isAtRestartPoint(SessionView session) {
        return session.getMergedPosition() > 0 && Generations.isGenerationStart(session.getMergedPosition());
    }
}
