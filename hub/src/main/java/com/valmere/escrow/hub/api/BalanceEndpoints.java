package com.valmere.escrow.hub.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the balances of loyalty accounts and gift cards. */
final class BalanceEndpoints {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Balance(
            String kind,
            @Nullable String account,
            @Nullable String giftCardId,
            @Nullable String giftCardKey,
            long balance,
            long debt,
            long held,
            long imported,
            boolean isParked,
            boolean blocked) {
        static Balance of(BalanceView view, PublicGiftCardKeys giftCardKeys) {
            boolean isAccount = Keys.isAccount(view.getKey());
            return new Balance(
                    isAccount ? "account" : "gift_card",
                    isAccount ? Keys.formatAccount(view.getKey()) : null,
                    isAccount ? null : Long.toString(view.getId()),
                    isAccount ? null : giftCardKeys.formatKey(view.getKey()),
                    Math.max(0, view.getBalance()),
                    Math.max(0, -view.getBalance()),
                    view.getHeld(),
                    view.getImported(),
                    view.getIsParked(),
                    view.getIsBlocked());
        }
    }

    private final Shards shards;
    private final PublicGiftCardKeys giftCardKeys;

    BalanceEndpoints(Shards shards, PublicGiftCardKeys giftCardKeys) {
        this.giftCardKeys = giftCardKeys;
        this.shards = shards;
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/accounts/{account}", Routes.Access.READ, QueryParameters.READ, this::readAccount);
        routes.add("GET", "/v1/balances", Routes.Access.READ, QueryParameters.PAGE, this::listBalances);
    }

    private CompletableFuture<HttpResponse> readAccount(HttpRequest request) {
        long key = QueryParameters.getAccountKey(request);
        return shards.query(
                        Keys.getShard(key, shards.count()),
                        LedgerQuery.newBuilder().setGetBalance(key),
                        request)
                .thenApply(result -> {
                    if (result.getBalancesCount() > 0 && !result.getBalances(0).getIsParked()) {
                        return HttpResponse.ofJson(200, Balance.of(result.getBalances(0), giftCardKeys));
                    }
                    Problem problem = new Problem(
                            404,
                            "unknown_account",
                            "the ledger has no account " + Keys.formatAccount(key) + "; its leading zeros count");
                    result.getBalancesList().forEach(parked -> problem.addMember("parked_points", parked.getBalance()));
                    throw problem;
                });
    }

    private CompletableFuture<HttpResponse> listBalances(HttpRequest request) {
        return new Pages(shards)
                .readKeys(request, LedgerQuery.Builder::setListBalances, QueryResult::getBalancesList)
                .thenApply(page -> page.toResponse("balances", view -> Balance.of(view, giftCardKeys)));
    }
}
