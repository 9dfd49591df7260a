package com.valmere.escrow.hub.gateway;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.routing.CommandCosts;
import com.valmere.escrow.hub.wire.ReportBatch;
import com.valmere.escrow.hub.wire.RoutedReport;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;

/**
 * Sends each shard leader one batch of routine reports an interval, however many stores there are. Any other report
 * leaves at once, behind the waiting ones, because a store's reports must arrive in order. Confined to the gateway's
 * event loop.
 */
public final class ReportBatcher {
    static final long INTERVAL_MS = 50;

    private final EventLoop loop;
    private final PeerBatcher smallReports;
    private final PeerBatcher bulkReports;
    private long nextReleaseTimeMs = Long.MIN_VALUE;
    private boolean isReleaseScheduled;

    ReportBatcher(NodeContext context) {
        this.loop = context.loop();
        this.smallReports = new PeerBatcher(context, Channel.SHARD_REPORT);
        this.bulkReports = new PeerBatcher(context, Channel.SHARD_BULK_REPORT);
    }

    /** Returns whether no till waits for {@code report}. */
    public static boolean isRoutine(Report report) {
        return !report.getIsPartial()
                && !report.getIsUrgent()
                && !report.getIsHedge()
                && report.getIntentsCount() == 0
                && !hasWaitingSale(report)
                && !CommandCosts.isBulk(report);
    }

    public static boolean hasWaitingSale(Report report) {
        return report.getBorrowsCount() > 0 && !report.getBorrowsList().stream().allMatch(Borrow::getIsPrefetch);
    }

    void sendReport(NodeId leader, RoutedReport routed) {
        ByteString message = ReportBatch.newBuilder().addReports(routed).build().toByteString();
        if (isRoutine(routed.getReport())) {
            smallReports.deferMessage(leader, message);
            scheduleRelease();
        } else if (routed.getReport().getIsPartial() && CommandCosts.isBulk(routed.getReport())) {
            // A complete report renews a lease, so it never waits behind history or a snapshot, whatever its size.
            smallReports.flushBatch(leader);
            bulkReports.send(leader, message);
        } else {
            smallReports.send(leader, message);
        }
    }

    /** One timer serves all leaders, so a store's reports leave together, and their replies return together. */
    private void scheduleRelease() {
        if (isReleaseScheduled) {
            return;
        }
        isReleaseScheduled = true;
        long nowMs = loop.getMonotonicTimeMs();
        loop.schedule(Math.max(nowMs, nextReleaseTimeMs) - nowMs, () -> {
            isReleaseScheduled = false;
            nextReleaseTimeMs = loop.getMonotonicTimeMs() + INTERVAL_MS;
            smallReports.flushAllBatches();
        });
    }
}
