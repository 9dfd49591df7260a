package com.valmere.escrow.transport.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Metrics;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertificateSubject;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production network: framed messages over mutual TLS. A message's sender is the subject of its certificate. */
public final class PeerNetwork implements Network {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);

    private static final int MAX_INBOUND_HANDSHAKE_COUNT = 2_048;
    private static final long EXPIRY_CHECK_INTERVAL_MS = 5_000;
    private static final long WARNING_INTERVAL_MS = 5_000;

    private record Subscription(Channel channel, MessageHandler handler) {}

    /**
     * The part of the configuration that a move of a hub node changes.
     *
     * @param addresses the peers that this node may dial. Its own id stands for the process that it replaces.
     * @param minGenerations for each node that has moved, the lowest certificate generation of its current process
     * @param notice the one message, on {@link Channel#MOVE_TABLE}, that an earlier process receives instead of a connection
     * @param acceptsOtherNodes false limits the connections to the other process of this node
     */
    public record Routing(
            Map<NodeId, Address> addresses,
            Map<NodeId, Integer> minGenerations,
            ByteString notice,
            boolean acceptsOtherNodes) {}

    private final NodeId self;
    private final NettyEventLoop loop;
    private final Supplier<Authenticator> authenticator;
    private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();
    private final @Nullable Subscription[] subscriptions = new Subscription[256];
    private final List<Consumer<NodeId>> disconnectListeners = new ArrayList<>();
    private final SequencedSet<io.netty.channel.Channel> inboundHandshakes = new LinkedHashSet<>();
    private final LongConsumer sentBytes;
    private final LongConsumer receivedBytes;
    private final LongConsumer droppedMessages;
    private final LongConsumer rejectedMessages;
    private final LongConsumer openedConnections;
    private final LongConsumer rejectedConnections;
    private Routing routing;
    private Consumer<NodeId> connectListener = _ -> {};
    private long nextWarningTimeMs = Long.MIN_VALUE;

    /** {@code addresses} holds the peers that this node may dial. */
    public PeerNetwork(
            NodeId self,
            NettyEventLoop loop,
            Map<NodeId, Address> addresses,
            Supplier<Authenticator> authenticator,
            Metrics metrics) {
        this.self = self;
        this.loop = loop;
        this.routing = new Routing(addresses, Map.of(), ByteString.EMPTY, true);
        this.authenticator = authenticator;
        sentBytes = metrics.createCounter("escrow_peer_sent_bytes_total", "Payload bytes queued for peers.");
        receivedBytes = metrics.createCounter("escrow_peer_received_bytes_total", "Payload bytes from peers.");
        droppedMessages = metrics.createCounter(
                "escrow_peer_dropped_messages_total", "Messages that found a full queue or no connection.");
        rejectedMessages = metrics.createCounter(
                "escrow_peer_rejected_messages_total", "Received messages that were malformed or out of scope.");
        openedConnections = metrics.createCounter("escrow_peer_connections_total", "Connections established.");
        rejectedConnections = metrics.createCounter(
                "escrow_peer_rejected_connections_total", "Connections that failed TLS or had a revoked certificate.");
        metrics.registerGauge(
                "escrow_peers_reachable",
                "Peers with a working connection.",
                () -> peers.values().stream()
                        .filter(Peer::isPublishedAsReachable)
                        .count());
        loop.scheduleRepeatedly(EXPIRY_CHECK_INTERVAL_MS, this::closeExpiredConnections);
    }

    /** Takes over a connection that the node's peer port accepted. */
    public void acceptConnection(SocketChannel channel) {
        if (inboundHandshakes.size() == MAX_INBOUND_HANDSHAKE_COUNT) {
            // Evicting the oldest handshake prevents idle connections from blocking real peers.
            inboundHandshakes.removeFirst().close();
        }
        inboundHandshakes.add(channel);
        channel.closeFuture().addListener(_ -> inboundHandshakes.remove(channel));
        startHandshake(channel, null);
    }

    /** Dials the new addresses from now on, and closes the connections of replaced processes. */
    public void setRouting(Routing newRouting) {
        Routing previous = routing;
        routing = newRouting;
        closeRevokedConnections();
        peers.forEach((id, peer) -> {
            Address address = newRouting.addresses().get(id);
            if (address != null && !address.equals(previous.addresses().get(id))) {
                peer.setAddress(address);
            }
        });
    }

    /** Sets the one listener for new connections to other nodes. */
    public void setConnectListener(Consumer<NodeId> listener) {
        connectListener = listener;
    }

    public List<NodeId> listConnectedNodes() {
        return peers.values().stream()
                .filter(peer ->
                        !peer.getId().equals(self) && !peer.getConnections().isEmpty())
                .map(Peer::getId)
                .toList();
    }

    /** Closes the connections whose certificates the current credentials no longer accept. */
    public void closeRevokedConnections() {
        peers.values().forEach(peer -> peer.getConnections().forEach(this::closeIfRevoked));
    }

    @Override
    public void send(NodeId recipient, Channel channel, ByteString payload) {
        if (payload.size() > MAX_MESSAGE_SIZE_BYTES || !channel.isAllowedBetween(self, recipient)) {
            droppedMessages.accept(1);
            logWarning("dropped a " + channel + " message of " + payload.size() + " bytes to " + recipient
                    + ": it is too large or out of scope");
        } else if (recipient.equals(self) && channel != Channel.MOVE) {
            loop.execute(() -> deliverMessage(self, channel.getId(), payload));
        } else {
            sentBytes.accept(payload.size());
            getPeer(recipient).send(channel, payload);
        }
    }

    @Override
    public Optional<ByteString> findGroupSecret() {
        return authenticator.get().findGroupSecret();
    }

    @Override
    public int getGroupRevocationCount() {
        return authenticator.get().getGroupRevocationCount();
    }

    @Override
    public void flush() {
        loop.flushOutput();
    }

    @Override
    public void subscribe(Channel channel, MessageHandler handler) {
        if (subscriptions[channel.getId()] != null) {
            throw new IllegalStateException("channel " + channel + " already has a handler");
        }
        subscriptions[channel.getId()] = new Subscription(channel, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<NodeId> listener) {
        disconnectListeners.add(listener);
    }

    NodeId getSelf() {
        return self;
    }

    /** {@code dialedPeer} is null for an accepted connection. */
    void startHandshake(SocketChannel channel, @Nullable NodeId dialedPeer) {
        new Handshake(
                loop,
                channel,
                authenticator.get().createPeerHandler(channel.alloc(), dialedPeer != null),
                certificate -> openConnection(channel, certificate, dialedPeer),
                cause -> reportHandshakeFailure(channel, cause));
    }

    void handleConnect(NodeId peer, Connection connection) {
        inboundHandshakes.remove(connection.getChannel());
        connection.getChannel().pipeline().remove(Handshake.class);
        openedConnections.accept(1);
        // The credentials may have changed since the TLS handshake.
        closeIfRevoked(connection);
        if (!peer.equals(self)) {
            loop.execute(() -> connectListener.accept(peer));
        }
    }

    void deliverMessage(NodeId sender, int channelId, ByteString payload) {
        receivedBytes.accept(payload.size());
        Subscription subscription = subscriptions[channelId];
        if (subscription == null) {
            return;
        }
        if (!subscription.channel().isAllowedBetween(sender, self)) {
            rejectMessage(sender, subscription.channel(), "it is out of scope");
            return;
        }
        runHandler(subscription.handler(), sender, subscription.channel(), payload);
    }

    /** Thread-safe. */
    void runHandler(MessageHandler handler, NodeId sender, Channel channel, ByteString payload) {
        try {
            handler.handleMessage(sender, payload);
        } catch (InvalidProtocolBufferException e) {
            rejectMessage(sender, channel, e.toString());
        } catch (RuntimeException | Error e) {
            if (e instanceof RuntimeException && sender.role() == NodeId.Role.STORE && self.role() == NodeId.Role.HUB) {
                // One faulty or compromised store must not be able to halt the hubs.
                rejectedMessages.accept(1);
                LOGGER.error("the handler of {} failed on a message from {}", channel, sender, e);
            } else {
                loop.halt("the handler of " + channel + " failed on a message from " + sender, e);
            }
        }
    }

    void reportDisconnect(NodeId peer) {
        if (!peer.equals(self)) {
            loop.execute(() -> List.copyOf(disconnectListeners).forEach(listener -> listener.accept(peer)));
        }
    }

    void recordDrops(int messageCount) {
        droppedMessages.accept(messageCount);
    }

    private Peer getPeer(NodeId id) {
        Peer peer = peers.get(id);
        if (peer == null) {
            peer = new Peer(
                    this,
                    loop,
                    id,
                    id.role() != self.role(),
                    routing.addresses().get(id));
            peers.put(id, peer);
        }
        return peer;
    }

    private void openConnection(SocketChannel channel, X509Certificate certificate, @Nullable NodeId dialedPeer)
            throws CertificateException {
        CertificateSubject subject = CertificateSubject.parse(certificate);
        if (dialedPeer == null && isReplaced(subject)) {
            logWarning("rejected " + subject.node() + " at " + channel.remoteAddress() + ": that node has moved");
            // The handshake's timeout closes the channel.
            Connection.sendOnlyMessage(channel, Channel.MOVE_TABLE, routing.notice());
            return;
        }
        NodeId id = identifyPeer(certificate);
        if (dialedPeer != null && !dialedPeer.equals(id)) {
            throw new CertificateException("expected " + dialedPeer + " at this address, got " + id);
        }
        boolean isAllowed = id.equals(self)
                ? self.role() == NodeId.Role.HUB
                        && (dialedPeer != null
                                || subject.generation() > authenticator.get().getGeneration())
                : routing.acceptsOtherNodes() && self.canCommunicateWith(id);
        if (!isAllowed) {
            throw new CertificateException(id + " may not connect to " + self);
        }
        Peer peer = getPeer(id);
        if (dialedPeer != null) {
            peer.handleOutboundHandshake(channel);
        }
        new Connection(loop, peer, channel, certificate, dialedPeer != null);
    }

    private boolean isReplaced(CertificateSubject subject) {
        return subject.generation() < routing.minGenerations().getOrDefault(subject.node(), 0);
    }

    private NodeId identifyPeer(X509Certificate certificate) throws CertificateException {
        CertificateSubject.parse(certificate).requireNotRevoked(routing.minGenerations());
        return authenticator.get().identifyPeer(certificate);
    }

    /** Parses only the expiry of a valid certificate, because a hub node has thousands of connections. */
    private void closeExpiredConnections() {
        for (Peer peer : peers.values()) {
            for (Connection connection : peer.getConnections()) {
                if (authenticator.get().isExpired(peer.getId(), connection.getCertificate())) {
                    closeIfRevoked(connection);
                }
            }
        }
    }

    private void closeIfRevoked(Connection connection) {
        try {
            identifyPeer(connection.getCertificate());
        } catch (CertificateException e) {
            connection.close(String.valueOf(e.getMessage()));
        }
    }

    private void reportHandshakeFailure(SocketChannel channel, Throwable cause) {
        // A reset is the usual end of an attempt that lost to another one.
        if (cause instanceof SSLException || !(cause instanceof IOException)) {
            rejectedConnections.accept(1);
            logWarning("rejected a connection with " + channel.remoteAddress() + ": " + cause);
        }
    }

    private void rejectMessage(NodeId sender, Channel channel, String reason) {
        rejectedMessages.accept(1);
        logWarning("dropped a " + channel + " message from " + sender + ": " + reason);
    }

    /** Rate-limited, because a peer could otherwise fill the disk. The counters have the full numbers. */
    private synchronized void logWarning(String message) {
        long nowMs = loop.getMonotonicTimeMs();
        if (nowMs >= nextWarningTimeMs) {
            nextWarningTimeMs = nowMs + WARNING_INTERVAL_MS;
            LOGGER.warn(message);
        }
    }
}
