package com.valmere.escrow.store;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The three gateways of one store, in front of two {@link ScriptedShard}s. */
final class ScriptedHubs {
    final List<ScriptedShard> shards = List.of(new ScriptedShard(1), new ScriptedShard(2));
    /** The balance of each account or gift card that exists, before the store's operations. */
    final Map<Long, Long> openingBalances = new HashMap<>();

    final Map<Long, Long> unlocatedStocks = new HashMap<>();

    /** The shard of each report with {@code has_unsent_borrow}. */
    final List<Integer> unsentBorrowShards = new ArrayList<>();

    boolean isArchiving = true;
    boolean isBackingUp = true;
    boolean isBackupStalled;
    int hedgeCount;

    /** Whether reports get only a receipt, as when they wait behind bulk work. */
    boolean isQueueing;

    boolean queuesCompleteReports;

    /** The hub to which the store last announced its history. */
    int announcedHub;

    long announcedPosition;

    private NodeContext lastGateway;
    private NodeId lastReporter;
    private long archivedPosition;

    ScriptedHubs(Simulator simulator) {
        for (int hub = 1; hub <= NodeId.REPLICA_COUNT; hub++) {
            NodeContext context = simulator.getHost(NodeId.ofHub(hub, 1)).start();
            context.network()
                    .subscribe(
                            Channel.SESSION,
                            (sender, payload) -> handleReports(context, sender, StoreMessage.parseFrom(payload)));
            new Rpc<>(context, Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser())
                    .serve((_, request) -> {
                        announcedHub = context.id().replica();
                        announcedPosition = Math.max(announcedPosition, request.getAnnounceStore());
                        archivedPosition = isArchiving ? request.getAnnounceStore() : archivedPosition;
                        return CompletableFuture.completedFuture(ArchiveResponse.newBuilder()
                                .setArchivedPosition(archivedPosition)
                                .setBackedUpPosition(isBackingUp ? archivedPosition : 0)
                                .setIsBackupStalled(isBackupStalled)
                                .build());
                    });
            new Rpc<>(context, Channel.BALANCE, BalanceRequest.parser(), BalanceResponse.parser())
                    .serve((_, request) -> CompletableFuture.completedFuture(readBalance(request.getKey())));
        }
    }

    static KeyQuantities createQuantity(long key, long quantity) {
        return KeyQuantities.newBuilder().addKeys(key).addQuantities(quantity).build();
    }

    void setFormatVersion(int version) {
        shards.forEach(shard -> shard.formatVersion = version);
    }

    ScriptedShard getShardOfKey(long key) {
        return shards.get(Keys.getShard(key, shards.size()) - 1);
    }

    /** Returns the hub through which the last complete report came. */
    int getCurrentHub() {
        return lastGateway.id().replica();
    }

    void pushDirectives(ScriptedShard shard, Directive.Builder... directives) {
        List.of(directives).forEach(shard::addDirective);
        HubMessage message =
                HubMessage.newBuilder().addReplies(shard.createReply()).build();
        lastGateway.network().send(lastReporter, Channel.SESSION, message.toByteString());
    }

    void pushGrant(long key, long quantity) {
        pushDirectives(getShardOfKey(key), Directive.newBuilder().setGrant(createQuantity(key, quantity)));
    }

    void pushDenial(long key, long obtainable) {
        pushDirectives(getShardOfKey(key), Directive.newBuilder().setDenial(createQuantity(key, obtainable)));
    }

    private void handleReports(NodeContext gateway, NodeId sender, StoreMessage message) {
        for (Report report : message.getReportsList()) {
            hedgeCount += report.getIsHedge() ? 1 : 0;
            if (report.getHasUnsentBorrow()) {
                unsentBorrowShards.add(report.getShard());
            }
            if (!report.getIsPartial()) {
                lastGateway = gateway;
                lastReporter = sender;
            }
            ScriptedShard shard = shards.get(report.getShard() - 1);
            if (!shard.isAvailable) {
                continue;
            }
            HubMessage.Builder reply = HubMessage.newBuilder();
            if (isQueueing || (queuesCompleteReports && !report.getIsPartial())) {
                reply.addReplies(shard.createReply())
                        .getRepliesBuilder(0)
                        .getReceiptBuilder()
                        .setEpoch(report.getEpoch())
                        .setSendTimeMs(report.getSendTimeMs());
            } else {
                reply.addReplies(shard.handleReport(report));
            }
            gateway.network().send(sender, Channel.SESSION, reply.build().toByteString());
        }
    }

    private BalanceResponse readBalance(long key) {
        if (Keys.isItem(key) && !openingBalances.containsKey(key)) {
            return BalanceResponse.newBuilder()
                    .setExists(true)
                    .setBalance(1_000_000)
                    .setUnlocated(1_000_000)
                    .build();
        }
        var totals = getShardOfKey(key).getTotals(key);
        long stock = totals.credited - totals.spent - totals.overdraft;
        return BalanceResponse.newBuilder()
                .setStock(stock)
                .setExists(openingBalances.containsKey(key))
                .setUnlocated(unlocatedStocks.getOrDefault(key, 0L))
                .setBalance(openingBalances.getOrDefault(key, 0L) + stock)
                .build();
    }
}
