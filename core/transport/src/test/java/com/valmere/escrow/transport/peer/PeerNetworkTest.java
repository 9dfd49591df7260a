package com.valmere.escrow.transport.peer;

import static com.valmere.escrow.transport.TestLoop.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestCredentials;
import com.valmere.escrow.transport.TestLoop;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertifiedKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
    private static final NodeId HUB = NodeId.ofHub(1, 1);
    private static final NodeId STORE = NodeId.ofStore(1, 1);
    private static final String REJECTED_CONNECTIONS = "escrow_peer_rejected_connections_total";
    private static final String REJECTED_MESSAGES = "escrow_peer_rejected_messages_total";
    private static final String REACHABLE_PEERS = "escrow_peers_reachable";

    private record Message(NodeId sender, Channel channel, ByteString payload) {}

    private final TestCredentials credentials = new TestCredentials();
    private final List<TestNode> nodes = new ArrayList<>();

    private final class TestNode {
        final NodeId id;
        final TestLoop testLoop = new TestLoop();
        final Map<NodeId, Address> addresses = new ConcurrentHashMap<>();
        final List<Message> messages = new CopyOnWriteArrayList<>();
        final List<NodeId> disconnects = new CopyOnWriteArrayList<>();
        final PeerNetwork network;
        final Address address;
        volatile Authenticator authenticator;

        TestNode(NodeId id) throws IOException {
            this.id = id;
            authenticator = credentials.createAuthenticator(id);
            network = new PeerNetwork(id, testLoop.loop, addresses, () -> authenticator, testLoop.metrics);
            for (Channel channel : List.of(Channel.RAFT, Channel.SESSION, Channel.SESSION_BULK, Channel.ARCHIVE)) {
                network.subscribe(channel, (sender, payload) -> messages.add(new Message(sender, channel, payload)));
            }
            network.addDisconnectListener(disconnects::add);
            address = testLoop.listen(network::acceptConnection);
            nodes.add(this);
        }

        TestNode setCertificateAge(int ageYears) {
            authenticator = credentials.createAuthenticator(id, credentials.issueKey(id, ageYears));
            return this;
        }

        TestNode addRoute(TestNode peer) {
            addresses.put(peer.id, peer.address);
            return this;
        }

        void send(NodeId recipient, Channel channel, String text) {
            testLoop.run(() -> network.send(recipient, channel, ByteString.copyFromUtf8(text)));
        }

        /** Repeats {@code text}, as a protocol would, until {@code recipient} has it. */
        void deliver(TestNode recipient, Channel channel, String text) throws InterruptedException {
            Message expected = new Message(id, channel, ByteString.copyFromUtf8(text));
            waitUntil(() -> {
                send(recipient.id, channel, text);
                return recipient.messages.contains(expected);
            });
        }

        void waitForMetric(String series, double minValue) throws InterruptedException {
            waitUntil(() -> testLoop.getMetric(series) >= minValue);
        }
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(node -> node.testLoop.close());
    }

    @Test
    void answersAStoreOverTheConnectionThatTheStoreOpened() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);

        store.deliver(hub, Channel.SESSION, "report");
        hub.deliver(store, Channel.SESSION, "reply");
        hub.deliver(hub, Channel.RAFT, "to itself");
    }

    @Test
    void deliversInOrderAfterBothSidesDialedAtOnce() throws Exception {
        TestNode first = new TestNode(STORE);
        TestNode second = new TestNode(NodeId.ofStore(1, 2)).addRoute(first);
        first.addRoute(second);
        first.send(second.id, Channel.RAFT, "dial");
        second.deliver(first, Channel.RAFT, "dial");
        first.deliver(second, Channel.RAFT, "dial");
        List<String> expected =
                IntStream.range(0, 500).mapToObj(String::valueOf).toList();

        expected.forEach(text -> first.send(second.id, Channel.RAFT, text));

        first.deliver(second, Channel.RAFT, "end");
        assertThat(second.messages)
                .map(message -> message.payload().toStringUtf8())
                .containsSequence(expected);
    }

    @Test
    void sendsARegularMessageAheadOfAnEarlierBulkMessage() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        store.deliver(hub, Channel.SESSION, "dial");
        ByteString block = ByteString.copyFrom(new byte[Network.MAX_MESSAGE_SIZE_BYTES]);
        Message report = new Message(STORE, Channel.SESSION, ByteString.copyFromUtf8("report"));

        store.testLoop.run(() -> {
            store.network.send(HUB, Channel.ARCHIVE, block);
            store.testLoop.loop.flushOutput();
            store.network.send(HUB, report.channel(), report.payload());
            store.network.send(HUB, Channel.ARCHIVE, block);
        });

        waitUntil(() -> hub.messages.getLast().channel() == Channel.ARCHIVE);
        assertThat(hub.messages).endsWith(report, new Message(STORE, Channel.ARCHIVE, block));
        assertThat(store.testLoop.getMetric("escrow_peer_dropped_messages_total"))
                .isPositive();
    }

    @Test
    void sendsBulkDirectivesInOrderAheadOfOtherBulkMessages() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        store.deliver(hub, Channel.SESSION, "dial");

        hub.testLoop.run(() -> {
            hub.network.send(STORE, Channel.ARCHIVE, ByteString.copyFromUtf8("other"));
            hub.network.send(STORE, Channel.SESSION_BULK, ByteString.copyFromUtf8("first"));
            hub.network.send(STORE, Channel.SESSION_BULK, ByteString.copyFromUtf8("second"));
        });

        waitUntil(() -> store.messages.size() == 3);
        assertThat(store.messages)
                .map(message -> message.payload().toStringUtf8())
                .containsExactly("first", "second", "other");
    }

    @Test
    void replacesASilentConnectionAfterEachHealAndThenStaysQuiet() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE);
        try (TestProxy proxy = new TestProxy(hub.address)) {
            store.addresses.put(HUB, proxy.address);
            store.deliver(hub, Channel.SESSION, "before");
            for (int flap = 1; flap <= 2; flap++) {
                proxy.cut();
                int connectionCount = proxy.connectionCount.get();
                waitUntil(() -> {
                    store.send(HUB, Channel.SESSION, "during");
                    return proxy.connectionCount.get() > connectionCount;
                });
                proxy.heal();

                store.deliver(hub, Channel.SESSION, "after " + flap);
                hub.deliver(store, Channel.SESSION, "after " + flap);
            }

            waitUntil(() -> isQuietForOneSecond(proxy));
            assertThat(store.testLoop.getMetric(REACHABLE_PEERS)).isEqualTo(1);
        }
    }

    @Test
    void answersWhileASlowLinkDeliversOneFrame() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE);
        try (TestProxy proxy = new TestProxy(hub.address)) {
            store.addresses.put(HUB, proxy.address);
            store.deliver(hub, Channel.SESSION, "dial");
            waitUntil(() -> isQuietForOneSecond(proxy));
            int messageCount = hub.messages.size();
            long responseBytes = proxy.responseBytesByConnection.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            Set<Integer> connections = Set.copyOf(proxy.responseBytesByConnection.keySet());
            proxy.limitRate(500);

            store.send(HUB, Channel.ARCHIVE, "x".repeat(FrameType.MAX_PAYLOAD_SIZE_BYTES));

            waitUntil(() -> connections.stream()
                            .mapToLong(proxy.responseBytesByConnection::get)
                            .sum()
                    > responseBytes);
            assertThat(hub.messages).hasSize(messageCount);
        }
    }

    @Test
    void spacesHandshakesThatGetNoAnswer() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE);
        try (TestProxy proxy = new TestProxy(hub.address)) {
            store.addresses.put(HUB, proxy.address);
            proxy.cut();
            long startNs = System.nanoTime();

            waitUntil(() -> {
                store.send(HUB, Channel.SESSION, "report");
                return proxy.connectionCount.get() >= 3;
            });

            assertThat(System.nanoTime() - startNs).isGreaterThan(3_000_000_000L);
        }
    }

    @Test
    void reportsAClosedAndThenARefusedConnection() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        store.deliver(hub, Channel.SESSION, "dial");

        hub.testLoop.close();
        waitUntil(() -> store.disconnects.contains(HUB));
        store.disconnects.clear();
        store.send(HUB, Channel.SESSION, "refused");

        waitUntil(() -> store.disconnects.contains(HUB));
    }

    @Test
    void rejectsACertificateOfAnotherAuthority() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        store.authenticator = new TestCredentials()
                .createAuthenticator(STORE, List.of(credentials.getAuthorityCertificate()), Map.of());

        assertRejected(store, HUB, hub, hub);
    }

    @Test
    void rejectsACertificateWithAnInvalidSignature() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        CertifiedKey key = credentials.issueKey(STORE, 0);
        key.certificate()[key.certificate().length - 1] ^= 1;
        store.authenticator = credentials.createAuthenticator(STORE, key);

        assertRejected(store, HUB, hub, hub);
    }

    @Test
    void rejectsAnotherNodeAtTheDialedAddress() throws Exception {
        TestNode otherHub = new TestNode(NodeId.ofHub(2, 1));
        TestNode store = new TestNode(STORE);
        store.addresses.put(HUB, otherHub.address);

        assertRejected(store, HUB, otherHub, store);
    }

    @Test
    void nodesOfOneStoreAcceptAnExpiredCertificateInBothDirections() throws Exception {
        TestNode acceptor = new TestNode(NodeId.ofStore(1, 2));
        TestNode expired = new TestNode(STORE).setCertificateAge(6).addRoute(acceptor);
        TestNode dialer = new TestNode(NodeId.ofStore(1, 3)).addRoute(expired);

        expired.deliver(acceptor, Channel.RAFT, "vote");
        dialer.deliver(expired, Channel.RAFT, "vote");
    }

    @Test
    void aHubRejectsAnExpiredStore() throws Exception {
        TestNode hub = new TestNode(HUB);

        assertRejected(new TestNode(STORE).setCertificateAge(6).addRoute(hub), HUB, hub, hub);
    }

    @Test
    void aStoreRejectsAHubThatExpiredBeforeItsOwnCertificateWasIssued() throws Exception {
        TestNode hub = new TestNode(HUB).setCertificateAge(6);
        TestNode store = new TestNode(STORE).addRoute(hub);

        assertRejected(store, HUB, hub, store);
    }

    @Test
    void closesAndRejectsARevokedStore() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        store.deliver(hub, Channel.SESSION, "dial");

        hub.authenticator =
                credentials.createAuthenticator(HUB, List.of(credentials.getAuthorityCertificate()), Map.of(STORE, 1));
        hub.testLoop.run(hub.network::closeRevokedConnections);
        waitUntil(() -> store.disconnects.contains(HUB));
        hub.messages.clear();

        assertRejected(store, HUB, hub, hub);
    }

    @Test
    void closesAnOpenConnectionOnceItsCertificateHasExpired() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        hub.authenticator = credentials.createAuthenticator(HUB, credentials.issueKey(HUB, 6));
        store.authenticator = credentials.createAuthenticator(STORE, credentials.issueKey(STORE, 4));
        store.deliver(hub, Channel.SESSION, "dial");
        store.disconnects.clear();

        // A store takes the issue time of its own certificate as the present time.
        store.authenticator = credentials.createAuthenticator(STORE);

        waitUntil(() -> store.disconnects.contains(HUB));
    }

    @Test
    void bridgedNodeThatIsBlockedDelaysOnlyItsOwnChannels() throws Exception {
        TestNode hub = new TestNode(HUB);
        TestNode store = new TestNode(STORE).addRoute(hub);
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        try (TestLoop node = new TestLoop()) {
            NetworkBridge bridge = new NetworkBridge(hub.network, hub.testLoop.loop, node.loop);
            bridge.subscribe(Channel.ALLOWANCES, (sender, payload) -> {
                assertThat(node.loop.isLoopThread()).isTrue();
                bridge.send(sender, Channel.SESSION, payload);
            });
            node.loop.execute(unblocked::join);
            try {
                store.deliver(hub, Channel.SESSION, "dial");
                store.send(HUB, Channel.ALLOWANCES, "echo");
                store.deliver(hub, Channel.ARCHIVE, "handled on the network's loop");
                assertThat(store.messages).isEmpty();
            } finally {
                unblocked.complete(null);
            }
            waitUntil(
                    () -> store.messages.contains(new Message(HUB, Channel.SESSION, ByteString.copyFromUtf8("echo"))));
        }
    }

    @Test
    void dropsARaftMessageFromAStoreToAHub() throws Exception {
        TestNode hub = new TestNode(HUB);

        hub.testLoop.run(() -> hub.network.deliverMessage(STORE, Channel.RAFT.getId(), ByteString.EMPTY));

        assertThat(hub.messages).isEmpty();
        assertThat(hub.testLoop.getMetric(REJECTED_MESSAGES)).isEqualTo(1);
    }

    @Test
    void haltsAHubOnAHandlerFailureUnlessAStoreCausedIt() throws Exception {
        TestNode hub = new TestNode(HUB);
        IllegalStateException failure = new IllegalStateException();
        hub.testLoop.run(() -> hub.network.subscribe(Channel.ALLOWANCES, (_, _) -> {
            throw failure;
        }));

        TestNode store = new TestNode(STORE).addRoute(hub);
        // A message expires if the handshake is slow.
        store.deliver(hub, Channel.SESSION, "dial");
        store.send(HUB, Channel.ALLOWANCES, "");
        hub.waitForMetric(REJECTED_MESSAGES, 1);
        assertThat(hub.testLoop.haltCauses).isEmpty();

        hub.send(HUB, Channel.ALLOWANCES, "");
        waitUntil(() -> hub.testLoop.haltCauses.remove(failure));
    }

    private static void assertRejected(TestNode sender, NodeId recipient, TestNode listener, TestNode rejecter)
            throws InterruptedException {
        waitUntil(() -> {
            sender.send(recipient, Channel.SESSION, "rejected");
            return rejecter.testLoop.getMetric(REJECTED_CONNECTIONS) >= 2;
        });
        assertThat(listener.messages).isEmpty();
    }

    private static boolean isQuietForOneSecond(TestProxy proxy) {
        long forwardedBytes = proxy.forwardedBytes.get();
        LockSupport.parkNanos(1_000_000_000);
        return proxy.forwardedBytes.get() == forwardedBytes;
    }
}
