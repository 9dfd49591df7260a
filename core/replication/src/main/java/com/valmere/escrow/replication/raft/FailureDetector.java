package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.DecayingValue;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a follower suspects its leader. No safety property depends on it. Confined to the event loop.
 *
 * <p>The timeout is short on a quiet machine, and grows with the delays that this node has recently seen in heartbeats
 * and in its own timers. The two followers campaign one after the other, so that they do not split the vote.
 *
 * <p>A leader that sends but does not receive is treated like one whose connection has closed.
 */
final class FailureDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

    /** The half-life of a recorded delay, in multiples of the maximum timeout. */
    private static final int DELAY_HALF_LIFE_FACTOR = 3;

    private static final int DELAY_SAFETY_FACTOR = 3;

    /**
     * Leaves time for an election within a store's lease. Each further recent election adds as much, up to the maximum timeout,
     * so that a group whose every leader stalls for longer still makes progress.
     */
    private static final long MAX_TIMEOUT_PER_ELECTION_MS = 1_400;
    /** Lets the other follower learn of a closed connection before it is asked for its vote. */
    private static final long DISCONNECT_DELAY_MS = 2;

    private final NodeId id;
    private final EventLoop loop;
    private final RaftSettings settings;
    private final LoopExecutor executor;
    private final LongConsumer onTimeout;
    private final ResponseTracker responses;
    private final DecayingValue peakDelayMs;
    private final DecayingValue electionCount;
    private EventLoop.@Nullable Timer timer;
    private @Nullable NodeId leader;
    private int leaderTerm;
    private boolean isDisconnected;
    private long lastContactTimeMs;
    private long campaignEndTimeMs = Long.MIN_VALUE;

    /** @param onTimeout gets the duration of the leader's silence, in ms */
    FailureDetector(NodeId id, EventLoop loop, RaftSettings settings, LoopExecutor executor, LongConsumer onTimeout) {
        this.id = id;
        this.loop = loop;
        this.settings = settings;
        this.executor = executor;
        this.onTimeout = onTimeout;
        this.responses = new ResponseTracker(loop, settings.heartbeatIntervalMs());
        this.peakDelayMs = new DecayingValue(loop, DELAY_HALF_LIFE_FACTOR * settings.maxLeaderTimeoutMs());
        this.electionCount = new DecayingValue(loop, DELAY_HALF_LIFE_FACTOR * settings.maxLeaderTimeoutMs());
        // A JVM that has just started is slow before any delay has been measured.
        recordDelay(settings.leaderTimeoutMs() / 2);
        restartTimeout();
    }

    /** Returns false if the append must be dropped, because it would cancel the campaign against its sender. */
    boolean admitAppend(NodeId sender, RaftEnvelope envelope) {
        long nowMs = loop.getMonotonicTimeMs();
        if (envelope.getTerm() != leaderTerm) {
            // The first leader that this process sees may have led for long. A term in which this node led counts too.
            int termCount = leaderTerm == 0 ? 0 : Math.min(envelope.getTerm() - leaderTerm, 2);
            electionCount.setValue(electionCount.getValue() + termCount);
            responses.forgetResponses();
            campaignEndTimeMs = Long.MIN_VALUE;
        } else if (nowMs < campaignEndTimeMs) {
            return false;
        } else {
            recordDelay(nowMs - lastContactTimeMs - settings.heartbeatIntervalMs());
        }
        leader = sender;
        leaderTerm = envelope.getTerm();
        long roundTripMs = responses.getUnacknowledgedMs();
        responses.recordAppend(envelope.getWitnessedNumber());
        if (responses.getUnacknowledgedMs() == 0) {
            recordDelay(roundTripMs);
        }
        restartTimeout();
        if (responses.getUnacknowledgedMs() < getTimeoutMs() - settings.heartbeatIntervalMs()) {
            return true;
        }
        // If every link has become this slow, the next leader gets more time.
        recordDelay(responses.getUnacknowledgedMs() / 2);
        LOGGER.info("{} has acknowledged no response of {} for {} ms", sender, id, responses.getUnacknowledgedMs());
        responses.forgetResponses();
        campaignEndTimeMs = nowMs + settings.leaderTimeoutMs();
        handleDisconnect(sender);
        return false;
    }

    void recordResponse(long recordNumber) {
        responses.recordResponse(recordNumber);
    }

    /** The leader applies the same entries, and sends nothing meanwhile. */
    void recordApplyTime(long durationMs) {
        if (durationMs > settings.heartbeatIntervalMs()) {
            recordDelay(durationMs);
        }
    }

    /** Moves the timer, so that it does not wake a process whose leader is alive. */
    void restartTimeout() {
        lastContactTimeMs = loop.getMonotonicTimeMs();
        isDisconnected = false;

        if (timer != null) {
            timer.cancel();
        }
        scheduleCheck();
    }

    /** A busy leader neither sends appends nor reads responses. That is no jitter, so it does not raise the timeout. */
    void handleBusyNotice(NodeId sender) {
        if (sender.equals(leader) && !isDisconnected && timer != null) {
            responses.forgetResponses();
            restartTimeout();
        }
    }

    void handleDisconnect(NodeId peer) {
        if (peer.equals(leader) && !isDisconnected && timer != null) {
            isDisconnected = true;
            timer.cancel();
            timer = executor.scheduleTask(DISCONNECT_DELAY_MS + getStaggerMs(), () -> checkDeadline(Long.MAX_VALUE));
        }
    }

    /** Returns whether to support the other follower's campaign, so that the shorter of their timeouts decides. */
    boolean isLeaderSuspected() {
        return isDisconnected
                || responses.getUnacknowledgedMs() >= settings.leaderTimeoutMs() / 2
                || loop.getMonotonicTimeMs() - getWaitStartMs() >= settings.leaderTimeoutMs() * 3 / 4;
    }

    private void scheduleCheck() {
        long deadlineMs = getDeadlineMs();
        timer = executor.scheduleTask(deadlineMs - loop.getMonotonicTimeMs(), () -> checkDeadline(deadlineMs));
    }

    private void checkDeadline(long expectedTimeMs) {
        timer = null;
        long nowMs = loop.getMonotonicTimeMs();
        long latenessMs = nowMs - Math.min(nowMs, expectedTimeMs);
        recordDelay(latenessMs);
        if (latenessMs > settings.heartbeatIntervalMs()) {
            // This node was paused, and the leader's messages may be waiting in its socket.
            responses.forgetResponses();
            restartTimeout();
        } else if (isDisconnected || nowMs >= getDeadlineMs()) {
            onTimeout.accept(nowMs - lastContactTimeMs);
        } else {
            scheduleCheck();
        }
    }

    private long getDeadlineMs() {
        return getWaitStartMs() + getTimeoutMs() + getStaggerMs();
    }

    /** TCP soon stops the messages of a leader that receives nothing, so its silence continues the wait for an acknowledgement. */
    private long getWaitStartMs() {
        long unacknowledgedMs = responses.getUnacknowledgedMs();
        return lastContactTimeMs - (unacknowledgedMs >= 2 * settings.slowResponseMs() ? unacknowledgedMs : 0);
    }

    private long getStaggerMs() {
        boolean isFirst = leader != null && leader.replica() % NodeId.REPLICA_COUNT + 1 == id.replica();
        return isFirst ? 0 : settings.leaderTimeoutMs() / 6;
    }

    private long getTimeoutMs() {
        long timeoutMs = settings.heartbeatIntervalMs() + (long) (DELAY_SAFETY_FACTOR * peakDelayMs.getValue());
        long limitMs = (long) (MAX_TIMEOUT_PER_ELECTION_MS * Math.max(1, electionCount.getValue()));
        return Math.clamp(Math.min(timeoutMs, limitMs), settings.leaderTimeoutMs(), settings.maxLeaderTimeoutMs());
    }

    /** A delay above the maximum timeout was an outage, which predicts no jitter. */
    private void recordDelay(long delayMs) {
        if (delayMs > 0 && delayMs <= settings.maxLeaderTimeoutMs() && delayMs > peakDelayMs.getValue()) {
            peakDelayMs.setValue((double) Math.min(delayMs, settings.maxLeaderTimeoutMs() * 2 / 5));
        }
    }
}
