package com.valmere.escrow.allowances;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits the rate at which a node sends pages, and serves the clients that wait in order. After a storm every store needs most of
 * the allowance table again, which would otherwise starve reports and history. Confined to the event loop.
 */
final class SendBudget {
    private static final long MAX_BURST_MS = 50;

    private final EventLoop loop;
    private final double bytesPerMs;
    private final SequencedMap<NodeId, Runnable> waitingAnswers = new LinkedHashMap<>();
    /** The time at which the rate limit has covered all bytes sent so far. */
    private double paidUntilMs = Double.NEGATIVE_INFINITY;

    private boolean isTimerSet;

    SendBudget(EventLoop loop, double bytesPerMs) {
        this.loop = loop;
        this.bytesPerMs = bytesPerMs;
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
        paidUntilMs =
                Math.max(paidUntilMs, (double) (loop.getMonotonicTimeMs() - MAX_BURST_MS)) + sizeBytes / bytesPerMs;
    }

    private void runAnswers() {
        double nowMs = (double) loop.getMonotonicTimeMs();
        while (!waitingAnswers.isEmpty() && paidUntilMs <= nowMs) {
            waitingAnswers.pollFirstEntry().getValue().run();
        }
        isTimerSet = !waitingAnswers.isEmpty();
        if (isTimerSet) {
            loop.schedule((long) Math.ceil(paidUntilMs - nowMs), this::runAnswers);
        }
    }
}
