package com.valmere.escrow.node.backup;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Aborts a request once a write of its body has blocked for {@code writeTimeout}. A socket has only a read timeout, and a timeout of
 * the whole request would require a minimum bandwidth. The timeout of the last write runs until the response arrives. Thread-safe.
 */
record WriteTimeoutHttpClient(SdkHttpClient delegate, Duration writeTimeout) implements SdkHttpClient {
    /** The socket's buffers can hold much of a larger body after its last write. */
    private static final int MAX_SMALL_BODY_SIZE_BYTES = 256 << 10;

    private static final int DRAIN_TIMEOUT_FACTOR = 3;
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("node-backup-timeout").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return request.contentStreamProvider()
                .<ExecutableHttpRequest>map(body -> new Upload(request, body))
                .orElseGet(() -> delegate.prepareRequest(request));
    }

    @Override
    public void close() {
        delegate.close();
    }

    private final class Upload implements ExecutableHttpRequest {
        private final ExecutableHttpRequest request;
        private @Nullable Future<?> timeout;
        private volatile boolean hasTimedOut;

        Upload(HttpExecuteRequest original, ContentStreamProvider body) {
            request = delegate.prepareRequest(HttpExecuteRequest.builder()
                    .request(original.httpRequest())
                    .metricCollector(original.metricCollector().orElse(null))
                    .contentStreamProvider(() -> new BodyStream(body.newStream()))
                    .build());
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            try {
                return request.call();
            } catch (IOException e) {
                throw hasTimedOut
                        ? new SocketTimeoutException(
                                "the upload has made no progress for " + writeTimeout.toMillis() + " ms")
                        : e;
            } finally {
                cancelTimeout();
            }
        }

        @Override
        public void abort() {
            request.abort();
        }

        private void restartTimeout(Duration duration) {
            cancelTimeout();
            timeout = TIMER.schedule(
                    () -> {
                        hasTimedOut = true;
                        abort();
                    },
                    duration.toMillis(),
                    TimeUnit.MILLISECONDS);
        }

        private void cancelTimeout() {
            if (timeout != null) {
                timeout.cancel(false);
            }
        }

        /** The client reads the next buffer once it has written the previous one. */
        private final class BodyStream extends FilterInputStream {
            private long readSizeBytes;

            BodyStream(InputStream body) {
                super(body);
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                readSizeBytes += Math.max(0, count);
                boolean isDraining = available() == 0 && readSizeBytes > MAX_SMALL_BODY_SIZE_BYTES;
                restartTimeout(isDraining ? writeTimeout.multipliedBy(DRAIN_TIMEOUT_FACTOR) : writeTimeout);
                return count;
            }
        }
    }
}
