package com.valmere.escrow.transport.peer;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The frames of a peer connection, inside TLS. Each has a header of six bytes: this type's {@code id}, a channel id (0
 * in a control frame), and a big-endian 32-bit value.
 */
enum FrameType {
    /** The first frame in each direction. The value is the format's version. */
    HELLO(1),
    /** Asks for an ACK. */
    PING(2),
    /** The value is the number of payload bytes received so far, modulo 2^32. */
    ACK(3),
    /**
     * A chunk of a message. The value is the number of the message's bytes from this chunk on, and the payload is that
     * many bytes, or {@link #MAX_PAYLOAD_SIZE_BYTES} if that is less.
     */
    DATA(4),
    /** Like DATA, for a bulk message. One message of each of the two types may be incomplete at a time. */
    BULK_DATA(5);

    static final int VERSION = 1;
    static final int HEADER_SIZE_BYTES = 6;

    /** A full frame fills one TLS record. */
    static final int MAX_PAYLOAD_SIZE_BYTES = (16 << 10) - HEADER_SIZE_BYTES;

    private static final FrameType[] VALUES = values();

    private final int id;

    FrameType(int id) {
        this.id = id;
    }

    static FrameType ofId(int id) {
        for (FrameType type : VALUES) {
            if (type.id == id) {
                return type;
            }
        }
        throw new CorruptedFrameException("unknown frame type " + id);
    }

    void writeHeader(ByteBuf output, int channelId, int value) {
        output.writeByte(id).writeByte(channelId).writeInt(value);
    }
}
