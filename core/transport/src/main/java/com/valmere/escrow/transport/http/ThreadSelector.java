package com.valmere.escrow.transport.http;

import com.valmere.escrow.transport.NettyEventLoop;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the thread that carries an HTTP connection. Thread-safe.
 *
 * <p>At a store's usual rate that is the node's event loop, which spares each request two hand-offs between threads.
 * Under load, socket calls and parsing would take most of that thread, so connections move to the I/O threads.
 */
class ThreadSelector {
    /** The node's event loop is about a third busy at this rate. See journal/sale-path.md. */
    private static final int BUSY_REQUESTS_PER_SECOND = 4_000;

    /** Each part of a body of this size counts as one more request. */
    private static final int BODY_BYTES_PER_REQUEST = 2 << 10;

    private static final long COOLDOWN_NS = TimeUnit.SECONDS.toNanos(5);

    private final NettyEventLoop loop;

    private final AtomicLong requestCount = new AtomicLong();
    private volatile long sampleStartNs = System.nanoTime();
    private volatile long busyUntilNs = sampleStartNs;

    ThreadSelector(NettyEventLoop loop) {
        this.loop = loop;
    }

    /** Counts an answered request. A rejected one counts too, because its body is read all the same. */
    void countRequest(long nowNs, long bodySizeBytes) {
        long weight = 1 + bodySizeBytes / BODY_BYTES_PER_REQUEST;
        if (requestCount.addAndGet(weight) % BUSY_REQUESTS_PER_SECOND < weight) {
            if (nowNs - sampleStartNs < TimeUnit.SECONDS.toNanos(1)) {
                busyUntilNs = nowNs + COOLDOWN_NS;
            }
            sampleStartNs = nowNs;
        }
    }

    /** Returns whether a connection on the calling thread belongs on another one. */
    boolean shouldMove(boolean needsIoThread) {
        return loop.hasIoThreads() && (needsIoThread || isBusy()) == loop.isLoopThread();
    }

    EventLoop selectThread(boolean needsIoThread) {
        return needsIoThread || isBusy() ? loop.selectIoThread() : loop.getLoopThread();
    }

    boolean isBusy() {
        return System.nanoTime() - busyUntilNs < 0;
    }
}
