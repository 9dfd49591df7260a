package com.valmere.escrow.protocol.block;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Reads what a {@link ColumnWriter} wrote. */
final class ColumnReader {
    private final String name;
    private final byte[][] planes;
    private final int length;
    private int index;

    /** Allocates at most {@code maxSizeBytes}, whatever the input says. */
    ColumnReader(String name, CodedInputStream input, long maxSizeBytes) throws IOException {
        this.name = name;
        length = input.readUInt32();
        int planeCount = input.readUInt32();
        if (length < 0 || planeCount < 0 || planeCount > Long.BYTES || (long) length * planeCount > maxSizeBytes) {
            throw new MalformedBlockException(name + " has length " + length + " and " + planeCount + " planes");
        }
        planes = new byte[planeCount][];
        for (int plane = 0; plane < planeCount; plane++) {
            byte[] stored = input.readByteArray();
            try {
                planes[plane] = stored.length < length ? ZstdCodec.decompressPlane(stored, length) : stored;
            } catch (ZstdException e) {
                throw new MalformedBlockException(name + " has an invalid zstd frame", e);
            }
            if (planes[plane].length != length) {
                throw new MalformedBlockException(name + " has a plane whose length is not " + length);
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
            throw new MalformedBlockException(name + " ends after " + length + " values");
        }
        long value = 0;
        for (int plane = 0; plane < planes.length; plane++) {
            value |= (planes[plane][index] & 0xFFL) << (plane * Byte.SIZE);
        }
        index++;
        return value;
    }

    /** Returns the whole column, whatever has been read of it. */
    long[] readAll() {
        long[] values = new long[length];
        for (int plane = 0; plane < planes.length; plane++) {
            for (int i = 0; i < length; i++) {
                values[i] |= (planes[plane][i] & 0xFFL) << (plane * Byte.SIZE);
            }
        }
        return values;
    }

    long readSigned() throws MalformedBlockException {
        return CodedInputStream.decodeZigZag64(read());
    }

    /** Reads a value that must be in {@code [0, bound)}. */
    int readBelow(int bound) throws MalformedBlockException {
        long value = read();
        if (value < 0 || value >= bound) {
            throw new MalformedBlockException(name + " has value " + value + ", expected less than " + bound);
        }
        return (int) value;
    }
}
