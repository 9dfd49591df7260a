package com.valmere.escrow.protocol.block;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Collects one column as byte planes: plane {@code i} holds byte {@code i} of every value. Each plane is compressed
 * alone, so that it gets its own Huffman table, and planes above the largest value are omitted.
 */
final class ColumnWriter {
    /** A shorter plane saves fewer bytes than the zstd frame adds. */
    private static final int MIN_COMPRESSED_LENGTH = 64;

    private final byte[][] planes = new byte[Long.BYTES][];
    private int planeCount;
    private int capacity = 64;
    private int length;

    int getLength() {
        return length;
    }

    void add(long value) {
        if (length == capacity) {
            capacity += capacity / 2;
            for (int plane = 0; plane < planeCount; plane++) {
                planes[plane] = Arrays.copyOf(planes[plane], capacity);
            }
        }
        int plane = 0;
        for (long rest = value; rest != 0; rest >>>= Byte.SIZE) {
            if (plane == planeCount) {
                planes[planeCount++] = new byte[capacity];
            }
            planes[plane++][length] = (byte) rest;
        }
        length++;
    }

    void addSigned(long value) {
        add(CodedOutputStream.encodeZigZag64(value));
    }

    /** Writes the length, the plane count, and each plane. A plane shorter than the length is a zstd frame. */
    void writeTo(CodedOutputStream output) throws IOException {
        output.writeUInt32NoTag(length);
        output.writeUInt32NoTag(planeCount);
        for (int plane = 0; plane < planeCount; plane++) {
            byte[] raw = Arrays.copyOf(planes[plane], length);
            byte[] compressed = length < MIN_COMPRESSED_LENGTH ? raw : ZstdCodec.compressPlane(raw);
            output.writeByteArrayNoTag(compressed.length < length ? compressed : raw);
        }
    }
}
