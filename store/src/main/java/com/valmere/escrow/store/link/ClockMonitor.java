package com.valmere.escrow.store.link;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures this node's wall clock against the hubs'. The leader asks its gateway, and a follower asks the leader. The
 * hubs' time is then kept on the monotonic clock, so a jump during a cut shows too. Confined to the event loop.
 */
public final class ClockMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);
    private static final long INTERVAL_MS = 300_000;
    private static final long RETRY_INTERVAL_MS = 3_000;
    private static final long TIMEOUT_MS = 3_000;
    private static final long WARNING_OFFSET_MS = 60_000;

    private final NodeContext context;
    private final Replica<?> replica;
    private final Gateways gateways;
    private final Rpc<Empty, Int64Value> rpc;
    private final HubClock hubClock;

    private ClockMonitor(NodeContext context, Replica<?> replica, Gateways gateways, HubClock hubClock) {
        this.context = context;
        this.replica = replica;
        this.gateways = gateways;
        this.hubClock = hubClock;
        this.rpc = new Rpc<>(context, Channel.CLOCK, Empty.parser(), Int64Value.parser());
    }

    public static void start(NodeContext context, Replica<?> replica, Gateways gateways, HubClock hubClock) {
        ClockMonitor monitor = new ClockMonitor(context, replica, gateways, hubClock);
        monitor.rpc.serve((_, _) -> monitor.answerFollower());
        context.metrics()
                .registerGauge(
                        "escrow_store_clock_offset_seconds",
                        "How far this node's clock is ahead of the hubs'; NaN until a hub has answered.",
                        monitor::getOffsetSeconds);
        monitor.scheduleRetry();
    }

    private void requestTime() {
        NodeId server = context.id().equals(replica.getLeader()) ? gateways.getGateway() : replica.getLeader();
        if (server == null) {
            scheduleRetry();
            return;
        }
        long sendTimeMs = context.loop().getMonotonicTimeMs();
        Futures.runAfter(
                context.loop(),
                rpc.call(server, Empty.getDefaultInstance(), TIMEOUT_MS),
                hubTime -> recordTime(hubTime.getValue(), sendTimeMs),
                this::scheduleRetry);
    }

    private void scheduleRetry() {
        context.loop().schedule(RETRY_INTERVAL_MS, this::requestTime);
    }

    private void recordTime(long hubTimeMs, long sendTimeMs) {
        hubClock.recordTime(hubTimeMs, (sendTimeMs + context.loop().getMonotonicTimeMs()) / 2);
        if (Math.abs(context.loop().getWallTimeMs() - hubTimeMs) > WARNING_OFFSET_MS) {
            LOGGER.warn(
                    "the clock of {} differs from the hubs' by {} s, and so does recorded_at while it leads",
                    context.id(),
                    Math.round(getOffsetSeconds()));
        }
        context.loop().schedule(INTERVAL_MS, this::requestTime);
    }

    private CompletableFuture<Int64Value> answerFollower() {
        OptionalLong timeMs = hubClock.findTimeMs();
        return timeMs.isEmpty()
                ? CompletableFuture.failedFuture(
                        new UnavailableException("no hub has sent its time to " + context.id()))
                : CompletableFuture.completedFuture(Int64Value.of(timeMs.getAsLong()));
    }

    private double getOffsetSeconds() {
        OptionalLong timeMs = hubClock.findTimeMs();
        return timeMs.isEmpty() ? Double.NaN : (context.loop().getWallTimeMs() - timeMs.getAsLong()) / 1_000.0;
    }
}
