package com.valmere.escrow.hub.session;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.hub.gateway.PeerBatcher;
import com.valmere.escrow.hub.gateway.ReportBatcher;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.session.StoreLink.ReceivedReport;
import com.valmere.escrow.hub.wire.ReplyBatch;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Receipt;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TokenBucket;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers reports and pushes the directives that are not routine, normally at once. Three limits apply when there are many, as after a
 * catalogue import. A window per session protects the store's link. A window for the whole shard protects the hubs'
 * links, and a rate its event loop; sessions share these two round-robin, and a borrowing store is exempt from them.
 * Many directives travel in bulk replies, so that no lease renewal waits behind them. Confined to the node's event loop.
 */
final class ReplySender {
    /** For all of a store's sessions together. */
    private static final int STORE_WINDOW_SIZE_BYTES = 512 << 10;

    /** For all shards together. A hub's 1 Gbit/s link drains it in half a lease. */
    private static final int CHAIN_WINDOW_SIZE_BYTES = 128 << 20;

    private static final int RATE_BYTES_PER_MS = 50_000;
    private static final int MAX_BURST_SIZE_BYTES = 256 << 10;
    private static final long PACING_INTERVAL_MS = 4;

    /** Fewer bytes than this cross any link quickly, so a missing acknowledgement means a loss. */
    private static final int SMALL_FLIGHT_SIZE_BYTES = 8 << 10;

    private final NodeContext context;
    private final Ledger ledger;
    private final LongSupplier backedUpIndex;
    private final SessionMetrics metrics;
    private final PeerBatcher batcher;
    private final SegmentReferences segments;
    private final TokenBucket budget;
    private final int windowSizeBytes;
    private final ArrayDeque<StoreLink> pushQueue = new ArrayDeque<>();
    private AtomicLong unappliedSizeBytes = new AtomicLong();

    ReplySender(NodeContext context, Ledger ledger, LongSupplier backedUpIndex, SessionMetrics metrics) {
        this.backedUpIndex = backedUpIndex;
        this.context = context;
        this.ledger = ledger;
        this.metrics = metrics;
        this.batcher = new PeerBatcher(context, Channel.SHARD_REPLY);
        this.segments = new SegmentReferences(context);
        this.windowSizeBytes = STORE_WINDOW_SIZE_BYTES / context.shardCount();
        this.budget = new TokenBucket(context.loop(), RATE_BYTES_PER_MS, MAX_BURST_SIZE_BYTES);
    }

    DirectiveWindow createWindow() {
        return new DirectiveWindow(unappliedSizeBytes::addAndGet);
    }

    /** Renews the sender's lease, so this node must have confirmed its leadership since the report arrived. */
    void answerReport(StoreLink link, ReceivedReport received) {
        SessionView session = updateWindow(link);
        link.recordIfMerged(received, session);
        boolean isCurrentRoute = received.route().equals(link.getRoute());
        if (isCurrentRoute) {
            rewindIfOverdue(link, context.loop().getMonotonicTimeMs());
        }
        boolean carriesDirectives = isCurrentRoute && maySendNow(link);
        Reply.Builder reply =
                createReply(link, carriesDirectives ? getSendableBytes(link, session) : 0, received.report());
        if (isBulk(link, reply)) {
            sendBulkReply(link, received.route(), reply.clone());
            reply.clearDirectives();
        }
        boolean isDeferrable = ReportBatcher.isRoutine(received.report())
                && link.sentMode == SessionMode.SESSION_MODE_CONNECTED
                && (reply.getDirectivesCount() == 0
                        || !link.isBorrowing(context.loop().getMonotonicTimeMs()));
        sendReply(
                link, received.route(), reply.setRenewalTimeMs(received.report().getSendTimeMs()), isDeferrable);
        if (!carriesDirectives && getSendableBytes(link, session) > 0) {
            pushUpdate(link);
        }
    }

    /** Renews the lease like {@link #answerReport}, for a report that the ledger has not seen. */
    void sendReceipt(StoreLink link, ReceivedReport received) {
        Report report = received.report();
        Receipt.Builder receipt =
                Receipt.newBuilder().setEpoch(report.getEpoch()).setSendTimeMs(report.getSendTimeMs());
        sendReply(link, received.route(), createReply(link, 0).setReceipt(receipt), ReportBatcher.isRoutine(report));
    }

