package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import java.util.Arrays;

/**
 * Gives each record a hash that covers all earlier records, so that two branches of a log differ at every position after
 * their fork. The hubs keep these hashes, so the function is a part of the protocol.
 */
public final class HashChain {
    /** Covers the reports in flight, whose hashes then need no disk read. */
    private static final int CACHED_HASH_COUNT = 1_024;

    private final long[] cachedPositions = new long[CACHED_HASH_COUNT];
    private final long[] cachedHashes = new long[CACHED_HASH_COUNT];
    private long lastHash;

    /** @param lastHash 0 if the chain is not enabled */
    HashChain(long lastHash) {
        this.lastHash = lastHash;
    }

    /** Chains all later records. */
    public void enable() {
        if (lastHash == 0) {
            lastHash = 1;
        }
    }

    long getLastHash() {
        return lastHash;
    }

    /** Builds the next record of the log. */
    LogRecord chainRecord(LogRecord.Builder builder) {
        if (lastHash == 0) {
            return builder.build();
        }
        Fingerprint hash = new Fingerprint().addLong(lastHash).addLong(builder.getPosition());
        if (builder.hasOutcome()) {
            Outcome outcome = builder.getOutcome();
            hash.addLong(outcome.getFingerprint())
                    .addLong(outcome.getRecordedAtMs())
                    .addLong(outcome.hasRefusal() ? 1 : 0);
        } else {
            hash.addLong(Arrays.hashCode(builder.build().toByteArray())).addLong(builder.getRecordedAtMs());
        }
        // In a report, 0 means unknown.
        lastHash = hash.getValue() | 1;
        cacheHash(builder.getPosition(), lastHash);
        return builder.setChainHash(lastHash).build();
    }

    void cacheHash(long position, long hash) {
        cachedPositions[getSlot(position)] = position;
        cachedHashes[getSlot(position)] = hash;
    }

    /** Returns the hash of a record that was recently appended or read, or 0. */
    long findCachedHash(long position) {
        return cachedPositions[getSlot(position)] == position ? cachedHashes[getSlot(position)] : 0;
    }

    private static int getSlot(long position) {
        return Math.floorMod(position, CACHED_HASH_COUNT);
    }
}
