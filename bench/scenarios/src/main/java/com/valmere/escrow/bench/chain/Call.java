package com.valmere.escrow.bench.chain;

import com.valmere.escrow.runtime.http.Json;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request. The client adds the token that the target node needs.
 *
 * @param target the percent-encoded path and query
 */
public record Call(
        String method, String target, byte[] body, @Nullable String idempotencyKey) {
    public static Call ofGet(String target) {
        return new Call("GET", target, new byte[0], null);
    }

    public static Call ofJson(String method, String target, Object body) {
        return new Call(method, target, Json.MAPPER.writeValueAsBytes(body), null);
    }

    public Call withIdempotencyKey(String key) {
        return new Call(method, target, body, key);
    }

    @Override
    public String toString() {
        return method + " " + target;
    }
}
