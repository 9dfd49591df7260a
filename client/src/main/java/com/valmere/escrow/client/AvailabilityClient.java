package com.valmere.escrow.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads availability from the hubs, and fails over between their nodes. Thread-safe; calls block for at most the timeout. */
public final class AvailabilityClient {
    private static final Set<Integer> REJECTION_STATUSES = Set.of(401, 403, 404);

    /** How current an answer must be. */
    public enum Consistency {
        /** It reflects everything that the ledger had merged when the read began. */
        CURRENT,
        /** It comes from one hub's replicas, even without a quorum, and has their age. */
        STALE
    }

    private final StoreNodes nodes;

    /**
     * @param httpClient stays the caller's to close; for HTTPS it must trust the deployment's {@code ca.pem}
     * @param nodeUrls the base URLs of some hub nodes, nearest first
     * @param token the read-only token or the admin token
     */
    public AvailabilityClient(HttpClient httpClient, List<URI> nodeUrls, String token, Duration timeout) {
        nodes = new StoreNodes(httpClient, nodeUrls, token, timeout);
    }

    /**
     * Reads each of {@code skus} at each of {@code stores}, at most 10,000 pairs.
     *
     * @throws StoreException if the hubs reject the request, or none answers in time
     */
    public Availability readAtStores(List<Integer> stores, List<String> skus, Consistency consistency) {
        return readAvailability(Map.of("stores", stores, "skus", skus), consistency);
    }

    /** Like {@link #readAtStores}, for every store that is not retiring or retired. */
    public Availability readAtAllStores(List<String> skus, Consistency consistency) {
        return readAvailability(Map.of("skus", skus), consistency);
    }

    private Availability readAvailability(Map<String, ?> body, Consistency consistency) {
        String path = consistency == Consistency.STALE ? "/v1/availability?consistency=stale" : "/v1/availability";
        return nodes.sendRequest(path, TillClient.MAPPER.writeValueAsBytes(body), REJECTION_STATUSES)
                .parseBody(Availability.class);
    }
}
