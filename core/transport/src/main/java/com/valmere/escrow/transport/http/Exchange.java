package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.router.Router;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request on a connection, from its head to its response. Confined to the connection's thread. */
final class Exchange {
    private static final byte[] EMPTY_BODY = new byte[0];

    final HttpRequest head;
    final long startTimeNs = System.nanoTime();

    /** Null if the request was rejected before it was admitted. */
    Router.@Nullable Match match;

    @Nullable
    HttpResponse response;

    /** Whether the body counts against its size class in the {@link BodyBudget}. */
    boolean isHandlerReserved;

    /** The Content-Length of a valid head, or 0. */
    long declaredSizeBytes;

    /** Whether the connection closes after this response. */
    boolean isLast;

    /** The time at which the body must be complete, or, once it is, the response. */
    long deadlineMs;

    private byte[] body = EMPTY_BODY;
    private int bodySizeBytes;

    Exchange(HttpRequest head, long deadlineMs) {
        this.head = head;
        this.deadlineMs = deadlineMs;
        this.isLast = !HttpUtil.isKeepAlive(head);
    }

    int getBodySizeBytes() {
        return bodySizeBytes;
    }

    /** Returns a lower bound of the whole body's size. */
    long getExpectedSizeBytes() {
        return Math.max(declaredSizeBytes, bodySizeBytes);
    }

    /** The buffer grows with the bytes that arrive, not with the length that the client declared. */
    void appendBody(ByteBuf content) {
        int sizeBytes = bodySizeBytes + content.readableBytes();
        if (sizeBytes > body.length) {
            body = Arrays.copyOf(body, Math.max(sizeBytes, 2 * body.length));
        }
        content.readBytes(body, bodySizeBytes, content.readableBytes());
        bodySizeBytes = sizeBytes;
    }

    byte[] takeBody() {
        byte[] wholeBody = body.length == bodySizeBytes ? body : Arrays.copyOf(body, bodySizeBytes);
        body = EMPTY_BODY;
        return wholeBody;
    }

    FullHttpResponse encodeResponse(HttpResponse answer) {
        byte[] body = answer.body();
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(answer.status()),
                head.method().equals(HttpMethod.HEAD) ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body));
        message.headers()
                .add(HttpHeaderNames.CONTENT_TYPE, answer.contentType())
                .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        answer.headers().forEach(message.headers()::add);
        if (isLast) {
            message.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!head.protocolVersion().isKeepAliveDefault()) {
            message.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
        return message;
    }
}
