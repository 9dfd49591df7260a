package com.valmere.escrow.localcluster.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.process.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Durations are only ever asserted as lower bounds, which a slow machine cannot break. */
@Timeout(60)
class LinkProxyTest {
    private static final LinkEnd STORE = LinkEnd.ofStore(1);
    private static final LinkEnd HUB = LinkEnd.ofHub(1);
    private static final LinkConditions STORE_CUT = LinkConditions.NONE.withCuts(List.of(Cut.ofEnd(STORE)));
    private static final int SILENCE_MS = 200;

    private final PortReservation ports = PortReservation.reservePorts(1);
    private final LinkProxy proxy = new LinkProxy();
    private ServerSocket hubServer;
    private Socket storeSocket;
    private Socket hubSocket;

    @BeforeEach
    void connectThroughProxy() throws IOException {
        hubServer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        applyConditions(LinkConditions.NONE);
        storeSocket = dialProxy();
        hubSocket = hubServer.accept();
    }

    @AfterEach
    void closeAll() throws IOException {
        storeSocket.close();
        hubSocket.close();
        hubServer.close();
        proxy.close();
        ports.close();
    }

    @Test
    void aCutWithholdsBytesAndTheEndOfStreamUntilItHeals() throws IOException {
        applyConditions(STORE_CUT);
        storeSocket.getOutputStream().write(7);
        storeSocket.close();
        assertSilent(hubSocket);

        applyConditions(LinkConditions.NONE);
        assertThat(hubSocket.getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void aConnectionOpenedInACutReachesItsTargetOnlyIfItOutlivesTheCut() throws IOException {
        applyConditions(STORE_CUT);
        try (Socket abandoned = dialProxy()) {
            abandoned.getOutputStream().write(1);
            abandoned.shutdownOutput();
            // Returns once the proxy has processed the end of the stream, which must precede the heal.
            assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
        }
        try (Socket waiting = dialProxy()) {
            waiting.getOutputStream().write(2);
            assertSilent(waiting);
            hubServer.setSoTimeout(SILENCE_MS);
            assertThatThrownBy(hubServer::accept).isInstanceOf(SocketTimeoutException.class);

            applyConditions(LinkConditions.NONE);
            hubServer.setSoTimeout(0);
            try (Socket accepted = hubServer.accept()) {
                assertThat(accepted.getInputStream().read()).isEqualTo(2);
            }
        }
    }

    @Test
    void aOneWayCutPassesTheOtherDirection() throws IOException {
        applyConditions(LinkConditions.NONE.withCuts(List.of(new Cut(Set.of(HUB), Set.of(), Cut.Direction.INBOUND))));
        storeSocket.getOutputStream().write(1);
        hubSocket.getOutputStream().write(2);
        assertThat(storeSocket.getInputStream().read()).isEqualTo(2);
        assertSilent(hubSocket);
    }

    @Test
    void aCutOfARegionOrFromAnotherPeerLeavesTheLinkOpen() throws IOException {
        applyConditions(LinkConditions.NONE.withCuts(List.of(
                new Cut(Set.of(STORE, HUB), Set.of(), Cut.Direction.BOTH),
                new Cut(Set.of(HUB), Set.of(LinkEnd.ofHub(2)), Cut.Direction.BOTH))));
        storeSocket.getOutputStream().write(1);
        assertThat(hubSocket.getInputStream().read()).isEqualTo(1);
    }

    @Test
    void aStoppedTargetEndsTheConnection() throws IOException {
        hubServer.close();
        try (Socket socket = dialProxy()) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aShapedLinkDeliversAllBytesInOrderAndNoSoonerThanItsRateAndDelayAllow() throws IOException {
        applyConditions(LinkConditions.NONE.withShape(List.of(STORE), new LinkShape(200, 8)));
        byte[] bytes = new byte[400_000];
        new Random(1).nextBytes(bytes);
        long startNanos = System.nanoTime();
        writeInBackground(bytes);
        assertThat(hubSocket.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(400 + 100 - 1));
    }

    @Test
    void aCutStallsASenderInsteadOfBufferingWithoutBound() throws IOException {
        applyConditions(STORE_CUT);
        byte[] bytes = new byte[64 << 20];
        CompletableFuture<Void> write = writeInBackground(bytes);
        assertThatThrownBy(() -> write.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        applyConditions(LinkConditions.NONE);
        hubSocket.getInputStream().skipNBytes(bytes.length);
        write.join();
    }

    private void applyConditions(LinkConditions conditions) {
        ProxyConfig.Route route = new ProxyConfig.Route(ports.getBasePort(), STORE, HUB, hubServer.getLocalPort(), 0);
        proxy.applyConfig(new ProxyConfig(0, List.of(route), conditions));
    }

    private Socket dialProxy() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort());
    }

    private CompletableFuture<Void> writeInBackground(byte[] bytes) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        storeSocket.getOutputStream().write(bytes);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform()::start);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }
}
