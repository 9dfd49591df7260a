package com.valmere.escrow.hub.outbox;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP endpoint that runs external actions.
 *
 * @param deduplicationWindowMs how long the receiver remembers an idempotency key; 0 if it cannot deduplicate
 * @param credentialFile the absolute path, on each hub host, of the credential that requests carry
 */
public record Receiver(
        URI url,
        long deduplicationWindowMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String credentialFile) {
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
        if (credentialFile != null && !credentialFile.startsWith("/")) {
            throw new IllegalArgumentException("a receiver's credential_file must be an absolute path");
        }
    }

    public Receiver(URI url, long deduplicationWindowMs) {
        this(url, deduplicationWindowMs, null);
    }

    /** Returns a receiver that never forgets an idempotency key. */
    public static Receiver ofDeduplicating(URI url) {
        return new Receiver(url, Long.MAX_VALUE);
    }
}
