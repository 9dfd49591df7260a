package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. Pipelined requests start in order, run concurrently and are answered in order. A request is
 * routed and authorized from its head, so a body is buffered only for an accepted token.
 *
 * <p>Confined to the thread of its channel, which the {@link ThreadSelector} may change between two requests.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    /** Closing a socket with unread input resets it, and the client could lose the response. */
    private static final long LINGER_TIMEOUT_MS = 2_000;

    private final HttpServer server;
    private final NettyEventLoop loop;
    private final HttpLimits limits;
    private final SocketChannel channel;
    private final boolean isOverConnectionLimit;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);
    private final RequestDecoder decoder = new RequestDecoder(this::isFull);

    /** The exchange whose body is arriving. */
    private @Nullable Exchange receiving;

    private long idleDeadlineMs;
    private boolean isFlushRequested;
    private boolean isDiscardingInput;
    private boolean isMoving;

    HttpConnection(
            HttpServer server,
            NettyEventLoop loop,
            HttpLimits limits,
            SocketChannel channel,
            boolean isOverConnectionLimit) {
        this.server = server;
        this.loop = loop;
        this.limits = limits;
        this.channel = channel;
        this.isOverConnectionLimit = isOverConnectionLimit;
        this.idleDeadlineMs =
                loop.getMonotonicTimeMs() + (isOverConnectionLimit ? LINGER_TIMEOUT_MS : limits.idleTimeoutMs());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest head && !isDiscardingInput) {
                readHead(head);
            }
            if (message instanceof HttpContent content && receiving != null) {
                readContent(receiving, content);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        requestFlush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receiving != null) {
            rejectAndClose(receiving, new Problem(400, "malformed_request", "the connection closed in mid-request"));
        }
        server.removeConnection(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    RequestDecoder getDecoder() {
        return decoder;
    }

    /** May be called on any thread. Follows the channel if it moves before {@code task} runs. */
    void runOnOwnThread(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            channel.eventLoop().execute(() -> runOnOwnThread(task));
        }
    }

    void checkTimeouts(long nowMs) {
        for (Exchange exchange : exchanges) {
            if (exchange.response != null || nowMs < exchange.deadlineMs) {
                continue;
            }
            String timeout = " within " + limits.requestTimeoutMs() + " ms";
            if (exchange == receiving) {
                rejectAndClose(exchange, new Problem(408, "request_timeout", "the body did not arrive" + timeout));
            } else {
                respond(exchange, new Problem(503, "outcome_unknown", "no outcome" + timeout).toResponse());
            }
        }
        if (nowMs >= idleDeadlineMs && (exchanges.isEmpty() || !channel.isWritable())) {
            channel.close();
        }
    }

    private void readHead(HttpRequest head) {
        Exchange exchange = new Exchange(head, loop.getMonotonicTimeMs() + limits.requestTimeoutMs());
        exchanges.add(exchange);
        receiving = exchange;
        if (exchanges.size() >= HttpLimits.MAX_PIPELINED_REQUEST_COUNT) {
            channel.config().setAutoRead(false);
        }
        if (head.decoderResult().isFailure()) {
            rejectAndClose(
                    exchange,
                    RequestDecoder.describeFailure(head.decoderResult().cause()));
            return;
        }
        exchange.declaredSizeBytes = HttpUtil.getContentLength(head, 0L);
        if (isOverConnectionLimit) {
            rejectAndClose(exchange, HttpServer.createOverloadProblem(limits.maxConnectionCount() + " connections"));
        } else if (exchange.declaredSizeBytes > limits.maxBodySizeBytes()) {
            rejectAndClose(exchange, createBodySizeProblem());
        } else {
            admitRequest(exchange);
        }
    }

    private void admitRequest(Exchange exchange) {
        boolean isContinueExpected = HttpUtil.is100ContinueExpected(exchange.head);
        try {
            exchange.match = server.admitRequest(exchange.head, exchange.declaredSizeBytes);
        } catch (Problem problem) {
            // A client that waits for 100 Continue may or may not send its body after a refusal.
            exchange.isLast |= isContinueExpected;
            respond(exchange, problem.toResponse());
            return;
        }
        if (isContinueExpected && exchanges.size() == 1) {
            channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), "HTTP/1.1 100 Continue\r\n\r\n"));
        }
    }

    private void readContent(Exchange exchange, HttpContent content) {
        int sizeBytes = content.content().readableBytes();
        Router.Match match = exchange.match;
        if (content.decoderResult().isFailure()) {
            rejectAndClose(
                    exchange,
                    RequestDecoder.describeFailure(content.decoderResult().cause()));
        } else if (match == null || exchange.response != null || match.getAccess() == Access.PUBLIC) {
            // The rest of a rejected request, or a body that could take the buffer space from clients with a token.
        } else if (sizeBytes > limits.maxBodySizeBytes() - exchange.getBodySizeBytes()) {
            rejectAndClose(exchange, createBodySizeProblem());
        } else if (!server.getBodyBudget()
                .reserveBuffer(sizeBytes, Math.max(exchange.getExpectedSizeBytes(), sizeBytes))) {
            respond(
                    exchange,
                    HttpServer.createOverloadProblem(limits.maxPendingBodyBytes() + " bytes of request bodies")
                            .toResponse());
        } else {
            exchange.appendBody(content.content());
        }
        if (content instanceof LastHttpContent) {
            receiving = null;
            isDiscardingInput |= exchange.isLast;
            if (match != null && exchange.response == null) {
                exchange.deadlineMs = loop.getMonotonicTimeMs() + limits.requestTimeoutMs();
                invokeHandler(exchange, match);
            }
        }
    }

    private void invokeHandler(Exchange exchange, Router.Match match) {
        exchange.isHandlerReserved = server.getBodyBudget().reserveHandler(exchange.getBodySizeBytes());
        if (!exchange.isHandlerReserved) {
            respond(exchange, server.createSizeClassProblem().toResponse());
            return;
        }
        var call = match.prepareCall(exchange.head.headers()::get, exchange.takeBody(), channel::isActive);
        Runnable invocation =
                () -> call.get().thenAccept(response -> runOnOwnThread(() -> respond(exchange, response)));
        if (loop.isLoopThread()) {
            invocation.run();
        } else {
            loop.execute(invocation);
        }
    }

    private void rejectAndClose(Exchange exchange, Problem problem) {
        exchange.isLast = true;
        isDiscardingInput = true;
        receiving = null;
        respond(exchange, problem.toResponse());
        if (exchanges.isEmpty()) {
            closeAfter(channel.writeAndFlush(Unpooled.EMPTY_BUFFER));
        }
    }

    /** The first response counts: a handler may still answer after its timeout. */
    private void respond(Exchange exchange, HttpResponse response) {
        if (exchange.response == null) {
            exchange.response = response;
            server.finishRequest(exchange, response.status());
            requestFlush();
        }
    }

    private void requestFlush() {
        if (!isFlushRequested) {
            isFlushRequested = true;
            Runnable flushTask = () -> runOnOwnThread(this::flush);
            if (loop.isLoopThread()) {
                loop.requestFlush(flushTask);
            } else {
                channel.eventLoop().execute(flushTask);
            }
        }
    }

    private void flush() {
        isFlushRequested = false;
        for (Exchange exchange = exchanges.peek();
                exchange != null && exchange.response != null && channel.isWritable();
                exchange = exchanges.peek()) {
            exchanges.remove();
            idleDeadlineMs = loop.getMonotonicTimeMs() + limits.idleTimeoutMs();
            ByteBuf message = exchange.encodeResponse(exchange.response, channel.alloc());
            if (exchange.isLast) {
                closeAfter(channel.write(message));
            } else {
                channel.write(message, channel.voidPromise());
            }
        }
        channel.flush();
        boolean hasCapacity = exchanges.size() < HttpLimits.MAX_PIPELINED_REQUEST_COUNT && channel.isWritable();
        if (isMoving) {
            return;
        }
        channel.config().setAutoRead((hasCapacity && !decoder.hasUndecodedInput()) || isDiscardingInput);
        if (decoder.hasUndecodedInput()) {
            if (hasCapacity) {
                channel.eventLoop().execute(() -> runOnOwnThread(this::resumeDecoding));
            }
        } else if (exchanges.isEmpty() && server.getThreadSelector().shouldMove()) {
            // In a task of its own, because this flush may be part of a read.
            channel.eventLoop().execute(() -> runOnOwnThread(this::moveIfIdle));
        }
    }

    /** The body of the last request that fits is still decoded. */
    private boolean isFull() {
        return exchanges.size() >= HttpLimits.MAX_PIPELINED_REQUEST_COUNT && receiving == null && !isDiscardingInput;
    }

    private void resumeDecoding() {
        if (channel.isActive()) {
            decoder.resumeDecoding(channel.pipeline().context(decoder));
            requestFlush();
        }
    }

    private void moveIfIdle() {
        boolean hasUnsentOutput =
                channel.bytesBeforeUnwritable() <= channel.config().getWriteBufferHighWaterMark();
        if (isMoving || isDiscardingInput || hasUnsentOutput || !exchanges.isEmpty()) {
            return;
        }
        isMoving = true;
        channel.config().setAutoRead(false);
        channel.deregister()
                .addListener(_ -> server.getThreadSelector()
                        .selectThread()
                        .register(channel)
                        .addListener(_ -> {
                            isMoving = false;
                            requestFlush();
                        }));
    }

    private void closeAfter(ChannelFuture lastWrite) {
        isDiscardingInput = true;
        lastWrite.addListener(_ -> {
            channel.shutdownOutput();
            channel.eventLoop().schedule(() -> channel.close(), LINGER_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        });
    }

    private Problem createBodySizeProblem() {
        return new Problem(413, "body_too_large", "the body exceeds " + limits.maxBodySizeBytes() + " bytes")
                .addMember("limit", limits.maxBodySizeBytes());
    }
}
