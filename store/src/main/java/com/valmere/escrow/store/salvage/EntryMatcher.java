package com.valmere.escrow.store.salvage;

import com.valmere.escrow.replication.log.IntactEntries;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the {@link RequestsInDoubt} of a damaged directory, by matching its Raft entries with its events. Many attempts
 * record nothing, so one without an outcome is in doubt only where events are missing. Blocking; used once.
 */
final class EntryMatcher {
    private static final long NO_OUTCOME = -1;

    /** By the hash of an attempt: how many positions before its outcome have no event. */
    private final Long2LongOpenHashMap missingCountByHash = new Long2LongOpenHashMap();

    private final List<StoreCommand> requestsInDoubt = new ArrayList<>();
    /** The attempts since the last one whose result is known. */
    private final List<StoreCommand> unmatchedAttempts = new ArrayList<>();

    private long eventCount;
    private long lastMissingCount;

    private EntryMatcher() {}

    /** @param replayedIndex {@code events} has the outcomes that a replay of the entries through this index recorded */
    static List<StoreCommand> findRequestsInDoubt(Disk directory, LogReader events, long replayedIndex)
            throws IOException {
        EntryMatcher matcher = new EntryMatcher();
        IntactEntries.scanEntries(
                directory,
                (_, _, entry) -> RequestsInDoubt.parseAcceptableAttempts(entry.getCommandsList())
                        .forEach(attempt -> matcher.missingCountByHash.put(
                                RequestKey.of(attempt).computeHash(), NO_OUTCOME)));
        events.forEachRecord(record -> matcher.missingCountByHash.replace(
                RequestKey.of(record.getOutcome()).computeHash(),
                record.getPosition() - events.getStartPosition() - ++matcher.eventCount));
        IntactEntries.scanEntries(directory, (index, _, entry) -> {
            RequestsInDoubt.parseAcceptableAttempts(entry.getCommandsList()).forEach(matcher::matchAttempt);
            if (index == replayedIndex) {
                // The total includes events that are missing after this entry, so it is no base for the next interval.
                matcher.endInterval(events.getEndPosition() - events.getStartPosition() - matcher.eventCount);
            }
        });
        matcher.requestsInDoubt.addAll(matcher.unmatchedAttempts);
        return matcher.requestsInDoubt;
    }

    private void matchAttempt(StoreCommand attempt) {
        long missingCount = missingCountByHash.get(RequestKey.of(attempt).computeHash());
        if (missingCount == NO_OUTCOME) {
            unmatchedAttempts.add(attempt);
        } else {
            endInterval(missingCount);
            lastMissingCount = missingCount;
        }
    }

    private void endInterval(long missingCount) {
        if (missingCount != lastMissingCount) {
            requestsInDoubt.addAll(unmatchedAttempts);
        }
        unmatchedAttempts.clear();
    }
}
