package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.valmere.escrow.allowances.wire.PageBody;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts allowances that arrive in key order into the pages of one segment. */
public final class SegmentEncoder {
    private static final int MAX_LEVEL_COUNT = 256;

    /** Receives each finished page. */
    interface PageSink {
        void accept(Page page) throws IOException;
    }

    private final PageSink sink;
    private final PageBody.Builder body;
    private final long[] keys = new long[Page.MAX_ENTRY_COUNT];
    private final byte[] levelIndexes = new byte[Page.MAX_ENTRY_COUNT];
    private final Long2IntOpenHashMap indexByLevel = new Long2IntOpenHashMap();
    private int entryCount;

    SegmentEncoder(long fromIndex, long toIndex, PageSink sink) {
        this.sink = sink;
        this.body = PageBody.newBuilder()
                .setVersion(Page.VERSION)
                .setFromIndex(fromIndex)
                .setToIndex(toIndex);
    }

    /** Encodes the changes in {@code (fromIndex, toIndex]}: parallel arrays in any order, which this overwrites. */
    public static List<Page> encode(long fromIndex, long toIndex, long[] accountKeys, long[] allowances)
            throws IOException {
        // Flipping the sign bit makes a signed sort produce unsigned order.
        Arrays.setAll(accountKeys, i -> accountKeys[i] ^ Long.MIN_VALUE);
        LongArrays.radixSort(accountKeys, allowances);
        List<Page> pages = new ArrayList<>();
        SegmentEncoder encoder = new SegmentEncoder(fromIndex, toIndex, pages::add);
        for (int i = 0; i < accountKeys.length; i++) {
            encoder.add(accountKeys[i] ^ Long.MIN_VALUE, allowances[i]);
        }
        encoder.finish();
        return pages;
    }

    void add(long accountKey, long allowance) throws IOException {
        if (allowance == 0 && body.getFromIndex() == 0) {
            return;
        }
        if (entryCount == Page.MAX_ENTRY_COUNT || indexByLevel.size() == MAX_LEVEL_COUNT) {
            emitPage(keys[entryCount - 1]);
        }
        int levelIndex = indexByLevel.getOrDefault(allowance, indexByLevel.size());
        if (levelIndex == indexByLevel.size()) {
            indexByLevel.put(allowance, levelIndex);
            body.addLevels(allowance);
        }
        keys[entryCount] = accountKey;
        levelIndexes[entryCount++] = (byte) levelIndex;
    }

    void finish() throws IOException {
        emitPage(Page.MAX_KEY);
    }

    private void emitPage(long lastKey) throws IOException {
        long gapBits = 0;
        for (int entry = 1; entry < entryCount; entry++) {
            gapBits |= keys[entry] - keys[entry - 1];
        }
        int gapSizeBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(gapBits), Byte.SIZE);
        byte[] gaps = new byte[Math.max(0, entryCount - 1) * gapSizeBytes];
        int offset = 0;
        for (int entry = 1; entry < entryCount; entry++) {
            for (int shift = (gapSizeBytes - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
                gaps[offset++] = (byte) ((keys[entry] - keys[entry - 1]) >>> shift);
            }
        }
        sink.accept(Page.of(body.setLastKey(lastKey)
                .setFirstKey(keys[0])
                .setGapSizeBytes(gapSizeBytes)
                .setKeyGaps(ByteString.copyFrom(gaps))
                .setLevelIndexes(ByteString.copyFrom(levelIndexes, 0, entryCount))
                .build()));
        body.setAfterKey(lastKey).clearLevels();
        indexByLevel.clear();
        entryCount = 0;
    }
}
