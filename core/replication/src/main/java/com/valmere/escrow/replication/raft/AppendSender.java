package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.microraft.RaftInternals;
import com.valmere.escrow.replication.microraft.RaftInternals.FollowerProgress;
import com.valmere.escrow.replication.microraft.RaftInternals.Leadership;
import com.valmere.escrow.replication.wire.Append;
import com.valmere.escrow.replication.wire.Candidacy;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's appends and heartbeats. It replaces MicroRaft's sender, which has one append in flight, limits
 * entries but not bytes, and rewinds a follower one entry at a time. MicroRaft still handles the responses, and so
 * decides what is committed. Confined to the event loop.
 */
final class AppendSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(AppendSender.class);
    private static final int MAX_ENTRY_COUNT = 512;

    /** What the leader knows of a follower in its term, beyond MicroRaft's indexes. */
    private static final class Follower {
        final NodeId id;
        final FollowerProgress progress;
        final AppendWindow window;
        long nextHeartbeatTimeMs = Long.MIN_VALUE;
        long sentCommitIndex;

        /** The sequence number of the append whose round trip is being timed. */
        long timedSequence = AppendWindow.NO_SEQUENCE;

        long timedSendTimeMs;
        boolean isLastRoundTripSlow;
        long sentQuerySequence;
        RaftEnvelope lastResponse = RaftEnvelope.getDefaultInstance();
        long lastResponseTimeMs = Long.MIN_VALUE;

        Follower(FollowerProgress progress, int maxAppendCount) {
            this.id = Member.toNodeId(progress.getEndpoint());
            this.progress = progress;
            this.window = new AppendWindow(maxAppendCount, progress.getNextIndex() - 1);
        }
    }

    private final EventLoop loop;
    private final RaftSettings settings;
    private final RaftLog log;
    private final RaftInternals internals;
    private final LoopExecutor executor;
    private final BiConsumer<NodeId, RaftEnvelope.Builder> output;
    private final LongConsumer delayListener;
    private List<Follower> followers = List.of();
    private @Nullable Leadership leadership;
    private EventLoop.@Nullable Timer heartbeatTimer;
    private long lastUnreadableIndex;

    /** @param delayListener gets the duration of round trips, and the lateness of heartbeats, in ms */
    AppendSender(
            EventLoop loop,
            RaftSettings settings,
            RaftLog log,
            RaftInternals internals,
            LoopExecutor executor,
            BiConsumer<NodeId, RaftEnvelope.Builder> output,
            LongConsumer delayListener) {
        this.loop = loop;
        this.settings = settings;
        this.log = log;
        this.internals = internals;
        this.executor = executor;
        this.output = output;
        this.delayListener = delayListener;
    }

    /** Sends each follower what it lacks, as far as its window allows. Call it after every change of Raft's state. */
    void sendDueAppends() throws IOException {
        Leadership current = internals.getLeadership();
        if (!Objects.equals(current, leadership)) {
            leadership = current;
            followers = current == null ? List.of() : createFollowers(current);
        }
        for (Follower follower : followers) {
            if (!follower.window.isOpen()) {
                continue;
            }
            if (lacksEntries(follower) || follower.sentQuerySequence < getQuerySequence()) {
                sendAppend(follower);
            } else if (settings.isCommitBroadcast() && follower.sentCommitIndex < getCommitIndexFor(follower)) {
                sendHeartbeat(follower);
            }
        }
    }

    /** Runs after MicroRaft has handled a response of the current term. */
    void handleResponse(NodeId sender, RaftEnvelope response) {
        Follower follower = getFollower(sender);
        follower.lastResponse = response;
        follower.lastResponseTimeMs = loop.getMonotonicTimeMs();
        if (response.hasAppendAccepted()) {
            if (follower.timedSequence != AppendWindow.NO_SEQUENCE
                    && response.getAppendAccepted().getFlowSequence() >= follower.timedSequence) {
                follower.timedSequence = AppendWindow.NO_SEQUENCE;
                recordRoundTrip(
                        follower, follower.lastResponseTimeMs - follower.timedSendTimeMs - response.getSyncTimeMs());
            }
            follower.window.handleAcceptance(response.getAppendAccepted());
        } else if (follower.window.handleRejection(response.getAppendRejected())) {
            // A follower that has lost its disk holds fewer entries than it has acknowledged.
            follower.progress.rewindTo(response.getAppendRejected().getMatchIndex());
        }
    }

    /** Returns whether {@code peer} is a follower that has responded since its last disconnect. */
    boolean handleDisconnect(NodeId peer) {
        for (Follower follower : followers) {
            if (follower.id.equals(peer) && follower.lastResponseTimeMs != Long.MIN_VALUE) {
                follower.lastResponseTimeMs = Long.MIN_VALUE;
                return true;
            }
        }
        return false;
    }

    /** Tells {@code recipient} the commit index now. */
    void sendCommitIndex(NodeId recipient) {
        sendHeartbeat(getFollower(recipient));
    }

    /** Returns whether this node leads, and a follower has not acknowledged a committed entry. */
    boolean hasLaggingFollower() {
        return !followers.isEmpty() && (isLagging(followers.getFirst()) || isLagging(followers.getLast()));
    }

    boolean areFollowersResponsive() {
        return isResponsive(followers.getFirst()) && isResponsive(followers.getLast());
    }

    /** Asks each follower that holds every committed entry to make the commit index durable. */
    void requestCommitFlush() {
        for (Follower follower : followers) {
            if (!isLagging(follower)) {
                sendHeartbeat(follower, Append.newBuilder().setIsCommitFlushDue(true));
            }
        }
    }

    /**
     * Returns the highest index that a follower may have been told to commit. The leader and one follower are a quorum, so
     * an entry of this term that the leader has synced is committed once the follower has synced it too. The follower
     * knows that a whole round trip before the leader's own commit index could reach it.
     */
    long getAnnouncedCommitIndex() {
        long commitIndex = log.getCommitIndex();
        Leadership current = internals.getLeadership();
        // Counting copies does not commit an entry of an earlier term, and a follower may accept only such entries.
        return settings.isCommitBroadcast() && current != null && log.getEntryTerm(commitIndex) == log.getTerm()
                ? Math.max(commitIndex, current.getFlushedIndex())
                : commitIndex;
    }

    /** Returns the index after which the slowest responsive follower needs the entries. */
    long getRetainedIndex() {
        return followers.stream()
                .filter(this::isResponsive)
                .mapToLong(follower -> follower.progress.getNextIndex() - 1)
                .filter(index -> index >= getFirstPreviousIndex())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether a follower that may lead syncs in at most {@code syncTimeMs}, with at most {@code stallCount} stalls. */
    boolean hasSuccessor(long syncTimeMs, int stallCount) {
        return followers.stream()
                .anyMatch(follower ->
                        isSuitable(follower, syncTimeMs) && follower.lastResponse.getSyncStallCount() <= stallCount);
    }

    /** Returns whether {@code member} may lead, is not late with a response, and syncs in at most {@code syncTimeMs}. */
    boolean isHealthy(NodeId member, long syncTimeMs) {
        long recentTimeMs = loop.getMonotonicTimeMs() - settings.leaderTimeoutMs() * 2 / 3;
        return followers.stream()
                .anyMatch(follower -> follower.id.equals(member)
                        && isSuitable(follower, syncTimeMs)
                        && follower.lastResponse.hasAppendAccepted()
                        && follower.progress.getMatchIndex()
                                >= log.getCommitIndex()
                                        - (follower.lastResponseTimeMs >= recentTimeMs
                                                ? settings.maxInFlightEntryCount()
                                                : 0));
    }

    /** Asks a follower that holds the whole log to start an election. Returns false if there is none. */
    boolean triggerElection(Predicate<NodeId> isEligible) {
        Follower successor = findSuccessor(isEligible);
        if (successor != null) {
            Candidacy.Builder candidacy = Candidacy.newBuilder()
                    .setLastIndex(log.getLastIndex())
                    .setLastTerm(log.getEntryTerm(log.getLastIndex()));
            output.accept(successor.id, createEnvelope().setElectionTrigger(candidacy));
        }
        return successor != null;
    }

    /** A follower that stays slow beside a fast one is no evidence against the leader. */
    private void recordRoundTrip(Follower follower, long roundTripMs) {
        boolean isOnlySlowFollower = follower.isLastRoundTripSlow
                && !(followers.getFirst().isLastRoundTripSlow && followers.getLast().isLastRoundTripSlow);
        follower.isLastRoundTripSlow = roundTripMs >= settings.slowResponseMs();
        if (!isOnlySlowFollower) {
            delayListener.accept(roundTripMs);
        }
    }

    private @Nullable Follower findSuccessor(Predicate<NodeId> isEligible) {
        Follower successor = null;
        for (Follower follower : followers) {
            if (mayLead(follower)
                    && isEligible.test(follower.id)
                    && follower.progress.getMatchIndex() == log.getLastIndex()
                    && (successor == null || follower.lastResponseTimeMs > successor.lastResponseTimeMs)) {
                successor = follower;
            }
        }
        return successor;
    }

    private List<Follower> createFollowers(Leadership current) {
        return current.getFollowers().stream()
                .map(progress -> new Follower(progress, settings.maxInFlightEntryCount()))
                .toList();
    }

    /** A follower that needs a snapshot first learns that from a heartbeat. */
    private boolean lacksEntries(Follower follower) {
        long sentIndex = follower.window.getSentIndex();
        return sentIndex < log.getLastIndex() && sentIndex >= getFirstPreviousIndex();
    }

    private void sendAppend(Follower follower) throws IOException {
        long previousIndex = follower.window.getSentIndex();
        Append.Builder append = Append.newBuilder();
        if (lacksEntries(follower)) {
            addEntries(append, previousIndex);
        }
        if (previousIndex < getFirstPreviousIndex()) {
            append.clearEntries();
        }
        long sizeBytes = 0;
        for (int offset = 1; offset <= append.getEntriesCount(); offset++) {
            sizeBytes += log.getEntrySizeBytes(previousIndex + offset);
        }
        append.setFlowSequence(follower.window.trackAppend(append.getEntriesCount(), sizeBytes));
        if (follower.timedSequence == AppendWindow.NO_SEQUENCE) {
            follower.timedSequence = append.getFlowSequence();
            follower.timedSendTimeMs = loop.getMonotonicTimeMs();
        }
        sendRequest(follower, previousIndex, append);
    }

    private void sendHeartbeat(Follower follower) {
        sendHeartbeat(follower, Append.newBuilder());
    }

    private void sendHeartbeat(Follower follower, Append.Builder append) {
        sendRequest(follower, follower.window.getSentIndex(), append.setFlowSequence(follower.window.trackHeartbeat()));
    }

    private void sendRequest(Follower follower, long previousIndex, Append.Builder append) {
        follower.sentCommitIndex = getCommitIndexFor(follower);
        follower.sentQuerySequence = getQuerySequence();
        long nowMs = loop.getMonotonicTimeMs();
        if (follower.nextHeartbeatTimeMs != Long.MIN_VALUE) {
            delayListener.accept(nowMs - follower.nextHeartbeatTimeMs);
        }
        follower.nextHeartbeatTimeMs = nowMs + settings.heartbeatIntervalMs();
        append.setPreviousIndex(Math.max(previousIndex, getFirstPreviousIndex()))
                .setPreviousTerm(log.getEntryTerm(append.getPreviousIndex()))
                .addAllLineage(log.getLineage().getRangesFrom(append.getPreviousIndex()))
                .setIsLogStart(previousIndex < getFirstPreviousIndex())
                .setCommitIndex(follower.sentCommitIndex)
                .setQuerySequence(follower.sentQuerySequence);
        output.accept(follower.id, createEnvelope().setAppend(append));
        scheduleHeartbeats();
    }

    /** A follower uses the index only if its log matches up to the end of the append, and after it has synced that. */
    private long getCommitIndexFor(Follower follower) {
        return Math.clamp(follower.window.getSentIndex(), log.getCommitIndex(), getAnnouncedCommitIndex());
    }

    private void addEntries(Append.Builder append, long previousIndex) throws IOException {
        long lastIndex = Math.min(log.getLastIndex(), previousIndex + MAX_ENTRY_COUNT);
        long sizeBytes = 0;
        for (long index = previousIndex + 1; index <= lastIndex; index++) {
            sizeBytes += log.getEntrySizeBytes(index);
            if (sizeBytes > settings.maxBatchBytes() && append.getEntriesCount() > 0) {
                return;
            }
            try {
                append.addEntries(log.readEntry(index));
            } catch (CorruptLogException e) {
                if (index > log.getCommitIndex()) {
                    throw e;
                }
                LOGGER.error("followers get a snapshot instead of entry {}: {}", index, e.getMessage());
                lastUnreadableIndex = index;
                return;
            }
        }
    }

    /** Moves the timer with every message, so that it wakes the process only when a heartbeat is due. */
    private void scheduleHeartbeats() {

        if (heartbeatTimer != null) {
            heartbeatTimer.cancel();
        }
        long nowMs = loop.getMonotonicTimeMs();
        long dueTimeMs = Math.min(followers.getFirst().nextHeartbeatTimeMs, followers.getLast().nextHeartbeatTimeMs);
        heartbeatTimer = executor.scheduleTask(Math.max(dueTimeMs, nowMs + 1) - nowMs, this::sendDueHeartbeats);
    }

    private void sendDueHeartbeats() {
        if (leadership != null) {
            for (Follower follower : followers) {
                if (isHeartbeatDue(follower)) {
                    sendHeartbeat(follower);
                }
            }
            scheduleHeartbeats();
        }
    }

    /** Allows a heartbeat a little early, so that both followers' heartbeats share a wake-up. */
    private boolean isHeartbeatDue(Follower follower) {
        return loop.getMonotonicTimeMs() + settings.heartbeatIntervalMs() / 8 >= follower.nextHeartbeatTimeMs;
    }

    private boolean isLagging(Follower follower) {
        return follower.progress.getMatchIndex() < log.getCommitIndex();
    }

    private boolean isResponsive(Follower follower) {
        return follower.lastResponseTimeMs >= loop.getMonotonicTimeMs() - settings.maxLeaderTimeoutMs();
    }

    private boolean mayLead(Follower follower) {
        return isResponsive(follower) && !follower.lastResponse.getIsRejoining();
    }

    private boolean isSuitable(Follower follower, long maxSyncTimeMs) {
        return mayLead(follower)
                && !follower.lastResponse.getIsDemoted()
                && follower.lastResponse.getSyncTimeMs() <= maxSyncTimeMs;
    }

    private long getFirstPreviousIndex() {
        return Math.max(log.getBaseIndex(), lastUnreadableIndex);
    }

    private RaftEnvelope.Builder createEnvelope() {
        return RaftEnvelope.newBuilder().setTerm(internals.getTerm());
    }

    private long getQuerySequence() {
        return Objects.requireNonNull(internals.getLeadership()).getQuerySequence();
    }

    private Follower getFollower(NodeId id) {
        return followers.getFirst().id.equals(id) ? followers.getFirst() : followers.getLast();
    }
}
