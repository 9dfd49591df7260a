package com.valmere.escrow.store.link;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Keeps a borrow independent of any one hub. It repeats a late urgent report through the other two gateways in turn, and
 * keeps connections to them, over which their hubs also send copies of grants and recalls.
 *
 * <p>A repeated report is a duplicate, which the shard merges only if it starts at the cursor. Confined to the event loop.
 */
public final class ReportHedger {
    /** Twice a healthy answer's time from a shard leader in another hub. */
    static final long HEDGE_DELAY_MS = 150;

    private static final long CONNECT_INTERVAL_MS = 10_000;

    /** A larger report is late because of the store's own link, which a copy would share. */
    private static final int MAX_HEDGE_SIZE_BYTES = 8 << 10;

    private final NodeContext context;
    private final BooleanSupplier isStopped;
    private final IntPredicate hasWaitingSale;
    private final IntPredicate isRecovering;
    private final Gateways gateways;
    private final Consumer<ByteString> relay;
    private final BitSet scheduledShards = new BitSet();
    private long nextConnectTimeMs = Long.MIN_VALUE;

    /**
     * @param hasWaitingSale whether a sale waits for a borrow from a shard
     * @param relay gets a copy of each hedged message that has an urgent report
     */
    public ReportHedger(
            NodeContext context,
            BooleanSupplier isStopped,
            IntPredicate hasWaitingSale,
            IntPredicate isRecovering,
            Gateways gateways,
            Consumer<ByteString> relay) {
        this.context = context;
        this.isStopped = isStopped;
        this.hasWaitingSale = hasWaitingSale;
        this.isRecovering = isRecovering;
        this.gateways = gateways;
        this.relay = relay;
    }

    /** Sends the other gateways an empty message at intervals, because a hub cannot dial a store. */
    public void maintainConnections() {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (nowMs >= nextConnectTimeMs) {
            nextConnectTimeMs = nowMs + CONNECT_INTERVAL_MS;
            listOtherGateways().forEach(gateway -> context.network().send(gateway, Channel.SESSION, ByteString.EMPTY));
        }
    }

    /** Hedges the reports of {@code window} for as long as they delay a borrow. Call it for each new report and each new borrow. */
    public void watchReports(int shard, ReportWindow window) {
        if (!scheduledShards.get(shard)) {
            scheduledShards.set(shard);
            checkReports(shard, window, 0);
        }
    }

    private void checkReports(int shard, ReportWindow window, int hedgeCount) {
        long nowMs = context.loop().getMonotonicTimeMs();
        List<Report> unanswered = window.listUnansweredReports();
        // No borrow can be sent while the window is full. Hedging every full window would multiply a slow shard's load.
        boolean isBorrowBlocked = !window.isOpen() && hasWaitingSale.test(shard);
        Report oldest = unanswered.stream()
                .filter(report -> isBorrowBlocked
                        || (report.getIsUrgent()
                                && nowMs - report.getSendTimeMs()
                                        < context.timeouts().borrowTimeoutMs()))
                .findFirst()
                .orElse(null);
        if (oldest == null || isStopped.getAsBoolean()) {
            scheduledShards.clear(shard);
            return;
        }
        long delayMs = getDelayMs(shard, window);
        long remainingMs = oldest.getSendTimeMs() + delayMs - nowMs;
        if (remainingMs > 0) {
            context.loop().schedule(remainingMs, () -> checkReports(shard, window, hedgeCount));
            return;
        }
        if (window.getBytesInFlight() <= MAX_HEDGE_SIZE_BYTES) {
            List<NodeId> others = listOtherGateways();
            sendCopies(others.get(hedgeCount % others.size()), unanswered);
        }
        context.loop().schedule(delayMs, () -> checkReports(shard, window, hedgeCount + 1));
    }

    /**
     * A copy that precedes the earliest possible answer only lengthens the queue of a slow link, until the lease lapses. In recovery, the
     * backlog and the history may have filled that queue.
     */
    private long getDelayMs(int shard, ReportWindow window) {
        return Math.max(
                HEDGE_DELAY_MS,
                isRecovering.test(shard) ? 2 * window.getLastRoundTripMs() : window.getMinRoundTripMs());
    }

    /** The urgent report starts at the cursor only after the reports before it. */
    private void sendCopies(NodeId gateway, List<Report> reports) {
        StoreMessage.Builder message = StoreMessage.newBuilder();
        reports.forEach(report -> message.addReports(report.toBuilder().setIsHedge(true)));
        ByteString payload = message.build().toByteString();
        context.network().send(gateway, Channel.SESSION, payload);
        if (reports.stream().anyMatch(Report::getIsUrgent)) {
            relay.accept(payload);
        }
    }

    private List<NodeId> listOtherGateways() {
        NodeId current = gateways.getGateway();
        return current.getGroupMembers().stream()
                .filter(gateway -> !gateway.equals(current))
                .toList();
    }
}
