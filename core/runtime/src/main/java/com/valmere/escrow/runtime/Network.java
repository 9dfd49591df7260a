package com.valmere.escrow.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Authenticated messages between nodes. Call it on the node's {@link EventLoop}; handlers run there too.
 *
 * <p>A message may be lost, duplicated, delayed or reordered. Connections open on demand, except that a hub never
 * dials a store: it reaches a store node only over a connection that the node opened. A node may send to itself.
 */
public interface Network {
    int MAX_MESSAGE_SIZE_BYTES = 16 << 20;

    /** Receives one channel's messages. A malformed message is logged and dropped. */
    interface MessageHandler {
        void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException;
    }

    /** Never blocks. Drops the message if the bounded queue to {@code recipient} is full. */
    void send(NodeId recipient, Channel channel, ByteString payload);

    /** Writes queued messages to their sockets now, instead of when the loop has run its ready tasks. */
    void flush();

    /** Sets the one handler of {@code channel}. */
    void subscribe(Channel channel, MessageHandler handler);

    /** Reports a connection that was closed or refused: a hint, sooner than a timeout, that the peer is down. */
    void addDisconnectListener(Consumer<NodeId> listener);

    /** Returns how many certificates of this node's group are revoked, according to its current credentials. */
    default int getGroupRevocationCount() {
        return 0;
    }

    /** Returns a secret that only this node's group has, and that each revocation replaces, or empty if the credentials lack it. */
    default Optional<ByteString> findGroupSecret() {
        return Optional.empty();
    }
}
