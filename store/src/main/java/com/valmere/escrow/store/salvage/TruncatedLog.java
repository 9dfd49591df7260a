package com.valmere.escrow.store.salvage;

import com.valmere.escrow.replication.log.TruncatedEntries;
import java.util.List;

/** One file of a running node's {@link TruncatedEntries}. It has requests, but no events. */
record TruncatedLog(String name, Doubts doubts) implements SalvageSource {
    @Override
    public Page readPage(long afterPosition, List<Long> stampPositions) {
        return new Page(name, null);
    }

    @Override
    public List<String> readSkus(int shard, int firstIndex) {
        return List.of();
    }

    @Override
    public Doubts readDoubts() {
        return doubts;
    }

    @Override
    public List<RequestKey> findSettledRequests(List<RequestKey> requests) {
        return List.of();
    }
}
