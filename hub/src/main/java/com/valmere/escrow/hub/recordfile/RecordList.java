package com.valmere.escrow.hub.recordfile;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.valmere.escrow.hub.wire.RecordPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** A list whose full pages are in a {@link RecordFile}. Only its tail, the last partial page, is in memory. */
public final class RecordList<T extends MessageLite> {
    public static final int PAGE_SIZE = 64;

    private final RecordTable<RecordPage> pages;
    private final Parser<T> parser;
    private final List<T> tail = new ArrayList<>();
    private long pageCount;

    public RecordList(RecordFile file, String name, Parser<T> parser) {
        this.pages = new RecordTable<>(file, name, RecordPage.parser());
        this.parser = parser;
    }

    public long getSize() {
        return pageCount * PAGE_SIZE + tail.size();
    }

    public long getPageCount() {
        return pageCount;
    }

    public List<T> getTail() {
        return tail;
    }

    /** Fills a new list. */
    public void restore(long restoredPageCount, List<T> restoredTail) {
        pageCount = restoredPageCount;
        tail.addAll(restoredTail);
    }

    public void add(T record) {
        tail.add(record);
        if (tail.size() == PAGE_SIZE) {
            writePage(pageCount++, tail);
            tail.clear();
        }
    }

    /** Returns up to {@code limit} records from {@code firstIndex} on. */
    public List<T> readRange(long firstIndex, int limit) {
        List<T> records = new ArrayList<>();
        for (long index = firstIndex; index < getSize() && records.size() < limit; ) {
            List<T> page = readPage(index / PAGE_SIZE);
            int start = (int) (index % PAGE_SIZE);
            int count = Math.min(page.size() - start, limit - records.size());
            records.addAll(page.subList(start, start + count));
            index += count;
        }
        return records;
    }

    /** Replaces each record of a page. The file grows by the whole page, so callers collect their changes. */
    public void updatePage(long pageIndex, UnaryOperator<T> update) {
        if (pageIndex == pageCount) {
            tail.replaceAll(update);
        } else {
            writePage(pageIndex, readPage(pageIndex).stream().map(update).toList());
        }
    }

    private List<T> readPage(long pageIndex) {
        return pageIndex == pageCount
                ? tail
                : Objects.requireNonNull(pages.find(Long.toString(pageIndex))).getRecordsList().stream()
                        .map(this::parseRecord)
                        .toList();
    }

    private void writePage(long pageIndex, List<T> records) {
        RecordPage.Builder page = RecordPage.newBuilder();
        records.forEach(record -> page.addRecords(record.toByteString()));
        pages.put(Long.toString(pageIndex), page.build());
    }

    private T parseRecord(ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a record of list " + pages.name() + " is malformed", e);
        }
    }
}
