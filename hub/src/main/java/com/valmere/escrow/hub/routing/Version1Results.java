package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.QueryResult;

/** Fills in the totals that a leader of release 0.1.0 omits. At its version, all stock is unlocated, and every slice exclusive. */
final class Version1Results {
    private Version1Results() {}

    static QueryResult completeResult(QueryResult result) {
        QueryResult.Builder completed = result.toBuilder();
        completed
                .getItemsBuilderList()
                .forEach(item -> item.setExclusive(item.getHeld()).setUnlocated(item.getBalance()));
        completed.getSlicesBuilderList().forEach(slice -> slice.setExclusive(slice.getHeld()));
        completed.getStoreSlicesBuilderList().forEach(slice -> slice.setExclusive(slice.getHeld()));
        return completed.build();
    }
}
