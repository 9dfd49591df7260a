package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.Problem;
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
}
