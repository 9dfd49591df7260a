package com.valmere.escrow.hub.ledger.catalog;

import com.valmere.escrow.protocol.wire.CatalogSegment;
import java.util.LinkedHashMap;
import java.util.function.Supplier;

/** The segments that were last encoded for ranges of items. It is no part of the replicated state. */
final class SegmentCache {
    /** The number of segments in an import of 8 million items into one shard. */
    private static final int MAX_SEGMENT_COUNT = 4_096;

    private record Range(int firstIndex, int endIndex) {}

    private final LinkedHashMap<Range, CatalogSegment> segments = new LinkedHashMap<>();

    CatalogSegment getOrEncode(int firstIndex, int endIndex, Supplier<CatalogSegment> encoder) {
        if (segments.size() > MAX_SEGMENT_COUNT) {
            segments.pollFirstEntry();
        }
        return segments.computeIfAbsent(new Range(firstIndex, endIndex), _ -> encoder.get());
    }

    /** Discards the segments with an item in {@code [firstIndex, endIndex)}. */
    void invalidateRange(int firstIndex, int endIndex) {
        segments.keySet().removeIf(range -> range.firstIndex() < endIndex && firstIndex < range.endIndex());
    }
}
