package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.DiskFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A file of pages that form complete segments, and perhaps one unfinished segment at its end. Not thread-safe. */
final class SegmentFile {
    private static final int MAX_UNWRITTEN_SIZE_BYTES = 64 << 10;

    private final String name;
    private final DiskFile file;
    private final List<Segment> segments = new ArrayList<>();
    private final LongArrayList pendingLastKeys = new LongArrayList();
    private final LongArrayList pendingOffsets = new LongArrayList();
    private final List<ByteString> unwrittenFrames = new ArrayList<>();
    private int unwrittenSizeBytes;
    private long pendingFromIndex;
    private Cursor cursor;
    private long sizeBytes;

    /** {@code ledgerIndex} is what the earlier files reach. */
    SegmentFile(String name, DiskFile file, long ledgerIndex) {
        this.name = name;
        this.file = file;
        this.cursor = Cursor.ofIndex(ledgerIndex);
    }

    static long sumSizes(Collection<SegmentFile> files) {
        return files.stream().mapToLong(SegmentFile::getSizeBytes).sum();
    }

    String getName() {
        return name;
    }

    DiskFile getFile() {
        return file;
    }

    List<Segment> getSegments() {
        return segments;
    }

    Cursor getCursor() {
        return cursor;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Indexes the longest prefix of the file that is intact and continues the cursor, and cuts off the rest. */
    void load() throws IOException {
        ByteBuffer header = ByteBuffer.allocate(Page.HEADER_SIZE_BYTES);
        long fileSizeBytes = file.getSize();
        while (sizeBytes < fileSizeBytes) {
            Page page;
            try {
                file.read(sizeBytes, header.clear());
                int bodySizeBytes = Math.clamp(header.getInt(0), 0, Page.MAX_BODY_SIZE_BYTES);
                page = Segment.readPage(file, sizeBytes, Page.HEADER_SIZE_BYTES + bodySizeBytes);
            } catch (IOException tornOrCorrupt) {
                break;
            }
            if (!cursor.isContinuedBy(page)) {
                break;
            }
            indexPage(page);
        }
        if (sizeBytes < fileSizeBytes) {
            file.truncate(sizeBytes);
        }
    }

    /** Adds {@code page}, which must continue the cursor. It is readable only after {@link #flushPages}. */
    void append(Page page) throws IOException {
        unwrittenFrames.add(page.getFrame());
        unwrittenSizeBytes += page.getFrame().size();
        indexPage(page);
        if (unwrittenSizeBytes >= MAX_UNWRITTEN_SIZE_BYTES) {
            flushPages();
        }
    }

    /** Writes the appended pages with one system call, and without a sync. */
    void flushPages() throws IOException {
        if (unwrittenFrames.isEmpty()) {
            return;
        }
        ByteBuffer buffer = ByteBuffer.allocate(unwrittenSizeBytes);
        unwrittenFrames.forEach(frame -> frame.copyTo(buffer));
        unwrittenFrames.clear();
        unwrittenSizeBytes = 0;
        file.write(sizeBytes - buffer.capacity(), buffer.flip());
    }

    void syncPages() throws IOException {
        flushPages();
        file.sync();
    }

    void discardUnfinishedSegment() throws IOException {
        flushPages();
        sizeBytes = pendingOffsets.getLong(0);
        file.truncate(sizeBytes);
        cursor = Cursor.ofIndex(cursor.ledgerIndex());
        clearPendingPages();
    }

    private void indexPage(Page page) {
        pendingLastKeys.add(page.getLastKey());
        pendingOffsets.add(sizeBytes);
        pendingFromIndex = Math.max(pendingFromIndex, page.getFromIndex());
        sizeBytes += page.getFrame().size();
        cursor = cursor.advance(page);
        if (cursor.afterKey() == 0) {
            pendingOffsets.add(sizeBytes);
            segments.add(new Segment(
                    file,
                    pendingFromIndex,
                    cursor.ledgerIndex(),
                    pendingLastKeys.toLongArray(),
                    pendingOffsets.toLongArray()));
            clearPendingPages();
        }
    }

    private void clearPendingPages() {
        pendingFromIndex = 0;
        pendingLastKeys.clear();
        pendingLastKeys.trim();
        pendingOffsets.clear();
        pendingOffsets.trim();
    }
}
