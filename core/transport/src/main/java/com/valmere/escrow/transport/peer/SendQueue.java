package com.valmere.escrow.transport.peer;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/** The bounded queue of one peer's regular or bulk messages, which it cuts into frames. It outlives connections. */
final class SendQueue {
    /** What a queued message costs besides its payload. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private record Message(Channel channel, ByteString payload, long enqueueTimeMs) {}

    private final FrameType frameType;
    private final long capacityBytes;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private long sizeBytes;
    private int headOffset;

    SendQueue(FrameType frameType, long capacityBytes) {
        this.frameType = frameType;
        this.capacityBytes = capacityBytes;
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    /** Returns false if the queue is full. An empty queue takes a message of any size. */
    boolean offer(Channel channel, ByteString payload, long nowMs) {
        if (sizeBytes >= capacityBytes) {
            return false;
        }
        Message message = new Message(channel, payload, nowMs);
        if (channel == Channel.SESSION_BULK) {
            addWithPriority(message);
        } else {
            messages.add(message);
        }
        sizeBytes += payload.size() + MESSAGE_OVERHEAD_BYTES;
        return true;
    }

    /** Appends the next frame to {@code output}, and returns the size of its payload. */
    int writeFrame(ByteBuf output) {
        Message head = messages.element();
        int remainingBytes = head.payload().size() - headOffset;
        int chunkSizeBytes = Math.min(remainingBytes, FrameType.MAX_PAYLOAD_SIZE_BYTES);
        output.ensureWritable(FrameType.HEADER_SIZE_BYTES + chunkSizeBytes);
        frameType.writeHeader(output, head.channel().getId(), remainingBytes);
        head.payload()
                .substring(headOffset, headOffset + chunkSizeBytes)
                .copyTo(output.internalNioBuffer(output.writerIndex(), chunkSizeBytes));
        output.writerIndex(output.writerIndex() + chunkSizeBytes);
        headOffset += chunkSizeBytes;
        if (chunkSizeBytes == remainingBytes) {
            messages.remove();
            sizeBytes -= head.payload().size() + MESSAGE_OVERHEAD_BYTES;
            headOffset = 0;
        }
        return chunkSizeBytes;
    }

    /** Makes a partly written message start again, for a new connection. */
    void rewind() {
        headOffset = 0;
    }

    /** Drops the messages enqueued before {@code timeMs}, except a partly written one. Returns their number. */
    int dropOlderThan(long timeMs) {
        Message partlyWritten = headOffset > 0 ? messages.remove() : null;
        int droppedCount = 0;
        while (!messages.isEmpty() && messages.element().enqueueTimeMs() < timeMs) {
            sizeBytes -= messages.remove().payload().size() + MESSAGE_OVERHEAD_BYTES;
            droppedCount++;
        }
        if (partlyWritten != null) {
            messages.addFirst(partlyWritten);
        }
        return droppedCount;
    }

    /** Directives precede the waiting pages of the allowance table, because a session expires without them. */
    private void addWithPriority(Message message) {
        ArrayDeque<Message> overtaken = new ArrayDeque<>();
        int startedCount = headOffset > 0 ? 1 : 0;
        while (messages.size() > startedCount && messages.getLast().channel() != message.channel()) {
            overtaken.addFirst(messages.removeLast());
        }
        messages.add(message);
        messages.addAll(overtaken);
    }
}
