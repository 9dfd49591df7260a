package com.valmere.escrow.protocol.block;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Reads what a {@link ColumnWriter} wrote. */
final class ColumnReader {
    private final Column column;
    private final byte[][] planes;
    private final int length;
    private int index;

    /** Allocates at most {@code maxSizeBytes}, whatever the input says. */
    ColumnReader(Column column, CodedInputStream input, ZstdDecompressCtx decompressor, long maxSizeBytes)
            throws IOException {
        this.column = column;
        length = input.readUInt32();
        int planeCount = input.readUInt32();
        if (length < 0 || planeCount < 0 || planeCount > Long.BYTES || (long) length * planeCount > maxSizeBytes) {
            throw new MalformedBlockException(column + " has length " + length + " and " + planeCount + " planes");
        }
        planes = new byte[planeCount][];
        for (int plane = 0; plane < planeCount; plane++) {
            byte[] stored = input.readByteArray();
            try {
                planes[plane] = stored.length < length ? decompressor.decompress(stored, length) : stored;
            } catch (ZstdException e) {
                throw new MalformedBlockException(column + " has an invalid zstd frame", e);
            }
            if (planes[plane].length != length) {
                throw new MalformedBlockException(column + " has a plane whose length is not " + length);
            }
        }
    }

    int getLength() {
        return length;
    }

    long getSizeBytes() {
        return (long) length * planes.length;
    }

    long read() throws MalformedBlockException {
        if (index == length) {
            throw new MalformedBlockException(column + " ends after " + length + " values");
        }
        long value = 0;
        for (int plane = 0; plane < planes.length; plane++) {
            value |= (planes[plane][index] & 0xFFL) << (plane * Byte.SIZE);
        }
        index++;
        return value;
    }

    long readSigned() throws MalformedBlockException {
        return CodedInputStream.decodeZigZag64(read());
    }

    /** Reads a value that must be in {@code [0, bound)}. */
    int readBelow(int bound) throws MalformedBlockException {
        long value = read();
        if (value < 0 || value >= bound) {
            throw new MalformedBlockException(column + " has value " + value + ", expected less than " + bound);
        }
        return (int) value;
    }
}
