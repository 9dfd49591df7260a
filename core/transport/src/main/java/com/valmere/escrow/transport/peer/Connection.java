package com.valmere.escrow.transport.peer;

import com.google.protobuf.ByteString;
import com.valmere.escrow.transport.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection to a {@link Peer}. The dialer sends HELLO, the acceptor answers it, and each side uses
 * the connection once it has received the other's. Confined to the event loop.
 */
final class Connection extends ChannelInboundHandlerAdapter implements FrameDecoder.Listener, StallDetector.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    private static final int WRITE_BATCH_SIZE_BYTES = 48 << 10;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(64 << 10, 128 << 10);

    /** Fills a store's uplink while the hub's loop is busy, and queues about 50 ms at 20 Mbit/s. */
    private static final long MIN_STORE_LINK_WINDOW_BYTES = 128 << 10;

    private static final long MIN_FAST_LINK_WINDOW_BYTES = 2 << 20;

    private static final long PING_DELAY_MS = 300;

    /** A hub cannot dial a replacement, so it can wait for the store's next report instead of pinging after each answer. */
    private static final long STORE_PING_DELAY_MS = 1_500;

    /** Below 150 kbit/s, one frame takes longer than its sender waits for input before it dials a replacement. */
    private static final long PARTIAL_FRAME_ACK_INTERVAL_MS = 250;

    private final NettyEventLoop loop;
    private final Peer peer;
    private final Channel channel;
    private final X509Certificate certificate;
    private final boolean isDialer;
    private final BulkWindow window;
    private final StallDetector stallDetector;
    private final Runnable flushTask = this::flush;
    private boolean isFlushRequested;
    private boolean isPingDue;
    private boolean isAckDue;
    private int receivedBytes;
    private int acknowledgedBytes;
    /** When input that completes no frame is next acknowledged. No ACK may precede HELLO. */
    private long partialFrameAckTimeMs = Long.MAX_VALUE;

    /** Takes over {@code channel}, whose TLS handshake has succeeded. */
    Connection(NettyEventLoop loop, Peer peer, Channel channel, X509Certificate certificate, boolean isDialer) {
        this.loop = loop;
        this.peer = peer;
        this.channel = channel;
        this.certificate = certificate;
        this.isDialer = isDialer;
        this.window = new BulkWindow(peer.isStoreLink() ? MIN_STORE_LINK_WINDOW_BYTES : MIN_FAST_LINK_WINDOW_BYTES);
        this.stallDetector = new StallDetector(
                loop, peer.isStoreLink() && !isDialer ? STORE_PING_DELAY_MS : PING_DELAY_MS, peer.isStoreLink(), this);
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.pipeline().addLast(new FrameDecoder(this), this);
        if (isDialer) {
            sendHello();
        }
    }

    /** Answers a dialer with HELLO and one message, without reading anything from {@code channel}. */
    static void sendOnlyMessage(Channel channel, com.valmere.escrow.runtime.Channel protocol, ByteString payload) {
        SendQueue queue = new SendQueue(FrameType.DATA, Long.MAX_VALUE);
        queue.offer(protocol, payload, 0);
        ByteBuf output = channel.alloc().ioBuffer();
        FrameType.HELLO.writeHeader(output, 0, FrameType.VERSION);
        while (!queue.isEmpty()) {
            queue.writeFrame(output);
        }
        channel.writeAndFlush(output);
    }

    Channel getChannel() {
        return channel;
    }

    X509Certificate getCertificate() {
        return certificate;
    }

    boolean isDialer() {
        return isDialer;
    }

    boolean isStalled() {
        return stallDetector.isStalled();
    }

    void requestFlush() {
        if (!isFlushRequested) {
            isFlushRequested = true;
            loop.requestFlush(flushTask);
        }
    }

    @Override
    public void handleHello() {
        if (!isDialer) {
            sendHello();
        }
        postponePartialFrameAck();
        peer.addConnection(this);
    }

    @Override
    public void handlePing() {
        postponePartialFrameAck();
        isAckDue = true;
        requestFlush();
    }

    @Override
    public void handleAck(int peerReceivedBytes) {
        postponePartialFrameAck();
        window.recordAck(peerReceivedBytes, loop.getMonotonicTimeMs());
        requestFlush();
    }

    /** Regular chunks are acknowledged too, so that a long message on a slow link does not look like a stall. */
    @Override
    public void handleChunk(int sizeBytes) {
        postponePartialFrameAck();
        receivedBytes += sizeBytes;
        if (receivedBytes - acknowledgedBytes >= FrameType.MAX_PAYLOAD_SIZE_BYTES) {
            handlePing();
        }
    }

    @Override
    public void handleMessage(int channelId, ByteString payload) {
        // Input that was already decrypted must not outlive a revocation.
        if (channel.isActive()) {
            peer.deliverMessage(channelId, payload);
        }
    }

    @Override
    public void sendPing() {
        isPingDue = true;
        requestFlush();
    }

    @Override
    public void handleStall() {
        peer.handleStall(this);
    }

    @Override
    public void handleResume() {
        peer.handleResume(this);
    }

    /** Skips the TLS close notification, which would wait for a dead link. */
    @Override
    public void close(String reason) {
        if (channel.isOpen()) {
            LOGGER.info("closing a connection to {}: {}", peer.getId(), reason);
            channel.pipeline().firstContext().close();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (channel.isActive()) {
            stallDetector.recordInput();
            if (loop.getMonotonicTimeMs() >= partialFrameAckTimeMs) {
                handlePing();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            requestFlush();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stallDetector.stop();
        peer.removeConnection(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(cause.toString());
    }

    private void postponePartialFrameAck() {
        partialFrameAckTimeMs = loop.getMonotonicTimeMs() + PARTIAL_FRAME_ACK_INTERVAL_MS;
    }

    private void sendHello() {
        ByteBuf output = channel.alloc().ioBuffer(FrameType.HEADER_SIZE_BYTES);
        FrameType.HELLO.writeHeader(output, 0, FrameType.VERSION);
        channel.writeAndFlush(output);
    }

    private void flush() {
        isFlushRequested = false;
        while (channel.isWritable() && (isPingDue || isAckDue || selectQueue() != null)) {
            ByteBuf output = channel.alloc().ioBuffer();
            writeControlFrames(output);
            writeChunks(output);
            channel.writeAndFlush(output, channel.voidPromise());
        }
        if (channel.isActive() && peer.isSendingOn(this) && peer.hasQueuedMessages()) {
            // A full window or socket needs input to make progress, whether or not anything was just written.
            stallDetector.recordSend();
        }
    }

    private void writeControlFrames(ByteBuf output) {
        if (isPingDue) {
            FrameType.PING.writeHeader(output, 0, 0);
            isPingDue = false;
        }
        if (isAckDue) {
            FrameType.ACK.writeHeader(output, 0, receivedBytes);
            acknowledgedBytes = receivedBytes;
            isAckDue = false;
        }
    }

    private void writeChunks(ByteBuf output) {
        for (SendQueue queue = selectQueue();
                queue != null && output.readableBytes() < WRITE_BATCH_SIZE_BYTES;
                queue = selectQueue()) {
            window.recordChunk(queue.writeFrame(output), queue == peer.getBulkQueue(), loop.getMonotonicTimeMs());
            stallDetector.recordSend();
        }
    }

    private @Nullable SendQueue selectQueue() {
        if (!peer.isSendingOn(this) || isStalled()) {
            return null;
        }
        if (!peer.getRegularQueue().isEmpty()) {
            return peer.getRegularQueue();
        }
        return !peer.getBulkQueue().isEmpty() && window.isOpen() ? peer.getBulkQueue() : null;
    }
}
