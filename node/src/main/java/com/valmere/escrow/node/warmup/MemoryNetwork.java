package com.valmere.escrow.node.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Delivers messages between the nodes of one event loop, and drops those that have no subscriber. */
final class MemoryNetwork {
    private record Destination(NodeId node, Channel channel) {}

    private final EventLoop loop;
    private final Map<Destination, Network.MessageHandler> handlers = new HashMap<>();

    MemoryNetwork(EventLoop loop) {
        this.loop = loop;
    }

    Network connectNode(NodeId node) {
        return new Network() {
            @Override
            public void send(NodeId recipient, Channel channel, ByteString payload) {
                MessageHandler handler = handlers.get(new Destination(recipient, channel));
                if (handler != null) {
                    loop.execute(() -> deliverMessage(handler, node, payload));
                }
            }

            @Override
            public void flush() {}

            @Override
            public void subscribe(Channel channel, MessageHandler handler) {
                handlers.put(new Destination(node, channel), handler);
            }

            @Override
            public void addDisconnectListener(Consumer<NodeId> listener) {}
        };
    }

    private void deliverMessage(Network.MessageHandler handler, NodeId sender, ByteString payload) {
        try {
            handler.handleMessage(sender, payload);
        } catch (InvalidProtocolBufferException e) {
            loop.halt(sender + " sent a malformed message", e);
        }
    }
}