    /** Tells a store the shard's version and incarnation, but renews no lease, so that the store stays partitioned. */
    void refuseReport(StoreLink link, ReceivedReport received) {
        sendReply(link, received.route(), createReply(link, 0), false);
    }

    /** Sends the session's new directives or its new mode, now or when it reaches the head of the queue. */
    void pushUpdate(StoreLink link) {
        if (maySendNow(link)) {
            pushNow(link);
        } else if (!link.isPushQueued) {
            if (pushQueue.isEmpty()) {
                context.loop().schedule(PACING_INTERVAL_MS, this::drainPushQueue);
            }
            link.isPushQueued = true;
            pushQueue.add(link);
        }
    }

    /** Forgets all links. A late reply may still use one, so their windows keep the old counter. */
    void discardLinks() {
        pushQueue.clear();
        unappliedSizeBytes = new AtomicLong();
    }

    /** Unless a sale waits, the next answer resends instead: at an overloaded leader, all stores are overdue at once. */
    void resendIfOverdue(StoreLink link, long nowMs) {
        boolean isInTransit = link.window.isOldestBatchInTransit();
        if (link.isBorrowing(nowMs) && rewindIfOverdue(link, nowMs)) {
            pushUpdate(link);
        } else if (isInTransit
                && nowMs - link.window.getMarkerSendTimeMs()
                        >= context.timeouts().reportIntervalMs()) {
            // If the batch was lost, only the marker of a later reply can reveal that.
            sendBulkReply(link, requireNonNull(link.getRoute()), createReply(link, 0));
        }
    }

    private boolean rewindIfOverdue(StoreLink link, long nowMs) {
        boolean isSmallFlight =
                !link.window.isNewestBatchInTransit() && link.window.getUnappliedSizeBytes() <= SMALL_FLIGHT_SIZE_BYTES;
        long timeoutMs = isSmallFlight || link.window.hasReturnedMarker()
                ? context.timeouts().reportIntervalMs()
                : context.timeouts().sessionTimeoutMs() / 2;
        // A copy of directives that are still queued on a slow link would delay the lease's renewal.
        timeoutMs = Math.max(
                timeoutMs,
                Math.min(3 * link.getRoundTripMs(), context.timeouts().leaseMs()));
        if (!link.isBorrowing(nowMs) && link.sentAwaitedDirective <= link.window.getAppliedDirective()) {
            // The acknowledgement waits for the store's next report.
            timeoutMs += context.timeouts().reportIntervalMs();
        }
        if (link.window.getAcknowledgementWaitMs(nowMs) < timeoutMs) {
            return false;
        }
        metrics.resendCounter.accept(1);
        segments.forgetGateway(requireNonNull(link.getRoute()).gateway());
        link.window.rewind(nowMs);
        return true;
    }

    private boolean maySendNow(StoreLink link) {
        return link.isBorrowing(context.loop().getMonotonicTimeMs()) || (pushQueue.isEmpty() && hasBudget());
    }

    private boolean hasBudget() {
        budget.refill();
        return isWithinLimits();
    }

    private boolean isWithinLimits() {
        return !budget.isEmpty() && unappliedSizeBytes.get() < CHAIN_WINDOW_SIZE_BYTES / context.shardCount();
    }

    private void drainPushQueue() {
        // The budget is read once: refilled during the loop, it would never end on a slow machine.
        boolean hasBudget = hasBudget();
        while (hasBudget && !pushQueue.isEmpty()) {
            StoreLink link = pushQueue.remove();
            link.isPushQueued = false;
            pushNow(link);
            hasBudget = isWithinLimits();
        }
        if (!pushQueue.isEmpty()) {
            context.loop().schedule(PACING_INTERVAL_MS, this::drainPushQueue);
        }
    }

    private void pushNow(StoreLink link) {
        Route route = link.getRoute();
        SessionView session = updateWindow(link);
        int sendableBytes = getSendableBytes(link, session);
        boolean hasNewState = session.getMode() != link.sentMode
                || ledger.getAwaitedDirective(link.store) > link.sentAwaitedDirective;
        if (route == null || (sendableBytes == 0 && !hasNewState)) {
            return;
        }
        Reply.Builder reply = createReply(link, sendableBytes);
        if (isBulk(link, reply)) {
            sendBulkReply(link, route, reply);
        } else {
            sendReply(link, route, reply, false);
        }
    }

