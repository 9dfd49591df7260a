package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import java.util.HashMap;
import java.util.Map;

/** Adds to a page of compensations what a reader needs to see each one once, even across a restore. */
record CompensationPages(Shard shard) {
    QueryResult annotatePage(Page page, QueryResult result) {
        Map<Integer, Long> firstUncopiedIdByStore = new HashMap<>();
        long copiedCount = result.getCompensationsList().stream()
                .takeWhile(compensation -> compensation.getId()
                        < firstUncopiedIdByStore.computeIfAbsent(compensation.getStore(), this::findFirstUncopiedId))
                .count();
        return result.toBuilder()
                .setCopiedCount((int) copiedCount)
                .setFollowsLostId(shard.records.compensationIds.isSkipped(page.getAfter()))
                .build();
    }

    /** Returns the lowest id of a compensation whose copy {@code store} may lack. */
    private long findFirstUncopiedId(int store) {
        Session session = shard.sessions.get(store);
        if (!session.keepsCompensations()) {
            return 0;
        }
        return session.getDirectives().getPending().stream()
                .flatMap(pending -> pending.getDirective().getCompensations().getCopiesList().stream())
                .mapToLong(CompensationCopy::getId)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
