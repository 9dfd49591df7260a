package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's allowances at one moment. Immutable.
 *
 * @param segments a full segment and the changes since, oldest first; or none
 * @param supersededSegments the changes that were last merged into {@code segments}, oldest first
 * @param incarnation that of the ledger which the segments describe
 */
record ShardView(List<Segment> segments, List<Segment> supersededSegments, Cursor cursor, long incarnation) {
    static final ShardView EMPTY = new ShardView(List.of(), List.of(), Cursor.ofIndex(0), 0);

    long findAllowance(long accountKey) throws IOException {
        for (Segment segment : segments.reversed()) {
            long allowance = segment.findAllowance(accountKey);
            if (allowance != Segment.ABSENT) {
                return allowance;
            }
        }
        return 0;
    }

    /**
     * Adds the pages that a node at {@code client} needs next to {@code frames}, until they reach {@code sizeBytes}. It parses
     * none: a hub sends each page to every store.
     */
    void readNextFrames(Cursor client, int sizeBytes, List<ByteString> frames) throws IOException {
        Cursor cursor = client;
        int remainingBytes = sizeBytes;
        while (remainingBytes > 0) {
            Segment segment = findNextSegment(cursor);
            if (segment == null) {
                return;
            }
            int firstIndex = segment.isFull() == cursor.isFull() ? segment.findPage(cursor.afterKey() + 1) : 0;
            for (ByteString frame : segment.readFrames(firstIndex, remainingBytes)) {
                frames.add(frame);
                remainingBytes -= frame.size();
            }
            cursor = Cursor.ofIndex(segment.toIndex());
        }
    }

    private @Nullable Segment findNextSegment(Cursor client) {
        for (Segment covering : client.isFull() ? segments : segments.reversed()) {
            if (covering.hasChangesAfter(client.ledgerIndex())) {
                return client.isFull() ? covering : selectCheaperSegment(client.ledgerIndex(), covering);
            }
        }
        return null;
    }

    /** Returns {@code merged}, or the first of its parts after {@code ledgerIndex} if those are smaller together. */
    private Segment selectCheaperSegment(long ledgerIndex, Segment merged) {
        Segment firstPart = merged;
        long reachedIndex = ledgerIndex;
        long sizeBytes = 0;
        for (Segment part : supersededSegments) {
            if (reachedIndex < merged.toIndex() && part.hasChangesAfter(reachedIndex)) {
                firstPart = reachedIndex == ledgerIndex ? part : firstPart;
                reachedIndex = part.toIndex();
                sizeBytes += part.getSizeBytes();
            }
        }
        return reachedIndex >= merged.toIndex() && sizeBytes < merged.getSizeBytes() ? firstPart : merged;
    }
}
