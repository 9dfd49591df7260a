package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Renews the leases directly while the answers to reports are late: when half of a lease is over, or no shard answers. The requests
 * take the three gateways in turn, and wait in no queue of reports. So a store concludes that it is cut off only after it has tried
 * every hub. Soft state, for one term of leadership, confined to the event loop.
 */
public final class LeaseRenewer {
    private static final int CHECKS_PER_LEASE = 24;

    /** The store's end of the sessions. */
    public interface Owner {
        /** Returns a request with the epoch and the incarnation of the session with {@code shard}, or null unless it is live. */
        Renewal.@Nullable Builder createRenewal(int shard);

        /** Returns whether the store is connected, and so has a connection to each gateway. */
        boolean isConnected();
    }

    private final NodeContext context;
    private final Leases leases;
    private final Gateways gateways;
    private final Owner owner;
    private final EventLoop.Timer timer;

    /** For each shard, when an answer or a receipt last renewed its lease. */
    private final long[] reportRenewalTimesMs;

    /** The send times of the last requests. A grant to an earlier process has another. */
    private final ArrayDeque<Long> sendTimesMs = new ArrayDeque<>();

    private long lastAnswerTimeMs;
    private long newestGrantedTimeMs = Long.MIN_VALUE;
    private int attemptCount;

    /** That of the newest granted request, or of a faster answer since. An earlier repetition would only lengthen a slow link's queue. */
    private long roundTripMs;

    public LeaseRenewer(NodeContext context, Leases leases, Gateways gateways, Owner owner) {
        this.context = context;
        this.leases = leases;
        this.gateways = gateways;
        this.owner = owner;
        this.lastAnswerTimeMs = context.loop().getMonotonicTimeMs();
        this.reportRenewalTimesMs = new long[context.shardCount()];
        Arrays.fill(reportRenewalTimesMs, lastAnswerTimeMs);
        this.timer = context.loop()
                .scheduleRepeatedly(
                        Math.ceilDiv(context.timeouts().leaseMs(), CHECKS_PER_LEASE), this::sendDueRequests);
    }

    /** Records that some shard has answered a report, whether or not that renews a lease. */
    public void recordAnswer() {
        lastAnswerTimeMs = context.loop().getMonotonicTimeMs();
    }

    /** Returns the time since any shard has answered a report or granted a renewal. */
    long getSilenceMs() {
        return context.loop().getMonotonicTimeMs() - lastAnswerTimeMs;
    }

    /** Renews the lease with {@code shard}, which has answered the report that was sent at {@code sendTimeMs}. */
    public void renewByReport(int shard, long sendTimeMs) {
        long nowMs = context.loop().getMonotonicTimeMs();
        reportRenewalTimesMs[shard - 1] = nowMs;
        roundTripMs = Math.min(roundTripMs, nowMs - sendTimeMs);
        leases.extendLease(shard, sendTimeMs + context.timeouts().leaseMs());
    }

    /** Returns whether {@code batch} had a valid grant. */
    public boolean handleGrants(RenewalBatch batch) {
        boolean hasValidGrant = false;
        for (Renewal grant : batch.getRenewalsList()) {
            if (isValid(grant)) {
                hasValidGrant = true;
                recordAnswer();
                if (grant.getSendTimeMs() > newestGrantedTimeMs) {
                    newestGrantedTimeMs = grant.getSendTimeMs();
                    roundTripMs = lastAnswerTimeMs - newestGrantedTimeMs;
                }
                leases.extendLease(
                        grant.getShard(),
                        Math.min(grant.getSendTimeMs() + grant.getDurationMs(), getMaxExpiryTimeMs(grant.getShard())));
            }
        }
        return hasValidGrant;
    }

    /** Describes the lease with {@code shard} for a log. */
    public String describeLease(int shard) {
        long nowMs = context.loop().getMonotonicTimeMs();
        return (leases.getExpiryTimeMs(shard) - nowMs) + " ms remained, this shard answered "
                + (nowMs - reportRenewalTimesMs[shard - 1]) + " ms ago and any shard " + getSilenceMs()
                + " ms ago, the last round trip of a direct renewal was at most " + roundTripMs
                + " ms, and the gateway is "
                + gateways.getGateway();
    }

    void stop() {
        timer.cancel();
    }

    private boolean isValid(Renewal grant) {
        if (grant.getShard() < 1
                || grant.getShard() > context.shardCount()
                || !sendTimesMs.contains(grant.getSendTimeMs())) {
            return false;
        }
        Renewal.Builder current = owner.createRenewal(grant.getShard());
        return current != null
                && current.getEpoch() == grant.getEpoch()
                && current.getIncarnation() == grant.getIncarnation();
    }

    /** A shard that answers no report serves no borrow either, so grants alone must not keep the store from its standby parts. */
    private long getMaxExpiryTimeMs(int shard) {
        return reportRenewalTimesMs[shard - 1] + context.timeouts().sessionTimeoutMs();
    }

    private void sendDueRequests() {
        long nowMs = context.loop().getMonotonicTimeMs();
        boolean isSilent = getSilenceMs() >= context.timeouts().reportIntervalMs() * 6 / 5;
        RenewalBatch.Builder batch = RenewalBatch.newBuilder();
        for (int shard = 1; shard <= context.shardCount(); shard++) {
            long expiryTimeMs = leases.getExpiryTimeMs(shard);
            boolean isDue = isSilent
                    || (expiryTimeMs - nowMs <= context.timeouts().leaseMs() / 2
                            && expiryTimeMs < getMaxExpiryTimeMs(shard));
            Renewal.Builder request = isDue && expiryTimeMs > nowMs ? owner.createRenewal(shard) : null;
            if (request != null) {
                batch.addRenewals(request.setShard(shard).setSendTimeMs(nowMs));
            }
        }
        if (batch.getRenewalsCount() == 0) {
            attemptCount = 0;
            return;
        }
        if (!sendTimesMs.isEmpty() && nowMs - sendTimesMs.getLast() < roundTripMs) {
            return;
        }
        if (sendTimesMs.size() == CHECKS_PER_LEASE) {
            sendTimesMs.remove();
        }
        sendTimesMs.add(nowMs);
        context.network().send(selectGateway(), Channel.RENEWAL, batch.build().toByteString());
    }

    /** Begins with another gateway than that of the late reports, unless that may take a handshake on a link that a backlog fills. */
    private NodeId selectGateway() {
        NodeId current = gateways.getGateway();
        int offset = attemptCount++ + (owner.isConnected() ? 1 : 0);
        return current.getGroupMembers().get((current.replica() - 1 + offset) % NodeId.REPLICA_COUNT);
    }
}
