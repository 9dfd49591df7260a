package com.valmere.escrow.bench.chain;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * The connections of one event loop to one node; confined to that loop. A real till keeps its connection open, so the
 * pool opens spare connections ahead of demand, which keeps handshakes out of the measured latency.
 */
final class ConnectionPool {
    private static final int SPARE_CONNECTION_COUNT = 2;
    private static final int MAX_CONNECTION_COUNT = 1_024;
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final int READ_TIMEOUT_SECONDS = 120;

    private final Bootstrap bootstrap;
    private final AsciiString host;
    private final AsciiString authorization;
    private final Deque<HttpConnection> idleConnections = new ArrayDeque<>();
    private final Deque<WaitingCall> waitingCalls = new ArrayDeque<>();
    private int connectionCount;
    private boolean isConnecting;

    private record WaitingCall(Call call, CompletableFuture<Reply> reply) {}

    ConnectionPool(Bootstrap template, URI url, String token, SslContext tls) {
        host = new AsciiString(url.getRawAuthority());
        authorization = new AsciiString("Bearer " + token);
        bootstrap = template.clone().remoteAddress(url.getHost(), url.getPort()).handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (url.getScheme().equals("https")) {
                    channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), url.getPort()));
                }
                channel.pipeline()
                        .addLast(new ReadTimeoutHandler(READ_TIMEOUT_SECONDS))
                        .addLast(new HttpClientCodec())
                        .addLast(new HttpObjectAggregator(MAX_RESPONSE_BYTES))
                        .addLast(new HttpConnection(ConnectionPool.this));
            }
        });
    }

    void sendCall(Call call, CompletableFuture<Reply> reply) {
        // In first-in, first-out order every connection stays in use, so the node closes none as idle.
        HttpConnection connection = idleConnections.poll();
        if (connection != null) {
            connection.sendRequest(createRequest(call), reply);
        } else if (waitingCalls.size() < MAX_CONNECTION_COUNT) {
            waitingCalls.add(new WaitingCall(call, reply));
        } else {
            bootstrap.config().group().execute(() -> reply.completeExceptionally(new IOException("no connection")));
        }
        openConnectionIfNeeded();
    }

    void addIdleConnection(HttpConnection connection) {
        WaitingCall waiting = waitingCalls.poll();
        if (waiting == null) {
            idleConnections.add(connection);
        } else {
            connection.sendRequest(createRequest(waiting.call()), waiting.reply());
        }
    }

    void removeIdleConnection(HttpConnection connection) {
        idleConnections.remove(connection);
    }

    /** One at a time: a burst of handshakes would slow a node that is already slow, and so cause more of them. */
    private void openConnectionIfNeeded() {
        if (isConnecting
                || idleConnections.size() >= SPARE_CONNECTION_COUNT
                || connectionCount >= MAX_CONNECTION_COUNT) {
            return;
        }
        connectionCount++;
        isConnecting = true;
        ChannelFuture connecting = bootstrap.connect();
        Channel channel = connecting.channel();
        channel.closeFuture().addListener(_ -> connectionCount--);
        connecting.addListener(_ -> {
            SslHandler tls = connecting.isSuccess() ? channel.pipeline().get(SslHandler.class) : null;
            Future<?> ready = tls == null ? connecting : tls.handshakeFuture();
            // A refused connection can fail at once, and a reply must never complete inside sendCall.
            ready.addListener(_ -> bootstrap.config().group().execute(() -> finishConnecting(channel, ready)));
        });
    }

    private void finishConnecting(Channel channel, Future<?> ready) {
        isConnecting = false;
        if (ready.isSuccess() && channel.isActive()) {
            addIdleConnection(channel.pipeline().get(HttpConnection.class));
            openConnectionIfNeeded();
            return;
        }
        IOException failure = new IOException("cannot reach " + host, ready.cause());
        for (int i = waitingCalls.size(); i > 0; i--) {
            waitingCalls.remove().reply().completeExceptionally(failure);
        }
    }

    private FullHttpRequest createRequest(Call call) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(call.method()),
                call.target(),
                Unpooled.wrappedBuffer(call.body()));
        request.headers()
                .add(HttpHeaderNames.HOST, host)
                .add(HttpHeaderNames.AUTHORIZATION, authorization)
                .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .addInt(HttpHeaderNames.CONTENT_LENGTH, call.body().length);
        if (call.idempotencyKey() != null) {
            request.headers().add("Idempotency-Key", call.idempotencyKey());
        }
        return request;
    }
}
