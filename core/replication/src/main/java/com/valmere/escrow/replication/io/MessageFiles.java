package com.valmere.escrow.replication.io;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Small files that hold one message: a checksum of the rest, a format version, and the message. */
public final class MessageFiles {
    private static final int VERSION = 1;
    private static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;

    private MessageFiles() {}

    /** Replaces the file atomically and durably. */
    public static void writeMessage(Disk directory, String name, MessageLite message) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_SIZE_BYTES + message.getSerializedSize());
        buffer.putInt(0).putInt(VERSION).put(message.toByteArray()).flip();
        buffer.putInt(0, computeChecksum(buffer.array()));
        DiskFiles.replaceFile(directory, name, name + ".tmp", file -> file.write(0, buffer));
    }

    /** Returns null if the file is absent, damaged or unreadable. */
    public static <M> @Nullable M readMessage(Disk directory, String name, Parser<M> parser) throws IOException {
        if (!directory.exists(name)) {
            return null;
        }
        byte[] bytes;
        try (DiskFile file = directory.openFile(name)) {
            bytes = DiskFiles.readAllBytes(file);
        } catch (UnreadableDataException _) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_SIZE_BYTES || buffer.getInt() != computeChecksum(bytes)) {
            return null;
        }
        int version = buffer.getInt();
        if (version != VERSION) {
            throw new IOException(name + " has format version " + version + ", but this release reads " + VERSION);
        }
        return parser.parseFrom(buffer);
    }

    private static int computeChecksum(byte[] bytes) {
        return Checksums.computeChecksum(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    }
}
