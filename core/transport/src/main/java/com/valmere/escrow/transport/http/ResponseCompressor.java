package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.HttpResponse;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Compresses the responses that have {@link HttpResponse#COMPRESSIBLE_HEADERS}. Netty negotiates and encodes, but on threads of low
 * priority instead of in the connection's pipeline, whose thread may be the node's event loop. Thread-safe.
 */
final class ResponseCompressor {
    private static final int MIN_BODY_SIZE_BYTES = 1 << 10;
    private static final int THREAD_COUNT = 8;
    private static final int MAX_WAITING_RESPONSE_COUNT = 16;

    /** The fastest level of both codings. journal/feed.md has the figures. */
    private static final int COMPRESSION_LEVEL = 1;

    private static final ThreadPoolExecutor EXECUTOR = createExecutor();

    private ResponseCompressor() {}

    /** Passes {@code response} to {@code consumer} on any thread. It stays uncompressed if too many others are waiting. */
    static void compressResponse(HttpRequest head, HttpResponse response, Consumer<HttpResponse> consumer) {
        if (!response.headers().equals(HttpResponse.COMPRESSIBLE_HEADERS)
                || !head.headers().contains(HttpHeaderNames.ACCEPT_ENCODING)) {
            consumer.accept(response);
            return;
        }
        try {
            EXECUTOR.execute(() -> consumer.accept(encodeBody(head, response)));
        } catch (RejectedExecutionException _) {
            consumer.accept(response);
        }
    }

    private static HttpResponse encodeBody(HttpRequest head, HttpResponse response) {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpContentCompressor(
                MIN_BODY_SIZE_BYTES,
                StandardCompressionOptions.zstd(COMPRESSION_LEVEL, 1 << 20, Integer.MAX_VALUE),
                StandardCompressionOptions.gzip(COMPRESSION_LEVEL, 15, 8)));
        try {
            channel.writeInbound(
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, head.uri(), head.headers()));
            channel.writeOutbound(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(response.body())));
            String coding = null;
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            for (Object message : channel.outboundMessages()) {
                if (message instanceof HttpMessage encodedHead) {
                    coding = encodedHead.headers().get(HttpHeaderNames.CONTENT_ENCODING);
                }
                if (coding != null && message instanceof HttpContent content) {
                    body.writeBytes(ByteBufUtil.getBytes(content.content()));
                }
            }
            return coding == null
                    ? response
                    : new HttpResponse(
                                    response.status(), response.contentType(), body.toByteArray(), response.headers())
                            .withHeader("Content-Encoding", coding);
        } finally {
            channel.finishAndReleaseAll();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The priority affects only latency.
    private static ThreadPoolExecutor createExecutor() {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                1,
                TimeUnit.MINUTES,
                new ArrayBlockingQueue<>(MAX_WAITING_RESPONSE_COUNT),
                Thread.ofPlatform()
                        .name("http-compressor-", 1)
                        .priority(Thread.MIN_PRIORITY)
                        .daemon()
                        .factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
