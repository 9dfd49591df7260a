package com.valmere.escrow.admin.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** A till of one store. It numbers its writes, and repeats each until its outcome is known. Thread-safe. */
public final class Till {
    private final ApiClient api;
    private final String name;
    private final AtomicLong lastSequence = new AtomicLong();

    public Till(ApiClient api, String name) {
        this.api = api;
        this.name = name;
    }

    public static Map<String, Object> createLine(String sku, long quantity) {
        return Map.of("sku", sku, "quantity", quantity);
    }

    public ApiClient getApi() {
        return api;
    }

    public String getName() {
        return name;
    }

    public ApiResponse sellItem(String sku, long quantity) {
        return postOperation("/v1/sales", Map.of("lines", List.of(createLine(sku, quantity))));
    }

    /** Posts {@code fields} under the next sequence. */
    public ApiResponse postOperation(String path, Map<String, ?> fields) {
        return api.sendRequest("POST", path, createBody(fields));
    }

    /** Returns {@code fields} with this till's name and its next sequence. */
    public Map<String, Object> createBody(Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(Map.of("till", name, "sequence", lastSequence.incrementAndGet()));
        body.putAll(fields);
        return body;
    }

    public long getSlice(String sku) {
        return api.getJson("/v1/items/" + ApiClient.encodePathSegment(sku))
                .required("slice")
                .asLong();
    }
}
