package com.valmere.escrow.bench.chain;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An HTTP response, with the two headers that the benchmarks read. */
public record Reply(int status, byte[] body, boolean isReplayed, boolean hasWaitedForBorrow) {
    public static Reply of(int status, byte[] body, Function<String, @Nullable String> headerLookup) {
        return new Reply(
                status,
                body,
                "true".equals(headerLookup.apply("Idempotent-Replayed")),
                headerLookup.apply("Borrow-Wait-Ms") != null);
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
