package com.valmere.escrow.store.leader;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.BorrowTimer;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.function.Supplier;

/**
 * The timeout of the reads at the shards that precede a write. A cut ends them as soon as it would end a borrow. A live session may only
 * be slow, so its reads get the time of a lease, within which a silent session is partitioned.
 */
final class ReadTimer implements EventLoop.Timer {
    private static final long CHECK_INTERVAL_MS = 100;

    private final EventLoop loop;
    private final StoreState state;
    private final HubLink link;
    private final Supplier<List<Long>> unreadKeys;
    private final Runnable timeoutHandler;
    private final long expiryTimeMs;
    private EventLoop.Timer timer;

    /** Starts the timer. {@code timeoutHandler} runs no earlier than the write's {@code deadlineMs}. */
    ReadTimer(
            NodeContext context,
            StoreState state,
            HubLink link,
            long deadlineMs,
            Supplier<List<Long>> unreadKeys,
            Runnable timeoutHandler) {
        this.loop = context.loop();
        this.state = state;
        this.link = link;
        this.unreadKeys = unreadKeys;
        this.timeoutHandler = timeoutHandler;
        this.expiryTimeMs = loop.getMonotonicTimeMs() + context.timeouts().leaseMs();
        this.timer =
                BorrowTimer.startTimer(loop, Math.max(0, deadlineMs - loop.getMonotonicTimeMs()), this::checkSessions);
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    private void checkSessions() {
        List<Long> keys = unreadKeys.get();
        link.expireLeases();
        keys.forEach(link::endLeaseIfCutOff);
        if (loop.getMonotonicTimeMs() >= expiryTimeMs
                || keys.stream().allMatch(key -> link.mayBePartitioned(state.getShard(key)))) {
            timeoutHandler.run();
        } else {
            timer = BorrowTimer.startTimer(loop, CHECK_INTERVAL_MS, this::checkSessions);
        }
    }
}
