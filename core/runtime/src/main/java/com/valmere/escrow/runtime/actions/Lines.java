package com.valmere.escrow.runtime.actions;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The format of a segment: each line has a CRC-32C in hexadecimal, a space, and one JSON object. */
final class Lines {
    private static final int CHECKSUM_LENGTH = 8;
    private static final ByteString LINE_END = ByteString.copyFromUtf8("\n");

    private Lines() {}

    static ByteString encodeLine(ByteString payload) {
        return formatPrefix(payload).concat(payload).concat(LINE_END);
    }

    static ByteString getPayload(ByteString line) {
        return line.substring(CHECKSUM_LENGTH + 1, line.size() - 1);
    }

    /** Returns the line that starts at {@code offset}, or null if it is incomplete or damaged. */
    static @Nullable ByteString findLine(ByteString bytes, int offset) {
        for (int index = offset + CHECKSUM_LENGTH + 1; index < bytes.size(); index++) {
            if (bytes.byteAt(index) == '\n') {
                ByteString line = bytes.substring(offset, index + 1);
                return line.startsWith(formatPrefix(getPayload(line))) ? line : null;
            }
        }
        return null;
    }

    /** Returns the whole, intact lines at the start of {@code bytes}. */
    static ByteString getValidPrefix(ByteString bytes) {
        int offset = 0;
        for (ByteString line = findLine(bytes, 0); line != null; line = findLine(bytes, offset)) {
            offset += line.size();
        }
        return bytes.substring(0, offset);
    }

    private static ByteString formatPrefix(ByteString payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload.asReadOnlyByteBuffer());
        return ByteString.copyFromUtf8(HexFormat.of().toHexDigits((int) checksum.getValue()) + " ");
    }
}
