package com.valmere.escrow.localcluster.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries one direction of a connection under a {@link LinkDirection}. Confined to the connection's event loop.
 *
 * <p>A blocked link delivers neither bytes nor the end of the stream. The bytes are held and not discarded, because TCP
 * retransmits what a dead link dropped: a connection that outlives the cut resumes without a gap.
 */
final class Pipe {
    /** An empty {@code bytes} marks the end of the stream. */
    private record Segment(ByteBuf bytes, long arrivalNanos) {}

    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private final Channel source;
    private final Channel destination;
    private LinkDirection direction;
    private long queuedBytes;
    private boolean isDeliveryScheduled;

    Pipe(Channel source, Channel destination, LinkDirection direction) {
        this.source = source;
        this.destination = destination;
        this.direction = direction;
    }

    boolean isBlocked() {
        return direction.isBlocked();
    }

    void setDirection(LinkDirection newDirection) {
        direction = newDirection;
        deliverSegments();
    }

    /** Takes ownership of {@code bytes}. */
    void addBytes(ByteBuf bytes) {
        long nowNanos = System.nanoTime();
        while (bytes.isReadable()) {
            int sizeBytes = Math.min(bytes.readableBytes(), direction.getSegmentSizeBytes());
            segments.add(
                    new Segment(bytes.readRetainedSlice(sizeBytes), direction.reserveArrival(sizeBytes, nowNanos)));
            queuedBytes += sizeBytes;
        }
        bytes.release();
        deliverSegments();
    }

    void addEndOfStream() {
        segments.add(new Segment(Unpooled.EMPTY_BUFFER, System.nanoTime() + direction.delayNanos()));
        deliverSegments();
    }

    /** Writes the segments that have arrived, and reads from the source only while the direction's window has room. */
    void deliverSegments() {
        for (Segment segment = pollArrivedSegment(); segment != null; segment = pollArrivedSegment()) {
            queuedBytes -= segment.bytes().readableBytes();
            if (segment.bytes().isReadable()) {
                destination.write(segment.bytes(), destination.voidPromise());
            } else {
                destination.write(segment.bytes()).addListener(ChannelFutureListener.CLOSE);
            }
        }
        if (destination.isActive()) {
            destination.flush();
        } else if (!destination.isOpen()) {
            discardSegments();
        }
        source.config().setAutoRead(queuedBytes < direction.getWindowBytes());
    }

    private @Nullable Segment pollArrivedSegment() {
        Segment segment = segments.peek();
        if (segment == null || direction.isBlocked() || !destination.isActive() || !destination.isWritable()) {
            return null;
        }
        long remainingNanos = segment.arrivalNanos() - System.nanoTime();
        if (remainingNanos <= 0) {
            return segments.poll();
        }
        if (!isDeliveryScheduled) {
            isDeliveryScheduled = true;
            source.eventLoop().schedule(this::runScheduledDelivery, remainingNanos, TimeUnit.NANOSECONDS);
        }
        return null;
    }

    private void runScheduledDelivery() {
        isDeliveryScheduled = false;
        deliverSegments();
    }

    private void discardSegments() {
        segments.forEach(segment -> segment.bytes().release());
        segments.clear();
        queuedBytes = 0;
    }
}
