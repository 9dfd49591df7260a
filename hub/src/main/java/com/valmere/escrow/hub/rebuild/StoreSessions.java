package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.routing.CommandSplitter;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.StockRecordQuery;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.UnconfirmedReport;
import com.valmere.escrow.hub.wire.UnconfirmedReportQuery;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads and changes one store's sessions at all shards. Lists are in shard order. Confined to the event loop. */
record StoreSessions(LedgerClient ledger, int shardCount) {
    private static final int MAX_RECORD_COUNT = 10_000;

    CompletableFuture<List<MergedBranches>> readBranches(int store) {
        LedgerQuery query = LedgerQuery.newBuilder().setGetBranches(store).build();
        return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                .mapToObj(shard -> ledger.query(shard, query, false).thenApply(result -> {
                    if (!result.hasBranches()) {
                        throw new Problem(404, "unknown_store", "the ledger has no store " + store);
                    }
                    return result.getBranches();
                })));
    }

    CompletableFuture<Void> submitCommand(int shard, LedgerCommand.Builder command) {
        return ledger.submit(shard, command.build()).thenAccept(result -> {
            if (result.getStatus() != CommandResult.Status.STATUS_OK) {
                throw new Problem(409, "conflict", result.getDetail());
            }
        });
    }

    CompletableFuture<Void> submitRebuild(int shard, RebuildStore command) {
        return CommandSplitter.submitCommand(
                "store " + command.getFinalReport().getStore(),
                command,
                () -> submitCommand(shard, LedgerCommand.newBuilder().setRebuildStore(command)),
                fragment -> submitCommand(
                        shard,
                        LedgerCommand.newBuilder()
                                .setRebuildStore(RebuildStore.newBuilder().setFragment(fragment))));
    }

    /** Fails if the shard's undo log changes during the read. */
    CompletableFuture<ShardReconciler.Input> readUndoLog(int shard, MergedBranches branches) {
        int store = branches.getSession().getStore();
        return readRemainingReports(shard, store, new ArrayList<>())
                .thenCompose(undoLog -> ledger.query(
                                shard,
                                LedgerQuery.newBuilder().setGetBranches(store).build(),
                                false)
                        .thenApply(QueryResult::getBranches)
                        .thenApply(current -> {
                            if (current.getConfirmedPosition() != branches.getConfirmedPosition()
                                    || current.getSession().getCursor()
                                            != branches.getSession().getCursor()) {
                                throw new Problem(
                                        409,
                                        "conflict",
                                        "the session of store " + store + " changed during the rebuild");
                            }
                            return new ShardReconciler.Input(branches, undoLog);
                        }));
    }

    CompletableFuture<List<StockRecordView>> readStockRecords(int shard, int store, List<Long> itemKeys) {
        return Futures.awaitAll(itemKeys.stream()
                        .gather(Gatherers.windowFixed(MAX_RECORD_COUNT))
                        .map(keys -> LedgerQuery.newBuilder()
                                .setListStockRecords(StockRecordQuery.newBuilder()
                                        .setStore(store)
                                        .addAllKeys(keys))
                                .build())
                        .map(query -> ledger.query(shard, query, false)))
                .thenApply(results -> results.stream()
                        .flatMap(result -> result.getStockRecordsList().stream())
                        .toList());
    }

    private CompletableFuture<List<UnconfirmedReport>> readRemainingReports(
            int shard, int store, List<UnconfirmedReport> reports) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListUnconfirmedReports(
                        UnconfirmedReportQuery.newBuilder().setStore(store).setFirstIndex(reports.size()))
                .build();
        return ledger.query(shard, query, false)
                .thenCompose(result -> reports.addAll(result.getUnconfirmedReportsList())
                        ? readRemainingReports(shard, store, reports)
                        : CompletableFuture.completedFuture(reports));
    }
}
