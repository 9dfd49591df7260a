package com.valmere.escrow.transport.peer;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections to one peer, on demand. Confined to the event loop.
 *
 * <p>Attempts overlap: one that started during a cut may hang long after the heal, while a slow link needs seconds for
 * a handshake. The first to finish its handshake ends the others.
 */
final class Dialer {
    private static final long MIN_BACKOFF_MS = 25;
    private static final long MAX_BACKOFF_MS = 500;

    /**
     * After an attempt whose TCP connection is established. Each such attempt sends a handshake, and one every {@link
     * #MAX_BACKOFF_MS} from each node of a store to each hub would saturate a slow link, so that none finishes.
     */
    private static final long MIN_HANDSHAKE_INTERVAL_MS = 4_000;

    private final NettyEventLoop loop;
    private final Address address;
    private final HostResolver resolver;
    private final Consumer<SocketChannel> initializer;
    private final Runnable refusalListener;
    private final Runnable retryListener;
    private final boolean isStoreLink;
    private final DialSchedule schedule = new DialSchedule();
    private final List<Channel> attempts = new ArrayList<>();
    private EventLoop.@Nullable Timer backoffTimer;
    private long backoffMs = MIN_BACKOFF_MS;
    private long lastAttemptTimeMs;
    private boolean isClosed;

    /** {@code retryListener} runs when another attempt is allowed, and calls {@link #dial} if it still needs one. */
    Dialer(
            NettyEventLoop loop,
            Address address,
            boolean isStoreLink,
            Consumer<SocketChannel> initializer,
            Runnable refusalListener,
            Runnable retryListener) {
        this.loop = loop;
        this.address = address;
        this.isStoreLink = isStoreLink;
        this.resolver = new HostResolver(loop, address::resolve);
        this.initializer = initializer;
        this.refusalListener = refusalListener;
        this.retryListener = retryListener;
    }

    /** Starts an attempt, unless the last one is too recent. */
    void dial() {
        if (backoffTimer != null) {
            return;
        }
        long nowMs = loop.getMonotonicTimeMs();
        boolean isSparse = schedule.isSparse(nowMs) && attempts.stream().noneMatch(Channel::isActive);
        setBackoffTimer(isSparse ? DialSchedule.SPARSE_INTERVAL_MS : MAX_BACKOFF_MS);
        if (nowMs - lastAttemptTimeMs < MIN_HANDSHAKE_INTERVAL_MS
                && attempts.stream().anyMatch(Channel::isActive)) {
            return;
        }
        lastAttemptTimeMs = nowMs;
        if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
            connect(address.resolve());
        } else {
            resolver.resolveAddress(this::connect);
        }
    }

    /** Ends every attempt but {@code channel}, which has finished its TLS handshake. */
    void selectAttempt(Channel channel) {
        attempts.remove(channel);
        abortAttempts();
        attempts.add(channel);
    }

    /** Reports that {@code channel} carries messages, whichever side opened it. */
    void recordSuccess(Channel channel) {
        attempts.remove(channel);
        // An attempt that has sent HELLO may already be in use at the peer.
        attempts.removeIf(attempt -> attempt.pipeline().get(Connection.class) != null);
        abortAttempts();
        schedule.recordAnswer();
        backoffMs = MIN_BACKOFF_MS;
        setBackoffTimer(backoffMs);
    }

    /** Ends every attempt for good, because the peer has another address now. */
    void close() {
        isClosed = true;
        abortAttempts();
    }

    private void abortAttempts() {
        List<Channel> abortedAttempts = List.copyOf(attempts);
        attempts.clear();
        abortedAttempts.forEach(Channel::close);
    }

    private void connect(InetSocketAddress socketAddress) {
        if (isClosed) {
            return;
        }
        Channel channel = loop.getSockets().connect(socketAddress, initializer).channel();
        attempts.add(channel);
        long startTimeMs = loop.getMonotonicTimeMs();
        boolean hasShortTimeout = isStoreLink && schedule.recordAttempt(startTimeMs);
        channel.closeFuture().addListener(_ -> handleClose(channel, startTimeMs));
        if (hasShortTimeout) {
            loop.schedule(DialSchedule.SPARSE_CONNECT_TIMEOUT_MS, () -> {
                if (!channel.isActive() && attempts.remove(channel)) {
                    channel.close();
                }
            });
        }
    }

    private void handleClose(Channel channel, long startTimeMs) {
        // An attempt that ends while a newer one is pending has timed out, which says nothing about the link's current
        // state.
        if (attempts.remove(channel) && attempts.isEmpty()) {
            long nowMs = loop.getMonotonicTimeMs();
            // Sparse attempts do not overlap, so the last one can time out too.
            if (schedule.isSparse(nowMs) && nowMs - startTimeMs >= DialSchedule.SPARSE_CONNECT_TIMEOUT_MS) {
                return;
            }
            schedule.recordAnswer();
            backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
            setBackoffTimer(backoffMs);
            refusalListener.run();
        }
    }

    /** The jitter spreads the handshakes of the stores that one heal reconnects. */
    private void setBackoffTimer(long meanDelayMs) {
        if (backoffTimer != null) {
            backoffTimer.cancel();
        }
        backoffTimer =
                loop.schedule(meanDelayMs / 2 + ThreadLocalRandom.current().nextLong(meanDelayMs), () -> {
                    backoffTimer = null;
                    retryListener.run();
                });
    }
}
