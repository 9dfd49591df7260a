package com.valmere.escrow.hub.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.ReplyBatch;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.hub.wire.RoutedReport;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.StoreMessages;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes a store's reports to the shard leaders, and their replies back. It keeps only batches and hedges, and drops what it cannot
 * route: the store repeats a report that gets no reply. Confined to the event loop of its context.
 */
public final class Gateway {

    private static final int MAX_BORROW_COUNT = 65_536;

    private final NodeContext context;
    private final IntFunction<@Nullable NodeId> leaderOfShard;
    private final ObjIntConsumer<NodeId> reportListener;
    private final ReportBatcher reports;
    private final ReplyBatcher replies;
    private final GatewaySegments segments;
    private final List<HedgeResender> resendersByShard;
    private final LongConsumer unroutableReportCounter;
    private final LongConsumer invalidReportCounter;

    private Gateway(
            NodeContext context, IntFunction<@Nullable NodeId> leaderOfShard, ObjIntConsumer<NodeId> reportListener) {
        this.context = context;
        this.reportListener = reportListener;
        this.leaderOfShard = leaderOfShard;
        this.reports = new ReportBatcher(context);
        this.replies = new ReplyBatcher(context);
        this.segments = new GatewaySegments(context.loop());
        this.resendersByShard = IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> new HedgeResender(context, () -> leaderOfShard.apply(shard), reports))
                .toList();
        this.unroutableReportCounter = createDropCounter(context, "no_leader");
        this.invalidReportCounter = createDropCounter(context, "invalid");
    }

    /** @param reportListener gets the sender of each valid report, and its store's format version */
    public static void start(
            NodeContext context, IntFunction<@Nullable NodeId> leaderOfShard, ObjIntConsumer<NodeId> reportListener) {
        Gateway gateway = new Gateway(context, leaderOfShard, reportListener);
        context.network().subscribe(Channel.SESSION, gateway::routeReports);
        context.network().subscribe(Channel.SHARD_REPLY, (_, payload) -> gateway.routeReplies(payload));
        RenewalRouter.start(context);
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
        int routineReportCount = 0;
        for (Report report : StoreMessages.parseReports(payload)) {
            boolean isKnownShard = report.getShard() >= 1 && report.getShard() <= context.shardCount();
            // The queues behind the gateway measure a report by its keys and actions.
            boolean isBounded = KeySumsReader.hasPlausibleKeyCount(report.getSums())
                    && report.getBorrowsCount() <= MAX_BORROW_COUNT;
            if (report.getStore() == storeNode.group() && isKnownShard && isBounded) {
                routeReport(storeNode, report);
                reportListener.accept(storeNode, report.getFormatVersion());
                routineReportCount += ReportBatcher.isRoutine(report) ? 1 : 0;
            } else {
                invalidReportCounter.accept(1);
            }
        }
        if (routineReportCount > 0) {
            replies.expectAnswers(storeNode, routineReportCount);
        }
    }

    private void routeReport(NodeId storeNode, Report report) {
        NodeId leader = leaderOfShard.apply(report.getShard());
        RoutedReport routed = RoutedReport.newBuilder()
                .setReplica(storeNode.replica())
                .setReport(report)
                .build();
        if (report.getIsHedge()) {
            resendersByShard.get(report.getShard() - 1).retainReport(routed, leader);
        }
        if (leader == null) {
            unroutableReportCounter.accept(1);
        } else {
            reports.sendReport(leader, routed);
        }
    }

    private void routeReplies(ByteString payload) throws InvalidProtocolBufferException {
        for (RoutedReply reply : ReplyBatch.parseFrom(payload).getRepliesList()) {
            replies.sendReply(segments.resolveReferences(reply));
        }
    }
}
