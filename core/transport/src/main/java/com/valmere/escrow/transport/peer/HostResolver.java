package com.valmere.escrow.transport.peer;

import com.valmere.escrow.runtime.EventLoop;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves one peer's host name. A partition may cut off the DNS server too, so the last answer stays in use until a
 * lookup replaces it, and a lookup has its own thread: in the loop's background pool it would delay fsyncs. Confined to
 * the event loop.
 */
final class HostResolver {
    private final EventLoop loop;
    private final Supplier<InetSocketAddress> blockingLookup;
    private @Nullable InetSocketAddress lastAddress;
    private boolean isLookupRunning;

    /** {@code blockingLookup} returns an unresolved address if it fails. */
    HostResolver(EventLoop loop, Supplier<InetSocketAddress> blockingLookup) {
        this.loop = loop;
        this.blockingLookup = blockingLookup;
    }

    /** Passes the last address to {@code listener} at once, and a new one when the lookup finds it. */
    void resolveAddress(Consumer<InetSocketAddress> listener) {
        if (lastAddress != null) {
            listener.accept(lastAddress);
        }
        if (!isLookupRunning) {
            isLookupRunning = true;
            Thread.ofPlatform().name("dns-lookup").daemon().start(() -> {
                InetSocketAddress address = blockingLookup.get();
                loop.execute(() -> finishLookup(address, listener));
            });
        }
    }

    private void finishLookup(InetSocketAddress address, Consumer<InetSocketAddress> listener) {
        isLookupRunning = false;
        if (!address.isUnresolved() && !address.equals(lastAddress)) {
            lastAddress = address;
            listener.accept(address);
        }
    }
}
