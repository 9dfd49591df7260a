package com.valmere.escrow.transport.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses frames and reassembles messages. After malformed input it throws once, and discards the rest. */
final class FrameDecoder extends ByteToMessageDecoder {
    interface Listener {
        void handleHello();

        void handlePing();

        void handleAck(int receivedBytes);

        /** Called for every chunk, before the message that it may complete. */
        void handleChunk(int sizeBytes);

        void handleMessage(int channelId, ByteString payload);
    }

    private final Listener listener;
    private final Reassembly regularMessage = new Reassembly();
    private final Reassembly bulkMessage = new Reassembly();
    private boolean hasReceivedHello;
    private boolean isCorrupted;

    FrameDecoder(Listener listener) {
        this.listener = listener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (isCorrupted) {
            input.skipBytes(input.readableBytes());
        } else if (input.readableBytes() >= FrameType.HEADER_SIZE_BYTES) {
            try {
                decodeFrame(input);
            } catch (CorruptedFrameException e) {
                isCorrupted = true;
                throw e;
            }
        }
    }

    private void decodeFrame(ByteBuf input) {
        int frameIndex = input.readerIndex();
        FrameType type = FrameType.ofId(input.readUnsignedByte());
        int channelId = input.readUnsignedByte();
        int value = input.readInt();
        if ((type == FrameType.HELLO) == hasReceivedHello) {
            throw new CorruptedFrameException("HELLO must be the first frame and no other, got: " + type);
        }
        switch (type) {
            case HELLO -> {
                if (value != FrameType.VERSION) {
                    throw new CorruptedFrameException(
                            "frame format version must be " + FrameType.VERSION + ", got: " + value);
                }
                hasReceivedHello = true;
                listener.handleHello();
            }
            case PING -> listener.handlePing();
            case ACK -> listener.handleAck(value);
            case DATA, BULK_DATA -> {
                if (!(type == FrameType.DATA ? regularMessage : bulkMessage).readChunk(input, channelId, value)) {
                    input.readerIndex(frameIndex);
                }
            }
        }
    }

    private final class Reassembly {
        private byte @Nullable [] message;
        private int messageChannelId;
        private int missingBytes;

        /** Returns false, and changes nothing, if {@code input} does not hold the whole chunk yet. */
        boolean readChunk(ByteBuf input, int channelId, int remainingBytes) {
            if (remainingBytes < 0 || remainingBytes > Network.MAX_MESSAGE_SIZE_BYTES) {
                throw new CorruptedFrameException(
                        "message size must be 0 to " + Network.MAX_MESSAGE_SIZE_BYTES + ", got: " + remainingBytes);
            }
            if (message != null && (channelId != messageChannelId || remainingBytes != missingBytes)) {
                throw new CorruptedFrameException("expected " + missingBytes + " more bytes on channel "
                        + messageChannelId + ", got " + remainingBytes + " on channel " + channelId);
            }
            int sizeBytes = Math.min(remainingBytes, FrameType.MAX_PAYLOAD_SIZE_BYTES);
            if (input.readableBytes() < sizeBytes) {
                return false;
            }
            byte[] bytes = message == null ? new byte[remainingBytes] : message;
            input.readBytes(bytes, bytes.length - remainingBytes, sizeBytes);
            messageChannelId = channelId;
            missingBytes = remainingBytes - sizeBytes;
            message = missingBytes == 0 ? null : bytes;
            listener.handleChunk(sizeBytes);
            if (message == null) {
                listener.handleMessage(channelId, UnsafeByteOperations.unsafeWrap(bytes));
            }
            return true;
        }
    }
}
