package com.valmere.escrow.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads statements, day totals and liabilities from the hubs, and fails over between their nodes. Thread-safe. Each call blocks
 * for at most the timeout, and throws {@link StoreException} if the hubs reject the request, or none answers in time.
 */
public final class StatementClient {
    private static final Set<Integer> REJECTION_STATUSES = Set.of(401, 403);

    private final StoreNodes nodes;

    /**
     * @param httpClient stays the caller's to close; for HTTPS it must trust the deployment's {@code ca.pem}
     * @param nodeUrls the base URLs of some hub nodes, nearest first
     * @param token the read-only token or the admin token
     */
    public StatementClient(HttpClient httpClient, List<URI> nodeUrls, String token, Duration timeout) {
        nodes = new StoreNodes(httpClient, nodeUrls, token, timeout);
    }

    /**
     * Returns up to {@code limit} operations, or empty if there is no such account.
     *
     * @param after the {@link Statement#next} of the previous page, or null for the first
     */
    public Optional<Statement> findAccountStatement(String account, @Nullable String after, int limit) {
        return findStatement("/v1/accounts/" + TillClient.encodeSegment(account), after, limit);
    }

    /** Like {@link #findAccountStatement}, by the {@code gift_card_key} of history, the feed or the balances. */
    public Optional<Statement> findGiftCardStatement(String giftCardKey, @Nullable String after, int limit) {
        return findStatement("/v1/gift-cards/" + TillClient.encodeSegment(giftCardKey), after, limit);
    }

    /** Like {@link TillClient#readTotals}, from the history that the hubs have of {@code store}. */
    public DayTotals readTotals(int store, String businessDate, @Nullable String after) {
        return nodes.readJson(
                "/v1/stores/" + store + "/totals" + TillClient.formatTotalsQuery(businessDate, after),
                REJECTION_STATUSES,
                DayTotals.class);
    }

    public Liabilities readLiabilities() {
        return nodes.readJson("/v1/liabilities", REJECTION_STATUSES, Liabilities.class);
    }

    private Optional<Statement> findStatement(String owner, @Nullable String after, int limit) {
        String path = owner + "/operations?limit=" + limit
                + (after == null ? "" : "&after=" + TillClient.encodeSegment(after));
        try {
            return Optional.of(nodes.readJson(path, REJECTION_STATUSES, Statement.class));
        } catch (StoreException e) {
            if (Set.of("unknown_account", "unknown_gift_card").contains(e.getCode())) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
