package com.valmere.escrow.hub.session;

import com.valmere.escrow.hub.gateway.ReportBatcher;
import com.valmere.escrow.hub.wire.LinkView;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A shard leader's soft state of one session. The next leader starts without it. */
final class StoreLink {
    /** A report, the node that awaits its reply, and the monotonic time of its arrival. */
    record ReceivedReport(Route route, Report report, long receivedAtMs) {}

    private static final long NO_TIME = Long.MIN_VALUE;

    final int store;
    final DirectiveWindow window;

    // Written by ReportQueue.
    final ArrayDeque<ReceivedReport> waitingReports = new ArrayDeque<>();
    int submittedReportCount;
    boolean hasSubmittedBulkReport;
    boolean isDeferred;
    long lastSendTimeMs;

    // Written by ReplySender.
    @Nullable
    SessionMode sentMode;

    long sentAwaitedDirective;
    boolean isPushQueued;

    // Written by SessionTimers.
    long silenceTimerStartMs;
    long fenceWaitStartMs;
    long partitionedEpoch = -1;
    long partitionedAtMs;
    boolean hasSubmittedTimeout;

    private @Nullable Route route;
    private @Nullable Route followerRoute;

    private long routeEpoch;
    private long lastReportAtMs;
    private long lastMergedReportAtMs = NO_TIME;
    private long borrowDeadlineMs;
    private long reportedPosition;
    private long allowanceIndex;
    private long roundTripMs;

    /** The value of {@code Report.defers_charges} in the last report, or null before the first. */
    @Nullable
    Boolean defersCharges;

    StoreLink(int store, DirectiveWindow window, long nowMs) {
        this.store = store;
        this.window = window;
        this.lastReportAtMs = nowMs;
        this.silenceTimerStartMs = nowMs;
        this.fenceWaitStartMs = nowMs;
        this.borrowDeadlineMs = nowMs;
    }

    /**
     * Records a report that is not from a fenced epoch. Pushed directives follow its route from now on, unless it is a
     * probe or a hedge: those also take other gateways, and a change of route repeats the directives in flight.
     */
    void recordContact(ReceivedReport received, long borrowTimeoutMs) {
        Report report = received.report();
        long nowMs = received.receivedAtMs();
        boolean isProbe = report.getIsPartial() && report.getStartPosition() == report.getEndPosition();
        if (route == null
                || (!isProbe && !report.getIsHedge() && !received.route().equals(route))) {
            route = received.route();
            window.rewind(nowMs);
        }
        if (report.getIsHedge() && received.route().replica() != route.replica()) {
            followerRoute = received.route();
        } else if (!report.getIsHedge()) {
            followerRoute = null;
        }

        if (!report.getIsPartial()) {
            window.recordDelivery(report.getBulkMarker(), nowMs);
            window.recordAcknowledgement(report.getEpoch(), report.getAppliedDirective(), nowMs);
        }
        routeEpoch = report.getEpoch();
        defersCharges = report.getDefersCharges();
        lastReportAtMs = nowMs;
        silenceTimerStartMs = nowMs;
        reportedPosition = Math.max(reportedPosition, report.getEndPosition());
        allowanceIndex = report.getAllowanceIndex();
        roundTripMs = Integer.toUnsignedLong(report.getRoundTripMs());
        // In recovery, a grant follows the merge and the refills. A prefetch needs their priority to precede its sale.
        boolean hasRecoveryBorrow =
                report.getHasUnsentBorrow() || (report.getDefersCharges() && report.getBorrowsCount() > 0);
        if (hasRecoveryBorrow || ReportBatcher.hasWaitingSale(report)) {
            markBorrowing(nowMs + borrowTimeoutMs);
        }
    }

    /** Records the arrival time of {@code received} if it is complete, and {@code session} has merged all its events. */
    void recordIfMerged(ReceivedReport received, SessionView session) {
        Report report = received.report();
        if (!report.getIsPartial()
                && !report.hasDivergence()
                && report.getEpoch() == session.getEpoch()
                && report.getEndPosition() <= session.getMergedPosition()) {
            lastMergedReportAtMs = Math.max(lastMergedReportAtMs, received.receivedAtMs());
        }
    }

    boolean hasMergedReport() {
        return lastMergedReportAtMs != NO_TIME;
    }

    /** Returns the epoch of the last report, or 0. */
    long getRouteEpoch() {
        return routeEpoch;
    }

    long getRoundTripMs() {
        return roundTripMs;
    }

    void markBorrowing(long deadlineMs) {
        borrowDeadlineMs = deadlineMs;
    }

    /** Returns whether the store has begun an epoch of which the ledger has no complete report. It applies no directive. */
    boolean isAwaitingFence(SessionView session) {
        return routeEpoch > session.getEpoch();
    }

    @Nullable
    Route getRoute() {
        return route;
    }

    /** Returns the route through a follower of the store, while its leader's own reports do not arrive. */
    @Nullable
    Route getFollowerRoute() {
        return followerRoute;
    }

    /** Returns whether the store would apply the directives of {@code session}: it must be live, in the same epoch. */
    boolean acceptsDirectives(SessionView session) {
        return routeEpoch == session.getEpoch() && session.getMode() != SessionMode.SESSION_MODE_PARTITIONED;
    }

    /** Returns whether a sale, at this store or another, may be waiting for a directive to this store. */
    boolean isBorrowing(long nowMs) {
        return nowMs < borrowDeadlineMs;
    }

    LinkView createView(SessionView session, long nowMs) {
        LinkView.Builder view = LinkView.newBuilder();
        if (lastMergedReportAtMs != NO_TIME) {
            view.setMergedReportAgeMs(nowMs - lastMergedReportAtMs);
        }
        return view.setStore(store)
                .setMode(session.getMode())
                .setSilenceMs(nowMs - lastReportAtMs)
                .setGatewayHub(route == null ? 0 : route.gateway().replica())
                .setReportedPosition(Math.max(reportedPosition, session.getCursor()))
                .setAllowanceIndex(allowanceIndex)
                .build();
    }
}
