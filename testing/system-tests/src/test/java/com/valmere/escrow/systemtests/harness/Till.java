package com.valmere.escrow.systemtests.harness;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.client.Identity;
import com.valmere.escrow.client.Line;
import com.valmere.escrow.client.Operation;
import com.valmere.escrow.client.Result;
import com.valmere.escrow.client.TillClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A till of one store, which numbers its writes. It sells through the shipped {@link TillClient}. The {@code post} methods
 * return the HTTP response instead, for assertions on its status, headers and fields. Thread-safe.
 */
public final class Till {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final TillClient client;
    private final ApiClient api;
    private final String name;
    private final AtomicLong lastSequence = new AtomicLong();

    public Till(DeploymentClient deployment, int store, String name) {
        this.client = deployment.createTillClient(store, TIMEOUT);
        this.api = deployment.createStoreClient(store);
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

    /** Fails unless the store accepts the sale. */
    public Receipt sellItem(String sku, long quantity) {
        Identity identity = new Identity(name, lastSequence.incrementAndGet());
        Result result = client.submit(identity, Operation.Sale.of(List.of(new Line(sku, quantity))));
        if (result instanceof Result.Accepted accepted) {
            return new Receipt(accepted.store(), name, identity.sequence(), accepted.position());
        }
        throw new AssertionError("the sale " + identity + " of " + quantity + " " + sku + " got " + result);
    }

    public long getSlice(String sku) {
        return client.findItemSlice(sku).orElseThrow();
    }

    public ApiResponse postSale(String sku, long quantity) {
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
}
