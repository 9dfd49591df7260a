package com.valmere.escrow.allowances;

import java.io.IOException;
import java.util.List;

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

    /** Returns about {@code sizeBytes} of the pages that a node at {@code client} needs next, all of one segment. */
    List<Page> readNextPages(Cursor client, int sizeBytes) throws IOException {
        for (Segment covering : client.isFull() ? segments : segments.reversed()) {
            if (covering.hasChangesAfter(client.ledgerIndex())) {
                Segment segment = client.isFull() ? covering : selectCheaperSegment(client.ledgerIndex(), covering);
                boolean canResume = segment.isFull() == client.isFull();
                return segment.readPages(canResume ? segment.findPage(client.afterKey() + 1) : 0, sizeBytes);
            }
        }
        return List.of();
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
