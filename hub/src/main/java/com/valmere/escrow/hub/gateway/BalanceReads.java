package com.valmere.escrow.hub.gateway;

import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.HoldUnlocated;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.StoreKey;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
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
                        .thenCompose(ledgerKey -> request.getWriteOffQuantity() > 0
                                ? holdUnlocated(
                                        context,
                                        ledgerClient,
                                        storeNode.group(),
                                        ledgerKey,
                                        request.getWriteOffQuantity())
                                : readBalance(context, ledgerClient, storeNode.group(), ledgerKey))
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
                .thenApply(result -> result.getBalancesCount() == 0
                        ? BalanceResponse.getDefaultInstance()
                        : toBalanceResponse(result.getBalances(0)));
    }

    private static CompletableFuture<BalanceResponse> holdUnlocated(
            NodeContext context, LedgerClient ledgerClient, int store, long itemKey, long quantity) {
        LedgerCommand command = LedgerCommand.newBuilder()
                .setHoldUnlocated(HoldUnlocated.newBuilder()
                        .setStore(store)
                        .setKey(itemKey)
                        .setQuantity(quantity))
                .build();
        return ledgerClient
                .submit(Keys.getShard(itemKey, context.shardCount()), command)
                .thenApply(result -> {
                    if (result.getStatus() == CommandResult.Status.STATUS_UNAVAILABLE) {
                        throw new UnavailableException(result.getDetail());
                    }
                    return result.hasItemBalance()
                            ? toBalanceResponse(result.getItemBalance())
                            : BalanceResponse.getDefaultInstance();
                });
    }

    private static BalanceResponse toBalanceResponse(BalanceView view) {
        return BalanceResponse.newBuilder()
                .setExists(!view.getIsParked())
                .setIsBlocked(view.getIsBlocked())
                .setIsBlockPending(view.getIsBlockPending())
                .setKey(view.getKey())
                .setStock(view.getStock())
                .setUnlocated(view.getUnlocated())
                .setBalance(view.getBalance())
                .build();
    }
}
