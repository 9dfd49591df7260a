package com.valmere.escrow.store.link;

import com.valmere.escrow.runtime.EventLoop;

/**
 * The timeout of a sale's or a prefetch's borrow. After a stall of the event loop, the shard's answer may be unread, so its
 * absence does not indicate a cut. A stall that begins before the timeout therefore leaves {@link #STALL_GRACE_MS} after its end.
 */
public final class BorrowTimer implements EventLoop.Timer {
    /** A check that runs this late shows that the event loop has stalled. */
    private static final long MIN_STALL_MS = 100;

    private static final long STALL_GRACE_MS = 500;
    private static final long CHECK_INTERVAL_MS = 50;

    private final EventLoop loop;
    private final Runnable timeoutHandler;
    private final long dueTimeMs;
    private long graceEndTimeMs = Long.MIN_VALUE;
    private EventLoop.Timer timer;

    private BorrowTimer(EventLoop loop, long timeoutMs, Runnable timeoutHandler) {
        this.loop = loop;
        this.timeoutHandler = timeoutHandler;
        this.dueTimeMs = loop.getMonotonicTimeMs() + timeoutMs;
        // The grace period of a stall that ends before the first check is over by dueTimeMs.
        this.timer = scheduleCheck(Math.max(0, timeoutMs - STALL_GRACE_MS));
    }

    public static BorrowTimer startTimer(EventLoop loop, long timeoutMs, Runnable timeoutHandler) {
        return new BorrowTimer(loop, timeoutMs, timeoutHandler);
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    private EventLoop.Timer scheduleCheck(long delayMs) {
        long checkTimeMs = loop.getMonotonicTimeMs() + delayMs;
        return loop.schedule(delayMs, () -> checkTimeout(checkTimeMs));
    }

    private void checkTimeout(long checkTimeMs) {
        long nowMs = loop.getMonotonicTimeMs();
        if (nowMs - checkTimeMs >= MIN_STALL_MS) {
            graceEndTimeMs = nowMs + STALL_GRACE_MS;
        }
        if (nowMs < dueTimeMs) {
            timer = scheduleCheck(Math.min(CHECK_INTERVAL_MS, dueTimeMs - nowMs));
        } else if (nowMs < graceEndTimeMs) {
            timer = loop.schedule(graceEndTimeMs - nowMs, timeoutHandler);
        } else {
            timeoutHandler.run();
        }
    }
}
