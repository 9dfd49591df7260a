package com.valmere.escrow.protocol.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Compresses one array of integers as a history block does each of its columns. Thread-safe. */
public final class ColumnCodec {
    private ColumnCodec() {}

    public static ByteString encodeColumn(long[] values) {
        ColumnWriter writer = new ColumnWriter();
        for (long value : values) {
            writer.add(value);
        }
        ByteString.Output bytes = ByteString.newOutput();
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(bytes);
            writer.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("writing to memory failed", e);
        }
        return bytes.toByteString();
    }

    /** Throws if {@code bytes} is malformed, or has more than {@code maxLength} values. */
    public static long[] decodeColumn(ByteString bytes, int maxLength) throws IOException {
        ColumnReader reader = new ColumnReader("the column", bytes.newCodedInput(), (long) maxLength * Long.BYTES);
        if (reader.getLength() > maxLength) {
            throw new MalformedBlockException(
                    "the column has " + reader.getLength() + " values, expected at most " + maxLength);
        }
        return reader.readAll();
    }
}
