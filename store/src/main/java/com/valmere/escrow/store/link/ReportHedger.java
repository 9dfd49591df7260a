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
    private final Gateways gateways;
    private final Consumer<ByteString> relay;
    private final BitSet scheduledShards = new BitSet();
    private long nextConnectTimeMs = Long.MIN_VALUE;

    /** @param relay gets a copy of each hedged message that has an urgent report */
    public ReportHedger(NodeContext context, BooleanSupplier isStopped, Gateways gateways, Consumer<ByteString> relay) {
        this.context = context;
        this.isStopped = isStopped;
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

    /** Hedges {@code report}, if it may delay a borrow, for as long as {@code window} has no answer and a sale may wait. */
    public void watchReport(Report report, ReportWindow window) {
        if (mayDelayBorrow(report, window) && !scheduledShards.get(report.getShard())) {
            scheduledShards.set(report.getShard());
            checkReports(report.getShard(), window, 0);
        }
    }

    private void checkReports(int shard, ReportWindow window, int hedgeCount) {
        long nowMs = context.loop().getMonotonicTimeMs();
        List<Report> unanswered = window.listUnansweredReports();
        Report oldest = unanswered.stream()
                .filter(report -> mayDelayBorrow(report, window)
                        && nowMs - report.getSendTimeMs() < context.timeouts().borrowTimeoutMs())
                .findFirst()
                .orElse(null);
        if (oldest == null || isStopped.getAsBoolean()) {
            scheduledShards.clear(shard);
            return;
        }
        long remainingMs = oldest.getSendTimeMs() + HEDGE_DELAY_MS - nowMs;
        if (remainingMs > 0) {
            context.loop().schedule(remainingMs, () -> checkReports(shard, window, hedgeCount));
            return;
        }
        if (window.getBytesInFlight() <= MAX_HEDGE_SIZE_BYTES) {
            List<NodeId> others = listOtherGateways();
            sendCopies(others.get(hedgeCount % others.size()), unanswered);
        }
        context.loop().schedule(HEDGE_DELAY_MS, () -> checkReports(shard, window, hedgeCount + 1));
    }

    /** No borrow can be sent while routine reports fill the window. */
    private static boolean mayDelayBorrow(Report report, ReportWindow window) {
        return report.getIsUrgent() || !window.isOpen();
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
