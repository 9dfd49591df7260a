package com.valmere.escrow.allowances;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.PageBody;
import com.valmere.escrow.protocol.block.ColumnCodec;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The unit of storage and of transfer: up to {@link #MAX_ENTRY_COUNT} allowances in key order. Immutable.
 *
 * <p>Its frame is the body's size, the body's CRC-32C and a {@link PageBody}. Nodes pass frames on unchanged, except to
 * a node that reads only version 1.
 */
public final class Page {
    static final int UNCOMPRESSED_VERSION = 1;
    public static final int VERSION = 2;
    static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;
    static final int MAX_BODY_SIZE_BYTES = 16 << 10;
    static final int MAX_ENTRY_COUNT = 1_024;
    static final long MAX_KEY = -1;

    private final ByteString frame;
    private final PageBody body;

    private Page(ByteString frame, PageBody body) {
        this.frame = frame;
        this.body = body;
    }

    static Page of(PageBody body) {
        ByteString bytes = body.toByteString();
        ByteBuffer frame = ByteBuffer.allocate(HEADER_SIZE_BYTES + bytes.size())
                .putInt(bytes.size())
                .putInt(computeChecksum(bytes));
        bytes.copyTo(frame);
        return new Page(ByteString.copyFrom(frame.flip()), body);
    }

    /** Checks the size and the checksum of {@code frame}, and returns its body. */
    static ByteString verifyFrame(ByteString frame) throws InvalidProtocolBufferException {
        if (frame.size() < HEADER_SIZE_BYTES || frame.size() > HEADER_SIZE_BYTES + MAX_BODY_SIZE_BYTES) {
            throw new InvalidProtocolBufferException("an allowance page cannot have " + frame.size() + " bytes");
        }
        ByteBuffer header = frame.substring(0, HEADER_SIZE_BYTES).asReadOnlyByteBuffer();
        ByteString bytes = frame.substring(HEADER_SIZE_BYTES);
        if (header.getInt() != bytes.size() || header.getInt() != computeChecksum(bytes)) {
            throw new InvalidProtocolBufferException("an allowance page fails its checksum");
        }
        return bytes;
    }

    public static Page parse(ByteString frame) throws InvalidProtocolBufferException {
        PageBody body = PageBody.parseFrom(verifyFrame(frame));
        if (body.getVersion() != VERSION && !isWellFormedVersion1(body)) {
            throw new InvalidProtocolBufferException(
                    "an allowance page of version " + body.getVersion() + " is unreadable");
        }
        return new Page(frame, body);
    }

    ByteString getFrame() {
        return frame;
    }

    long getFromIndex() {
        return body.getFromIndex();
    }

    long getToIndex() {
        return body.getToIndex();
    }

    long getAfterKey() {
        return body.getAfterKey();
    }

    long getLastKey() {
        return body.getLastKey();
    }

    long[] decodeKeys() throws IOException {
        if (body.getLevelsCount() == 0) {
            return LongArrays.EMPTY_ARRAY;
        }
        long[] gaps = decodeColumn(body.getKeyGaps(), body.getGapSizeBytes());
        return KeyGaps.computeKeys(body.getFirstKey(), gaps, body.getGapShardCount());
    }

    /** Returns the allowances of the page's {@code keyCount} keys. */
    long[] decodeAllowances(int keyCount) throws IOException {
        long[] values = decodeColumn(body.getLevelIndexes(), Byte.BYTES);
        if (values.length != keyCount || Arrays.stream(values).anyMatch(i -> i < 0 || i >= body.getLevelsCount())) {
            throw new InvalidProtocolBufferException("the level indexes of an allowance page do not match its "
                    + keyCount + " keys and " + body.getLevelsCount() + " levels");
        }
        Arrays.setAll(values, i -> body.getLevels((int) values[i]));
        return values;
    }

    private long[] decodeColumn(ByteString column, int uncompressedWidthBytes) throws IOException {
        if (body.getVersion() == VERSION) {
            return ColumnCodec.decodeColumn(column, MAX_ENTRY_COUNT);
        }
        byte[] bytes = column.toByteArray();
        long[] values = new long[bytes.length / Math.max(1, uncompressedWidthBytes)];
        for (int i = 0, offset = 0; i < values.length; i++) {
            for (int endOffset = offset + uncompressedWidthBytes; offset < endOffset; offset++) {
                values[i] = values[i] << Byte.SIZE | Byte.toUnsignedLong(bytes[offset]);
            }
        }
        return values;
    }

    private static boolean isWellFormedVersion1(PageBody body) {
        long gapCount = Math.max(0, body.getLevelIndexes().size() - 1);
        return body.getVersion() == UNCOMPRESSED_VERSION
                && body.getGapSizeBytes() >= 0
                && body.getKeyGaps().size() == gapCount * body.getGapSizeBytes();
    }
}
