package com.valmere.escrow.allowances;

import com.valmere.escrow.allowances.wire.PageBody;
import com.valmere.escrow.protocol.block.ColumnCodec;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts allowances that arrive in key order into the pages of one segment. */
public final class SegmentEncoder {
    private static final int MAX_LEVEL_COUNT = 256;

    /** Receives each finished page. */
    interface PageSink {
        void accept(Page page) throws IOException;
    }

    private final int shardCount;
    private final PageSink sink;
    private final PageBody.Builder body;
    private final long[] keys = new long[Page.MAX_ENTRY_COUNT];
    private final long[] levelIndexes = new long[Page.MAX_ENTRY_COUNT];
    private final Long2IntOpenHashMap indexByLevel = new Long2IntOpenHashMap();
    private int entryCount;

    SegmentEncoder(int shardCount, long fromIndex, long toIndex, PageSink sink) {
        this.shardCount = shardCount;
        this.sink = sink;
        this.body = PageBody.newBuilder()
                .setVersion(Page.VERSION)
                .setFromIndex(fromIndex)
                .setToIndex(toIndex);
    }

    /** Encodes the changes in {@code (fromIndex, toIndex]}: parallel arrays, in which the last allowance of a key counts. */
    public static List<Page> encode(int shardCount, long fromIndex, long toIndex, long[] accountKeys, long[] allowances)
            throws IOException {
        // Flipping the sign bit makes a signed sort produce unsigned order.
        long[] sortKeys =
                Arrays.stream(accountKeys).map(key -> key ^ Long.MIN_VALUE).toArray();
        int[] order = IntStream.range(0, accountKeys.length).toArray();
        LongArrays.radixSortIndirect(order, sortKeys, true);
        List<Page> pages = new ArrayList<>();
        SegmentEncoder encoder = new SegmentEncoder(shardCount, fromIndex, toIndex, pages::add);
        for (int i = 0; i < order.length; i++) {
            if (i + 1 == order.length || accountKeys[order[i + 1]] != accountKeys[order[i]]) {
                encoder.add(accountKeys[order[i]], allowances[order[i]]);
            }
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
        levelIndexes[entryCount++] = levelIndex;
    }

    void finish() throws IOException {
        emitPage(Page.MAX_KEY);
    }

    private void emitPage(long lastKey) throws IOException {
        long[] pageKeys = Arrays.copyOf(keys, entryCount);
        body.setGapShardCount(shardCount > 1 && KeyGaps.isDense(pageKeys) ? shardCount : 0);
        long[] gaps = KeyGaps.computeGaps(pageKeys, body.getGapShardCount());
        sink.accept(Page.of(body.setLastKey(lastKey)
                .setFirstKey(keys[0])
                .setKeyGaps(ColumnCodec.encodeColumn(gaps))
                .setLevelIndexes(ColumnCodec.encodeColumn(Arrays.copyOf(levelIndexes, entryCount)))
                .build()));
        body.setAfterKey(lastKey).clearLevels();
        indexByLevel.clear();
        entryCount = 0;
    }
}
