package com.valmere.escrow.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.ArrayDeque;

/**
 * Converts between commands and their bytes in the Raft log. It remembers the commands that it has encoded, so that a
 * leader does not parse its own. Confined to the event loop.
 */
public final class CommandCodec {
    /** Bounds the memory of commands that are never applied. */
    private static final int MAX_CACHED_BYTES = 256 << 10;

    private record EncodedCommand(ByteString bytes, StoreCommand command) {}

    private final ArrayDeque<EncodedCommand> unapplied = new ArrayDeque<>();
    private int cachedBytes;

    public ByteString encodeCommand(StoreCommand command) {
        ByteString bytes = command.toByteString();
        if (cachedBytes + bytes.size() <= MAX_CACHED_BYTES) {
            cachedBytes += bytes.size();
            unapplied.add(new EncodedCommand(bytes, command));
        }
        return bytes;
    }

    /** Commands are applied in the order of their encoding, so the cached ones before {@code bytes} were dropped. */
    StoreCommand decodeCommand(ByteString bytes) throws InvalidProtocolBufferException {
        for (EncodedCommand cached = unapplied.poll(); cached != null; cached = unapplied.poll()) {
            cachedBytes -= cached.bytes().size();
            if (cached.bytes().equals(bytes)) {
                return cached.command();
            }
        }
        return StoreCommand.parseFrom(bytes);
    }
}
