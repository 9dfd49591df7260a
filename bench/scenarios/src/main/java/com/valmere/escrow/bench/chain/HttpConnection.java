package com.valmere.escrow.bench.chain;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One keep-alive connection, with at most one request in flight. Confined to its channel's event loop. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final ConnectionPool pool;
    private @Nullable ChannelHandlerContext context;
    private @Nullable CompletableFuture<Reply> pendingReply;

    HttpConnection(ConnectionPool pool) {
        this.pool = pool;
    }

    void sendRequest(FullHttpRequest request, CompletableFuture<Reply> reply) {
        pendingReply = reply;
        ChannelHandlerContext channelContext = Objects.requireNonNull(context);
        channelContext.writeAndFlush(request, channelContext.voidPromise());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext channelContext) {
        context = channelContext;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext channelContext, FullHttpResponse response) {
        CompletableFuture<Reply> reply = Objects.requireNonNull(pendingReply, "a response without a request");
        pendingReply = null;
        if (HttpUtil.isKeepAlive(response)) {
            pool.addIdleConnection(this);
        } else {
            channelContext.close();
        }
        reply.complete(
                Reply.of(response.status().code(), ByteBufUtil.getBytes(response.content()), response.headers()::get));
    }

    @Override
    public void channelInactive(ChannelHandlerContext channelContext) {
        handleFailure(new IOException("the node closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext channelContext, Throwable cause) {
        channelContext.close();
        handleFailure(cause);
    }

    private void handleFailure(Throwable cause) {
        pool.removeIdleConnection(this);
        CompletableFuture<Reply> reply = pendingReply;
        pendingReply = null;
        if (reply != null) {
            reply.completeExceptionally(cause);
        }
    }
}
