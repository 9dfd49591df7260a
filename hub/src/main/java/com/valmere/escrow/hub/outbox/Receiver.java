package com.valmere.escrow.hub.outbox;

import java.net.URI;

/**
 * An HTTP endpoint that runs external actions.
 *
 * @param deduplicationWindowMs how long the receiver remembers an idempotency key; 0 if it cannot deduplicate
 */
public record Receiver(URI url, long deduplicationWindowMs) {
    public Receiver {
        if (!("http".equals(url.getScheme()) || "https".equals(url.getScheme())) || url.getHost() == null) {
            throw new IllegalArgumentException("a receiver's url must be an absolute http or https URL");
        }
        if (url.getRawUserInfo() != null) {
            throw new IllegalArgumentException("a receiver's url must not have user:password@, which is never sent");
        }
        if (deduplicationWindowMs < 0) {
            throw new IllegalArgumentException(
                    "deduplicationWindowMs must not be negative, got: " + deduplicationWindowMs);
        }
    }

    /** Returns a receiver that never forgets an idempotency key. */
    public static Receiver ofDeduplicating(URI url) {
        return new Receiver(url, Long.MAX_VALUE);
    }
}
