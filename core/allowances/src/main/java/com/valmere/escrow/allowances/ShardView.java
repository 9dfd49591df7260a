package com.valmere.escrow.allowances;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's allowances at one moment. Immutable.
 *
 * @param segments a full segment and the changes since, oldest first; or none
 */
record ShardView(List<Segment> segments, Cursor cursor) {
    static final ShardView EMPTY = new ShardView(List.of(), Cursor.ofIndex(0));

    long findAllowance(long accountKey) throws IOException {
        for (Segment segment : segments.reversed()) {
            long allowance = segment.findAllowance(accountKey);
            if (allowance != Segment.ABSENT) {
                return allowance;
            }
        }
        return 0;
    }

    /** Returns the page that a node at {@code client} needs next, or null if this view has none for it. */
    @Nullable
    Page findNextPage(Cursor client) throws IOException {
        for (Segment segment : client.isFull() ? segments : segments.reversed()) {
            if (segment.fromIndex() <= client.ledgerIndex() && client.ledgerIndex() < segment.toIndex()) {
                boolean canResume = segment.isFull() == client.isFull();
                return segment.readPage(canResume ? segment.findPage(client.afterKey() + 1) : 0);
            }
        }
        return null;
    }
}
