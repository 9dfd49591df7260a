package com.valmere.escrow.store.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A growable array of longs, all 0 at first. Each page uses 0, 1, 2, 4 or 8 bytes a value, as its widest value requires,
 * because most quantities in a store are small. Confined to the event loop; a frozen copy may be read on another thread.
 */
final class PackedLongs {
    private static final int PAGE_BITS = 10;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int PAGE_MASK = PAGE_SIZE - 1;
    private static final byte[] ZERO_PAGE = {};
    private static final VarHandle SHORTS = createView(short[].class);
    private static final VarHandle INTS = createView(int[].class);
    private static final VarHandle LONGS = createView(long[].class);

    /** The pages that a frozen copy may be reading. A write replaces such a page with a copy. */
    private final BitSet sharedPages = new BitSet();

    private byte[][] pages = {};

    private int frozenCopyCount;

    long getValue(int index) {
        int pageIndex = index >>> PAGE_BITS;
        return pageIndex < pages.length ? readSlot(pages[pageIndex], index & PAGE_MASK) : 0;
    }

    void setValue(int index, long value) {
        int pageIndex = index >>> PAGE_BITS;
        int pageCount = pages.length;
        if (pageIndex >= pageCount) {
            pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
            Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
        }
        int requiredWidth = computeWidth(value);
        if (requiredWidth > getWidth(pages[pageIndex]) || (frozenCopyCount > 0 && sharedPages.get(pageIndex))) {
            pages[pageIndex] = copyPage(pages[pageIndex], requiredWidth);
            sharedPages.clear(pageIndex);
        }
        writeSlot(pages[pageIndex], index & PAGE_MASK, value);
    }

    /** Returns a read-only copy that shares the pages, until {@link #releaseFrozenCopy}. */
    PackedLongs createFrozenCopy() {
        sharedPages.set(0, pages.length);
        frozenCopyCount++;
        PackedLongs copy = new PackedLongs();
        copy.pages = pages.clone();
        return copy;
    }

    void releaseFrozenCopy() {
        frozenCopyCount--;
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
