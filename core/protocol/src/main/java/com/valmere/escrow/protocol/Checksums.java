package com.valmere.escrow.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The one checksum of every file format: CRC-32C. */
public final class Checksums {
    private Checksums() {}

    public static int computeChecksum(byte[] bytes, int offset, int length) {
        return computeChecksum(ByteBuffer.wrap(bytes, offset, length));
    }

    public static int computeChecksum(ByteString bytes) {
        CRC32C checksum = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }

    /** Covers the remaining bytes of {@code buffer}, and leaves its position unchanged. */
    public static int computeChecksum(ByteBuffer buffer) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.duplicate());
        return (int) checksum.getValue();
    }
}
