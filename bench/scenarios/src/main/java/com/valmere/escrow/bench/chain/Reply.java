package com.valmere.escrow.bench.chain;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An HTTP response, with the headers that the benchmarks read.
 *
 * @param leaderReplica the node to which a follower forwarded the request, or 0
 */
public record Reply(int status, byte[] body, boolean isReplayed, boolean hasWaitedForBorrow, int leaderReplica) {
    public Reply(int status, byte[] body, boolean isReplayed, boolean hasWaitedForBorrow) {
        this(status, body, isReplayed, hasWaitedForBorrow, 0);
    }

    public static Reply of(int status, byte[] body, Function<String, @Nullable String> headerLookup) {
        return new Reply(
                status,
                body,
                "true".equals(headerLookup.apply("Idempotent-Replayed")),
                headerLookup.apply("Borrow-Wait-Ms") != null,
                Integer.parseInt(Objects.requireNonNullElse(headerLookup.apply("Forwarded-To"), "0")));
    }

    public boolean isSuccess() {
        return status / 100 == 2;
    }

    public boolean isRetryable() {
        return HttpResponse.isRetryable(status);
    }

    public JsonNode parseBody() {
        return Json.MAPPER.readTree(body);
    }

    @Override
    public String toString() {
        return status + " " + new String(body, StandardCharsets.UTF_8);
    }
}
