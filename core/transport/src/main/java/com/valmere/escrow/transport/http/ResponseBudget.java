package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the bytes of responses that their sockets have not yet taken. Reads, writes and requests without an API token
 * each have their own limit, so clients of one class that do not read delay no other class. Small responses are not
 * counted, because a connection holds only one. Thread-safe.
 */
final class ResponseBudget {
    private static final int MAX_SMALL_SIZE_BYTES = 4 << 10;

    private final long maxClassBytes;
    private final AtomicLong unauthenticatedBytes = new AtomicLong();
    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicLong writeBytes = new AtomicLong();

    ResponseBudget(long maxClassBytes) {
        this.maxClassBytes = maxClassBytes;
    }

    /** Returns {@code response}, or a problem if its class is full. The last one may exceed the limit, so any size fits. */
    HttpResponse admitResponse(Exchange exchange, HttpResponse response) {
        int sizeBytes = response.body().length;
        if (sizeBytes <= MAX_SMALL_SIZE_BYTES) {
            return response;
        }
        AtomicLong classBytes = getClassBytes(exchange);
        if (classBytes.getAndAdd(sizeBytes) < maxClassBytes) {
            exchange.reservedResponseBytes = sizeBytes;
            return response;
        }
        classBytes.addAndGet(-sizeBytes);
        String limit = maxClassBytes + " bytes of unsent responses";
        // A write has already run, and 429 would say that it had no effect.
        Problem problem = isRead(exchange)
                ? HttpServer.createOverloadProblem(limit)
                : new Problem(503, "outcome_unknown", "the response exceeds the node's limit of " + limit);
        return problem.toResponse();
    }

    void releaseResponse(Exchange exchange) {
        if (exchange.reservedResponseBytes > 0) {
            getClassBytes(exchange).addAndGet(-exchange.reservedResponseBytes);
        }
    }

    private AtomicLong getClassBytes(Exchange exchange) {
        if (!exchange.hasApiToken()) {
            return unauthenticatedBytes;
        }
        return isRead(exchange) ? readBytes : writeBytes;
    }

    private static boolean isRead(Exchange exchange) {
        return exchange.head.method().equals(HttpMethod.GET);
    }
}
