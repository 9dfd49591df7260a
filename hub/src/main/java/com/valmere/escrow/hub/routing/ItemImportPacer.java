package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.LedgerResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the rate of new items to what the stores' links carry. A store applies its directives in order, so a borrow's grant
 * waits for every catalog page before it. Confined to the node's event loop.
 */
final class ItemImportPacer {
    /** For all shards together. As barcodes, that is 1.3 Mbit/s on each store's link. */
    private static final int ITEMS_PER_MS = 25;

    /** Over all shards. So many full commands take as long as their timeout. */
    private static final int MAX_CHAIN_WAITING_COUNT = 256;

    private final EventLoop loop;
    private final int maxWaitingCount;
    private final int shardCount;
    private final TaskQueue commands = new TaskQueue(1);

    ItemImportPacer(NodeContext context) {

        this.loop = context.loop();
        this.shardCount = context.shardCount();
        this.maxWaitingCount = MAX_CHAIN_WAITING_COUNT / context.shardCount();
    }

    /** Runs {@code submission} in its turn. Rows that the ledger skips take no time, so a repeated import is fast. */
    CompletableFuture<LedgerResponse> submitInTurn(Supplier<CompletableFuture<LedgerResponse>> submission) {
        return commands.submitUnlessFull(maxWaitingCount, () -> {
            long startTimeMs = loop.getMonotonicTimeMs();
            return submission.get().thenCompose(result -> {
                long endTimeMs =
                        startTimeMs + (long) result.getCommandResult().getAppliedCount() * shardCount / ITEMS_PER_MS;
                return Futures.createTimer(loop, Math.max(0, endTimeMs - loop.getMonotonicTimeMs()))
                        .thenApply(_ -> result);
            });
        });
    }
}
