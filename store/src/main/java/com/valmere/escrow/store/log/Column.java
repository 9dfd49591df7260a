package com.valmere.escrow.store.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.protocol.Line;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * Reads one column of a request's lines, which has the bytes of a packed repeated field. A sale is parsed and written
 * several times on its way, and as plain bytes its lines are copied each time instead of being decoded.
 */
public final class Column {
    private final byte[] bytes;
    private int offset;

    public Column(ByteString bytes) {
        this.bytes = bytes.toByteArray();
    }

    static ByteString encodeColumn(List<Line> lines, ToLongFunction<Line> field) {
        return encodeValues(lines.size(), i -> field.applyAsLong(lines.get(i)));
    }

    static ByteString encodeValues(LongList values) {
        return encodeValues(values.size(), values::getLong);
    }

    private static ByteString encodeValues(int valueCount, IntToLongFunction valueOfIndex) {
        int sizeBytes = 0;
        for (int i = 0; i < valueCount; i++) {
            sizeBytes += CodedOutputStream.computeUInt64SizeNoTag(valueOfIndex.applyAsLong(i));
        }
        byte[] bytes = new byte[sizeBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (int i = 0; i < valueCount; i++) {
                output.writeUInt64NoTag(valueOfIndex.applyAsLong(i));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public int countValues() {
        int count = 0;
        for (byte group : bytes) {
            count += group >= 0 ? 1 : 0;
        }
        return count;
    }

    public boolean hasValue() {
        return offset < bytes.length;
    }

    /** Reads a column of which no value has been read. */
    public long[] readAllValues() {
        long[] values = new long[countValues()];
        for (int i = 0; i < values.length; i++) {
            values[i] = readValue();
        }
        return values;
    }

    public long readValue() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte group = bytes[offset++];
            value |= (group & 0x7FL) << shift;
            if (group >= 0) {
                return value;
            }
        }
    }
}
