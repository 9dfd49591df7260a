package com.valmere.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulatorTest {
    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost storeHost = simulator.getHost(NodeId.ofStore(1, 1));
    private final NodeContext store = storeHost.start();
    private final NodeContext hub = simulator.getHost(NodeId.ofHub(1, 1)).start();
    private final List<String> trace = new ArrayList<>();

    @Test
    void pauseDefersTimersAndCrashDropsThem() {
        store.loop().schedule(10, () -> trace.add("deferred to " + simulator.getTimeMs()));
        store.loop().schedule(100, () -> trace.add("dropped"));
        storeHost.pause();
        simulator.runFor(50);
        storeHost.resume();
        simulator.runFor(10);
        storeHost.crash();
        simulator.runFor(100);

        assertThat(trace).containsExactly("deferred to 50");
    }

    @Test
    void exceptionInTaskHaltsTheNode() {
        store.loop().execute(() -> Integer.parseInt("x"));

        assertThatThrownBy(() -> simulator.runFor(1)).isInstanceOf(NodeHaltedException.class);
        assertThat(storeHost.isRunning()).isFalse();
    }

    @Test
    void hubReachesStoreOnlyOverAnOpenConnection() {
        store.network().subscribe(Channel.SESSION, (_, payload) -> trace.add(payload.toStringUtf8()));
        hub.network().addDisconnectListener(peer -> trace.add("lost " + peer));
        hub.network().send(store.id(), Channel.SESSION, ByteString.copyFromUtf8("before"));
        store.network().send(hub.id(), Channel.SESSION, ByteString.EMPTY);
        simulator.runFor(10);
        hub.network().send(store.id(), Channel.SESSION, ByteString.copyFromUtf8("after"));
        simulator.runFor(10);
        storeHost.crash();
        simulator.runFor(10);

        assertThat(trace).containsExactly("after", "lost store-1-1");
    }

    @Test
    void bulkMessagesYieldOnSlowLink() {
        simulator.getNetwork().setConditions(LinkConditions.LOCAL.withBytesPerSecond(1_000));
        hub.network().subscribe(Channel.ARCHIVE, (_, _) -> trace.add("bulk at " + simulator.getTimeMs()));
        hub.network().subscribe(Channel.SESSION, (_, _) -> trace.add("report at " + simulator.getTimeMs()));
        store.network().send(hub.id(), Channel.ARCHIVE, ByteString.copyFrom(new byte[2_000]));
        store.network().send(hub.id(), Channel.SESSION, ByteString.copyFrom(new byte[10]));
        simulator.runFor(5_000);

        assertThat(trace).containsExactly("report at 10", "bulk at 2000");
    }

    @Test
    void aQueueDrainsInOrderAtTheNewRateWhenAThrottleEnds() {
        simulator.getNetwork().setConditions(LinkConditions.LOCAL.withBytesPerSecond(1_000));
        hub.network()
                .subscribe(Channel.SESSION, (_, payload) -> trace.add(payload.size() + " at " + simulator.getTimeMs()));
        store.network().send(hub.id(), Channel.SESSION, ByteString.copyFrom(new byte[100_000]));
        simulator.runFor(1_000);

        simulator.getNetwork().setConditions(LinkConditions.LOCAL.withBytesPerSecond(1_000_000));
        store.network().send(hub.id(), Channel.SESSION, ByteString.copyFrom(new byte[10_000]));
        simulator.runFor(200_000);

        assertThat(trace).containsExactly("100000 at 1100", "10000 at 1110");
    }

    @Test
    void routesDecodeParametersAndMapFailures() {
        Routes routes = storeHost.getRoutes();
        routes.add(
                "GET",
                "/echo/{name}",
                Routes.Access.PUBLIC,
                List.of("suffix"),
                request -> CompletableFuture.completedFuture(HttpResponse.ofJson(
                        200, request.getPathParameter("name") + request.getQueryParameter("suffix"))));
        routes.add(
                "GET",
                "/fail",
                Routes.Access.PUBLIC,
                _ -> CompletableFuture.failedFuture(new UnavailableException("no leader")));
        routes.add("GET", "/hang", Routes.Access.PUBLIC, _ -> new CompletableFuture<>());

        assertThat(simulator.await(storeHost.sendGet("/echo/a%2F+b?suffix=+c")).body())
                .asString()
                .isEqualTo("\"a/+b c\"");
        assertThat(simulator.await(storeHost.sendGet("/echo/%zz")).status()).isEqualTo(400);
        assertThat(simulator.await(storeHost.sendGet("/absent")).status()).isEqualTo(404);
        assertThat(simulator.await(storeHost.sendPost("/fail", "")).status()).isEqualTo(405);
        assertThat(simulator.await(storeHost.sendGet("/fail")).status()).isEqualTo(503);
        CompletableFuture<HttpResponse> unanswered = storeHost.sendGet("/hang");
        storeHost.crash();
        assertThatThrownBy(() -> simulator.await(unanswered)).hasCauseInstanceOf(ConnectException.class);
    }
}
