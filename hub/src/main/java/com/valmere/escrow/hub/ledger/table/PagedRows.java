package com.valmere.escrow.hub.ledger.table;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A growable array of rows, each a fixed number of longs, whose frozen copy costs one reference per page.
 *
 * <p>Confined to one thread. A frozen copy may be read on another: while one is open, the first {@link #getPage} of a
 * page replaces that page with a clone. A caller must therefore not keep a page across {@link #freeze}.
 */
final class PagedRows {
    private static final int PAGE_BITS = 9;
    private static final int ROWS_PER_PAGE = 1 << PAGE_BITS;
    private static final int LONGS_PER_CACHE_LINE = 8;

    private final int rowSize;
    private final BitSet sharedPages = new BitSet();
    private long[][] pages = new long[1][];
    private int rowCount;
    private int openCopyCount;

    PagedRows(int rowSize) {
        this.rowSize = rowSize;
    }

    int getRowSize() {
        return rowSize;
    }

    int getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return (long) rowCount * rowSize * Long.BYTES;
    }

    /** Returns the page that has {@code row} at {@link #getOffset}, for reading and writing. */
    long[] getPage(int row) {
        int page = row >>> PAGE_BITS;
        if (openCopyCount > 0 && sharedPages.get(page)) {
            unsharePage(page);
        }
        return pages[page];
    }

    int getOffset(int row) {
        return (row & (ROWS_PER_PAGE - 1)) * rowSize;
    }

    /** Reads one field, and clones no page. */
    long get(int row, int field) {
        return pages[row >>> PAGE_BITS][getOffset(row) + field];
    }

    /** Reads a field in each cache line of {@code row}, and returns their sum. */
    long readCacheLines(int row) {
        long[] page = pages[row >>> PAGE_BITS];
        int offset = getOffset(row);
        long total = page[offset + rowSize - 1];
        for (int field = 0; field < rowSize - 1; field += LONGS_PER_CACHE_LINE) {
            total += page[offset + field];
        }
        return total;
    }

    /** Like {@link #readCacheLines} without its loop, for a row that rarely spans more than two lines. */
    long readFirstAndLastFields(int row) {
        long[] page = pages[row >>> PAGE_BITS];
        int offset = getOffset(row);
        return page[offset] + page[offset + rowSize - 1];
    }

    void set(int row, int field, long value) {
        getPage(row)[getOffset(row) + field] = value;
    }

    /** Appends {@code count} rows of zeros, and returns the first. */
    int appendRows(int count) {
        int firstRow = rowCount;
        int firstNewPage = getPageCount();
        rowCount = Math.addExact(rowCount, count);
        if (getPageCount() > pages.length) {
            pages = Arrays.copyOf(pages, 2 * getPageCount());
        }
        for (int page = firstNewPage; page < getPageCount(); page++) {
            pages[page] = new long[ROWS_PER_PAGE * rowSize];
        }
        return firstRow;
    }

    /** Returns a read-only copy. Call {@link #releaseFrozenCopy} when it is no longer read. */
    PagedRows freeze() {
        openCopyCount++;
        sharedPages.set(0, getPageCount());
        PagedRows copy = new PagedRows(rowSize);
        copy.pages = Arrays.copyOf(pages, getPageCount());
        copy.rowCount = rowCount;
        return copy;
    }

    void releaseFrozenCopy() {
        openCopyCount--;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(rowCount);
        ByteBuffer buffer = ByteBuffer.allocate(ROWS_PER_PAGE * rowSize * Long.BYTES);
        for (int page = 0; page < getPageCount(); page++) {
            buffer.asLongBuffer().put(pages[page]);
            output.write(buffer.array(), 0, getUsedSizeBytes(page));
        }
    }

    /** Fills this array, which must be empty. */
    void readFrom(DataInput input) throws IOException {
        appendRows(input.readInt());
        ByteBuffer buffer = ByteBuffer.allocate(ROWS_PER_PAGE * rowSize * Long.BYTES);
        for (int page = 0; page < getPageCount(); page++) {
            input.readFully(buffer.array(), 0, getUsedSizeBytes(page));
            buffer.asLongBuffer().get(pages[page], 0, getUsedSizeBytes(page) / Long.BYTES);
        }
    }

    /** Like {@link #readFrom}, for rows of {@code sourceRowSize} fields. The other fields of each row are 0. */
    void readShorterRowsFrom(DataInput input, int sourceRowSize) throws IOException {
        PagedRows source = new PagedRows(sourceRowSize);
        source.readFrom(input);
        for (int row = 0; row < source.rowCount; row++) {
            appendRows(1);
            System.arraycopy(source.getPage(row), source.getOffset(row), getPage(row), getOffset(row), sourceRowSize);
        }
    }

    private void unsharePage(int page) {
        long[] clone = pages[page].clone();
        // A query gets here outside the ledger's SequenceLock, and a concurrent reader must not see an unfilled clone.
        VarHandle.storeStoreFence();
        pages[page] = clone;
        sharedPages.clear(page);
    }

    private int getUsedSizeBytes(int page) {
        return Math.min(ROWS_PER_PAGE, rowCount - page * ROWS_PER_PAGE) * rowSize * Long.BYTES;
    }

    private int getPageCount() {
        return Math.ceilDiv(rowCount, ROWS_PER_PAGE);
    }
}
