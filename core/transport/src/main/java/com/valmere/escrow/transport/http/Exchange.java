package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.runtime.router.Router;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request on a connection, from its head to its response. Confined to the connection's thread. */
final class Exchange {
    private static final byte[] EMPTY_BODY = new byte[0];
    private static final int TYPICAL_HEAD_LENGTH = 96;

    final HttpRequest head;
    final long startTimeNs = System.nanoTime();

    /** Null if the request was rejected before it was admitted. */
    Router.@Nullable Match match;

    Caller caller = Caller.ANONYMOUS;

    @Nullable
    HttpResponse response;

    /** Whether the body counts against its size class in the {@link BodyBudget}. */
    boolean isHandlerReserved;

    /** The bytes of the response that count against the {@link ResponseBudget}. */
    int reservedResponseBytes;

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

    /** Whether the request was admitted with a token that permits more than the metrics. */
    boolean hasApiToken() {
        return match != null && match.getAccess() != Access.PUBLIC && match.getAccess() != Access.ANY_TOKEN;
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

    /** Writes the head and the body into one buffer, without the header map and the message that Netty's encoder needs. */
    ByteBuf encodeResponse(HttpResponse answer, ByteBufAllocator allocator) {
        byte[] body = answer.body();
        StringBuilder text = new StringBuilder(TYPICAL_HEAD_LENGTH)
                .append("HTTP/1.1 ")
                .append(answer.status())
                .append(' ')
                .append(HttpResponseStatus.valueOf(answer.status()).reasonPhrase())
                .append("\r\ncontent-length: ")
                .append(body.length);
        appendHeader(text, "content-type", answer.contentType());
        answer.headers().forEach((name, value) -> appendHeader(text, name, value));
        if (isLast) {
            appendHeader(text, "connection", "close");
        } else if (!head.protocolVersion().isKeepAliveDefault()) {
            appendHeader(text, "connection", "keep-alive");
        }
        byte[] headBytes = text.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
        ByteBuf message = allocator.ioBuffer(headBytes.length + body.length).writeBytes(headBytes);
        return head.method().equals(HttpMethod.HEAD) ? message : message.writeBytes(body);
    }

    private static void appendHeader(StringBuilder text, String name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
            throw new IllegalArgumentException("the value of the header " + name + " has a line break");
        }
        text.append("\r\n").append(name).append(": ").append(value);
    }
}
