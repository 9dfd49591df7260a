package com.valmere.escrow.allowances;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.io.IOException;
import java.util.List;

/** Merges consecutive segments into one, holding one page of each in memory. */
final class SegmentMerger {
    private SegmentMerger() {}

    /** {@code segments} are oldest first, and only the first may be full. The newest allowance of an account wins. */
    static void merge(int shardCount, List<Segment> segments, SegmentEncoder.PageSink sink) throws IOException {
        SegmentEncoder encoder = new SegmentEncoder(
                shardCount, segments.getFirst().fromIndex(), segments.getLast().toIndex(), sink);
        ObjectHeapPriorityQueue<Reader> readers = new ObjectHeapPriorityQueue<>(segments.size());
        for (Segment segment : segments) {
            Reader reader = new Reader(segment);
            if (reader.advance()) {
                readers.enqueue(reader);
            }
        }
        long previousKey = 0;
        while (!readers.isEmpty()) {
            Reader reader = readers.first();
            if (reader.key != previousKey) {
                previousKey = reader.key;
                encoder.add(reader.key, reader.allowances[reader.entry]);
            }
            if (reader.advance()) {
                readers.changed();
            } else {
                readers.dequeue();
            }
        }
        encoder.finish();
    }

    private static final class Reader implements Comparable<Reader> {
        private final Segment segment;
        private int pageIndex = -1;
        private long[] keys = LongArrays.EMPTY_ARRAY;
        private long[] allowances = LongArrays.EMPTY_ARRAY;
        private int entry = -1;
        private long key;

        Reader(Segment segment) {
            this.segment = segment;
        }

        /** Moves to the next larger key. Pages that came from different servers may overlap. */
        boolean advance() throws IOException {
            while (true) {
                if (++entry < keys.length) {
                    if (Long.compareUnsigned(keys[entry], key) > 0) {
                        key = keys[entry];
                        return true;
                    }
                } else if (++pageIndex < segment.getPageCount()) {
                    Page page = segment.readPage(pageIndex);
                    keys = page.decodeKeys();
                    allowances = page.decodeAllowances(keys.length);
                    entry = -1;
                } else {
                    return false;
                }
            }
        }

        @Override
        public int compareTo(Reader other) {
            return key != other.key
                    ? Long.compareUnsigned(key, other.key)
                    : Long.compare(other.segment.toIndex(), segment.toIndex());
        }
    }
}
