package com.valmere.escrow.hub.session;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.valmere.escrow.hub.routing.CommandCosts;
import com.valmere.escrow.hub.wire.ReplyBatch;
import com.valmere.escrow.hub.wire.ReportBatch;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.hub.wire.RoutedReport;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes a store's reports to the shard leaders, and their replies back. It keeps no state, and drops what it cannot
 * route: the store repeats a report that gets no reply. Confined to the event loop of its context.
 */
public final class Gateway {
    /** Unknown fields would take unbounded memory in the ledger, and their nesting could make a whole batch unreadable. */
    private static final Parser<StoreMessage> PARSER = DiscardUnknownFieldsParser.wrap(StoreMessage.parser());

    private static final int MAX_BORROW_COUNT = 65_536;

    private final NodeContext context;
    private final IntFunction<@Nullable NodeId> leaderOfShard;
    private final PeerBatcher smallReports;
    private final PeerBatcher bulkReports;
    private final PeerBatcher replies;
    private final PeerBatcher bulkReplies;
    private final LongConsumer unroutableReportCounter;
    private final LongConsumer invalidReportCounter;

    private Gateway(NodeContext context, IntFunction<@Nullable NodeId> leaderOfShard) {
        this.context = context;
        this.leaderOfShard = leaderOfShard;
        this.smallReports = new PeerBatcher(context, Channel.SHARD_REPORT);
        this.bulkReports = new PeerBatcher(context, Channel.SHARD_BULK_REPORT);
        this.replies = new PeerBatcher(context, Channel.SESSION);
        this.bulkReplies = new PeerBatcher(context, Channel.SESSION_BULK);
        this.unroutableReportCounter = createDropCounter(context, "no_leader");
        this.invalidReportCounter = createDropCounter(context, "invalid");
    }

    public static void start(NodeContext context, IntFunction<@Nullable NodeId> leaderOfShard) {
        Gateway gateway = new Gateway(context, leaderOfShard);
        context.network().subscribe(Channel.SESSION, gateway::routeReports);
        context.network().subscribe(Channel.SHARD_REPLY, (_, payload) -> gateway.routeReplies(payload));
    }

    private static LongConsumer createDropCounter(NodeContext context, String reason) {
        return context.metrics()
                .createCounter(
                        "escrow_hub_gateway_dropped_reports_total",
                        "Reports that the gateway did not route.",
                        "reason",
                        reason);
    }

    private void routeReports(NodeId storeNode, ByteString payload) throws InvalidProtocolBufferException {
        for (Report report : PARSER.parseFrom(payload).getReportsList()) {
            boolean isKnownShard = report.getShard() >= 1 && report.getShard() <= context.shardCount();
            // The queues behind the gateway measure a report by its keys and actions.
            boolean isBounded = KeySumsReader.hasPlausibleKeyCount(report.getSums())
                    && report.getBorrowsCount() <= MAX_BORROW_COUNT;
            if (report.getStore() == storeNode.group() && isKnownShard && isBounded) {
                routeReport(storeNode, report);
            } else {
                invalidReportCounter.accept(1);
            }
        }
    }

    private void routeReport(NodeId storeNode, Report report) {
        NodeId leader = leaderOfShard.apply(report.getShard());
        if (leader == null) {
            unroutableReportCounter.accept(1);
            return;
        }
        ReportBatch batch = ReportBatch.newBuilder()
                .addReports(RoutedReport.newBuilder()
                        .setReplica(storeNode.replica())
                        .setReport(report))
                .build();
        (CommandCosts.isBulk(report) ? bulkReports : smallReports).send(leader, batch.toByteString());
    }

    private void routeReplies(ByteString payload) throws InvalidProtocolBufferException {
        for (RoutedReply reply : ReplyBatch.parseFrom(payload).getRepliesList()) {
            (reply.getIsBulk() ? bulkReplies : replies)
                    .send(NodeId.ofStore(reply.getStore(), reply.getReplica()), reply.getHubMessage());
        }
    }
}
