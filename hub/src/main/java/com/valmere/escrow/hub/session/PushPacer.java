package com.valmere.escrow.hub.session;

import com.valmere.escrow.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntConsumer;

/**
 * Spreads over time the pushes of a command that concerns every store, so that Raft and the leases do not wait for
 * thousands of replies. A store that waits here gets one push for several commands. Confined to the event loop.
 */
final class PushPacer {
    static final int MAX_PUSHES_PER_INTERVAL = 128;
    private static final long INTERVAL_MS = 10;

    private final EventLoop loop;
    private final IntConsumer push;
    private final IntLinkedOpenHashSet waitingStores = new IntLinkedOpenHashSet();
    private long intervalEndMs = Long.MIN_VALUE;
    private int pushCount;

    PushPacer(EventLoop loop, IntConsumer push) {
        this.loop = loop;
        this.push = push;
    }

    void requestPush(int store) {
        if (waitingStores.add(store) && waitingStores.size() == 1) {
            pushWaitingStores();
        }
    }

    private void pushWaitingStores() {
        long nowMs = loop.getMonotonicTimeMs();
        if (nowMs >= intervalEndMs) {
            intervalEndMs = nowMs + INTERVAL_MS;
            pushCount = 0;
        }
        for (; pushCount < MAX_PUSHES_PER_INTERVAL && !waitingStores.isEmpty(); pushCount++) {
            push.accept(waitingStores.removeFirstInt());
        }
        if (!waitingStores.isEmpty()) {
            loop.schedule(INTERVAL_MS, this::pushWaitingStores);
        }
    }
}
