package com.valmere.escrow.kafka;

import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** A reader's source offset. Its partition is the reader's index, so a change of {@code sources} is detected instead of read again. */
record ReaderOffset(String sources, String cursor) {
    static Map<String, String> createPartition(int readerIndex) {
        return Map.of("reader", String.valueOf(readerIndex));
    }

    static void validatePartition(@Nullable Map<String, ?> partition) {
        if (partition == null
                || partition.size() != 1
                || !(partition.get("reader") instanceof String index && index.matches("0|[1-9][0-9]*"))) {
            throw new ConnectException("partition must have only the string reader, an index into "
                    + FeedSourceConfig.SOURCES + ", but is " + partition);
        }
    }

    static ReaderOffset parseOffset(Map<String, ?> offset) {
        if (offset.get("sources") instanceof String sources && offset.get("cursor") instanceof String cursor) {
            return new ReaderOffset(sources, cursor);
        }
        throw new ConnectException("offset must have the strings sources and cursor, but is " + offset);
    }

    Map<String, String> toMap() {
        return Map.of("sources", sources, "cursor", cursor);
    }
}
