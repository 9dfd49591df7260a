package com.valmere.escrow.replication.log;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The framing of a log record: marker (1 byte), payload size (4), payload checksum (4), checksum of those (4), payload,
 * marker (1).
 *
 * <p>One frame is written per fsync, over zeros. A power loss can therefore damage only the last frame, and only by
 * leaving some of its sectors zero. The markers make the first and the last sector of a complete frame nonzero, so
 * that any other damage is recognized as corruption, even in the last frame.
 */
final class Frames {
    static final int HEADER_SIZE_BYTES = 13;
    static final int OVERHEAD_BYTES = HEADER_SIZE_BYTES + 1;

    private static final byte MARKER = (byte) 0xA5;
    /** Marks a segment's last frame, so that the loss of the following segment is detected. */
    private static final byte FINAL_MARKER = (byte) 0x5A;

    private static final int SIZE_OFFSET = 1;
    private static final int PAYLOAD_CHECKSUM_OFFSET = 5;
    private static final int HEADER_CHECKSUM_OFFSET = 9;
    private static final int SECTOR_SIZE_BYTES = 512;

    private Frames() {}

    static ByteBuffer encodeFrame(MessageLite payload, boolean isFinal) throws IOException {
        int payloadSize = payload.getSerializedSize();
        byte[] bytes = new byte[OVERHEAD_BYTES + payloadSize];
        payload.writeTo(CodedOutputStream.newInstance(bytes, HEADER_SIZE_BYTES, payloadSize));
        return ByteBuffer.wrap(bytes)
                .put(0, isFinal ? FINAL_MARKER : MARKER)
                .putInt(SIZE_OFFSET, payloadSize)
                .putInt(PAYLOAD_CHECKSUM_OFFSET, computeChecksum(bytes, HEADER_SIZE_BYTES, payloadSize))
                .putInt(HEADER_CHECKSUM_OFFSET, computeChecksum(bytes, 0, HEADER_CHECKSUM_OFFSET))
                .put(bytes.length - 1, MARKER);
    }

    /** Returns the size of the frame at {@code offset}, or -1 if its header is invalid. */
    static int getFrameSize(byte[] bytes, int offset) {
        if (offset + HEADER_SIZE_BYTES > bytes.length || (bytes[offset] != MARKER && !isFinal(bytes, offset))) {
            return -1;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int checksum = buffer.getInt(offset + HEADER_CHECKSUM_OFFSET);
        return checksum == computeChecksum(bytes, offset, HEADER_CHECKSUM_OFFSET)
                ? OVERHEAD_BYTES + buffer.getInt(offset + SIZE_OFFSET)
                : -1;
    }

    static boolean isValid(byte[] bytes, int offset) {
        int frameSize = getFrameSize(bytes, offset);
        return frameSize >= OVERHEAD_BYTES
                && frameSize <= bytes.length - offset
                && bytes[offset + frameSize - 1] == MARKER
                && ByteBuffer.wrap(bytes).getInt(offset + PAYLOAD_CHECKSUM_OFFSET)
                        == computeChecksum(getPayload(bytes, offset));
    }

    static boolean isFinal(byte[] bytes, int offset) {
        return bytes[offset] == FINAL_MARKER;
    }

    static ByteBuffer getPayload(byte[] bytes, int offset) {
        return ByteBuffer.wrap(bytes, offset + HEADER_SIZE_BYTES, getFrameSize(bytes, offset) - OVERHEAD_BYTES);
    }

    /** Returns whether an interrupted write explains the invalid frame at {@code offset} of a whole segment. */
    static boolean isTorn(byte[] segment, int offset) {
        for (int laterOffset = offset + 1; laterOffset < segment.length; laterOffset++) {
            if (isValid(segment, laterOffset)) {
                return false;
            }
        }
        int frameSize = getFrameSize(segment, offset);
        long end = (long) offset + Math.max(frameSize, HEADER_SIZE_BYTES);
        if (end > segment.length || (frameSize > 0 && segment[(int) end - 1] == 0)) {
            return true;
        }
        for (int start = offset; start < end; ) {
            int sectorEnd = Math.min(segment.length, (start / SECTOR_SIZE_BYTES + 1) * SECTOR_SIZE_BYTES);
            if (isZero(segment, start, sectorEnd)) {
                return true;
            }
            start = sectorEnd;
        }
        return false;
    }

    static boolean isZero(byte[] bytes, int start, int end) {
        for (int i = start; i < end; i++) {
            if (bytes[i] != 0) {
                return false;
            }
        }
        return true;
    }
}
