package com.valmere.escrow.hub.outbox;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one receiver's actions is attempted next. Retries may take only half of the concurrent attempts, so
 * actions that hang or fail cannot delay a new one. While the receiver refuses the credential, one action at a time
 * probes it.
 */
final class DeliveryQueue {
    static final int MAX_CONCURRENT_ATTEMPT_COUNT = 64;
    static final long CREDENTIAL_PROBE_INTERVAL_MS = 5_000;

    /** One scheduled attempt. {@code failureCount} counts the attempts that this leader has made. */
    record Delivery(long actionId, int failureCount, long dueAtMs) {}

    private final ArrayDeque<Delivery> firstDeliveries = new ArrayDeque<>();
    private final PriorityQueue<Delivery> retryDeliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::dueAtMs).thenComparingLong(Delivery::actionId));
    private int runningCount;
    private int runningRetryCount;
    private long resumeAtMs = Long.MIN_VALUE;
    private boolean isCredentialRefused;

    void pauseUntil(long timeMs) {
        resumeAtMs = Math.max(resumeAtMs, timeMs);
    }

    void recordAnswer(HttpSender.Answered answer, long nowMs) {
        isCredentialRefused = answer.isCredentialRefusal();
        if (isCredentialRefused) {
            pauseUntil(nowMs + CREDENTIAL_PROBE_INTERVAL_MS);
        }
    }

    void addDelivery(Delivery delivery) {
        (delivery.failureCount() == 0 ? firstDeliveries : retryDeliveries).add(delivery);
    }

    /** Returns a delivery that may start now. The caller must pass it to {@link #finishDelivery}. */
    @Nullable
    Delivery startDelivery(long nowMs) {
        if (nowMs < resumeAtMs || runningCount >= (isCredentialRefused ? 1 : MAX_CONCURRENT_ATTEMPT_COUNT)) {
            return null;
        }
        boolean isRetryDue =
                !retryDeliveries.isEmpty() && retryDeliveries.element().dueAtMs() <= nowMs;
        // The refusal may concern one action only, which must not take every probe.
        boolean prefersNewAction = isCredentialRefused && !firstDeliveries.isEmpty();
        boolean startsRetry = isRetryDue && !prefersNewAction && runningRetryCount < MAX_CONCURRENT_ATTEMPT_COUNT / 2;
        Delivery delivery = startsRetry ? retryDeliveries.remove() : firstDeliveries.poll();
        if (delivery != null) {
            runningCount++;
            runningRetryCount += startsRetry ? 1 : 0;
        }
        return delivery;
    }

    void finishDelivery(Delivery delivery) {
        runningCount--;
        runningRetryCount -= delivery.failureCount() > 0 ? 1 : 0;
    }
}
