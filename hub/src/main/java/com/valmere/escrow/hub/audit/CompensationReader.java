package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads the compensations of items from this hub's replica of a shard, a page at a time. Confined to the event loop. */
record CompensationReader(LedgerClient ledger, int shard, Predicate<Compensation> filter) {
    private static final int PAGE_SIZE = 1_000;

    /** Returns those of the list's first {@code count} that match the filter. The list only grows. */
    CompletableFuture<List<Compensation>> readCompensations(long count) {
        return readPages(0, count, new ArrayList<>());
    }

    private CompletableFuture<List<Compensation>> readPages(
            long afterId, long remainingCount, List<Compensation> matches) {
        if (remainingCount == 0) {
            return CompletableFuture.completedFuture(matches);
        }
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListCompensations(
                        Page.newBuilder().setAfter(afterId).setLimit((int) Math.min(remainingCount, PAGE_SIZE)))
                .build();
        return ledger.query(shard, query, true).thenCompose(result -> {
            List<Compensation> page = result.getCompensationsList();
            if (page.size() < remainingCount && !result.hasNext()) {
                throw new UnavailableException("the replica of shard " + shard + " is still catching up");
            }
            page.stream()
                    .filter(compensation -> Keys.isItem(compensation.getKey()) && filter.test(compensation))
                    .forEach(matches::add);
            return readPages(result.getNext(), remainingCount - page.size(), matches);
        });
    }
}
