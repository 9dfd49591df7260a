package com.valmere.escrow.transport.peer;

import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards TCP connections. A cut silences every connection that it touches for good, and closes none. */
final class TestProxy implements AutoCloseable {
    final Address address;
    final AtomicLong forwardedBytes = new AtomicLong();
    final AtomicInteger connectionCount = new AtomicInteger();

    final Map<Integer, Long> responseBytesByConnection = new ConcurrentHashMap<>();

    private final TestLoop testLoop = new TestLoop();
    private volatile int maxSilencedConnection;
    private volatile int bytesPerSecond;

    TestProxy(Address target) throws IOException {
        address = testLoop.listen(client -> {
            int connection = connectionCount.incrementAndGet();
            client.config().setAutoRead(false);
            testLoop.loop
                    .getSockets()
                    .connect(target.resolve(), server -> {
                        client.pipeline().addLast(createForwarder(connection, server, false));
                        server.pipeline().addLast(createForwarder(connection, client, true));
                    })
                    .addListener(_ -> client.config().setAutoRead(true));
        });
    }

    /** Limits the rate of each direction of each connection. */
    void limitRate(int newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    void cut() {
        maxSilencedConnection = Integer.MAX_VALUE;
    }

    void heal() {
        maxSilencedConnection = connectionCount.get();
    }

    @Override
    public void close() {
        testLoop.close();
    }

    private ChannelInboundHandlerAdapter createForwarder(int connection, Channel destination, boolean isResponse) {
        return new ChannelInboundHandlerAdapter() {
            private final Queue<ByteBuf> segments = new ArrayDeque<>();
            private long drainTimeMs;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf bytes = (ByteBuf) message;
                if (connection <= maxSilencedConnection) {
                    bytes.release();
                } else {
                    forwardedBytes.addAndGet(bytes.readableBytes());
                    responseBytesByConnection.merge(connection, isResponse ? bytes.readableBytes() : 0L, Long::sum);
                    if (bytesPerSecond == 0) {
                        destination.writeAndFlush(bytes);
                    } else {
                        scheduleSegments(bytes);
                    }
                }
            }

            private void scheduleSegments(ByteBuf bytes) {
                long nowMs = testLoop.loop.getMonotonicTimeMs();
                while (bytes.isReadable()) {
                    ByteBuf segment = Unpooled.copiedBuffer(bytes.readSlice(Math.min(bytes.readableBytes(), 128)));
                    drainTimeMs = Math.max(drainTimeMs, nowMs)
                            + Math.ceilDiv(1_000 * segment.readableBytes(), bytesPerSecond);
                    segments.add(segment);
                    testLoop.loop.schedule(drainTimeMs - nowMs, () -> destination.writeAndFlush(segments.remove()));
                }
                bytes.release();
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        };
    }
}
