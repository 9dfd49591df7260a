package com.valmere.escrow.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the administrative actions of the hubs, or of one store, and fails over between their nodes. Thread-safe. */
public final class AdminActionClient {
    /**
     * An action has a {@code started} entry, and a {@code finished} one with the same {@code id} unless its node failed.
     *
     * @param time in RFC 3339 format
     * @param status the HTTP status, once finished
     * @param error the problem's code, if the action failed
     */
    public record Entry(
            String id,
            String phase,
            String time,
            String node,
            String token,
            @Nullable String actor,
            String method,
            String path,
            long bodySizeBytes,
            @Nullable String idempotencyKey,
            Map<String, Object> fields,
            @Nullable Integer status,
            @Nullable String error) {}

    /**
     * @param next equals {@code cursor} if more entries exist now, and is null otherwise
     * @param isComplete false if too many nodes are missing. A later page then has their entries.
     * @param hasGap whether entries after the request's cursor may have been deleted or lost
     */
    public record Page(
            List<Entry> entries,
            String cursor,
            @Nullable String next,
            boolean isComplete,
            List<String> missingNodes,
            boolean hasGap) {}

    private final StoreNodes nodes;

    /**
     * @param httpClient stays the caller's to close; for HTTPS it must trust the deployment's {@code ca.pem}
     * @param token one with the scope {@code audit}
     */
    public AdminActionClient(HttpClient httpClient, List<URI> nodeUrls, String token, Duration timeout) {
        nodes = new StoreNodes(httpClient, nodeUrls, token, timeout);
    }

    /**
     * @param after the {@link Page#cursor} of the previous page, or null for the first
     * @throws StoreException if the nodes reject the request, or none answers in time
     */
    public Page readPage(@Nullable String after, int limit) {
        String path =
                "/v1/admin-actions?limit=" + limit + (after == null ? "" : "&after=" + TillClient.encodeSegment(after));
        return nodes.readJson(path, Set.of(401, 403), Page.class);
    }
}
