package com.valmere.escrow.transport.peer;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Gives a node's event loop a {@link PeerNetwork} that runs on another loop, so that it pays for no socket and no TLS.
 * Messages cross between the threads in batches, and in order within a channel.
 */
public final class NetworkBridge implements Network {
    private record Output(NodeId recipient, Channel channel, ByteString payload) {}

    private final PeerNetwork network;
    private final NettyEventLoop networkLoop;
    private final NettyEventLoop nodeLoop;
    private final InputQueue input;
    private List<Output> outputs = new ArrayList<>();

    public NetworkBridge(PeerNetwork network, NettyEventLoop networkLoop, NettyEventLoop nodeLoop) {
        this.network = network;
        this.networkLoop = networkLoop;
        this.nodeLoop = nodeLoop;
        this.input = new InputQueue(nodeLoop, nodeLoop::getMonotonicTimeMs);
    }

    @Override
    public void send(NodeId recipient, Channel channel, ByteString payload) {
        if (outputs.isEmpty()) {
            nodeLoop.requestFlush(this::flush);
        }
        outputs.add(new Output(recipient, channel, payload));
    }

    @Override
    public Optional<ByteString> findGroupSecret() {
        return network.findGroupSecret();
    }

    @Override
    public int getGroupRevocationCount() {
        return network.getGroupRevocationCount();
    }

    @Override
    public void flush() {
        if (!outputs.isEmpty()) {
            List<Output> batch = outputs;
            outputs = new ArrayList<>();
            networkLoop.execute(() ->
                    batch.forEach(output -> network.send(output.recipient(), output.channel(), output.payload())));
        }
    }

    @Override
    public void subscribe(Channel channel, MessageHandler handler) {
        networkLoop.execute(() -> network.subscribe(channel, (sender, payload) -> {
            if (!input.offerMessage(
                    sender, channel, payload.size(), () -> network.runHandler(handler, sender, channel, payload))) {
                network.recordDrops(1);
            }
        }));
    }

    @Override
    public void addDisconnectListener(Consumer<NodeId> listener) {
        networkLoop.execute(
                () -> network.addDisconnectListener(peer -> input.addEvent(peer, () -> listener.accept(peer))));
    }
}
