package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A run of pages in a file that covers every key, for the changes in {@code (fromIndex, toIndex]}. Immutable. Memory
 * holds 16 bytes a page; each read verifies the page's checksum.
 *
 * @param offsets where each page starts, and then where the last one ends
 */
record Segment(DiskFile file, long fromIndex, long toIndex, long[] lastKeys, long[] offsets) {
    static final long ABSENT = -1;

    static Page readPage(DiskFile file, long offset, int sizeBytes) throws IOException {
        return Page.parse(readBytes(file, offset, sizeBytes));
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

    long getSizeBytes() {
        return offsets[getPageCount()] - offsets[0];
    }

    boolean hasChangesAfter(long ledgerIndex) {
        return fromIndex <= ledgerIndex && ledgerIndex < toIndex;
    }

    /** Returns the verified frames from {@code firstIndex} on until they reach {@code sizeBytes}, with one read. */
    List<ByteString> readFrames(int firstIndex, int sizeBytes) throws IOException {
        long startOffset = offsets[firstIndex];
        int endIndex = firstIndex + 1;
        while (endIndex < getPageCount() && offsets[endIndex] - startOffset < sizeBytes) {
            endIndex++;
        }
        ByteString bytes = readBytes(file, startOffset, (int) (offsets[endIndex] - startOffset));
        List<ByteString> frames = new ArrayList<>(endIndex - firstIndex);
        for (int i = firstIndex; i < endIndex; i++) {
            frames.add(bytes.substring((int) (offsets[i] - startOffset), (int) (offsets[i + 1] - startOffset)));
            Page.verifyFrame(frames.getLast());
        }
        return frames;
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
                return page.decodeAllowances(keys.length)[entry];
            }
        }
        return ABSENT;
    }

    private static ByteString readBytes(DiskFile file, long offset, int sizeBytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
        file.read(offset, buffer);
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }
}
