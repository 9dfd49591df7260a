package com.valmere.escrow.runtime.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A complete response.
 *
 * @param bodyEncoder runs on the thread that sends the response, so it may read only immutable data
 */
public record HttpResponse(int status, String contentType, Supplier<byte[]> bodyEncoder, Map<String, String> headers) {
    public static final String JSON = "application/json";
    public static final String PROBLEM_JSON = "application/problem+json";

    /** The headers of a response that the server compresses if the request's {@code Accept-Encoding} permits it. */
    public static final Map<String, String> COMPRESSIBLE_HEADERS = Map.of("Vary", "Accept-Encoding");

    public HttpResponse(int status, String contentType, byte[] body, Map<String, String> headers) {
        this(status, contentType, () -> body, headers);
    }

    /** Serializes {@code body} with {@link Json#MAPPER}. */
    public static HttpResponse ofJson(int status, Object body) {
        return new HttpResponse(status, JSON, Json.MAPPER.writeValueAsBytes(body), Map.of());
    }

    /** Returns whether {@code status} leaves the outcome unknown, so that the same request must be sent again. */
    public static boolean isRetryable(int status) {
        return status == 429 || status >= 500;
    }

    public byte[] body() {
        return bodyEncoder.get();
    }

    public HttpResponse withHeader(String name, String value) {
        Map<String, String> allHeaders = new HashMap<>(headers);
        allHeaders.put(name, value);
        return new HttpResponse(status, contentType, bodyEncoder, allHeaders);
    }
}
