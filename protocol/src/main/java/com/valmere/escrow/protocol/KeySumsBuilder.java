package com.valmere.escrow.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.wire.KeySums;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Sums events per key for one report. {@link KeySum} defines each sum. */
public final class KeySumsBuilder {
    // The sums' offsets in a row, which are also their bits in the encoded mask.
    static final int SPENT = 0;
    static final int CREDITED = 1;
    static final int RETAINED = 2;
    static final int RELEASED = 3;
    static final int OVERDRAFT = 4;
    static final int UNSOLD = 5;

    private static final int SUM_COUNT = 6;
    private static final long[] EMPTY_ROW = new long[SUM_COUNT];
    private static final int ABSENT = -1;
    private static final int BUFFER_SIZE_BYTES = 256;

    private final Long2IntOpenHashMap rowOffsetByKey = new Long2IntOpenHashMap();
    private final LongArrayList rows = new LongArrayList();

    public KeySumsBuilder() {
        rowOffsetByKey.defaultReturnValue(ABSENT);
    }

    public int getKeyCount() {
        return rowOffsetByKey.size();
    }

    public void addSpent(long key, long quantity) {
        addQuantity(key, SPENT, quantity);
    }

    public void addCredited(long key, long quantity) {
        addQuantity(key, CREDITED, quantity);
    }

    public void addRetained(long key, long quantity) {
        addQuantity(key, RETAINED, quantity);
    }

    public void addReleased(long key, long quantity) {
        addQuantity(key, RELEASED, quantity);
    }

    public void addOverdraft(long key, long quantity) {
        addQuantity(key, OVERDRAFT, quantity);
    }

    public void addUnsold(long key, long quantity) {
        addQuantity(key, UNSOLD, quantity);
    }

    public void addAll(KeySums sums) {
        KeySumsReader.forEach(sums, sum -> {
            addSpent(sum.key, sum.spent);
            addCredited(sum.key, sum.credited);
            addRetained(sum.key, sum.retained);
            addReleased(sum.key, sum.released);
            addOverdraft(sum.key, sum.overdraft);
            addUnsold(sum.key, sum.unsold);
        });
    }

    public KeySums build() {
        long[] flippedKeys = rowOffsetByKey.keySet().toLongArray();
        // Flipping the sign bit makes a signed sort produce unsigned order.
        Arrays.setAll(flippedKeys, i -> flippedKeys[i] ^ Long.MIN_VALUE);
        Arrays.sort(flippedKeys);

        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_SIZE_BYTES);
        try {
            long previousKey = 0;
            for (long flippedKey : flippedKeys) {
                long key = flippedKey ^ Long.MIN_VALUE;
                output.writeUInt64NoTag(key - previousKey);
                writeSums(output, rowOffsetByKey.get(key));
                previousKey = key;
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return KeySums.newBuilder()
                .setKeyCount(flippedKeys.length)
                .setRows(bytes.toByteString())
                .build();
    }

    private void writeSums(CodedOutputStream output, int rowOffset) throws IOException {
        int mask = 0;
        for (int sum = 0; sum < SUM_COUNT; sum++) {
            mask |= rows.getLong(rowOffset + sum) == 0 ? 0 : 1 << sum;
        }
        output.writeUInt32NoTag(mask);
        for (; mask != 0; mask &= mask - 1) {
            output.writeUInt64NoTag(rows.getLong(rowOffset + Integer.numberOfTrailingZeros(mask)));
        }
    }

    private void addQuantity(long key, int sum, long quantity) {
        int rowOffset = rowOffsetByKey.putIfAbsent(key, rows.size());
        if (rowOffset == ABSENT) {
            rowOffset = rows.size();
            rows.addElements(rowOffset, EMPTY_ROW);
        }
        rows.set(rowOffset + sum, Math.addExact(rows.getLong(rowOffset + sum), quantity));
    }
}
