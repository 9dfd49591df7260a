package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import java.util.concurrent.CompletableFuture;

/**
 * Reaches any ledger shard from any hub node. Confined to the node's event loop, where its futures complete too.
 *
 * <p>A future fails with {@link com.valmere.escrow.runtime.UnavailableException} after a bounded time.
 */
public interface LedgerClient {
    /** Commits {@code command} at the shard's leader, which sets its time. After a failure, the outcome is unknown. */
    CompletableFuture<CommandResult> submit(int shard, LedgerCommand command);

    /**
     * Reads a state that includes everything committed before the call or, if {@code allowStale}, whatever this hub's
     * replica of the shard holds.
     */
    CompletableFuture<QueryResult> query(int shard, LedgerQuery query, boolean allowStale);
}
