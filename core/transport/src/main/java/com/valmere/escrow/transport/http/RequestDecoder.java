package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Leaves input undecoded while its connection is full. Turning auto-read off is not enough, because Netty decodes all
 * that one read returned, which can be thousands of requests. Confined to the thread of its channel.
 */
final class RequestDecoder extends HttpRequestDecoder {
    private final BooleanSupplier isConnectionFull;
    private boolean hasUndecodedInput;

    RequestDecoder(BooleanSupplier isConnectionFull) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.MAX_REQUEST_LINE_SIZE_BYTES)
                .setMaxHeaderSize(HttpLimits.MAX_HEADERS_SIZE_BYTES));
        this.isConnectionFull = isConnectionFull;
    }

    boolean hasUndecodedInput() {
        return hasUndecodedInput;
    }

    void resumeDecoding(ChannelHandlerContext context) {
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        hasUndecodedInput = isConnectionFull.getAsBoolean();
        if (hasUndecodedInput) {
            context.channel().config().setAutoRead(false);
        } else {
            super.decode(context, input, output);
        }
    }

    /** The superclass reads again, even without auto-read, after a read that produced no message. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (!hasUndecodedInput) {
            super.channelReadComplete(context);
        }
    }

    /** The decoder's own message is left out, because it may quote a token. */
    static Problem describeFailure(Throwable cause) {
        return switch (cause) {
            case TooLongHttpLineException _ ->
                new Problem(
                        414,
                        "request_line_too_long",
                        "the request line exceeds " + HttpLimits.MAX_REQUEST_LINE_SIZE_BYTES + " bytes");
            case TooLongHttpHeaderException _ ->
                new Problem(
                        431, "headers_too_large", "the headers exceed " + HttpLimits.MAX_HEADERS_SIZE_BYTES + " bytes");
            default -> new Problem(400, "malformed_request", "the request is not valid HTTP/1.1");
        };
    }
}
