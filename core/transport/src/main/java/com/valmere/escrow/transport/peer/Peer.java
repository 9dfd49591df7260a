package com.valmere.escrow.transport.peer;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another node: the messages queued for it, and its connections. Confined to the event loop.
 *
 * <p>There is at most one connection from each side. Messages go out on the last of the list: the newer one, unless both
 * sides dialed at once. A stalled connection stays open while a replacement is dialed, because the peer may only be
 * slow.
 */
final class Peer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);

    /** How long a message waits for a working connection. Its sender has repeated it by then. */
    private static final long MESSAGE_LIFETIME_MS = 2_000;

    /** A connection that follows another one later than this means that the peer has abandoned the first one. */
    private static final long SIMULTANEOUS_DIAL_INTERVAL_MS = 2_000;

    private static final long STORE_LINK_QUEUE_CAPACITY_BYTES = 8 << 20;
    private static final long QUEUE_CAPACITY_BYTES = 64 << 20;

    private final PeerNetwork network;
    private final NettyEventLoop loop;
    private final NodeId id;
    private final boolean isStoreLink;
    private final SendQueue regularQueue;
    private final SendQueue bulkQueue;
    private @Nullable Dialer dialer;
    private final List<Connection> connections = new ArrayList<>(2);
    private long connectTimeMs;
    private boolean isExpiryScheduled;
    private volatile boolean isPublishedAsReachable;

    /** {@code address} is null for a peer that this node does not dial. */
    Peer(PeerNetwork network, NettyEventLoop loop, NodeId id, boolean isStoreLink, @Nullable Address address) {
        this.network = network;
        this.loop = loop;
        this.id = id;
        this.isStoreLink = isStoreLink;
        long capacityBytes = isStoreLink ? STORE_LINK_QUEUE_CAPACITY_BYTES : QUEUE_CAPACITY_BYTES;
        this.regularQueue = new SendQueue(FrameType.DATA, capacityBytes);
        this.bulkQueue = new SendQueue(FrameType.BULK_DATA, capacityBytes);
        if (address != null) {
            setAddress(address);
        }
    }

    void setAddress(Address address) {
        if (dialer != null) {
            dialer.close();
        }
        dialer = new Dialer(
                loop,
                address,
                isStoreLink,
                channel -> network.startHandshake(channel, id),
                this::handleRefusal,
                this::sendQueued);
        sendQueued();
    }

    NodeId getId() {
        return id;
    }

    /** Returns whether one end is a store and the other a hub. */
    boolean isStoreLink() {
        return isStoreLink;
    }

    SendQueue getRegularQueue() {
        return regularQueue;
    }

    SendQueue getBulkQueue() {
        return bulkQueue;
    }

    List<Connection> getConnections() {
        return List.copyOf(connections);
    }

    boolean hasQueuedMessages() {
        return !regularQueue.isEmpty() || !bulkQueue.isEmpty();
    }

    boolean isSendingOn(Connection connection) {
        return !connections.isEmpty() && connections.getLast() == connection;
    }

    /** Thread-safe. */
    boolean isPublishedAsReachable() {
        return isPublishedAsReachable;
    }

    private boolean isReachable() {
        return !connections.isEmpty() && !connections.getLast().isStalled();
    }

    void send(Channel channel, ByteString payload) {
        if (!(channel.isBulk() ? bulkQueue : regularQueue).offer(channel, payload, loop.getMonotonicTimeMs())) {
            network.recordDrops(1);
        }
        sendQueued();
    }

    void deliverMessage(int channelId, ByteString payload) {
        if (!id.equals(network.getSelf()) || channelId == Channel.MOVE.getId()) {
            network.deliverMessage(id, channelId, payload);
        }
    }

    void handleOutboundHandshake(io.netty.channel.Channel channel) {
        if (dialer != null) {
            dialer.selectAttempt(channel);
        }
    }

    void addConnection(Connection connection) {
        for (Connection previous : getConnections()) {
            if (previous.isDialer() == connection.isDialer() || previous.isStalled()) {
                connections.remove(previous);
                previous.close("a new connection replaces it");
            }
        }
        if (isLosingSimultaneousDial(connection)) {
            connections.addFirst(connection);
        } else {
            connections.addLast(connection);
            connectTimeMs = loop.getMonotonicTimeMs();
            regularQueue.rewind();
            bulkQueue.rewind();
            LOGGER.info("connected to {}", id);
        }
        network.handleConnect(id, connection);
        handleResume(connection);
    }

    void removeConnection(Connection connection) {
        if (!isSendingOn(connection)) {
            connections.remove(connection);
            return;
        }
        // The other connection has been idle, so it is no more likely to work than the one that closed.
        List<Connection> closedConnections = getConnections();
        connections.clear();
        closedConnections.forEach(closed -> closed.close("the connection in use closed"));
        regularQueue.rewind();
        bulkQueue.rewind();
        isPublishedAsReachable = false;
        LOGGER.info("disconnected from {}", id);
        network.reportDisconnect(id);
        sendQueued();
    }

    void handleStall(Connection connection) {
        if (isSendingOn(connection)) {
            isPublishedAsReachable = false;
            LOGGER.info("the connection to {} is stalled", id);
            if (dialer != null) {
                dialer.dial();
            }
            sendQueued();
        }
    }

    void handleResume(Connection connection) {
        if (isSendingOn(connection)) {
            isPublishedAsReachable = true;
            if (dialer != null) {
                dialer.recordSuccess(connection.getChannel());
            }
            sendQueued();
        }
    }

    /** Both sides must pick the same connection: one used in a single direction needs pings and bare TCP ACKs. */
    private boolean isLosingSimultaneousDial(Connection connection) {
        boolean isOwnDialPreferred = network.getSelf().hashCode() < id.hashCode();
        return !connections.isEmpty()
                && loop.getMonotonicTimeMs() - connectTimeMs < SIMULTANEOUS_DIAL_INTERVAL_MS
                && connection.isDialer() != isOwnDialPreferred;
    }

    private void handleRefusal() {
        if (!isReachable()) {
            network.reportDisconnect(id);
        }
    }

    private void sendQueued() {
        if (!hasQueuedMessages()) {
            return;
        }
        if (isReachable()) {
            connections.getLast().requestFlush();
            return;
        }
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            loop.schedule(MESSAGE_LIFETIME_MS / 4, this::dropExpiredMessages);
        }
        if (dialer != null) {
            dialer.dial();
        }
    }

    private void dropExpiredMessages() {
        isExpiryScheduled = false;
        if (!isReachable()) {
            long oldestTimeMs = loop.getMonotonicTimeMs() - MESSAGE_LIFETIME_MS;
            network.recordDrops(regularQueue.dropOlderThan(oldestTimeMs) + bulkQueue.dropOlderThan(oldestTimeMs));
            sendQueued();
        }
    }
}
