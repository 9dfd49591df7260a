package com.valmere.escrow.store;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Adds a revocation count and its group secret to a simulated network, which has no credentials. */
record RevocationNetwork(Network delegate, IntSupplier revocationCount) implements Network {
    static NodeContext wrapContext(NodeContext context, IntSupplier revocationCount) {
        return new NodeContext(
                context.id(),
                context.shardCount(),
                context.timeouts(),
                context.loop(),
                new RevocationNetwork(context.network(), revocationCount),
                context.disk(),
                context.random(),
                context.metrics());
    }

    @Override
    public void send(NodeId recipient, Channel channel, ByteString payload) {
        delegate.send(recipient, channel, payload);
    }

    @Override
    public void flush() {
        delegate.flush();
    }

    @Override
    public void subscribe(Channel channel, MessageHandler handler) {
        delegate.subscribe(channel, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<NodeId> listener) {
        delegate.addDisconnectListener(listener);
    }

    @Override
    public Optional<ByteString> findGroupSecret() {
        return delegate.findGroupSecret()
                .map(secret -> secret.concat(ByteString.copyFromUtf8("/" + revocationCount.getAsInt())));
    }

    @Override
    public int getGroupRevocationCount() {
        return revocationCount.getAsInt();
    }
}
