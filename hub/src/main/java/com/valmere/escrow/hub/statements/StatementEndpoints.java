package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.StatementPart;
import com.valmere.escrow.hub.wire.StatementQuery;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Serves the statement of an account or a gift card. Each archive node has the entries of its own stores, so a read asks one
 * node of every shard, and the key's shard for the balance. Confined to the archive's event loop.
 */
public final class StatementEndpoints {
    /** Bounds the sum of the open reads' limits, each of which every shard may fill. */
    private static final int MAX_OPEN_ENTRY_COUNT = 200_000;

    private static final int MIN_READ_ENTRY_COUNT = 200;

    private final NodeContext context;
    private final LedgerClient ledger;
    private final HistoryClient history;
    private final PublicGiftCardKeys giftCardKeys;
    private int openEntryCount;

    public StatementEndpoints(
            NodeContext context, LedgerClient ledger, HistoryClient history, PublicGiftCardKeys giftCardKeys) {
        this.giftCardKeys = giftCardKeys;
        this.context = context;
        this.ledger = ledger;
        this.history = history;
    }

    public void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/accounts/{account}/operations",
                Routes.Access.READ,
                QueryParameters.PAGE,
                request -> readStatement(QueryParameters.getAccountKey(request), request));
        routes.add(
                "GET",
                "/v1/gift-cards/{gift_card_key}/operations",
                Routes.Access.READ,
                QueryParameters.PAGE,
                request -> readStatement(getGiftCardKey(request), request));
    }

    private long getGiftCardKey(HttpRequest request) {
        String text = request.getPathParameter("gift_card_key");
        if (!Keys.isValidGiftCardKey(text)) {
            throw Problem.ofInvalidField(
                    "gift_card_key", "must be a gift_card_key from history, the feed or the balances, and not a code");
        }
        return giftCardKeys.resolveKey(Keys.parseGiftCard(text));
    }

    private CompletableFuture<HttpResponse> readStatement(long key, HttpRequest request) {
        int limit = QueryParameters.getLimit(request);
        boolean allowsStale = QueryParameters.allowsStale(request);
        StatementQuery.Builder query =
                StatementQuery.newBuilder().setKey(key).setLimit(limit + 1).setAllowsStale(allowsStale);
        String after = request.getQueryParameter("after");
        if (after != null) {
            query.setAfter(StatementPage.parseCursor(after));
        }
        int entryCount = Math.max(limit, MIN_READ_ENTRY_COUNT);
        if (openEntryCount + entryCount > MAX_OPEN_ENTRY_COUNT) {
            throw Problem.ofOverload("too many statement reads are open");
        }
        openEntryCount += entryCount;
        HistoryRequest call =
                HistoryRequest.newBuilder().setReadStatement(query).build();
        CompletableFuture<QueryResult> balance = ledger.query(
                Keys.getShard(key, context.shardCount()),
                LedgerQuery.newBuilder().setGetMergedBalance(key).build(),
                allowsStale);
        CompletableFuture<List<StatementPart>> parts = Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> history.callAnyHub(shard, call).thenApply(HistoryResponse::getStatementPart)));
        return balance.thenCombine(parts, (result, list) -> new StatementPage(key, limit, result, list))
                .thenCompose(page -> context.loop().runInBackground(page::createResponse))
                .whenComplete((_, _) -> openEntryCount -= entryCount);
    }
}
