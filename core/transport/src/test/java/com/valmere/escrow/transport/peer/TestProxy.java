package com.valmere.escrow.transport.peer;

import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards TCP connections. A cut silences every connection that it touches for good, and closes none. */
final class TestProxy implements AutoCloseable {
    final Address address;
    final AtomicLong forwardedBytes = new AtomicLong();
    final AtomicInteger connectionCount = new AtomicInteger();

    private final TestLoop testLoop = new TestLoop();
    private volatile int maxSilencedConnection;

    TestProxy(Address target) throws IOException {
        address = testLoop.listen(client -> {
            int connection = connectionCount.incrementAndGet();
            client.config().setAutoRead(false);
            testLoop.loop
                    .getSockets()
                    .connect(target.resolve(), server -> {
                        client.pipeline().addLast(createForwarder(connection, server));
                        server.pipeline().addLast(createForwarder(connection, client));
                    })
                    .addListener(_ -> client.config().setAutoRead(true));
        });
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

    private ChannelInboundHandlerAdapter createForwarder(int connection, Channel destination) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf bytes = (ByteBuf) message;
                if (connection <= maxSilencedConnection) {
                    bytes.release();
                } else {
                    forwardedBytes.addAndGet(bytes.readableBytes());
                    destination.writeAndFlush(bytes);
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        };
    }
}
