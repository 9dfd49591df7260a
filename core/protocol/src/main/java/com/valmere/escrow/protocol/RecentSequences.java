package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.TillRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The highest sequence of each of the {@link #MAX_TILL_COUNT} tills that were added last. Not thread-safe. */
public final class RecentSequences {
    public static final int MAX_TILL_COUNT = 256;

    private final SequencedMap<String, Long> sequenceByTill = new LinkedHashMap<>();

    public void addSequence(String till, long sequence) {
        sequenceByTill.putLast(till, Math.max(sequence, sequenceByTill.getOrDefault(till, sequence)));
        if (sequenceByTill.size() > MAX_TILL_COUNT) {
            sequenceByTill.pollFirstEntry();
        }
    }

    public void addTills(List<TillRange> tills) {
        tills.forEach(range -> addSequence(range.getTill(), range.getMaxSequence()));
    }

    /** Returns the tills without {@code min_sequence}, the most recent last. */
    public List<TillRange> listTills() {
        return sequenceByTill.entrySet().stream()
                .map(entry -> TillRange.newBuilder()
                        .setTill(entry.getKey())
                        .setMaxSequence(entry.getValue())
                        .build())
                .toList();
    }
}
