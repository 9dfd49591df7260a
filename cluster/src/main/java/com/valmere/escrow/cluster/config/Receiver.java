package com.valmere.escrow.cluster.config;

import java.net.URI;

/**
 * An external HTTP endpoint to which the hubs' outbox posts.
 *
 * @param deduplicationWindowMs how long it remembers an Idempotency-Key, or 0 if it cannot deduplicate
 */
public record Receiver(URI url, long deduplicationWindowMs) {
    public Receiver {
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException("a receiver's url must be http://HOST/... or https://HOST/...");
        }
    }

    public static Receiver ofDeduplicating(URI url) {
        return new Receiver(url, Long.MAX_VALUE);
    }
}
