package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.Append;
import com.valmere.escrow.replication.wire.Candidacy;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the followers. MicroRaft decides when one needs an append; this class fills the request from the {@link RaftLog}
 * up to a byte limit, sends heartbeats, and rewinds a follower in one step. Confined to the event loop.
 */
final class AppendSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(AppendSender.class);
    private static final int MAX_ENTRY_COUNT = 512;

    /** What the leader knows of a follower beyond MicroRaft's indexes. */
    private static final class Follower {
        final Member member;
        long nextHeartbeatTimeMs = Long.MIN_VALUE;
        long flowSequence;
        RaftEnvelope lastResponse = RaftEnvelope.getDefaultInstance();
        long lastResponseTimeMs = Long.MIN_VALUE;

        Follower(NodeId id) {
            member = new Member(id);
        }
    }

    private final EventLoop loop;
    private final RaftSettings settings;
    private final RaftLog log;
    private final RaftNodeImpl node;
    private final LoopExecutor executor;
    private final BiConsumer<NodeId, RaftEnvelope.Builder> output;
    private final List<Follower> followers;
    private EventLoop.@Nullable Timer heartbeatTimer;
    private long lastUnreadableIndex;

    AppendSender(
            EventLoop loop,
            RaftSettings settings,
            RaftLog log,
            RaftNodeImpl node,
            LoopExecutor executor,
            BiConsumer<NodeId, RaftEnvelope.Builder> output) {
        this.loop = loop;
        this.settings = settings;
        this.log = log;
        this.node = node;
        this.executor = executor;
        this.output = output;
        this.followers = node.state().remoteMembers().stream()
                .map(member -> new Follower(Member.toNodeId(member)))
                .toList();
    }

    void sendAppend(NodeId recipient, AppendEntriesRequest request) throws IOException {
        Follower follower = getFollower(recipient);
        boolean awaitsResponse = request.getFlowControlSequenceNumber() != 0;
        if (awaitsResponse || settings.isCommitBroadcast() || isHeartbeatDue(follower)) {
            send(follower, request.getLogEntries().size(), request.getFlowControlSequenceNumber());
        }
    }

    /** Sends entries that MicroRaft has dropped from its heap, but that the disk still holds. */
    void sendOldEntries(NodeId recipient, InstallSnapshotRequest request) throws IOException {
        Follower follower = getFollower(recipient);
        long entryCount = request.getSnapshotIndex() - getState(follower).nextIndex() + 1;
        send(follower, (int) Math.min(entryCount, MAX_ENTRY_COUNT), request.getFlowControlSequenceNumber());
    }

    /** Runs after MicroRaft has handled a response of the current term. */
    void handleResponse(NodeId sender, RaftEnvelope response) {
        Follower follower = getFollower(sender);
        follower.lastResponse = response;
        follower.lastResponseTimeMs = loop.getMonotonicTimeMs();
        FollowerState state = getState(follower);
        if (response.hasAppendRejected()) {
            // A follower that has lost its disk matches less than it has acknowledged.
            long matchIndex = response.getAppendRejected().getMatchIndex();
            state.matchIndex(Math.min(state.matchIndex(), matchIndex));
            state.nextIndex(Math.min(state.nextIndex(), matchIndex + 1));
        }
        if (state.nextIndex() <= log.getLastIndex() && state.nextIndex() > getFirstPreviousIndex()) {
            node.sendAppendEntriesRequest(follower.member);
        }
    }

    void handleDisconnect(NodeId peer) {
        followers.stream()
                .filter(follower -> follower.member.nodeId().equals(peer))
                .forEach(follower -> follower.lastResponseTimeMs = Long.MIN_VALUE);
    }

    /** Tells {@code recipient} the commit index now. */
    void sendCommitIndex(NodeId recipient) throws IOException {
        sendHeartbeat(getFollower(recipient));
    }

    /** Returns the index after which the slowest responsive follower needs the entries. */
    long getRetainedIndex() {
        return followers.stream()
                .filter(this::isResponsive)
                .mapToLong(follower -> getState(follower).nextIndex() - 1)
                .filter(index -> index >= getFirstPreviousIndex())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether a follower that may lead syncs in at most {@code syncTimeMs}. */
    boolean hasSuccessor(long syncTimeMs) {
        return followers.stream()
                .anyMatch(follower -> mayLead(follower) && follower.lastResponse.getSyncTimeMs() <= syncTimeMs);
    }

    /** Asks a follower that holds the whole log to start an election. Returns false if there is none. */
    boolean triggerElection() {
        Follower successor = findSuccessor();
        if (successor != null) {
            Candidacy.Builder candidacy = Candidacy.newBuilder()
                    .setLastIndex(log.getLastIndex())
                    .setLastTerm(log.getEntryTerm(log.getLastIndex()));
            output.accept(successor.member.nodeId(), createEnvelope().setElectionTrigger(candidacy));
        }
        return successor != null;
    }

    private @Nullable Follower findSuccessor() {
        Follower successor = null;
        for (Follower follower : followers) {
            if (mayLead(follower)
                    && getState(follower).matchIndex() == log.getLastIndex()
                    && (successor == null || follower.lastResponseTimeMs > successor.lastResponseTimeMs)) {
                successor = follower;
            }
        }
        return successor;
    }

    private void send(Follower follower, int entryCount, long flowSequence) throws IOException {
        long previousIndex = getState(follower).nextIndex() - 1;
        Append.Builder append = Append.newBuilder()
                .setCommitIndex(node.state().commitIndex())
                .setQuerySequence(node.state().leaderState().querySequenceNumber(true))
                .setFlowSequence(flowSequence);
        if (previousIndex >= getFirstPreviousIndex()) {
            addEntries(append, previousIndex, entryCount);
        }
        if (previousIndex < getFirstPreviousIndex()) {
            previousIndex = getFirstPreviousIndex();
            append.clearEntries().setIsLogStart(true);
        }
        append.setPreviousIndex(previousIndex).setPreviousTerm(log.getEntryTerm(previousIndex));
        follower.flowSequence = flowSequence == 0 ? follower.flowSequence : flowSequence;
        follower.nextHeartbeatTimeMs = loop.getMonotonicTimeMs() + settings.heartbeatIntervalMs();
        output.accept(follower.member.nodeId(), createEnvelope().setAppend(append));
        scheduleHeartbeats();
    }

    private void addEntries(Append.Builder append, long previousIndex, int entryCount) throws IOException {
        long sizeBytes = 0;
        for (long index = previousIndex + 1; index <= previousIndex + entryCount; index++) {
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

    private void sendDueHeartbeats() throws IOException {
        if (node.state().leaderState() != null) {
            for (Follower follower : followers) {
                if (isHeartbeatDue(follower)) {
                    sendHeartbeat(follower);
                }
            }
            scheduleHeartbeats();
        }
    }

    /** Repeats the sequence number of an unanswered append: if that was lost, the response ends the wait for it. */
    private void sendHeartbeat(Follower follower) throws IOException {
        send(follower, 0, getState(follower).isRequestBackoffSet() ? follower.flowSequence : 0);
    }

    /** Allows a heartbeat a little early, so that both followers' heartbeats share a wake-up. */
    private boolean isHeartbeatDue(Follower follower) {
        return loop.getMonotonicTimeMs() + settings.heartbeatIntervalMs() / 8 >= follower.nextHeartbeatTimeMs;
    }

    private boolean isResponsive(Follower follower) {
        return follower.lastResponseTimeMs >= loop.getMonotonicTimeMs() - settings.getMaxLeaderTimeoutMs();
    }

    private boolean mayLead(Follower follower) {
        return isResponsive(follower) && !follower.lastResponse.getIsRejoining();
    }

    private long getFirstPreviousIndex() {
        return Math.max(log.getBaseIndex(), lastUnreadableIndex);
    }

    private RaftEnvelope.Builder createEnvelope() {
        return RaftEnvelope.newBuilder().setTerm(node.state().term());
    }

    private FollowerState getState(Follower follower) {
        LeaderState leaderState = node.state().leaderState();
        return leaderState.getFollowerState(follower.member);
    }

    private Follower getFollower(NodeId id) {
        return followers.getFirst().member.nodeId().equals(id) ? followers.getFirst() : followers.getLast();
    }
}
