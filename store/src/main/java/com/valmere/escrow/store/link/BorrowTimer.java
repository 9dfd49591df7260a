package com.valmere.escrow.store.link;

import com.valmere.escrow.runtime.EventLoop;

/** The timeout of a sale's or a prefetch's borrow. It is extended once if the event loop has stalled beyond it. */
public final class BorrowTimer implements EventLoop.Timer {
    /** A timer that runs this late shows that the event loop has stalled. */
    private static final long MIN_STALL_MS = 100;

    private static final long STALL_EXTENSION_MS = 500;

    private EventLoop.Timer timer;

    private BorrowTimer(EventLoop loop, long timeoutMs, Runnable timeoutHandler) {
        long dueTimeMs = loop.getMonotonicTimeMs() + timeoutMs;
        this.timer = loop.schedule(timeoutMs, () -> {
            if (loop.getMonotonicTimeMs() - dueTimeMs >= MIN_STALL_MS) {
                // The shard's answer may be unread, so its absence does not indicate a cut.
                timer = loop.schedule(STALL_EXTENSION_MS, timeoutHandler);
            } else {
                timeoutHandler.run();
            }
        });
    }

    public static BorrowTimer startTimer(EventLoop loop, long timeoutMs, Runnable timeoutHandler) {
        return new BorrowTimer(loop, timeoutMs, timeoutHandler);
    }

    @Override
    public void cancel() {
        timer.cancel();
    }
}
