package com.valmere.escrow.client.failover;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When a {@link Failover} starts the next attempt of a request.
 *
 * @param backoff the delay after an attempt that has failed
 * @param hedgeDelay the delay after an attempt that is still unanswered; if null, attempts never overlap
 * @param timeout the age of the request from which no attempt starts
 */
public record RetryPolicy(Delay backoff, @Nullable Delay hedgeDelay, Duration timeout) {
    public static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    /** A delay of the request's age divided by {@code ageDivisor}, so that a long outage causes few attempts. */
    public record Delay(int ageDivisor, Duration min, Duration max) {
        long computeNs(long ageNs) {
            return Math.min(Math.max(ageNs / ageDivisor, min.toNanos()), max.toNanos());
        }
    }

    /** Returns a policy with one attempt at a time, and a constant {@code backoff}. */
    public static RetryPolicy ofSequential(Duration backoff, Duration timeout) {
        return new RetryPolicy(new Delay(1, backoff, backoff), null, timeout);
    }
}
