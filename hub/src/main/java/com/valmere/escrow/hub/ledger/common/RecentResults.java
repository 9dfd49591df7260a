package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.RecentResult;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/** The results of the latest commands, by an id that their repeats have too. */
public final class RecentResults {
    private static final int CAPACITY = 4_096;

    private final SequencedMap<Long, RecentResult> resultById = new LinkedHashMap<>();

    public Optional<CommandResult.Builder> findResult(long id) {
        return Optional.ofNullable(resultById.get(id)).map(recent -> recent.getResult().toBuilder());
    }

    public void addResult(long id, CommandResult.Builder result) {
        resultById.put(id, RecentResult.newBuilder().setId(id).setResult(result).build());
        if (resultById.size() > CAPACITY) {
            resultById.pollFirstEntry();
        }
    }

    /** Returns the results, oldest first. */
    public Collection<RecentResult> getResults() {
        return resultById.values();
    }

    public void restoreResults(List<RecentResult> results) {
        results.forEach(result -> resultById.put(result.getId(), result));
    }
}
