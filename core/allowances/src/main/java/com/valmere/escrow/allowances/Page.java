package com.valmere.escrow.allowances;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.PageBody;
import java.nio.ByteBuffer;

/**
 * The unit of storage and of transfer: up to {@link #MAX_ENTRY_COUNT} allowances in key order. Immutable.
 *
 * <p>Its frame is the body's size, the body's CRC-32C and a {@link PageBody}. Nodes pass frames on unchanged.
 */
public final class Page {
    static final int VERSION = 1;
    static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;
    static final int MAX_BODY_SIZE_BYTES = 16 << 10;
    static final int MAX_ENTRY_COUNT = 512;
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

    public static Page parse(ByteString frame) throws InvalidProtocolBufferException {
        if (frame.size() < HEADER_SIZE_BYTES || frame.size() > HEADER_SIZE_BYTES + MAX_BODY_SIZE_BYTES) {
            throw new InvalidProtocolBufferException("an allowance page cannot have " + frame.size() + " bytes");
        }
        ByteBuffer header = frame.substring(0, HEADER_SIZE_BYTES).asReadOnlyByteBuffer();
        ByteString bytes = frame.substring(HEADER_SIZE_BYTES);
        if (header.getInt() != bytes.size() || header.getInt() != computeChecksum(bytes)) {
            throw new InvalidProtocolBufferException("an allowance page fails its checksum");
        }
        PageBody body = PageBody.parseFrom(bytes);
        if (body.getVersion() != VERSION || !isWellFormed(body)) {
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

    int getEntryCount() {
        return body.getLevelIndexes().size();
    }

    long[] decodeKeys() {
        long[] keys = new long[getEntryCount()];
        byte[] gaps = body.getKeyGaps().toByteArray();
        int offset = 0;
        for (int entry = 0; entry < keys.length; entry++) {
            long gap = 0;
            for (int end = entry * body.getGapSizeBytes(); offset < end; offset++) {
                gap = gap << Byte.SIZE | Byte.toUnsignedLong(gaps[offset]);
            }
            keys[entry] = entry == 0 ? body.getFirstKey() : keys[entry - 1] + gap;
        }
        return keys;
    }

    long getAllowance(int entry) {
        return body.getLevels(Byte.toUnsignedInt(body.getLevelIndexes().byteAt(entry)));
    }

    private static boolean isWellFormed(PageBody body) {
        ByteString levelIndexes = body.getLevelIndexes();
        for (int entry = 0; entry < levelIndexes.size(); entry++) {
            if (Byte.toUnsignedInt(levelIndexes.byteAt(entry)) >= body.getLevelsCount()) {
                return false;
            }
        }
        long gapCount = Math.max(0, levelIndexes.size() - 1);
        return body.getGapSizeBytes() >= 0 && body.getKeyGaps().size() == gapCount * body.getGapSizeBytes();
    }
}
