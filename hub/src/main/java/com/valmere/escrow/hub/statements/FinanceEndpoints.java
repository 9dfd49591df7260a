package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.RenderedResponses;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LiabilitySums;
import com.valmere.escrow.hub.wire.TotalsQuery;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.totals.DayTotals;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.TotalsParameters;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Serves the liabilities and a store's day totals. Confined to the archive's event loop. */
public record FinanceEndpoints(int shardCount, LedgerClient ledger, HistoryClient history) {
    record Liabilities(Liability points, Liability giftCards) {}

    record Liability(long count, BigInteger balance, BigInteger debt, BigInteger parked) {
        static Liability sumParts(List<LiabilitySums> shards, Function<LiabilitySums, LiabilitySums.Part> getPart) {
            List<LiabilitySums.Part> parts = shards.stream().map(getPart).toList();
            return new Liability(
                    parts.stream().mapToLong(LiabilitySums.Part::getCount).sum(),
                    sumField(parts, LiabilitySums.Part::getBalance),
                    sumField(parts, LiabilitySums.Part::getDebt),
                    sumField(parts, LiabilitySums.Part::getParked));
        }

        private static BigInteger sumField(
                List<LiabilitySums.Part> parts, Function<LiabilitySums.Part, String> getField) {
            return parts.stream().map(getField).map(BigInteger::new).reduce(BigInteger.ZERO, BigInteger::add);
        }
    }

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/liabilities", Routes.Access.READ, QueryParameters.READ, this::readLiabilities);
        routes.add(
                "GET",
                "/v1/stores/{store}/totals",
                Routes.Access.READ,
                QueryParameters.ofFilteredPage("business_date"),
                this::readTotals);
    }

    private CompletableFuture<HttpResponse> readLiabilities(HttpRequest request) {
        HistoryRequest call = HistoryRequest.newBuilder()
                .setSumLiabilities(QueryParameters.allowsStale(request))
                .build();
        return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                        .mapToObj(shard -> history.callAnyHub(shard, call).thenApply(HistoryResponse::getLiabilities)))
                .thenApply(shards -> HttpResponse.ofJson(
                        200,
                        new Liabilities(
                                Liability.sumParts(shards, LiabilitySums::getPoints),
                                Liability.sumParts(shards, LiabilitySums::getGiftCards))));
    }

    private CompletableFuture<HttpResponse> readTotals(HttpRequest request) {
        int store = QueryParameters.getStore(request);
        DayTotals.Query day = TotalsParameters.parseQuery(request);
        boolean allowsStale = QueryParameters.allowsStale(request);
        int shard = Keys.getHomeShard(store, shardCount);
        return ledger.query(
                        shard, LedgerQuery.newBuilder().setGetMergedBalance(0).build(), allowsStale)
                .thenCompose(result -> {
                    StorePositions merged = result.getMergedPositions();
                    int index = merged.getStoresList().indexOf(store);
                    if (index < 0) {
                        throw new Problem(404, "unknown_store", "there is no store " + store);
                    }
                    TotalsQuery.Builder query = TotalsQuery.newBuilder()
                            .setStore(store)
                            .setBusinessDate(day.businessDate())
                            .setAfterTill(day.afterTill())
                            .setLimit(day.limit())
                            .setAllowsStale(allowsStale)
                            .setMergedPosition(merged.getPositions(index));
                    return history.callAnyHub(
                            shard,
                            HistoryRequest.newBuilder().setReadTotals(query).build());
                })
                .thenApply(response -> RenderedResponses.toHttp(response.getRendered()));
    }
}
