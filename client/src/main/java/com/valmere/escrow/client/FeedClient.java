package com.valmere.escrow.client;

import com.valmere.escrow.client.failover.RetryPolicy;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads the feed and the export from the hubs, compressed, and fails over between their nodes. Thread-safe. Each call blocks for at
 * most the timeout, and throws {@link StoreException} if the hubs reject the request, or none answers in time.
 */
public final class FeedClient {
    /** The cursor of the feed's start. */
    public static final String START_CURSOR = "0";

    private static final Set<Integer> REJECTION_STATUSES = Set.of(401, 403);
    private static final RetryPolicy.Delay BACKOFF =
            new RetryPolicy.Delay(10, Duration.ofMillis(50), Duration.ofSeconds(2));

    /** A page has megabytes, so a second attempt of a healthy request would double the hubs' work. */
    private static final RetryPolicy.Delay HEDGE_DELAY =
            new RetryPolicy.Delay(2, Duration.ofSeconds(3), Duration.ofSeconds(10));

    private static final int INFLATER_BUFFER_SIZE_BYTES = 64 << 10;

    private final StoreNodes nodes;

    /**
     * @param httpClient stays the caller's to close; for HTTPS it must trust the deployment's {@code ca.pem}
     * @param nodeUrls the base URLs of some hub nodes, nearest first
     * @param token a token that may read at the hubs
     */
    public FeedClient(HttpClient httpClient, List<URI> nodeUrls, String token, Duration timeout) {
        nodes = new StoreNodes(httpClient, nodeUrls, token, new RetryPolicy(BACKOFF, HEDGE_DELAY, timeout), "gzip");
    }

    /**
     * Returns up to {@code limit} entries.
     *
     * @param after {@link #START_CURSOR}, {@code latest}, or the cursor of a page or an export
     * @param sources {@code all}, {@code hub}, a store, a range of stores such as {@code 1-200}, or null for those of {@code after}
     * @throws LedgerRestoredException if the hubs may have lost entries before {@code after}
     */
    public FeedPage readFeed(String after, @Nullable String sources, int limit) {
        String path =
                "/v1/feed?limit=" + limit + (sources == null ? "" : "&sources=" + TillClient.encodeSegment(sources));
        StoreNodes.Exchange exchange = nodes.sendRequest(
                path, TillClient.MAPPER.writeValueAsBytes(Map.of("after", after)), REJECTION_STATUSES);
        HttpResponse<byte[]> response = exchange.response();
        if (response != null && response.statusCode() == 409) {
            JsonNode problem = TillClient.MAPPER.readTree(response.body());
            if (problem.path("code").asString("").equals("ledger_restored")) {
                throw new LedgerRestoredException(
                        problem.path("detail").asString(""),
                        problem.required("cursor").asString());
            }
        }
        return FeedPage.parseJson(decodeBody(exchange.requireSuccess()));
    }

    /**
     * Returns up to {@code limit} balances.
     *
     * @param after the {@link ExportPage#next} of the previous page, or null to start an export
     */
    public ExportPage readExport(@Nullable String after, int limit) {
        String path = "/v1/export?limit=" + limit + (after == null ? "" : "&after=" + TillClient.encodeSegment(after));
        return TillClient.MAPPER.readValue(
                decodeBody(nodes.sendRequest(path, null, REJECTION_STATUSES).requireSuccess()), ExportPage.class);
    }

    private static byte[] decodeBody(HttpResponse<byte[]> response) {
        if (!response.headers().firstValue("Content-Encoding").orElse("").equals("gzip")) {
            return response.body();
        }
        try (InputStream input =
                new GZIPInputStream(new ByteArrayInputStream(response.body()), INFLATER_BUFFER_SIZE_BYTES)) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("the gzip body from " + response.uri() + " is corrupt", e);
        }
    }
}
