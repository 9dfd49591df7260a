package com.valmere.escrow.protocol.block;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of integers, as disjoint ranges {@code (after, last]}. Not thread-safe. */
public final class RangeSet {
    private final NavigableMap<Long, Long> lastByAfter = new TreeMap<>();

    public void addRange(long after, long last) {
        long mergedAfter = after;
        long mergedLast = last;
        for (Map.Entry<Long, Long> range = lastByAfter.floorEntry(last);
                range != null && range.getValue() >= after;
                range = lastByAfter.floorEntry(last)) {
            mergedAfter = Math.min(mergedAfter, range.getKey());
            mergedLast = Math.max(mergedLast, range.getValue());
            lastByAfter.remove(range.getKey());
        }
        lastByAfter.put(mergedAfter, mergedLast);
    }

    public boolean containsRange(long after, long last) {
        Map.Entry<Long, Long> range = lastByAfter.floorEntry(after);
        return range != null && range.getValue() >= last;
    }

    public boolean contains(long value) {
        return containsRange(value - 1, value);
    }

    /** Returns a read-only view that maps each range's {@code after} to its {@code last}. */
    NavigableMap<Long, Long> getRanges() {
        return Collections.unmodifiableNavigableMap(lastByAfter);
    }

    public void clear() {
        lastByAfter.clear();
    }
}
