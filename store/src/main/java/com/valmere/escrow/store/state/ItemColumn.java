package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One {@code long} for each item key, 0 until it is set. Each page uses 0, 1, 2, 4 or 8 bytes a value, as its widest value
 * requires, because most quantities in a store are small. Confined to the event loop.
 */
final class ItemColumn {
    private static final int PAGE_BITS = 10;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int PAGE_MASK = PAGE_SIZE - 1;
    private static final byte[] ZERO_PAGE = {};
    private static final VarHandle SHORTS = createView(short[].class);
    private static final VarHandle INTS = createView(int[].class);
    private static final VarHandle LONGS = createView(long[].class);

    /** The pages that a snapshot may be reading. A write replaces such a page with a copy. */
    private final BitSet sharedPages = new BitSet();

    private byte[][] pages = {};
    private int size;
    private int openSnapshotCount;

    long getValue(long itemKey) {
        return itemKey < size ? readSlot(pages[(int) itemKey >>> PAGE_BITS], (int) itemKey & PAGE_MASK) : 0;
    }

    void setValue(long itemKey, long value) {
        if (itemKey >= size) {
            growColumn(Math.toIntExact(itemKey + 1));
        }
        int pageIndex = (int) itemKey >>> PAGE_BITS;
        int width = getWidth(pages[pageIndex]);
        int requiredWidth = computeWidth(value);
        if (requiredWidth > width || (openSnapshotCount > 0 && sharedPages.get(pageIndex))) {
            pages[pageIndex] = copyPage(pages[pageIndex], requiredWidth);
            sharedPages.clear(pageIndex);
        }
        writeSlot(pages[pageIndex], (int) itemKey & PAGE_MASK, value);
    }

    /** Fills this column, which must be empty, from what {@link #captureSnapshot} wrote. */
    void readFrom(CodedInputStream input) throws IOException {
        growColumn(input.readUInt32());
        for (int key = 0; key < size; key++) {
            setValue(key, input.readUInt64());
        }
    }

    /** Shares the pages with the result, until that is released. */
    SnapshotPart captureSnapshot() {
        byte[][] capturedPages = pages.clone();
        int capturedSize = size;
        sharedPages.set(0, pages.length);
        openSnapshotCount++;
        return new SnapshotPart() {
            @Override
            public void writeTo(CodedOutputStream output) throws IOException {
                output.writeUInt32NoTag(capturedSize);
                for (int key = 0; key < capturedSize; key++) {
                    output.writeUInt64NoTag(readSlot(capturedPages[key >>> PAGE_BITS], key & PAGE_MASK));
                }
            }

            @Override
            public void releasePages() {
                openSnapshotCount--;
            }
        };
    }

    private void growColumn(int newSize) {
        size = newSize;
        int oldPageCount = pages.length;
        int pageCount = Math.ceilDiv(size, PAGE_SIZE);
        if (pageCount > oldPageCount) {
            pages = Arrays.copyOf(pages, pageCount);
            Arrays.fill(pages, oldPageCount, pageCount, ZERO_PAGE);
        }
    }

    private static byte[] copyPage(byte[] page, int minWidth) {
        if (minWidth <= getWidth(page)) {
            return page.clone();
        }
        byte[] copy = new byte[minWidth << PAGE_BITS];
        for (int slot = 0; slot < PAGE_SIZE; slot++) {
            writeSlot(copy, slot, readSlot(page, slot));
        }
        return copy;
    }

    private static long readSlot(byte[] page, int slot) {
        return switch (getWidth(page)) {
            case 0 -> 0;
            case Byte.BYTES -> page[slot];
            case Short.BYTES -> (short) SHORTS.get(page, slot * Short.BYTES);
            case Integer.BYTES -> (int) INTS.get(page, slot * Integer.BYTES);
            default -> (long) LONGS.get(page, slot * Long.BYTES);
        };
    }

    private static void writeSlot(byte[] page, int slot, long value) {
        switch (getWidth(page)) {
            case 0 -> {}
            case Byte.BYTES -> page[slot] = (byte) value;
            case Short.BYTES -> SHORTS.set(page, slot * Short.BYTES, (short) value);
            case Integer.BYTES -> INTS.set(page, slot * Integer.BYTES, (int) value);
            default -> LONGS.set(page, slot * Long.BYTES, value);
        }
    }

    private static int getWidth(byte[] page) {
        return page.length >>> PAGE_BITS;
    }

    private static int computeWidth(long value) {
        if (value == (byte) value) {
            return value == 0 ? 0 : Byte.BYTES;
        }
        if (value == (short) value) {
            return Short.BYTES;
        }
        return value == (int) value ? Integer.BYTES : Long.BYTES;
    }

    private static VarHandle createView(Class<?> arrayType) {
        return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.nativeOrder());
    }
}
