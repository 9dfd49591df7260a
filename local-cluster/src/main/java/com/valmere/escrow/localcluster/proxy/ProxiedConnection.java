package com.valmere.escrow.localcluster.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;

/**
 * An accepted connection and the one that continues it to the target. Confined to the accepted channel's event loop.
 *
 * <p>A handshake needs both directions, so the target sees no new connection while either is blocked.
 */
final class ProxiedConnection {
    private final Channel dialer;
    private final Channel target = new NioSocketChannel();
    private final InetSocketAddress targetAddress;
    private final Pipe outbound;
    private final Pipe inbound;
    private boolean hasDialedTarget;

    ProxiedConnection(Channel dialer, InetSocketAddress targetAddress, RouteListener.Directions directions) {
        this.dialer = dialer;
        this.targetAddress = targetAddress;
        outbound = new Pipe(dialer, target, directions.outbound());
        inbound = new Pipe(target, dialer, directions.inbound());
        dialer.pipeline().addLast(new EndHandler(outbound, inbound));
        target.pipeline().addLast(new EndHandler(inbound, outbound));
        dialer.closeFuture().addListener(_ -> handleDialerClose());
        target.closeFuture().addListener(_ -> handleClose(inbound, outbound));
        dialer.eventLoop().register(target);
    }

    /** Runs {@code listener} once both sides are closed. */
    void addCloseListener(Runnable listener) {
        dialer.closeFuture().addListener(_ -> target.closeFuture().addListener(_ -> listener.run()));
    }

    void setDirections(RouteListener.Directions directions) {
        setReceiveBuffer(dialer, directions.outbound());
        setReceiveBuffer(target, directions.inbound());
        outbound.setDirection(directions.outbound());
        inbound.setDirection(directions.inbound());
        if (!hasDialedTarget && dialer.isOpen() && !outbound.isBlocked() && !inbound.isBlocked()) {
            hasDialedTarget = true;
            // A failed attempt closes the channel, and so reaches the dialer as the end of the stream.
            target.connect(targetAddress).addListener(_ -> outbound.deliverSegments());
        }
    }

    /** Keeps the kernel from adding megabytes to the bounded buffer of a slow link. */
    private static void setReceiveBuffer(Channel channel, LinkDirection direction) {
        if (direction.limiter() != null && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_RCVBUF, LinkDirection.BUFFER_SIZE_BYTES);
        }
    }

    private void handleDialerClose() {
        if (!hasDialedTarget) {
            target.close();
        }
        handleClose(outbound, inbound);
    }

    private static void handleClose(Pipe fromClosedEnd, Pipe toClosedEnd) {
        fromClosedEnd.addEndOfStream();
        toClosedEnd.deliverSegments();
    }

    private static final class EndHandler extends ChannelInboundHandlerAdapter {
        private final Pipe fromEnd;
        private final Pipe toEnd;

        EndHandler(Pipe fromEnd, Pipe toEnd) {
            this.fromEnd = fromEnd;
            this.toEnd = toEnd;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            fromEnd.addBytes((ByteBuf) message);
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            context.executor().execute(toEnd::deliverSegments);
        }

        /** A reset by a killed node is expected. The other end learns of it as the end of the stream. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
