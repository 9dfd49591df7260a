package com.valmere.escrow.node.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.HttpSender.Answered;
import com.valmere.escrow.hub.outbox.HttpSender.NotSent;
import com.valmere.escrow.hub.outbox.HttpSender.Result;
import com.valmere.escrow.hub.outbox.HttpSender.Unanswered;
import com.valmere.escrow.hub.outbox.Receiver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends to an HTTPS receiver on loopback. */
class ApacheHttpSenderTest {
    private static final String KEY_STORE_PASSWORD = "password";
    private static SSLContext tlsContext;
    private static SSLContext clientTlsContext;

    private final List<Headers> requests = new CopyOnWriteArrayList<>();
    private volatile HttpHandler handler = exchange -> exchange.sendResponseHeaders(200, -1);
    private HttpSender sender = new ApacheHttpSender(() -> clientTlsContext);
    private HttpsServer server;
    private String credentialFile;
    private volatile boolean maySend = true;

    @BeforeAll
    static void createCertificate(@TempDir Path directory)
            throws IOException, InterruptedException, GeneralSecurityException {
        Path file = directory.resolve("receiver.p12");
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=receiver", "-ext", "san=ip:127.0.0.1"));
        command.addAll(List.of("-keystore", file.toString(), "-storepass", KEY_STORE_PASSWORD));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();

        KeyStore keyStore = KeyStore.getInstance(file.toFile(), KEY_STORE_PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(keyStore, KEY_STORE_PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(keyStore);
        tlsContext = SSLContext.getInstance("TLS");
        tlsContext.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        clientTlsContext = SSLContext.getInstance("TLS");
        clientTlsContext.init(null, trust.getTrustManagers(), null);
    }

    @BeforeEach
    void startReceiver() throws IOException {
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                requests.add(exchange.getRequestHeaders());
                handler.handle(exchange);
            }
        });
        server.start();
    }

    @AfterEach
    void stopReceiver() {
        server.stop(0);
    }

    @Test
    void requestToAnUntrustedCertificateIsNotSent() {
        sender = new ApacheHttpSender();

        assertThat(postCharge()).isInstanceOf(NotSent.class).asString().contains("TLS handshake");
        assertThat(requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "HTTP/1.1 400 Bad Request\r\n\r\n"})
    void requestIsNotSentIfTheHandshakeIsClosedOrAnsweredInPlaintext(String reply) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Result> result = postCharge(listener.getLocalPort());
            try (Socket socket = listener.accept()) {
                socket.getOutputStream().write(reply.getBytes(UTF_8));
                socket.shutdownOutput();

                assertThat(result.join()).isInstanceOf(NotSent.class);
            }
        }
    }

    @Test
    void requestIsNotSentIfTls13RejectsTheClientAfterItsLastHandshakeMessage() throws IOException {
        try (SSLServerSocket listener = (SSLServerSocket)
                tlsContext.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            listener.setEnabledProtocols(new String[] {"TLSv1.3"});
            listener.setNeedClientAuth(true);
            for (int i = 0; i < 20; i++) {
                CompletableFuture<Result> result = postCharge(listener.getLocalPort());
                try (SSLSocket socket = (SSLSocket) listener.accept()) {
                    assertThatIOException().isThrownBy(socket::startHandshake);
                }

                assertThat(result.join()).isInstanceOf(NotSent.class);
            }
        }
    }

    @Test
    void expiredRequestIsNeverCompleted() {
        maySend = false;

        assertThat(postCharge()).isEqualTo(HttpSender.EXPIRED);
        assertThat(requests).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listResponses")
    void eachRequestHasItsOwnConnectionAndItsStatusCounts(String version, int status, String header)
            throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(30_000);
            Receiver receiver = new Receiver(URI.create("http://127.0.0.1:" + listener.getLocalPort()), 0);
            List<Socket> sockets = new ArrayList<>();
            for (int i = 0; i < 2; i++) {
                CompletableFuture<Result> result = sender.post(receiver, "key", "{}".getBytes(UTF_8), () -> true);
                sockets.add(listener.accept());
                for (int lastByte = 0; lastByte != '}'; ) {
                    lastByte = sockets.getLast().getInputStream().read();
                    assertThat(lastByte).isNotNegative();
                }
                String response = "%s %d OK\r\n%s\r\n\r\n".formatted(version, status, header);
                sockets.getLast().getOutputStream().write(response.getBytes(UTF_8));

                assertThat(result.join()).isEqualTo(new Answered(status));
            }
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    static List<Arguments> listResponses() {
        return List.of(
                Arguments.of("HTTP/1.0", 200, "Content-Length: 0"),
                Arguments.of("HTTP/1.1", 204, "Transfer-Encoding: chunked"),
                Arguments.of("HTTP/1.1", 200, "Content-Length: 0\r\nContent-Length: 0"),
                Arguments.of("HTTP/1.1", 200, "Transfer-Encoding: identity"),
                Arguments.of("HTTP/1.1", 200, "X-Request-Id : 5"),
                Arguments.of("HTTP/1.1", 200, "no colon"),
                Arguments.of("HTTP/1.1", 200, "X-Policy: " + "x".repeat(9_000)),
                Arguments.of("HTTP/1.1", 200, "X-Trace: 1\r\n".repeat(110) + "Content-Length: 0"));
    }

    /** After such a ticket, the JDK reports the end of the stream as a failed handshake. */
    @Test
    void lostReplyAfterASessionTicketWithoutALifetimeIsUnanswered() throws IOException {
        int oldTimeoutS = tlsContext.getServerSessionContext().getSessionTimeout();
        tlsContext.getServerSessionContext().setSessionTimeout(0);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Result> result = postCharge(listener.getLocalPort());
            try (Socket socket = listener.accept()) {
                Socket tlsSocket = tlsContext.getSocketFactory().createSocket(socket, null, false);
                for (int lastByte = 0; lastByte != '}'; ) {
                    lastByte = tlsSocket.getInputStream().read();
                    assertThat(lastByte).isNotNegative();
                }
                socket.shutdownOutput();

                assertThat(result.join()).isInstanceOf(Unanswered.class);
            }
        } finally {
            tlsContext.getServerSessionContext().setSessionTimeout(oldTimeoutS);
        }
    }

    @Test
    void connectionThatClosesAfterTheRequestLeavesItUnanswered() {
        handler = HttpExchange::close;

        assertThat(postCharge()).isInstanceOf(Unanswered.class);
        assertThat(requests).hasSize(1);
    }

    @Test
    void statusCountsAlthoughTheBodyIsTruncated() {
        handler = exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        };

        // The end of the stream races with the client's parsing of the headers.
        for (int i = 0; i < 20; i++) {
            assertThat(postCharge()).isEqualTo(new Answered(200));
        }
    }

    @Test
    void parsesRetryAfterAsSeconds() {
        assertThat(getAnswer(429, "Retry-After", "120").retryAfterMs()).isEqualTo(120_000);
        assertThat(getAnswer(429, "Retry-After", "-1")).isEqualTo(new Answered(429));
        assertThat(getAnswer(429, "Retry-After", "soon")).isEqualTo(new Answered(429));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Sun, 06 Nov 2044 08:49:37 GMT", "Sunday, 06-Nov-44 08:49:37 GMT", "Sun Nov  6 08:49:37 2044"})
    void parsesRetryAfterInEachFormOfAnHttpDate(String date) {
        long expectedTimeMs = Instant.parse("2044-11-06T08:49:37Z").toEpochMilli();
        long maxDelayMs = expectedTimeMs - System.currentTimeMillis();

        assertThat(getAnswer(503, "Retry-After", date).retryAfterMs())
                .isBetween(expectedTimeMs - System.currentTimeMillis(), maxDelayMs);
    }

    @ParameterizedTest
    @CsvSource({"401, WWW-Authenticate, true", "401, Server, true", "403, WWW-Authenticate, true", "403, Server, false"
    })
    void recognizesARefusedCredential(int status, String headerName, boolean isExpected) {
        assertThat(getAnswer(status, headerName, "Bearer").isCredentialRefusal())
                .isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"abc, Authorization, Bearer abc", "Basic YTpi, Authorization, Basic YTpi", "X-Key: a b, X-Key, a b"})
    void readsTheCredentialFileForEachRequest(
            String line, String headerName, String expectedValue, @TempDir Path directory) throws IOException {
        credentialFile =
                Files.writeString(directory.resolve("credential"), "old").toString();
        postCharge();
        Files.writeString(Path.of(credentialFile), line + "\n");
        postCharge();

        assertThat(requests.getLast().get(headerName)).containsExactly(expectedValue);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"\n", "secret\nsecond line"})
    void missingOrInvalidCredentialFileSendsNothing(String content, @TempDir Path directory) throws IOException {
        credentialFile = directory.resolve("credential").toString();
        if (content != null) {
            Files.writeString(Path.of(credentialFile), content);
        }

        assertThat(postCharge())
                .isInstanceOf(NotSent.class)
                .asString()
                .contains(credentialFile)
                .doesNotContain("secret");
        assertThat(requests).isEmpty();
    }

    private Answered getAnswer(int status, String headerName, String headerValue) {
        handler = exchange -> {
            exchange.getResponseHeaders().add(headerName, headerValue);
            exchange.sendResponseHeaders(status, -1);
        };
        return (Answered) postCharge();
    }

    private Result postCharge() {
        return postCharge(server.getAddress().getPort()).join();
    }

    private CompletableFuture<Result> postCharge(int port) {
        Receiver receiver = new Receiver(URI.create("https://127.0.0.1:" + port + "/"), 0, credentialFile);
        return sender.post(receiver, "key", "{}".getBytes(UTF_8), () -> maySend);
    }
}
