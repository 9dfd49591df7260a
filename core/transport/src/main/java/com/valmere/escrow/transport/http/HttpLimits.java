package com.valmere.escrow.transport.http;

/**
 * What an HTTP server accepts.
 *
 * @param maxConnectionCount a further connection replaces one without a token, or else gets 429 and is closed
 * @param maxPendingRequestCount requests received and not yet answered; a further one gets 429
 * @param maxPendingBodyBytes the total body size of those requests; a further one gets 429. Also the limit of each
 *     class of the {@link ResponseBudget}
 * @param maxSizeClassBytes the total body size of the requests in handlers, for each size class of {@link BodyBudget}
 * @param idleTimeoutMs how long a connection may go without a complete request head, or without reading its responses
 * @param requestTimeoutMs how long a body may take to arrive, and then how long a handler may take
 */
public record HttpLimits(
        int maxBodySizeBytes,
        int maxConnectionCount,
        int maxPendingRequestCount,
        long maxPendingBodyBytes,
        long maxSizeClassBytes,
        long idleTimeoutMs,
        long requestTimeoutMs) {
    public static final HttpLimits STORE = new HttpLimits(1 << 20, 4_096, 4_096, 32 << 20, 512 << 10, 300_000, 30_000);
    public static final HttpLimits HUB = new HttpLimits(16 << 20, 4_096, 4_096, 256 << 20, 256 << 20, 300_000, 60_000);

    /** Holds the feed's cursor for 2,000 stores. */
    static final int MAX_REQUEST_LINE_SIZE_BYTES = 16 << 10;

    static final int MAX_HEADERS_SIZE_BYTES = 16 << 10;
}
