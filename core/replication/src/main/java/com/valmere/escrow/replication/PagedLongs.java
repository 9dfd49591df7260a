package com.valmere.escrow.replication;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A growable array of longs whose frozen copy, for a {@link Snapshot}, costs one reference per page.
 *
 * <p>Confined to one thread. A frozen copy may be read on another: while one is open, the first write to a page
 * replaces that page instead of changing it.
 */
public final class PagedLongs {
    private static final int PAGE_BITS = 10;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int PAGE_MASK = PAGE_SIZE - 1;

    private final BitSet sharedPages = new BitSet();
    private long[][] pages = new long[1][];
    private int size;
    private int openCopyCount;

    public int getSize() {
        return size;
    }

    public long get(int index) {
        return pages[index >>> PAGE_BITS][index & PAGE_MASK];
    }

    public void set(int index, long value) {
        int page = index >>> PAGE_BITS;
        if (openCopyCount > 0 && sharedPages.get(page)) {
            pages[page] = pages[page].clone();
            sharedPages.clear(page);
        }
        pages[page][index & PAGE_MASK] = value;
    }

    /** Appends {@code count} zeros, and returns the index of the first. */
    public int append(int count) {
        int firstIndex = size;
        int firstNewPage = getPageCount();
        size = Math.addExact(size, count);
        if (getPageCount() > pages.length) {
            pages = Arrays.copyOf(pages, 2 * getPageCount());
        }
        for (int page = firstNewPage; page < getPageCount(); page++) {
            pages[page] = new long[PAGE_SIZE];
        }
        return firstIndex;
    }

    /** Returns a read-only copy. Call {@link #releaseFrozenCopy} when it is no longer read. */
    public PagedLongs freeze() {
        openCopyCount++;
        sharedPages.set(0, getPageCount());
        PagedLongs copy = new PagedLongs();
        copy.pages = Arrays.copyOf(pages, getPageCount());
        copy.size = size;
        return copy;
    }

    public void releaseFrozenCopy() {
        openCopyCount--;
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(size);
        ByteBuffer buffer = ByteBuffer.allocate(PAGE_SIZE * Long.BYTES);
        for (int page = 0; page < getPageCount(); page++) {
            buffer.asLongBuffer().put(pages[page]);
            output.write(buffer.array());
        }
    }

    /** Fills this array, which must be empty. */
    public void readFrom(DataInput input) throws IOException {
        append(input.readInt());
        ByteBuffer buffer = ByteBuffer.allocate(PAGE_SIZE * Long.BYTES);
        for (int page = 0; page < getPageCount(); page++) {
            input.readFully(buffer.array());
            buffer.asLongBuffer().get(pages[page]);
        }
    }

    private int getPageCount() {
        return Math.ceilDiv(size, PAGE_SIZE);
    }
}
