package com.valmere.escrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.client.failover.RetryPolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the client against stub nodes that fail in chosen ways. */
class TillClientTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(8);
    private static final String TILL_JSON = "{\"last_sequence\":3}";
    private static final Identity IDENTITY = new Identity("7", 3);
    private static final Operation SALE = Operation.Sale.of(List.of(new Line("milk", 2)));
    private static final Result ACCEPTED = new Result.Accepted(1, 9, Instant.EPOCH, Mode.CONNECTED, null, List.of());
    private static final HttpHandler ACCEPT = createHandler(201, """
            {"store":1,"position":9,"recorded_at":"1970-01-01T00:00:00Z","mode":"connected","added_later":true}""");
    private static final HttpHandler STAY_SILENT = _ -> {};
    private static final HttpHandler DROP_CONNECTION = exchange -> exchange.close();

    private final HttpClient httpClient = HttpClient.newHttpClient();
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<Socket> boundSockets = new ArrayList<>();
    private final List<String> receivedBodies = new CopyOnWriteArrayList<>();
    private final Set<Integer> requestedPorts = ConcurrentHashMap.newKeySet();

    @AfterEach
    void stopServers() throws IOException {
        for (Socket socket : boundSockets) {
            socket.close();
        }
        httpClient.shutdownNow();
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void everyOperationHasAPath() {
        assertThat(TillClient.OPERATION_PATHS).containsOnlyKeys(Operation.class.getPermittedSubclasses());
    }

    @Test
    void sameBodyGoesToEachNodeUntilOneAnswers() throws IOException {
        // Attempts overlap on a slow machine, so the last node's may arrive before the others'.
        HttpHandler acceptLast = exchange -> (requestedPorts.size() == 5 ? ACCEPT : STAY_SILENT).handle(exchange);
        TillClient client = createClient(
                LONG_TIMEOUT,
                DROP_CONNECTION,
                createHandler(503, "{}"),
                createHandler(429, "{}"),
                STAY_SILENT,
                acceptLast);

        assertThat(client.submit(IDENTITY, SALE)).isEqualTo(ACCEPTED);
        assertThat(receivedBodies).hasSizeGreaterThanOrEqualTo(5).containsOnly("""
                {"till":"7","sequence":3,"lines":[{"sku":"milk","quantity":2}],"earn_points":0,"redeem_points":0}""");
    }

    @Test
    void forwardedAnswerMovesTheNextRequestToAnotherNode() throws IOException {
        HttpHandler forward = exchange -> {
            exchange.getResponseHeaders().add("Forwarded-To", "3");
            ACCEPT.handle(exchange);
        };
        TillClient client = createClient(LONG_TIMEOUT, forward, forward, ACCEPT);

        for (int i = 0; i < 3; i++) {
            assertThat(client.submit(IDENTITY, SALE)).isEqualTo(ACCEPTED);
        }

        assertThat(requestedPorts).contains(servers.get(2).getAddress().getPort());
    }

    @Test
    void timeoutIsAnUnknownOutcomeOfAWriteAndAFailureOfARead() throws IOException {
        TillClient client = createClient(Duration.ofMillis(300), STAY_SILENT, createHandler(503, "{}"));

        assertThat(client.submit(IDENTITY, SALE)).isInstanceOf(Result.Unknown.class);
        assertThatThrownBy(() -> client.findOutcome(IDENTITY)).hasMessageStartingWith(StoreException.UNAVAILABLE);
    }

    @Test
    void deniedAccessAfterALostReplyIsAnUnknownOutcome() throws IOException {
        TillClient client = createClient(LONG_TIMEOUT, createHandlerThatDropsOnce(401), createHandler(401, "{}"));

        assertThat(client.submit(IDENTITY, SALE)).isInstanceOf(Result.Unknown.class);
    }

    @Test
    void nodesThatRejectTheTokenOrThePathAreSkipped() throws IOException {
        TillClient client = createClient(
                LONG_TIMEOUT, createHandler(401, "{}"), createHandler(403, "{}"), createHandler(404, "{}"), ACCEPT);

        assertThat(client.submit(IDENTITY, SALE)).isEqualTo(ACCEPTED);
    }

    @Test
    void tokenThatAllNodesRejectIsAnException() throws IOException {
        HttpHandler reject = createHandler(401, "{}");
        TillClient client = createClient(LONG_TIMEOUT, reject, reject, reject);

        assertThatThrownBy(() -> client.submit(IDENTITY, SALE)).hasMessageStartingWith("status_401");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void stoppedNodeDoesNotHideARejection(int stoppedIndex) throws IOException {
        HttpHandler reject = createHandler(401, "{}");
        List<URI> urls = startNodes(reject, reject);
        urls.add(stoppedIndex, reserveClosedPort());
        TillClient client = new TillClient(httpClient, urls, "token", LONG_TIMEOUT);

        assertThatThrownBy(() -> client.submit(IDENTITY, SALE)).hasMessageStartingWith("status_401");
        assertThatThrownBy(() -> client.findOutcome(IDENTITY)).hasMessageStartingWith("status_401");
    }

    @Test
    void oneRejectionBesideTwoStoppedNodesIsNotFinal() throws IOException {
        List<URI> urls = startNodes(createHandler(401, "{}"));
        urls.addAll(List.of(reserveClosedPort(), reserveClosedPort()));
        TillClient client = new TillClient(httpClient, urls, "token", Duration.ofMillis(500));

        assertThatThrownBy(() -> client.findOutcome(IDENTITY)).hasMessageStartingWith(StoreException.UNAVAILABLE);
    }

    @Test
    void silentNodeLeavesARejectedWriteUnknownButNotARejectedRead() throws IOException {
        HttpHandler reject = createHandler(401, "{}");
        TillClient client = createClient(SILENCE_TIMEOUT, STAY_SILENT, reject, reject);

        assertThat(client.submit(IDENTITY, SALE)).isInstanceOf(Result.Unknown.class);
        assertThatThrownBy(() -> client.findOutcome(IDENTITY)).hasMessageStartingWith("status_401");
    }

    @Test
    void unfinishedHandshakeDoesNotHideAnUnreachableStore() throws IOException {
        HttpHandler reject = createHandler(503, "{\"code\":\"store_unreachable\"}");
        List<URI> urls = startNodes(reject, reject);
        try (ServerSocket silentHub = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
            urls.add(URI.create("https://127.0.0.1:" + silentHub.getLocalPort()));
            RelayClient client = new RelayClient(httpClient, urls, "token", SILENCE_TIMEOUT);

            assertThatThrownBy(() -> client.submit(1, new Request(IDENTITY, SALE)))
                    .hasMessageStartingWith(RelayClient.STORE_UNREACHABLE);
        }
    }

    @Test
    void onlyOneDownloadContinues() throws IOException {
        AtomicInteger openCount = new AtomicInteger();
        AtomicInteger openCountAtFirstEnd = new AtomicInteger();
        HttpHandler trickle = exchange -> {
            openCount.incrementAndGet();
            try (exchange) {
                sendSpaces(exchange, 100);
                openCountAtFirstEnd.compareAndSet(0, openCount.get());
                exchange.getResponseBody().write(TILL_JSON.getBytes(UTF_8));
            } finally {
                openCount.decrementAndGet();
            }
        };
        List<URI> urls = startNodes(trickle, trickle);
        urls.add(reserveClosedPort());
        RetryPolicy.Delay delay = new RetryPolicy.Delay(1, Duration.ofMillis(100), Duration.ofMillis(100));
        StoreNodes nodes = new StoreNodes(httpClient, urls, "token", new RetryPolicy(delay, delay, LONG_TIMEOUT), null);

        assertThat(nodes.readJson("/", Set.of(), Map.class)).isEqualTo(Map.of("last_sequence", 3));
        assertThat(openCountAtFirstEnd).hasValue(1);
    }

    @Test
    void fastNodeOvertakesABodyThatIsArriving() throws IOException {
        TillClient client = createClient(
                LONG_TIMEOUT, exchange -> sendSpaces(exchange, Integer.MAX_VALUE), createHandler(200, TILL_JSON));

        assertThat(client.findLastSequence("7")).contains(3L);
    }

    @Test
    void bodyThatStallsIsRequestedAgain() throws IOException {
        AtomicBoolean hasStalled = new AtomicBoolean();
        HttpHandler stall = exchange -> sendSpaces(exchange, 1);
        TillClient client = createClient(
                LONG_TIMEOUT,
                exchange -> (hasStalled.getAndSet(true) ? createHandler(200, TILL_JSON) : stall).handle(exchange));

        assertThat(client.findLastSequence("7")).contains(3L);
    }

    /** Starts a body with {@code spaceCount} spaces at intervals of 50 ms. */
    private static void sendSpaces(HttpExchange exchange, int spaceCount) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        for (int i = 0; i < spaceCount; i++) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    /** A socket that is bound, and does not listen, refuses connections. */
    private URI reserveClosedPort() throws IOException {
        Socket socket = new Socket();
        boundSockets.add(socket);
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        return URI.create("http://127.0.0.1:" + socket.getLocalPort());
    }

    private static HttpHandler createHandlerThatDropsOnce(int laterStatus) {
        AtomicBoolean hasDropped = new AtomicBoolean();
        return exchange ->
                (hasDropped.getAndSet(true) ? createHandler(laterStatus, "{}") : DROP_CONNECTION).handle(exchange);
    }

    @Test
    void wrongUrlAfterALostReplyIsAnUnknownOutcome() throws IOException {
        TillClient client = createClient(LONG_TIMEOUT, createHandlerThatDropsOnce(404), createHandler(404, "{}"));

        assertThat(client.submit(IDENTITY, SALE)).isInstanceOf(Result.Unknown.class);
    }

    @Test
    void incompleteUpgradeAfterALostReplyIsAnUnknownOutcome() throws IOException {
        TillClient client =
                createClient(LONG_TIMEOUT, DROP_CONNECTION, createHandler(422, "{\"code\":\"upgrade_incomplete\"}"));

        assertThat(client.submit(IDENTITY, SALE)).isInstanceOf(Result.Unknown.class);
    }

    @Test
    void requestTimeoutIsRetried() throws IOException {
        HttpHandler timeOut = createHandler(408, "{}");
        TillClient client =
                createClient(LONG_TIMEOUT, exchange -> (receivedBodies.size() < 8 ? timeOut : ACCEPT).handle(exchange));

        assertThat(client.submit(IDENTITY, SALE)).isEqualTo(ACCEPTED);
    }

    @Test
    void truncatedReceiptIsAnUnknownOutcome() throws IOException {
        TillClient client = createClient(LONG_TIMEOUT, createHandler(201, "{\"store\":"));

        assertThat(client.submit(IDENTITY, SALE)).isInstanceOf(Result.Unknown.class);
    }

    @Test
    void interruptEndsTheWaitAndStaysSet() throws IOException {
        TillClient client = createClient(LONG_TIMEOUT, STAY_SILENT);

        Thread.currentThread().interrupt();
        Result result = client.submit(IDENTITY, SALE);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(result).isInstanceOf(Result.Unknown.class);
    }

    @Test
    void expiredIdentityIsNotAnError() throws IOException {
        TillClient client = createClient(LONG_TIMEOUT, createHandler(410, "{}"));

        assertThat(client.submit(IDENTITY, SALE)).isEqualTo(new Result.Expired());
        assertThat(client.findOutcome(IDENTITY)).contains(new Result.Expired());
    }

    @Test
    void storeOfThePreviousReleaseGetsNoNewFieldAndNeedsToSendNone() throws IOException {
        TillClient writer = createClient(LONG_TIMEOUT, createHandler(409, """
                {"code":"insufficient_stock","detail":"","mode":"connected",
                 "short_lines":[{"sku":"milk","requested":2,"available":1}]}"""));
        TillClient reader = createClient(LONG_TIMEOUT, createHandler(200, """
                {"sku":"milk","slice":4,"mode":"connected"}"""));

        writer.submit(IDENTITY, Operation.Return.of(List.of()));
        writer.submit(IDENTITY, new Operation.WriteOff(List.of()));
        Result.Refused refusal = (Result.Refused) writer.submit(IDENTITY, SALE);

        assertThat(String.join("", receivedBodies))
                .doesNotContain("goods_in_hand", "restore_points", "gift_card", "reason");
        assertThat(refusal.shortLines()).containsExactly(new Result.ShortLine("milk", 2, 1, null));
        assertThat(reader.findItem("milk")).contains(new Item("milk", 4, 4, null, Mode.CONNECTED));
    }

    @Test
    void aCountSendsCorrectsOnlyIfItIsNewOrACorrection() throws IOException {
        TillClient client = createClient(LONG_TIMEOUT, ACCEPT);

        client.submit(IDENTITY, new Operation.Count(List.of()));
        client.submit(IDENTITY, Operation.Count.ofNewCount(List.of()));
        client.submit(IDENTITY, Operation.Count.ofCorrection(new Identity("8", 1), List.of()));

        assertThat(receivedBodies.stream().distinct().map(body -> body.substring(body.indexOf(']') + 1)))
                .containsExactly("}", ",\"corrects\":null}", ",\"corrects\":{\"till\":\"8\",\"sequence\":1}}");
    }

    @Test
    void giftCardCodesStayOutOfLogs() {
        assertThat(new Operation.GiftCardIssue(5, "SECRET").toString()).doesNotContain("SECRET");
        assertThat(Operation.Sale.of(List.of()).withGiftCard("SECRET", 5).toString())
                .doesNotContain("SECRET");
        assertThat(new Result.Accepted(1, 9, Instant.EPOCH, Mode.CONNECTED, "SECRET", List.of()).toString())
                .doesNotContain("SECRET");
    }

    private TillClient createClient(Duration timeout, HttpHandler... nodes) throws IOException {
        return new TillClient(httpClient, startNodes(nodes), "token", timeout);
    }

    private List<URI> startNodes(HttpHandler... nodes) throws IOException {
        List<URI> urls = new ArrayList<>();
        for (HttpHandler node : nodes) {
            HttpServer server = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                        receivedBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                        requestedPorts.add(exchange.getLocalAddress().getPort());
                        node.handle(exchange);
                    });
            server.setExecutor(task -> Thread.ofVirtual().start(task));
            server.start();
            servers.add(server);
            urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
        }
        return urls;
    }

    private static HttpHandler createHandler(int status, String body) {
        return exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(status, body.length());
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        };
    }
}
