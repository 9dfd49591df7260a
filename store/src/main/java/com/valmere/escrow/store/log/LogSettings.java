package com.valmere.escrow.store.log;

import java.time.Duration;

/**
 * The shape of the event log. It must be equal on a store's three nodes, because their files must be.
 *
 * @param segmentEntryCount the number of records, or of index entries, at which a segment is sealed
 * @param retentionMs the least time for which an outcome is replayed
 */
public record LogSettings(int segmentEntryCount, long retentionMs) {
    /** A record adds at most two entries, so the index stays within 65,536 slots, which are 1 MiB. */
    public static final LogSettings DEFAULT =
            new LogSettings(49_150, Duration.ofDays(7).toMillis());

    /** Returns the age at which a segment is sealed even if it is not full: six hours by default. */
    long getMaxSegmentAgeMs() {
        return retentionMs / 28;
    }
}
