package com.valmere.escrow.store.log;

import com.valmere.escrow.store.wire.LogSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Every till that the store has seen. A till has two index streams, both keyed by its sequences: its own outcomes, and
 * the voids and returns that name them. The highest sequence of a stream rules out most lookups.
 */
final class Tills {
    static final int NO_STREAM = -1;
    static final long NO_SEQUENCE = -1;

    /** The value of each constant's {@code offset} is part of the index format. */
    enum StreamKind {
        OUTCOMES(0),
        REVERSALS(1);

        private final int offset;

        StreamKind(int offset) {
            this.offset = offset;
        }
    }

    private static final int STREAMS_PER_TILL = 2;

    private final List<String> names = new ArrayList<>();
    private final Object2IntOpenHashMap<String> firstStreamByName = new Object2IntOpenHashMap<>();
    private final LongArrayList highestSequences = new LongArrayList();
    private final LongArrayList expiredSequences = new LongArrayList();
    private int expiredTillCount;

    Tills(LogSnapshot snapshot) {
        firstStreamByName.defaultReturnValue(NO_STREAM);
        snapshot.getTillsList().forEach(this::addName);
        highestSequences.addAll(snapshot.getHighestSequencesList());
        expiredSequences.addAll(snapshot.getExpiredSequencesList());
        expiredTillCount = (int) IntStream.range(0, names.size())
                .filter(this::hasExpiredSequence)
                .count();
    }

    int getTillCount() {
        return names.size();
    }

    /** Returns the number of tills of which nothing has expired: those first seen within the retention period. */
    int getRecentTillCount() {
        return names.size() - expiredTillCount;
    }

    int findStream(String till, StreamKind kind) {
        int firstStream = firstStreamByName.getInt(till);
        return firstStream == NO_STREAM ? NO_STREAM : firstStream + kind.offset;
    }

    /** Records that a stream has reached {@code sequence}, and returns the stream. */
    int addSequence(String till, StreamKind kind, long sequence) {
        int stream = findStream(till, kind);
        if (stream == NO_STREAM) {
            stream = addName(till) + kind.offset;
            for (int i = 0; i < STREAMS_PER_TILL; i++) {
                highestSequences.add(NO_SEQUENCE);
                expiredSequences.add(NO_SEQUENCE);
            }
        }
        highestSequences.set(stream, Math.max(highestSequences.getLong(stream), sequence));
        return stream;
    }

    void expireSequence(int stream, long sequence) {
        if (!hasExpiredSequence(stream / STREAMS_PER_TILL)) {
            expiredTillCount++;
        }
        expiredSequences.set(stream, Math.max(expiredSequences.getLong(stream), sequence));
    }

    long getHighestSequence(int stream) {
        return stream == NO_STREAM ? NO_SEQUENCE : highestSequences.getLong(stream);
    }

    long getExpiredSequence(int stream) {
        return stream == NO_STREAM ? NO_SEQUENCE : expiredSequences.getLong(stream);
    }

    Supplier<LogSnapshot.Builder> captureSnapshot() {
        List<String> namesCopy = new ArrayList<>(names);
        LongArrayList highestCopy = highestSequences.clone();
        LongArrayList expiredCopy = expiredSequences.clone();
        return () -> LogSnapshot.newBuilder()
                .addAllTills(namesCopy)
                .addAllHighestSequences(highestCopy)
                .addAllExpiredSequences(expiredCopy);
    }

    private boolean hasExpiredSequence(int tillIndex) {
        int firstStream = tillIndex * STREAMS_PER_TILL;
        return getExpiredSequence(firstStream + StreamKind.OUTCOMES.offset) != NO_SEQUENCE
                || getExpiredSequence(firstStream + StreamKind.REVERSALS.offset) != NO_SEQUENCE;
    }

    private int addName(String till) {
        int firstStream = names.size() * STREAMS_PER_TILL;
        names.add(till);
        firstStreamByName.put(till, firstStream);
        return firstStream;
    }
}
