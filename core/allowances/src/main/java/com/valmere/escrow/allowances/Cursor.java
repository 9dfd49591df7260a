package com.valmere.escrow.allowances;

import com.valmere.escrow.allowances.wire.PageRequest;

/**
 * How much of one shard's allowance table a node has: everything up to {@code ledgerIndex}, and of the next segment the
 * keys up to {@code afterKey}.
 *
 * <p>The pages of that segment may come from different segments of different servers, as long as each covers the
 * changes just after {@code ledgerIndex}. So a transfer never restarts because a link flapped or a server merged its
 * files. An allowance may then be newer than the allowance table's index says, but never older.
 *
 * @param isFull whether the unfinished segment is a full one; only pages of the same kind can continue it
 * @param pendingIndex the index that finishing it reaches: the least of its pages'
 */
public record Cursor(long ledgerIndex, long afterKey, boolean isFull, long pendingIndex) {
    public static Cursor ofIndex(long ledgerIndex) {
        return new Cursor(ledgerIndex, 0, false, Long.MAX_VALUE);
    }

    /** Returns whether {@code page} starts a segment that displaces an unfinished one of the other kind. */
    boolean isRestartedBy(Page page) {
        return afterKey != 0
                && isFull != (page.getFromIndex() == 0)
                && ofIndex(ledgerIndex).isContinuedBy(page);
    }

    boolean isContinuedBy(Page page) {
        return page.getFromIndex() <= ledgerIndex
                && ledgerIndex < page.getToIndex()
                && Long.compareUnsigned(page.getAfterKey(), afterKey) <= 0
                && Long.compareUnsigned(afterKey, page.getLastKey()) < 0
                && (afterKey == 0 || isFull == (page.getFromIndex() == 0));
    }

    public PageRequest.ShardCursor.Builder toShardCursor(int shard) {
        return PageRequest.ShardCursor.newBuilder()
                .setShard(shard)
                .setLedgerIndex(ledgerIndex)
                .setAfterKey(afterKey)
                .setIsFull(isFull);
    }

    /** Returns the cursor of a reader that has received {@code page}, whether or not it needed it. */
    public Cursor skipPage(Page page) {
        Cursor start = isRestartedBy(page) ? ofIndex(ledgerIndex) : this;
        return start.isContinuedBy(page) ? start.advance(page) : this;
    }

    Cursor advance(Page page) {
        long reachedIndex = Math.min(pendingIndex, page.getToIndex());
        return page.getLastKey() == Page.MAX_KEY
                ? ofIndex(reachedIndex)
                : new Cursor(ledgerIndex, page.getLastKey(), page.getFromIndex() == 0, reachedIndex);
    }
}