    private SessionView updateWindow(StoreLink link) {
        SessionView session = requireNonNull(ledger.getSession(link.store));
        link.window.update(session, context.loop().getMonotonicTimeMs());
        return session;
    }

    private int getSendableBytes(StoreLink link, SessionView session) {
        boolean hasUnsentDirectives = session.getLastDirective() > link.window.getSentDirective();
        return hasUnsentDirectives && link.acceptsDirectives(session)
                ? Math.max(0, getWindowSizeBytes(link) - link.window.getUnappliedSizeBytes())
                : 0;
    }

    /** A grant is applied after the directives before it, so those get a larger share of the store's link. */
    private int getWindowSizeBytes(StoreLink link) {
        boolean isUrgent = link.isBorrowing(context.loop().getMonotonicTimeMs());
        return link.window.limitToCongestionWindow(
                isUrgent && isWithinLimits()
                        ? Math.max(windowSizeBytes, STORE_WINDOW_SIZE_BYTES / 2)
                        : windowSizeBytes);
    }

    private Reply.Builder createReply(StoreLink link, int maxDirectiveBytes) {
        return createReply(link, maxDirectiveBytes, null);
    }

    private Reply.Builder createReply(StoreLink link, int maxDirectiveBytes, @Nullable Report answeredReport) {
        Reply.Builder reply = ledger.createReply(link.store, link.window.getSentDirective(), maxDirectiveBytes);
        reply.setBackedUpIndex(backedUpIndex.getAsLong());
        RestartPointPager.limitRestartPoint(reply, answeredReport);
        // Only an acknowledgement reopens the window.
        if (reply.getDirectivesCount() > 0
                && getFlightSizeBytes(link, reply) > link.window.limitToCongestionWindow(windowSizeBytes) / 2) {
            reply.clearAwaitedDirective();
        }
        return reply;
    }

    private static int getFlightSizeBytes(StoreLink link, Reply.Builder reply) {
        return link.window.getUnappliedSizeBytes() + reply.build().getSerializedSize();
    }

    /** Directives that follow a bulk reply are bulk too, because the store drops those that arrive out of order. */
    private boolean isBulk(StoreLink link, Reply.Builder reply) {
        if (reply.getDirectivesCount() == 0) {
            return false;
        }

        return link.window.isNewestBatchInTransit()
                || getFlightSizeBytes(link, reply) > SMALL_FLIGHT_SIZE_BYTES / context.shardCount();
    }

    private void sendBulkReply(StoreLink link, Route route, Reply.Builder reply) {
        sendReply(
                link,
                route,
                reply.setBulkMarker(link.window.createMarker(context.loop().getMonotonicTimeMs())),
                false);
    }

    private void sendReply(StoreLink link, Route route, Reply.Builder reply, boolean isDeferrable) {
        if (reply.getDirectivesCount() > 0) {
            int sizeBytes = reply.build().getSerializedSize();
            long lastDirective =
                    reply.getDirectives(reply.getDirectivesCount() - 1).getNumber();
            link.window.recordSend(
                    lastDirective,
                    sizeBytes,
                    reply.getBulkMarker(),
                    context.loop().getMonotonicTimeMs());
            budget.takeBytes(sizeBytes);
            metrics.directiveBytesCounter.accept(sizeBytes);
        }
        if (route.equals(link.getRoute())) {
            link.sentMode = reply.getMode();
            link.sentAwaitedDirective = reply.hasAwaitedDirective() ? reply.getAwaitedDirective() : Long.MAX_VALUE;
        }
        boolean hasSegments = segments.removeSentContents(route.gateway(), reply);
        RoutedReply.Builder routed = RoutedReply.newBuilder()
                .setStore(link.store)
                .setReplica(route.replica())
                .setHubMessage(HubMessage.newBuilder().addReplies(reply).build().toByteString())
                .setHasSegments(hasSegments)
                .setIsDeferrable(isDeferrable)
                .setIsBulk(reply.getBulkMarker() != 0);
        batcher.send(
                route.gateway(),
                ReplyBatch.newBuilder().addReplies(routed).build().toByteString());
    }
}
