package com.valmere.escrow.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestCredentials;
import com.valmere.escrow.transport.TestLoop;
import com.valmere.escrow.transport.security.Authenticator;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ThreadSelectorTest {
    /** Echoes the body after the name of the thread that read it. */
    private record EchoHandler(TestLoop testLoop, String readingThread) implements Routes.Handler {
        @Override
        public Routes.Handler prepareHandler(HttpRequest request) {
            return new EchoHandler(testLoop, testLoop.loop.isLoopThread() ? "loop" : "io");
        }

        @Override
        public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
            String text = readingThread + " " + new String(request.getBody(), StandardCharsets.UTF_8);
            int status = testLoop.loop.isLoopThread() ? 200 : 500;
            return CompletableFuture.completedFuture(
                    new HttpResponse(status, "text/plain", text.getBytes(StandardCharsets.UTF_8), Map.of()));
        }
    }

    @Test
    void aConnectionMovesBothWaysWithoutLosingOrReorderingARequest() throws IOException {
        Authenticator authenticator = new TestCredentials().createAuthenticator(NodeId.ofStore(1, 1));
        AtomicBoolean isBusy = new AtomicBoolean();
        try (TestLoop testLoop = new TestLoop()) {
            Router router = new Router();
            router.add("POST", "/echo", Routes.Access.TILL, new EchoHandler(testLoop, ""));
            ThreadSelector selector = new ThreadSelector(testLoop.loop) {
                @Override
                boolean isBusy() {
                    return isBusy.get();
                }
            };
            HttpServer server = new HttpServer(
                    testLoop.loop, router, HttpLimits.STORE, () -> authenticator, testLoop.metrics, selector);
            Address address = testLoop.listen(channel -> server.acceptConnection(channel, false));
            try (RawHttpClient client =
                    new RawHttpClient(new Socket(address.resolve().getAddress(), address.port()))) {
                for (int move = 0; move < 200; move++) {
                    isBusy.set(!isBusy.get());
                    String expectedThread = isBusy.get() ? "io" : "loop";
                    for (int attempt = 0; !sendPipelinedRequests(client).equals(expectedThread); attempt++) {
                        assertThat(attempt)
                                .as("requests before the move to %s", expectedThread)
                                .isLessThan(10_000);
                    }
                }
            }
            assertThat(testLoop.haltCauses).isEmpty();
        }
    }

    @Test
    void aHandlerWithItsOwnExecutorTakesItsConnectionOffAnIdleLoop() throws IOException {
        Authenticator authenticator = new TestCredentials().createAuthenticator(NodeId.ofStore(1, 1));
        try (TestLoop nodeLoop = new TestLoop();
                TestLoop handlerLoop = new TestLoop()) {
            Router router = new Router();
            router.add("POST", "/echo", Routes.Access.TILL, new Routes.Handler() {
                @Override
                public Routes.Handler prepareHandler(HttpRequest request) {
                    return new EchoHandler(handlerLoop, nodeLoop.loop.isLoopThread() ? "loop" : "io");
                }

                @Override
                public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
                    return prepareHandler(request).handleRequest(request);
                }

                @Override
                public Executor getExecutor() {
                    return handlerLoop.loop;
                }
            });
            ThreadSelector selector = new ThreadSelector(nodeLoop.loop) {
                @Override
                boolean isBusy() {
                    return false;
                }
            };
            HttpServer server = new HttpServer(
                    nodeLoop.loop, router, HttpLimits.STORE, () -> authenticator, nodeLoop.metrics, selector);
            Address address = nodeLoop.listen(channel -> server.acceptConnection(channel, false));
            try (RawHttpClient client =
                    new RawHttpClient(new Socket(address.resolve().getAddress(), address.port()))) {
                for (int attempt = 0; !sendPipelinedRequests(client).equals("io"); attempt++) {
                    assertThat(attempt).as("requests before the move").isLessThan(10_000);
                }
                assertThat(sendPipelinedRequests(client)).isEqualTo("io");
            }
        }
    }

    /** Returns the thread that read the last request. */
    private static String sendPipelinedRequests(RawHttpClient client) throws IOException {
        String head = "POST /echo HTTP/1.1\nAuthorization: Bearer TILL\nContent-Length: 1\n\n";
        client.send(head + "a" + head + "b");
        RawHttpClient.Response first = client.readResponse();
        RawHttpClient.Response second = client.readResponse();
        assertThat(first.status()).isEqualTo(200);
        assertThat(first.body()).endsWith(" a");
        assertThat(second.body()).endsWith(" b");
        return second.body().substring(0, second.body().indexOf(' '));
    }
}
