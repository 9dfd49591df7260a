package com.valmere.escrow.node.outbox;

import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Date;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.ParseException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.LazyLineParser;
import org.apache.hc.core5.http.message.LineParser;
import org.apache.hc.core5.http.message.StatusLine;
import org.apache.hc.core5.ssl.SSLContexts;
import org.apache.hc.core5.util.CharArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request on a new connection, because a request on a connection that the receiver has closed meanwhile looks
 * like a lost reply. Blocking I/O orders the write of the body and any failure. Thread-safe.
 */
public final class ApacheHttpSender implements HttpSender {
    private static final int CONNECT_TIMEOUT_S = 3;
    private static final int MAX_HEADER_SIZE_BYTES = 64 << 10;
    private static final int MAX_HEADER_COUNT = 512;
    private static final ScopedValue<Exchange> CURRENT_EXCHANGE = ScopedValue.newInstance();

    private final Supplier<SSLContext> tlsContext;

    /** The outbox bounds the number of concurrent requests, and so of threads. */
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("outbox-", 1).daemon().factory());

    private @Nullable CloseableHttpClient client;

    /** Trusts the JVM's default certificate authorities. */
    public ApacheHttpSender() {
        this(SSLContexts::createSystemDefault);
    }

    ApacheHttpSender(Supplier<SSLContext> tlsContext) {
        this.tlsContext = tlsContext;
    }

    @Override
    public CompletableFuture<Result> post(
            Receiver receiver, String idempotencyKey, byte[] jsonBody, BooleanSupplier maySend) {
        Exchange exchange = new Exchange(receiver, jsonBody, maySend);
        exchange.request.setHeader("Idempotency-Key", idempotencyKey);
        executor.execute(exchange::sendRequest);
        return exchange.result;
    }

    private final class Exchange {
        private final Receiver receiver;
        private final byte[] body;
        private final BooleanSupplier maySend;
        private final HttpPost request;
        private final CompletableFuture<Result> result = new CompletableFuture<>();
        private boolean isBodySent;
        private @Nullable Answered success;

        Exchange(Receiver receiver, byte[] body, BooleanSupplier maySend) {
            this.receiver = receiver;
            this.body = body;
            this.maySend = maySend;
            this.request = new HttpPost(receiver.url());
        }

        void sendRequest() {
            try {
                // Reads the file for each request, so that a new credential needs no restart.
                if (receiver.credentialFile() != null) {
                    request.setHeader(CredentialFile.readHeader(Path.of(receiver.credentialFile())));
                }
            } catch (IOException e) {
                result.complete(new NotSent("cannot use the credential file: " + e));
                return;
            }
            request.setHeader("Connection", "close");
            request.setEntity(
                    new EntityTemplate(body.length, ContentType.create("application/json"), null, this::writeBody));
            // A socket timeout would not cover a response that arrives slowly and never ends.
            CompletableFuture.delayedExecutor(TIMEOUT_MS, TimeUnit.MILLISECONDS, executor)
                    .execute(request::cancel);
            try {
                // The status is the outcome, even if the response body is truncated.
                ScopedValue.where(CURRENT_EXCHANGE, this)
                        .call(() ->
                                getClient().execute(request, response -> result.complete(classifyResponse(response))));
            } catch (IOException | RuntimeException e) {
                result.complete(success == null ? classifyFailure(e) : success);
            }
        }

        /** A response that precedes the body is a proxy's refusal of the tunnel. */
        private Result classifyResponse(HttpResponse response) {
            return isBodySent ? parseAnswer(response) : new NotSent("the proxy answered HTTP " + response.getCode());
        }

        /** A 2xx is the outcome whatever follows its status line. One that precedes the body answers a proxy's CONNECT. */
        void recordStatus(int status) {
            if (isBodySent && status / 100 == 2) {
                success = new Answered(status);
            }
        }

        private void writeBody(OutputStream output) throws IOException {
            // Only the last byte follows the check, which minimizes the interval in which a pause can defeat it.
            output.write(body, 0, body.length - 1);
            output.flush();
            if (!maySend.getAsBoolean()) {
                result.complete(EXPIRED);
                throw new IOException(EXPIRED.reason());
            }
            try {
                output.write(body[body.length - 1]);
                output.flush();
                isBodySent = true;
            } finally {
                // A cancellation closes the socket, and so can fail a write that has completed.
                isBodySent |= request.isCancelled();
            }
        }

        /** In TLS 1.3, the receiver's rejection of the handshake arrives after the request has been written. From then on, only its alert proves that nothing ran: the JDK may also report a lost reply as a failed handshake. */
        private Result classifyFailure(Exception failure) {
            if (failure instanceof SSLHandshakeException
                    && (!isBodySent || String.valueOf(failure.getMessage()).contains("Received fatal alert"))) {
                return new NotSent("the TLS handshake failed: " + failure.getMessage());
            }
            // The exception's message is left out, because it may quote a URL that holds a secret.
            String reason = request.isCancelled()
                    ? "TimeoutException"
                    : failure.getClass().getSimpleName();
            return isBodySent ? new Unanswered(reason) : new NotSent(reason);
        }
    }

    private static Answered parseAnswer(HttpResponse response) {
        Header retryAfter = response.getFirstHeader("Retry-After");
        return new Answered(
                response.getCode(),
                retryAfter == null ? 0 : parseRetryAfterMs(retryAfter.getValue()),
                response.containsHeader("WWW-Authenticate"));
    }

    /** {@code value} is a number of seconds or an HTTP date in any of its three forms. Returns 0 if it is neither. */
    @SuppressWarnings("JavaUtilDate")
    private static long parseRetryAfterMs(String value) {
        if (value.matches("\\d{1,18}")) {
            return TimeUnit.SECONDS.toMillis(Long.parseLong(value));
        }
        Date date = DateFormatter.parseHttpDate(value);
        return date == null ? 0 : Math.max(0, date.getTime() - System.currentTimeMillis());
    }

    /** Only the status matters, so large headers and an ambiguous length of the body must not fail the response. */
    private static ManagedHttpClientConnectionFactory createConnectionFactory() {
        Http1Config limits = Http1Config.custom()
                .setMaxLineLength(MAX_HEADER_SIZE_BYTES)
                .setMaxHeaderCount(MAX_HEADER_COUNT)
                .build();
        LineParser lineParser = new LazyLineParser() {
            @Override
            public StatusLine parseStatusLine(CharArrayBuffer buffer) throws ParseException {
                StatusLine statusLine = super.parseStatusLine(buffer);
                CURRENT_EXCHANGE.get().recordStatus(statusLine.getStatusCode());
                return statusLine;
            }
        };
        return ManagedHttpClientConnectionFactory.builder()
                .http1Config(limits)
                .responseParserFactory(new DefaultHttpResponseParserFactory(limits, lineParser, null))
                .incomingContentLengthStrategy(_ -> ContentLengthStrategy.UNDEFINED)
                .build();
    }

    /** The client never repeats a request: retries, redirects and authentication challenges are all disabled. */
    private synchronized CloseableHttpClient getClient() {
        if (client == null) {
            client = HttpClients.custom()
                    .useSystemProperties()
                    .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                            .setConnectionFactory(createConnectionFactory())
                            .setTlsSocketStrategy(new DefaultClientTlsStrategy(tlsContext.get()))
                            .setDefaultConnectionConfig(ConnectionConfig.custom()
                                    .setConnectTimeout(CONNECT_TIMEOUT_S, TimeUnit.SECONDS)
                                    .build())
                            .setMaxConnPerRoute(Integer.MAX_VALUE)
                            .setMaxConnTotal(Integer.MAX_VALUE)
                            .build())
                    .setDefaultRequestConfig(RequestConfig.custom()
                            .setAuthenticationEnabled(false)
                            .setProtocolUpgradeEnabled(false)
                            .build())
                    .setConnectionReuseStrategy((_, _, _) -> false)
                    .disableAutomaticRetries()
                    .disableRedirectHandling()
                    .disableCookieManagement()
                    .disableContentCompression()
                    .build();
        }
        return client;
    }
}
