package com.valmere.escrow.replication.io;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The one checksum of every replication file: CRC-32C. */
public final class Checksums {
    private Checksums() {}

    public static int computeChecksum(byte[] bytes, int offset, int length) {
        return computeChecksum(ByteBuffer.wrap(bytes, offset, length));
    }

    /** Covers the remaining bytes of {@code buffer}, and leaves its position unchanged. */
    public static int computeChecksum(ByteBuffer buffer) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.duplicate());
        return (int) checksum.getValue();
    }
}
