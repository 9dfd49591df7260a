package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.state.Restarts;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads each partitioned session to its next epoch. Once the shard answers a probe, a long backlog is staged there before that epoch
 * begins, so that no lease has to outlast the transfer. Soft state, for one term of leadership.
 */
final class Reconnector {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reconnector.class);

    private static final long NOT_STAGING = -1;
    private static final long NO_EPOCH = -1;
    private static final long NO_LATE_REPLY = Long.MAX_VALUE;

    private static final class Attempt {
        final int shard;
        final Session session;
        long stagingTarget = NOT_STAGING;
        long firstLateReplyTimeMs = NO_LATE_REPLY;

        /** The epoch of the restart point that the shard offers, or 0. */
        long restartEpoch;

        /** The suspended epoch, if the shard's last reply in it permits the next one, or {@link #NO_EPOCH}. */
        long resumableEpoch = NO_EPOCH;

        Attempt(int shard, Session session) {
            this.shard = shard;
            this.session = session;
        }
    }

    private final NodeContext context;
    private final StoreState state;
    private final Committer committer;
    private final Reporter reporter;
    private final Leases leases;
    private final int maxUnstagedEventCount;
    private final Suspensions suspensions;
    private final RestartPointLoader restartPointLoader;
    private final List<Attempt> attempts;
    private final MergeTurns turns;

    /** The shortest since the current reconnection began. */
    private long minRoundTripMs;

    Reconnector(
            NodeContext context,
            StoreState state,
            Committer committer,
            Reporter reporter,
            LinkResources resources,
            Suspensions suspensions) {
        this.context = context;
        this.state = state;
        this.committer = committer;
        this.reporter = reporter;
        this.leases = resources.leases();
        this.maxUnstagedEventCount = resources.reportSettings().maxUnstagedEventCount();
        this.suspensions = suspensions;
        this.turns = new MergeTurns(
                context.shardCount(), Keys.getHomeShard(context.id().group(), context.shardCount()));
        this.restartPointLoader = new RestartPointLoader(context, committer, reporter);
        this.attempts = IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> new Attempt(shard, state.getSession(shard)))
                .toList();
    }

    void addRestartPointPage(NodeId gateway, Reply reply) {
        restartPointLoader.addPage(gateway, reply);
    }

    /** Call it when the session has changed its mode. */
    void clearAttempt(int shard) {
        Attempt attempt = attempts.get(shard - 1);
        attempt.stagingTarget = NOT_STAGING;
        attempt.firstLateReplyTimeMs = NO_LATE_REPLY;
        if (!attempt.session.isLive()) {
            endTurn(shard);
        }
    }

    /** Call it when {@code shard} has merged the first report of the session's epoch. */
    void endTurn(int shard) {
        turns.endTurn(shard, context.loop().getMonotonicTimeMs()).ifPresent(reporter::sendProbe);
    }

    void addSuspension(int shard) {
        suspensions.addSuspension(shard);
        attempts.get(shard - 1).resumableEpoch = state.getSession(shard).getEpoch();
    }

    /** Lets the next epoch with {@code shard} begin only on a later reply. */
    void requireReply(int shard) {
        attempts.get(shard - 1).resumableEpoch = NO_EPOCH;
    }

    /** Returns whether a suspended session may begin its next epoch now: half of its lease remains, and its backlog is short. */
    boolean resumeOnCurrentLease(int shard) {
        Attempt attempt = attempts.get(shard - 1);
        long halfLeaseTimeMs =
                context.loop().getMonotonicTimeMs() + context.timeouts().leaseMs() / 2;
        if (attempt.session.isLive()
                || attempt.resumableEpoch != attempt.session.getEpoch()
                || state.isSuperseded()
                || leases.isLapsed(shard, halfLeaseTimeMs)
                || reporter.getReportablePosition() - reporter.getWindow(shard).getCursor() > maxUnstagedEventCount) {
            return false;
        }
        suspensions.resumeIfSaleWaits(shard);
        return true;
    }

    /** Takes the next step after a reply to a partitioned session. Returns whether it has the lease for a new epoch. */
    boolean acquireLease(NodeId gateway, Reply reply, long leaseExpiryTimeMs, SessionResetter resetter) {
        Attempt attempt = attempts.get(reply.getShard() - 1);
        requireReply(attempt.shard);
        if (reply.hasRestartPoint()
                && reply.getRestartPoint().getTarget() != RestartPoint.Target.TARGET_NONE
                && Restarts.acceptsRestartPoint(state, reply.getRestartPoint())) {
            acceptRestartPoint(gateway, attempt, reply);
            return false;
        }
        long position = state.getLog().getPosition();
        if (state.isSuperseded() || reply.getCursor() > position || reply.getEpoch() > attempt.session.getEpoch()) {
            handleLaterState(attempt, reply);
            return false;
        }
        if (reply.hasResetRequest()) {
            resetter.continueReset(reply);
            return false;
        }
        if (attempts.stream().allMatch(other -> other.stagingTarget == NOT_STAGING)) {
            minRoundTripMs = Long.MAX_VALUE;
        }
        minRoundTripMs = Math.min(minRoundTripMs, context.loop().getMonotonicTimeMs() - reply.getRenewalTimeMs());
        if (attempt.stagingTarget == NOT_STAGING) {
            attempt.stagingTarget = reporter.getReportablePosition();
        }
        if (attempt.stagingTarget - reply.getCursor() > maxUnstagedEventCount) {
            suspensions.extendStaging(leaseExpiryTimeMs);
            // A short backlog is sent with the new epoch's first report. As a partial report, it would queue behind
            // other stores' backlogs while the new lease runs.
            if (attempt.stagingTarget - reporter.getWindow(attempt.shard).getNextStartPosition()
                    > maxUnstagedEventCount) {
                reporter.requestReport(attempt.shard);
            }
            return false;
        }
        suspensions.resumeIfSaleWaits(attempt.shard);
        boolean isDelayed = suspensions.isReconnectionDelayed(attempt.shard);
        if (!isDelayed && !admitLease(attempt, leaseExpiryTimeMs)) {
            return false;
        }
        if (!isDelayed && !acquireTurn(reply)) {
            suspensions.extendStaging(leaseExpiryTimeMs);
            return false;
        }
        // The lease of a delayed session only shows that the shard is reachable.
        leases.extendLease(attempt.shard, leaseExpiryTimeMs);
        attempt.resumableEpoch = isDelayed ? attempt.session.getEpoch() : NO_EPOCH;
        return !isDelayed;
    }

    /** A short backlog needs no turn. Nor does a slow link, where each turn would take seconds. */
    private boolean acquireTurn(Reply reply) {
        return reply.getCursor() - reply.getMergedPosition() <= maxUnstagedEventCount
                || minRoundTripMs > context.timeouts().reportIntervalMs() / 2
                || turns.requestTurn(reply.getShard(), context.loop().getMonotonicTimeMs());
    }

    /**
     * Refuses a lease that is more than half over, such as one whose reply the cut delayed: it may lapse before the new
     * epoch's first reply. If no better one comes for a whole lease, a short epoch at least merges the log.
     */
    private boolean admitLease(Attempt attempt, long leaseExpiryTimeMs) {
        long nowMs = context.loop().getMonotonicTimeMs();
        long leaseMs = context.timeouts().leaseMs();
        if (leaseExpiryTimeMs - nowMs >= leaseMs / 2) {
            return true;
        }
        attempt.firstLateReplyTimeMs = Math.min(attempt.firstLateReplyTimeMs, nowMs);
        return nowMs - attempt.firstLateReplyTimeMs >= leaseMs;
    }

    /**
     * Stops a store whose log ends before a shard's cursor: the shard would skip its next positions. A deposed leader
     * sees the same state, but cannot commit.
     */
    private void handleLaterState(Attempt attempt, Reply reply) {
        if (state.isSuperseded()) {
            return;
        }
        LOGGER.warn(
                "shard {} is at cursor {} in epoch {}, ahead of this store at position {} in epoch {}; run"
                        + " 'escrow store salvage'",
                attempt.shard,
                reply.getCursor(),
                reply.getEpoch(),
                state.getLog().getPosition(),
                attempt.session.getEpoch());
        if (state.hasConnected()) {
            committer.submitCommand(StoreCommand.newBuilder().setSupersede(0));
        }
    }

    /**
     * Commits the restart point once every shard offers it, because only then is the hubs' part of the rebuild
     * complete.
     */
    private void acceptRestartPoint(NodeId gateway, Attempt attempt, Reply reply) {
        RestartPoint restartPoint = reply.getRestartPoint();
        attempt.restartEpoch = restartPoint.getEpoch();
        if (attempts.stream().allMatch(other -> other.restartEpoch == restartPoint.getEpoch())) {
            restartPointLoader.loadRestartPoint(gateway, reply);
        }
    }
}
