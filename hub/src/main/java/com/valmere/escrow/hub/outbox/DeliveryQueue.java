package com.valmere.escrow.hub.outbox;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one receiver's actions is attempted next. Retries may take only half of the concurrent attempts, so
 * actions that hang or fail cannot delay a new one.
 */
final class DeliveryQueue {
    static final int MAX_CONCURRENT_ATTEMPT_COUNT = 64;

    /** A turn for one attempt. {@code failureCount} counts the attempts that this leader has made. */
    record Turn(long actionId, int failureCount, long dueAtMs) {}

    private final ArrayDeque<Turn> firstTurns = new ArrayDeque<>();
    private final PriorityQueue<Turn> retryTurns =
            new PriorityQueue<>(Comparator.comparingLong(Turn::dueAtMs).thenComparingLong(Turn::actionId));
    private int runningCount;
    private int runningRetryCount;

    void addTurn(Turn turn) {
        (turn.failureCount() == 0 ? firstTurns : retryTurns).add(turn);
    }

    /** Returns a turn that may start now. The caller must pass it to {@link #finishTurn}. */
    @Nullable
    Turn startTurn(long nowMs) {
        if (runningCount == MAX_CONCURRENT_ATTEMPT_COUNT) {
            return null;
        }
        boolean isRetryDue = !retryTurns.isEmpty() && retryTurns.element().dueAtMs() <= nowMs;
        boolean startsRetry = isRetryDue && runningRetryCount < MAX_CONCURRENT_ATTEMPT_COUNT / 2;
        Turn turn = startsRetry ? retryTurns.remove() : firstTurns.poll();
        if (turn != null) {
            runningCount++;
            runningRetryCount += startsRetry ? 1 : 0;
        }
        return turn;
    }

    void finishTurn(Turn turn) {
        runningCount--;
        runningRetryCount -= turn.failureCount() > 0 ? 1 : 0;
    }
}
