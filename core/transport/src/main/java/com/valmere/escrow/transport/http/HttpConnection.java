package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.NettyEventLoop;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. A pipelined request starts only when the socket has taken the previous response, so requests
 * take effect in order, and a connection holds one response at most. A request is routed and authorized from its head,
 * so a body is buffered only for an accepted token.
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
    private final RequestDecoder decoder = new RequestDecoder(this::isFull);

    /** The exchange whose response the socket has not yet taken. */
    private @Nullable Exchange current;

    /** The exchange whose body is arriving. */
    private @Nullable Exchange receiving;

    private long idleDeadlineMs;
    private boolean isAuthenticated;
    private boolean isDiscardingInput;
    private boolean isMoving;

    /** Whether the connection has used a handler with its own executor, and so stays off the node's loop at any load. */
    private boolean needsIoThread;

    /** TCP does not show whether the client still reads, so its request counts as abandoned, but gets a response. */
    private volatile boolean isInputClosed;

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
        channel.config().setAllowHalfClosure(true);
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
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputClosed = true;
            if (current == null || receiving != null) {
                channel.close();
            } else {
                current.isLast = true;
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receiving != null) {
            rejectAndClose(receiving, new Problem(400, "malformed_request", "the connection closed in mid-request"));
        }
        server.getConnectionSlots().removeConnection(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    RequestDecoder getDecoder() {
        return decoder;
    }

    /** May be called on any thread. */
    void close() {
        runOnOwnThread(channel::close);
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
        Exchange exchange = current;
        if (exchange == null || exchange.response != null) {
            if (nowMs >= idleDeadlineMs) {
                channel.close();
            }
        } else if (nowMs >= exchange.deadlineMs) {
            String timeout = " within " + limits.requestTimeoutMs() + " ms";
            if (exchange == receiving) {
                rejectAndClose(exchange, new Problem(408, "request_timeout", "the body did not arrive" + timeout));
            } else {
                respond(exchange, new Problem(503, "outcome_unknown", "no outcome" + timeout).toResponse());
            }
        }
    }

    private void readHead(HttpRequest head) {
        Exchange exchange = new Exchange(head, loop.getMonotonicTimeMs() + limits.requestTimeoutMs());
        current = exchange;
        receiving = exchange;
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
            server.admitRequest(exchange);
        } catch (Problem problem) {
            // A client that waits for 100 Continue may or may not send its body after a refusal.
            exchange.isLast |= isContinueExpected;
            respond(exchange, problem.toResponse());
            return;
        }
        if (!isAuthenticated && exchange.hasApiToken()) {
            isAuthenticated = true;
            server.getConnectionSlots().markAuthenticated(this);
        }
        if (isContinueExpected) {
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
        } else if (!exchange.hasApiToken() || exchange.response != null) {
            // The rest of a rejected request, or a body that could take the buffer space from the API's clients.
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
        var call = match.prepareCall(
                exchange.caller,
                exchange.head.headers()::get,
                exchange.takeBody(),
                () -> channel.isActive() && !isInputClosed);
        Runnable invocation = () -> call.get()
                .thenAccept(response -> ResponseCompressor.compressResponse(
                        exchange.head, response, encoded -> runOnOwnThread(() -> respond(exchange, encoded))));
        Executor executor = match.getExecutor();
        if (executor != null) {
            needsIoThread = true;
            executor.execute(invocation);
        } else if (loop.isLoopThread()) {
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
        if (current == null) {
            closeAfterLinger();
        }
    }

    /** The first response counts: a handler may still answer after its timeout. */
    private void respond(Exchange exchange, HttpResponse response) {
        if (exchange.response != null) {
            return;
        }
        HttpResponse admitted = server.getResponseBudget().admitResponse(exchange, response);
        exchange.response = admitted;
        idleDeadlineMs = loop.getMonotonicTimeMs() + limits.idleTimeoutMs();
        server.finishRequest(exchange, admitted.status());
        Runnable writeTask = () -> channel.writeAndFlush(exchange.encodeResponse(admitted, channel.alloc()))
                .addListener(_ -> finishExchange(exchange));
        if (loop.isLoopThread()) {
            loop.requestFlush(writeTask);
        } else {
            channel.eventLoop().execute(writeTask);
        }
    }

    private void finishExchange(Exchange exchange) {
        server.getResponseBudget().releaseResponse(exchange);
        current = null;
        if (exchange.isLast) {
            closeAfterLinger();
        }
        resumeReading();
    }

    /** Defers its work to tasks, because the caller may be part of a read. */
    private void resumeReading() {
        if (isMoving || isFull()) {
            return;
        }
        if (decoder.hasUndecodedInput()) {
            channel.eventLoop().execute(() -> runOnOwnThread(this::resumeDecoding));
            return;
        }
        channel.config().setAutoRead(true);
        if (server.getThreadSelector().shouldMove(needsIoThread)) {
            channel.eventLoop().execute(() -> runOnOwnThread(this::moveIfIdle));
        }
    }

    /** The body of the current request is still decoded. */
    private boolean isFull() {
        return current != null && receiving == null && !isDiscardingInput;
    }

    private void resumeDecoding() {
        if (channel.isActive()) {
            decoder.resumeDecoding(channel.pipeline().context(decoder));
            // Without reading, the handler would not notice that its client has closed the connection.
            channel.config().setAutoRead(!decoder.hasUndecodedInput());
        }
    }

    private void moveIfIdle() {
        if (isMoving || isDiscardingInput || current != null || decoder.hasUndecodedInput()) {
            return;
        }
        isMoving = true;
        channel.config().setAutoRead(false);
        channel.deregister()
                .addListener(_ -> server.getThreadSelector()
                        .selectThread(needsIoThread)
                        .register(channel)
                        .addListener(_ -> {
                            isMoving = false;
                            resumeReading();
                        }));
    }

    private void closeAfterLinger() {
        isDiscardingInput = true;
        channel.shutdownOutput();
        channel.eventLoop()
                .schedule(() -> channel.close(), isInputClosed ? 0 : LINGER_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private Problem createBodySizeProblem() {
        return new Problem(413, "body_too_large", "the body exceeds " + limits.maxBodySizeBytes() + " bytes")
                .addMember("limit", limits.maxBodySizeBytes());
    }
}
