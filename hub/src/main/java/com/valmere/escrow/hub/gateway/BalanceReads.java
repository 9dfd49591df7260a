package com.valmere.escrow.hub.gateway;

import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.StoreKey;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** Answers the stores' reads of an account, a gift card or an item. */
public final class BalanceReads {
    private BalanceReads() {}

    public static void serveRequests(
            NodeContext context, LedgerClient ledgerClient, LongUnaryOperator resolvePublicKey) {
        new Rpc<>(context, Channel.BALANCE, BalanceRequest.parser(), BalanceResponse.parser())
                .serve((storeNode, request) -> CompletableFuture.completedFuture(request.getKey())
                        .thenApply(key -> request.getIsPublicKey() ? resolvePublicKey.applyAsLong(key) : key)
                        .thenCompose(ledgerKey -> readBalance(context, ledgerClient, storeNode.group(), ledgerKey))
                        .thenCompose(response -> request.getAwaitsBlockBackup()
                                        && response.getIsBlocked()
                                        && !response.getIsBlockPending()
                                ? ledgerClient
                                        .awaitBackup(Keys.getShard(response.getKey(), context.shardCount()))
                                        .thenApply(_ -> response)
                                : CompletableFuture.completedFuture(response)));
    }

    private static CompletableFuture<BalanceResponse> readBalance(
            NodeContext context, LedgerClient ledgerClient, int store, long ledgerKey) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setGetStoreBalance(StoreKey.newBuilder().setStore(store).setKey(ledgerKey))
                .build();
        return ledgerClient
                .query(Keys.getShard(ledgerKey, context.shardCount()), query, false)
                .thenApply(BalanceReads::toBalanceResponse);
    }

    private static BalanceResponse toBalanceResponse(QueryResult result) {
        if (result.getBalancesCount() == 0) {
            return BalanceResponse.getDefaultInstance();
        }
        return BalanceResponse.newBuilder()
                .setExists(!result.getBalances(0).getIsParked())
                .setIsBlocked(result.getBalances(0).getIsBlocked())
                .setIsBlockPending(result.getBalances(0).getIsBlockPending())
                .setKey(result.getBalances(0).getKey())
                .setStock(result.getBalances(0).getStock())
                .setUnlocated(result.getBalances(0).getUnlocated())
                .setBalance(result.getBalances(0).getBalance())
                .build();
    }
}
