package com.valmere.escrow.hub.rebuild;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of positions, as disjoint ranges {@code (afterPosition, lastPosition]}. Not thread-safe. */
final class PositionRanges {
    private final NavigableMap<Long, Long> lastByAfterPosition = new TreeMap<>();

    void addRange(long afterPosition, long lastPosition) {
        long mergedAfterPosition = afterPosition;
        long mergedLastPosition = lastPosition;
        for (Map.Entry<Long, Long> range = lastByAfterPosition.floorEntry(lastPosition);
                range != null && range.getValue() >= afterPosition;
                range = lastByAfterPosition.floorEntry(lastPosition)) {
            mergedAfterPosition = Math.min(mergedAfterPosition, range.getKey());
            mergedLastPosition = Math.max(mergedLastPosition, range.getValue());
            lastByAfterPosition.remove(range.getKey());
        }
        lastByAfterPosition.put(mergedAfterPosition, mergedLastPosition);
    }

    boolean containsRange(long afterPosition, long lastPosition) {
        Map.Entry<Long, Long> range = lastByAfterPosition.floorEntry(afterPosition);
        return range != null && range.getValue() >= lastPosition;
    }

    boolean containsPosition(long position) {
        return containsRange(position - 1, position);
    }

    void clear() {
        lastByAfterPosition.clear();
    }
}
