package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.routing.CommandSplitter;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.AppendMergeRecords;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergeRecordQuery;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads and changes one store's sessions at all shards. Lists are in shard order. Confined to the event loop. */
record StoreSessions(LedgerClient ledger, int shardCount) {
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

    /** Returns the records that {@code branches} counts. */
    CompletableFuture<List<MergeRecord>> readRecords(int shard, MergedBranches branches) {
        return readRemainingRecords(shard, branches.getMergedHistory(), new ArrayList<>());
    }

    /** Submits one command for each batch. The first fails if the shard has gained records since {@code branches}. */
    CompletableFuture<Void> appendRecords(int shard, MergedBranches branches, List<List<MergeRecord>> batches) {
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        int index = branches.getMergedHistory().getRecordCount();
        for (List<MergeRecord> batch : batches) {
            AppendMergeRecords.Builder command = AppendMergeRecords.newBuilder()
                    .setStore(branches.getSession().getStore())
                    .setFirstIndex(index)
                    .addAllRecords(batch);
            result = result.thenCompose(
                    _ -> submitCommand(shard, LedgerCommand.newBuilder().setAppendMergeRecords(command)));
            index += batch.size();
        }
        return result;
    }

    /** {@code shards} and the result are in shard order. */
    CompletableFuture<List<List<MergeRecord>>> readAllRecords(List<MergedBranches> shards) {
        return Futures.awaitAll(
                IntStream.range(0, shards.size()).mapToObj(index -> readRecords(index + 1, shards.get(index))));
    }

    private CompletableFuture<List<MergeRecord>> readRemainingRecords(
            int shard, MergedHistory history, List<MergeRecord> records) {
        if (records.size() >= history.getRecordCount()) {
            return CompletableFuture.completedFuture(records.subList(0, history.getRecordCount()));
        }
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListMergeRecords(MergeRecordQuery.newBuilder()
                        .setStore(history.getStore())
                        .setFirstIndex(records.size()))
                .build();
        return ledger.query(shard, query, false).thenCompose(result -> {
            if (!records.addAll(result.getMergeRecordsList())) {
                throw new UnavailableException("shard " + shard + " lost merge records of store " + history.getStore()
                        + " during the rebuild");
            }
            return readRemainingRecords(shard, history, records);
        });
    }
}
