package com.valmere.escrow.hub.ledger;

import com.google.protobuf.MessageLite;
import com.valmere.escrow.hub.ledger.records.RecordIds;
import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/** Selects one page of a list, and sets the query result's cursor of the next page. */
final class Pager {
    /** Ends a page of records early, which keeps it below the network's message size. */
    private static final int MAX_PAGE_SIZE_BYTES = 8 << 20;

    private final QueryResult.Builder result;

    Pager(QueryResult.Builder result) {
        this.result = result;
    }

    /** The cursor is a record id. */
    <T extends MessageLite> List<T> getRecordPage(Page page, RecordList<T> records, RecordIds ids) {
        long firstIndex = ids.getIndexAfter(page.getAfter());
        List<T> found = truncateToPageSize(records.readRange(firstIndex, page.getLimit()));
        if (firstIndex + found.size() < records.getSize()) {
            result.setNext(ids.getId(firstIndex + found.size() - 1));
        }
        return found;
    }

    static <T extends MessageLite> List<T> truncateToPageSize(List<T> records) {
        int count = 0;
        for (int sizeBytes = 0; count < records.size() && sizeBytes < MAX_PAGE_SIZE_BYTES; count++) {
            sizeBytes += records.get(count).getSerializedSize();
        }
        return records.subList(0, count);
    }

    /** The cursor is the first index of the page. */
    void listIndexes(Page page, int count, IntConsumer consumer) {
        int firstIndex = Math.clamp(page.getAfter(), 0, count);
        int endIndex = endPage(page.getLimit(), firstIndex, count);
        for (int index = firstIndex; index < endIndex; index++) {
            consumer.accept(index);
        }
    }

    void listSparseIndexes(Page page, LongStream indexes, IntConsumer consumer) {
        long[] found = indexes.limit(page.getLimit() + 1L).toArray();
        for (int i = 0; i < Math.min(found.length, page.getLimit()); i++) {
            consumer.accept((int) found[i]);
        }
        if (found.length > page.getLimit()) {
            result.setNext(found[page.getLimit()]);
        }
    }

    /** Returns the end index of the page, and makes it the next cursor unless the page is the last. */
    int endPage(int maxIndexCount, int firstIndex, int count) {
        int endIndex = Math.clamp((long) firstIndex + maxIndexCount, firstIndex, count);
        if (endIndex < count) {
            result.setNext(endIndex);
        }
        return endIndex;
    }
}
