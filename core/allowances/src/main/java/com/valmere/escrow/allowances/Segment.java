package com.valmere.escrow.allowances;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A run of pages in a file that covers every key, for the changes in {@code (fromIndex, toIndex]}. Immutable. Memory
 * holds 16 bytes a page; each read verifies the page's checksum.
 *
 * @param offsets where each page starts, and then where the last one ends
 */
record Segment(DiskFile file, long fromIndex, long toIndex, long[] lastKeys, long[] offsets) {
    static final long ABSENT = -1;

    static Page readPage(DiskFile file, long offset, int sizeBytes) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(sizeBytes);
        file.read(offset, frame);
        return Page.parse(UnsafeByteOperations.unsafeWrap(frame.array()));
    }

    boolean isFull() {
        return fromIndex == 0;
    }

    int getPageCount() {
        return lastKeys.length;
    }

    Page readPage(int pageIndex) throws IOException {
        return readPage(file, offsets[pageIndex], (int) (offsets[pageIndex + 1] - offsets[pageIndex]));
    }

    /** Returns the index of the first page whose range reaches {@code key}. */
    int findPage(long key) {
        int low = 0;
        int high = lastKeys.length - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Long.compareUnsigned(lastKeys[middle], key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns {@link #ABSENT} if the segment does not mention the account. */
    long findAllowance(long accountKey) throws IOException {
        Page page = readPage(findPage(accountKey));
        long[] keys = page.decodeKeys();
        for (int entry = 0; entry < keys.length; entry++) {
            if (keys[entry] == accountKey) {
                return page.getAllowance(entry);
            }
        }
        return ABSENT;
    }
}
