package com.valmere.escrow.transport.http;

import static com.valmere.escrow.transport.TestLoop.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestCredentials;
import com.valmere.escrow.transport.TestLoop;
import com.valmere.escrow.transport.http.RawHttpClient.Response;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertifiedKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServerTest {
    private static final TestCredentials CREDENTIALS = new TestCredentials();
    private static final Authenticator AUTHENTICATOR = CREDENTIALS.createAuthenticator(NodeId.ofStore(1, 1));
    private static final HttpLimits LIMITS = new HttpLimits(100, 100, 1_000, 100_000, 100_000, 600_000, 600_000);
    private static final String POST_HEAD = "POST /TILL HTTP/1.1\nHost: node\nAuthorization: Bearer TILL\n";
    private static final String DEFERRED_REQUEST =
            "POST /deferred HTTP/1.1\nAuthorization: Bearer TILL\nContent-Length: 4\n\nbody";
    private static final byte[] LARGE_BODY = new byte[256 << 10];

    private final TestLoop testLoop = new TestLoop();
    private final List<CompletableFuture<HttpResponse>> deferredResponses = new CopyOnWriteArrayList<>();
    private final List<HttpRequest> deferredRequests = new CopyOnWriteArrayList<>();
    private final List<RawHttpClient> clients = new ArrayList<>();
    private final AtomicInteger largeResponseCount = new AtomicInteger();
    private Address address;

    @AfterEach
    void closeAll() throws IOException {
        for (RawHttpClient client : clients) {
            client.close();
        }
        testLoop.close();
    }

    @ParameterizedTest
    @CsvSource({
        "PUBLIC, '', 200",
        "ANY_TOKEN, '', 401",
        "ANY_TOKEN, Bearer METRICS, 200",
        "TILL, bearer TILL, 200",
        "TILL, Bearer TIL, 401",
        "TILL, Basic TILL, 401",
        "TILL, Bearer METRICS, 403",
        "READ, Bearer READ, 200",
        "READ, Bearer ADMIN, 200",
        "READ, Bearer METRICS, 403",
        "POINTS, Bearer TILL, 403",
        "GIFT_CARDS, Bearer TILL, 403",
        "AUDIT, Bearer READ, 403",
        "ORDERS, Bearer ADMIN, 200",
        "ADMIN, Bearer READ, 403",
        "ADMIN, Bearer ADMIN, 200"
    })
    void checksTheTokenAndKeepsTheConnection(Access access, String authorization, int expectedStatus) throws Exception {
        startServer(LIMITS, false);
        RawHttpClient client = connect()
                .send("POST /" + access + " HTTP/1.1\nAuthorization: " + authorization + "\nContent-Length: 2\n\nhi");

        assertThat(client.readResponse().status()).isEqualTo(expectedStatus);
        assertThat(client.send(formatPost("next")).readResponse().body()).isEqualTo("next");
    }

    /** The client sends one byte for each character. */
    @ParameterizedTest
    @CsvSource({"caf%C3%A9, 200, café", "cafÃ©, 200, café", "BR%D6T, 400, UTF-8", "BRÖT, 400, UTF-8"})
    void decodesAPathAsStrictUtf8(String segment, int expectedStatus, String expectedText) throws Exception {
        startServer(LIMITS, false);

        RawHttpClient.Response response =
                connect().send("GET /echo/" + segment + " HTTP/1.1\n\n").readResponse();

        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.body()).contains(expectedText);
    }

    static Stream<Arguments> listInvalidRequests() {
        String chunkedHead = POST_HEAD + "Transfer-Encoding: chunked\n\n";
        return Stream.of(
                Arguments.of("GET /absent HTTP/1.1\n\n", 404, "unknown_path"),
                Arguments.of("GET /TILL HTTP/1.1\n\n", 405, "method_not_allowed"),
                Arguments.of("no http\n\n", 400, "malformed_request"),
                Arguments.of(POST_HEAD + "Content-Length: -1\n\n", 400, "malformed_request"),
                Arguments.of(POST_HEAD + "Content-Length: 1\nContent-Length: 2\n\nab", 400, "malformed_request"),
                Arguments.of(chunkedHead + "zz\n", 400, "malformed_request"),
                Arguments.of(POST_HEAD + "Content-Length: 99999999999\n\n", 413, "body_too_large"),
                Arguments.of(formatPost("x".repeat(5_000_000)), 413, "body_too_large"),
                Arguments.of(chunkedHead + "65\n" + "x".repeat(101) + "\n", 413, "body_too_large"),
                Arguments.of(
                        "GET /" + "x".repeat(HttpLimits.MAX_REQUEST_LINE_SIZE_BYTES) + " HTTP/1.1\n\n",
                        414,
                        "request_line_too_long"),
                Arguments.of(POST_HEAD + "Padding: " + "x".repeat(20_000) + "\n\n", 431, "headers_too_large"));
    }

    @ParameterizedTest(name = "{index}: {2}")
    @MethodSource("listInvalidRequests")
    void answersInvalidRequestsWithAProblem(String request, int expectedStatus, String expectedCode) throws Exception {
        startServer(LIMITS, false);

        Response response = connect().send(request).readResponse();

        assertProblem(response, expectedStatus, expectedCode);
    }

    @Test
    void readsAChunkedBodyAfter100Continue() throws Exception {
        startServer(LIMITS, false);
        RawHttpClient client = connect().send(POST_HEAD + "Expect: 100-continue\nTransfer-Encoding: chunked\n\n");

        assertThat(client.readResponse().status()).isEqualTo(100);
        assertThat(client.send("2\nab\n1\nc\n0\n\n").readResponse().body()).isEqualTo("abc");
    }

    @Test
    void sendsNoBodyForHeadAndClosesAnHttp10Connection() throws Exception {
        startServer(LIMITS, false);

        assertThat(connect().send("HEAD /TILL HTTP/1.0\n\n").readUntilClosed())
                .containsIgnoringCase("allow: POST")
                .endsWith("\r\n\r\n");
    }

    @Test
    void requestIsAbandonedOnceItsClientCloses() throws Exception {
        startServer(LIMITS, false);
        RawHttpClient client = connect().send(DEFERRED_REQUEST);
        waitUntil(() -> !deferredRequests.isEmpty());
        assertThat(deferredRequests.getFirst().isAbandoned()).isFalse();

        client.close();

        waitUntil(deferredRequests.getFirst()::isAbandoned);
    }

    @Test
    void answersOnAHalfClosedConnectionAndThenClosesIt() throws Exception {
        startServer(LIMITS, false);
        RawHttpClient client = connect().send(DEFERRED_REQUEST);
        client.shutdownOutput();
        waitUntil(() -> deferredRequests.stream().anyMatch(HttpRequest::isAbandoned));

        completeDeferredResponse();

        assertThat(client.readUntilClosed()).startsWith("HTTP/1.1 201");
        waitUntil(() -> testLoop.getMetric("escrow_http_connections") == 0);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        startServer(LIMITS, false);
        RawHttpClient client = connect().send(DEFERRED_REQUEST);
        int requestCount = 384;
        for (int i = 0; i < requestCount; i++) {
            client.send(formatPost("request " + i));
        }

        completeDeferredResponse();

        assertThat(client.readResponse().status()).isEqualTo(201);
        for (int i = 0; i < requestCount; i++) {
            assertThat(client.readResponse().body()).isEqualTo("request " + i);
        }
    }

    @Test
    void startsNoPipelinedRequestUntilTheClientReads() throws Exception {
        startServer(LIMITS, false);
        int requestCount = 768;
        RawHttpClient client = connect();
        // Netty doubles its read buffer with each read that fills it.
        client.send(("POST /PUBLIC HTTP/1.1\nPadding: " + "x".repeat(10_000) + "\n\n").repeat(10));
        for (int i = 0; i < 10; i++) {
            client.readResponse();
        }

        client.send("GET /large HTTP/1.1\n\n".repeat(requestCount));
        waitUntil(() -> largeResponseCount.get() >= 1);
        connect().send(formatPost("another connection")).readResponse();

        // The sockets' buffers take some responses.
        assertThat(largeResponseCount).hasValueLessThan(128);
        for (int i = 0; i < requestCount; i++) {
            assertThat(client.readResponse().status()).isEqualTo(200);
        }
        assertThat(client.send(formatPost("next")).readResponse().body()).isEqualTo("next");
    }

    @Test
    void startsAPipelinedRequestOnlyAfterThePreviousResponse() throws Exception {
        startServer(LIMITS, false);
        RawHttpClient client = connect().send(DEFERRED_REQUEST + DEFERRED_REQUEST);
        waitUntil(() -> !deferredRequests.isEmpty());
        connect().send(formatPost("another connection")).readResponse();

        assertThat(deferredRequests).hasSize(1);
        for (int i = 0; i < 2; i++) {
            completeDeferredResponse();
            assertThat(client.readResponse().status()).isEqualTo(201);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "POST /PUBLIC HTTP/1.1\nContent-Length: 1\n\n",
                "POST /TILL HTTP/1.1\nAuthorization: Bearer TIL\n\n",
                "POST /ANY_TOKEN HTTP/1.1\nAuthorization: Bearer METRICS\n\n"
            })
    void evictsAConnectionWithoutAnApiTokenAtTheLimit(String request) throws Exception {
        startServer(new HttpLimits(100, 2, 100, 100_000, 100_000, 600_000, 600_000), false);
        RawHttpClient firstTill = connect();
        firstTill.send(formatPost("sale")).readResponse();
        for (int i = 0; i < 5; i++) {
            sendBeforeAccept(request);
        }

        assertThat(connect().send(formatPost("sale")).readResponse().status()).isEqualTo(200);
        assertThat(firstTill.send(formatPost("sale")).readResponse().status()).isEqualTo(200);
        assertThat(testLoop.getMetric("escrow_http_connections")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"GET, POST, 429, overloaded", "POST, GET, 503, outcome_unknown"})
    void limitsUnsentResponsesAndRecovers(String method, String otherMethod, int expectedStatus, String expectedCode)
            throws Exception {
        startServer(LIMITS, false);
        String target = " /huge HTTP/1.1\nAuthorization: Bearer TILL\n\n";
        RawHttpClient stalledClient = connect().send(method + target);
        waitUntil(() -> largeResponseCount.get() == 1);

        RawHttpClient client = connect();
        Response response = client.send(method + target).readResponse();

        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.getProblemCode()).isEqualTo(expectedCode);
        assertThat(client.send(formatPost("sale")).readResponse().status()).isEqualTo(200);
        assertThat(client.send(otherMethod + target).readResponse().status()).isEqualTo(200);
        assertThat(stalledClient.readResponse().status()).isEqualTo(200);
        assertThat(client.send(method + target).readResponse().status()).isEqualTo(200);
    }

    @Test
    void buffersNoBodyWithoutAToken() throws Exception {
        startServer(new HttpLimits(100, 100, 100, 100, 100_000, 600_000, 600_000), false);
        RawHttpClient anonymous = connect().send("POST /PUBLIC HTTP/1.1\nContent-Length: 100\n\n" + "x".repeat(99));
        waitUntil(() -> testLoop.getMetric("escrow_http_pending_requests") == 1);

        assertThat(connect().send(formatPost("a sale")).readResponse().status()).isEqualTo(200);
        assertThat(anonymous.send("x").readResponse().body()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 100, 100", "100, 1, 100", "100, 100, 5"})
    void answers429AtEachLimitAndRecovers(int connectionCount, int requestCount, int bodyBytes) throws Exception {
        startServer(new HttpLimits(100, connectionCount, requestCount, bodyBytes, 100_000, 600_000, 600_000), false);
        RawHttpClient firstClient = connect().send(DEFERRED_REQUEST);
        waitUntil(() -> !deferredResponses.isEmpty());

        Response response = sendBeforeAccept(formatPost("abc")).readResponse();

        assertProblem(response, 429, "overloaded");
        assertThat(response.headers()).containsKey("Retry-After");
        completeDeferredResponse();
        assertThat(firstClient.readResponse().status()).isEqualTo(201);
        assertThat(firstClient.send(formatPost("abcde")).readResponse().status())
                .isEqualTo(200);
    }

    @Test
    void aFullSizeClassRejectsFromTheHeadAndAdmitsOtherSizes() throws Exception {
        startServer(HttpLimits.STORE, false);
        String largeBody = "x".repeat(64 << 10);
        long admittedCount = HttpLimits.STORE.maxSizeClassBytes() / largeBody.length();
        for (int i = 1; i <= admittedCount; i++) {
            connect().send(formatPost(largeBody).replace("/TILL", "/deferred"));
            int expectedCount = i;
            waitUntil(() -> deferredResponses.size() == expectedCount);
        }
        RawHttpClient flooder = clients.getFirst();

        RawHttpClient client = connect().send(formatPost(largeBody).replace(largeBody, ""));
        assertProblem(client.readResponse(), 429, "overloaded");
        client.send(largeBody).send(POST_HEAD + "Transfer-Encoding: chunked\n\n10000\n" + largeBody + "\n0\n\n");
        assertProblem(client.readResponse(), 429, "overloaded");
        for (int sizeBytes : new int[] {600, 5_000, 20_000}) {
            assertThat(client.send(formatPost("x".repeat(sizeBytes)))
                            .readResponse()
                            .status())
                    .isEqualTo(200);
        }

        completeDeferredResponse();
        assertThat(flooder.readResponse().status()).isEqualTo(201);
        assertThat(client.send(formatPost(largeBody)).readResponse().status()).isEqualTo(200);
    }

    @Test
    void largeBodiesLeaveBufferSpaceForSmallOnes() {
        BodyBudget budget = new BodyBudget(HttpLimits.STORE);
        int largeSizeBytes = 64 << 10;
        for (long i = 0; i < HttpLimits.STORE.maxPendingBodyBytes() / largeSizeBytes; i++) {
            budget.reserveBuffer(largeSizeBytes, largeSizeBytes);
        }

        assertThat(budget.reserveBuffer(1, largeSizeBytes)).isFalse();
        assertThat(budget.reserveBuffer(BodyBudget.MAX_SMALL_SIZE_BYTES, BodyBudget.MAX_SMALL_SIZE_BYTES))
                .isTrue();
    }

    @Test
    void timesOutABodyAHandlerAndAnIdleConnection() throws Exception {
        startServer(new HttpLimits(100, 100, 100, 1_000, 100_000, 2_000, 200), false);
        RawHttpClient slowHead = sendBeforeAccept("POST /TILL HT");
        RawHttpClient slowBody = sendBeforeAccept(POST_HEAD + "Content-Length: 2\n\na");
        RawHttpClient slowHandler = sendBeforeAccept(DEFERRED_REQUEST);

        assertProblem(slowBody.readResponse(), 408, "request_timeout");
        assertProblem(slowHandler.readResponse(), 503, "outcome_unknown");
        completeDeferredResponse();
        assertThat(slowHead.readUntilClosed()).isEmpty();
        assertThat(testLoop.getMetric("escrow_http_pending_requests")).isZero();
    }

    @Test
    void releasesEveryRequestOfMutatedAndTruncatedInput() throws Exception {
        startServer(LIMITS, false);
        String validInput = formatPost("first") + POST_HEAD + "Transfer-Encoding: chunked\n\n2\nab\n0\n\n";
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            char[] input = validInput.toCharArray();
            input[random.nextInt(input.length)] = (char) random.nextInt(256);
            try (RawHttpClient client =
                    new RawHttpClient(new Socket(address.resolve().getAddress(), address.port()))) {
                client.send(new String(input, 0, random.nextBoolean() ? input.length : random.nextInt(input.length)));
                client.shutdownOutput();
                assertThat(client.readUntilClosed()).doesNotContain("HTTP/1.1 5");
            }
        }

        waitUntil(() -> testLoop.getMetric("escrow_http_connections") == 0);
        assertThat(testLoop.getMetric("escrow_http_pending_requests")).isZero();
    }

    @Test
    void servesHttpsUnderTheAdvertisedHost() throws Exception {
        startServer(LIMITS, true);
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        trustStore.setCertificateEntry(
                "authority", CertifiedKey.parseCertificate(CREDENTIALS.getAuthorityCertificate()));
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port());
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);

        try (RawHttpClient client = new RawHttpClient(socket)) {
            assertThat(client.send(formatPost("secret")).readResponse().body()).isEqualTo("secret");
        }
    }

    private void startServer(HttpLimits limits, boolean isTls) throws IOException {
        Router router = new Router();
        for (Access access : Access.values()) {
            router.add(
                    "POST",
                    "/" + access,
                    access,
                    request -> CompletableFuture.completedFuture(
                            new HttpResponse(200, "text/plain", request.getBody(), Map.of())));
        }
        router.add("POST", "/deferred", Access.TILL, request -> {
            deferredRequests.add(request);
            deferredResponses.add(new CompletableFuture<>());
            return deferredResponses.getLast();
        });
        router.add(
                "GET",
                "/echo/{text}",
                Access.PUBLIC,
                request -> CompletableFuture.completedFuture(new HttpResponse(
                        200,
                        "text/plain",
                        request.getPathParameter("text").getBytes(StandardCharsets.UTF_8),
                        Map.of())));
        router.add("GET", "/large", Access.PUBLIC, _ -> {
            largeResponseCount.incrementAndGet();
            return CompletableFuture.completedFuture(new HttpResponse(200, "text/plain", LARGE_BODY, Map.of()));
        });
        for (String method : List.of("GET", "POST")) {
            router.add(method, "/huge", Access.TILL, _ -> {
                largeResponseCount.incrementAndGet();
                // Larger than the buffers of both sockets.
                return CompletableFuture.completedFuture(
                        new HttpResponse(200, "text/plain", new byte[32 << 20], Map.of()));
            });
        }
        HttpServer server = new HttpServer(testLoop.loop, router, limits, () -> AUTHENTICATOR, testLoop.metrics);
        address = testLoop.listen(channel -> server.acceptConnection(channel, isTls));
    }

    private RawHttpClient connect() throws IOException {
        clients.add(new RawHttpClient(new Socket(address.resolve().getAddress(), address.port())));
        return clients.getLast();
    }

    /** Runs on the server's loop, so that no idle timeout can expire between the connection and {@code text}. */
    private RawHttpClient sendBeforeAccept(String text) {
        return testLoop.call(() -> {
            try {
                return connect().send(text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void completeDeferredResponse() throws InterruptedException {
        waitUntil(() -> !deferredResponses.isEmpty());
        testLoop.run(() -> deferredResponses.removeFirst().complete(HttpResponse.ofJson(201, Map.of())));
    }

    private static String formatPost(String body) {
        return POST_HEAD + "Content-Length: " + body.length() + "\n\n" + body;
    }

    private static void assertProblem(Response response, int expectedStatus, String expectedCode) {
        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(response.headers()).containsEntry("Content-Type", HttpResponse.PROBLEM_JSON);
        assertThat(response.getProblemCode()).isEqualTo(expectedCode);
    }
}
