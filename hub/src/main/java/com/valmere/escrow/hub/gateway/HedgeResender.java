package com.valmere.escrow.hub.gateway;

import com.valmere.escrow.hub.wire.RoutedReport;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a hedged report again as soon as its shard has another leader, so that a borrow which has waited for an election does
 * not also wait for the store's next hedge. Confined to the gateway's event loop.
 */
final class HedgeResender {
    private static final long CHECK_INTERVAL_MS = 5;
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    /** Approximates the heap that a report needs besides its bytes. */
    private static final int REPORT_OVERHEAD_BYTES = 512;

    private record Hedge(RoutedReport routed, long expiryTimeMs) {
        int getSizeBytes() {
            return routed.getSerializedSize() + REPORT_OVERHEAD_BYTES;
        }
    }

    private final NodeContext context;
    private final Supplier<@Nullable NodeId> leaderSupplier;
    private final ReportBatcher reports;
    private final ArrayDeque<Hedge> hedges = new ArrayDeque<>();
    private int retainedBytes;
    private @Nullable NodeId lastLeader;

    /** @param leaderSupplier returns the leader of one shard */
    HedgeResender(NodeContext context, Supplier<@Nullable NodeId> leaderSupplier, ReportBatcher reports) {
        this.context = context;
        this.leaderSupplier = leaderSupplier;
        this.reports = reports;
    }

    /** Retains {@code routed}, which the caller sends to {@code leader}, until the store would have repeated it here. */
    void retainReport(RoutedReport routed, @Nullable NodeId leader) {
        Hedge hedge = new Hedge(
                routed, context.loop().getMonotonicTimeMs() + context.timeouts().borrowTimeoutMs() / 3);
        if (retainedBytes + hedge.getSizeBytes() > MAX_RETAINED_BYTES) {
            return;
        }
        if (hedges.isEmpty()) {
            lastLeader = leader;
            context.loop().schedule(CHECK_INTERVAL_MS, this::checkLeader);
        }
        hedges.add(hedge);
        retainedBytes += hedge.getSizeBytes();
    }

    /** Polls, because the leader changes on another event loop. */
    private void checkLeader() {
        while (!hedges.isEmpty()
                && hedges.element().expiryTimeMs() <= context.loop().getMonotonicTimeMs()) {
            retainedBytes -= hedges.remove().getSizeBytes();
        }
        NodeId leader = leaderSupplier.get();
        if (leader != null && !leader.equals(lastLeader)) {
            hedges.forEach(hedge -> reports.sendReport(leader, hedge.routed()));
        }
        lastLeader = leader;
        if (!hedges.isEmpty()) {
            context.loop().schedule(CHECK_INTERVAL_MS, this::checkLeader);
        }
    }
}
