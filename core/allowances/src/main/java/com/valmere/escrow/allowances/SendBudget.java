package com.valmere.escrow.allowances;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.TokenBucket;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits the rate at which a node sends pages, and serves the clients that wait in order. After a storm every store needs most of
 * the allowance table again, which would otherwise starve reports and history. Confined to the event loop.
 */
final class SendBudget {
    private static final long MAX_BURST_MS = 50;

    private final EventLoop loop;
    private final TokenBucket bucket;
    private final SequencedMap<NodeId, Runnable> waitingAnswers = new LinkedHashMap<>();

    private boolean isTimerSet;

    SendBudget(EventLoop loop, long bytesPerMs) {
        this.loop = loop;
        this.bucket = new TokenBucket(loop, bytesPerMs, MAX_BURST_MS * bytesPerMs);
    }

    /**
     * Runs {@code answer} once the budget allows. It replaces one that waits for the same client, and keeps its queue
     * position.
     */
    void runWhenAllowed(NodeId client, Runnable answer) {
        waitingAnswers.put(client, answer);
        if (!isTimerSet) {
            runAnswers();
        }
    }

    void chargeBytes(int sizeBytes) {
        bucket.takeBytes(sizeBytes);
    }

    private void runAnswers() {
        bucket.refill();
        while (!waitingAnswers.isEmpty() && !bucket.isEmpty()) {
            waitingAnswers.pollFirstEntry().getValue().run();
        }
        isTimerSet = !waitingAnswers.isEmpty();
        if (isTimerSet) {
            loop.schedule(bucket.getRefillDelayMs(), this::runAnswers);
        }
    }
}
