package com.valmere.escrow.replication.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.microraft.RaftInternals;
import com.valmere.escrow.replication.wire.Append;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of MicroRaft over a {@link RaftLog}: it elects leaders, replicates entries and advances the log's commit
 * index. It is stopped and replaced when a snapshot replaces the log. Confined to the event loop.
 *
 * <p>The log is flushed before any message leaves, except a leader's appends, which overlap its own fsync.
 */
public final class Consensus {
    private static final Logger LOGGER = LoggerFactory.getLogger(Consensus.class);

    /** How many entries MicroRaft indexes on the heap, and how many read barriers it queues. */
    private static final int HEAP_ENTRY_COUNT = 4_096;

    private static final int REPORT_INTERVAL_SECONDS = 24 * 60 * 60;
    /** A leader whose every recent fsync took this long, and several times a follower's, transfers its leadership. */
    private static final long SLOW_SYNC_TIME_MS = 8;

    private static final int SLOW_SYNC_FACTOR = 4;

    /** A background fsync that has been running for this long counts like a series of slow ones. */
    private static final long HUNG_SYNC_TIME_MS = 1_000;

    /** The replica that runs the consensus. Only its queries are called from inside MicroRaft. */
    public interface Owner {
        boolean mayVote();

        boolean mayCampaign();

        int getMaxFormatVersion();

        boolean isDemoted();

        /** A round trip or a heartbeat's lateness has reached {@link RaftSettings#slowResponseMs}. */
        void handleLeaderDelay(long delayMs);

        /** The commit index, the role or the leader may have changed. */
        void handleProgress() throws IOException;

        /** The leader's log starts after {@code minIndex}, which this node has not reached. */
        void handleMissingEntries(NodeId leader, long minIndex);
    }

    private final NodeContext context;
    private final RaftSettings settings;
    private final RaftLog log;
    private final Owner owner;
    private final LogAdapter logAdapter;
    private final LoopExecutor executor;
    private final RaftClock clock;
    private final RaftNode node;
    private final RaftInternals internals;
    private final AppendSender appendSender;
    private final LeaderFlusher leaderFlusher;
    private final CommitRecorder commitRecorder;
    private final FailureDetector failureDetector;
    private long leaderCommitIndex;
    private boolean isNewRangeDue;
    private long nextResponseTimeMs = Long.MIN_VALUE;

    public Consensus(
            NodeContext context, RaftSettings settings, RaftLog log, DoubleConsumer syncDurations, Owner owner) {
        this.context = context;
        this.settings = settings;
        this.log = log;
        this.owner = owner;
        // MicroRaft's own timeout only makes a leader without a quorum step down.
        long quorumTimeoutSeconds = Math.ceilDiv(settings.maxLeaderTimeoutMs(), 1000) + 1;
        logAdapter = new LogAdapter(context, log, syncDurations);
        executor = new LoopExecutor(context.loop(), this::finishTask);
        clock = new RaftClock(context.loop(), quorumTimeoutSeconds * 1000);
        node = RaftNode.newBuilder()
                .setGroupId(MessageCodec.GROUP_ID)
                .setConfig(RaftConfig.newBuilder()
                        .setLeaderElectionTimeoutMillis(settings.leaderTimeoutMs() / 4)
                        .setLeaderHeartbeatPeriodSecs(1)
                        .setLeaderHeartbeatTimeoutSecs(quorumTimeoutSeconds)
                        .setCommitCountToTakeSnapshot(HEAP_ENTRY_COUNT)
                        .setMaxPendingLogEntryCount(HEAP_ENTRY_COUNT)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .setRaftNodeReportPublishPeriodSecs(REPORT_INTERVAL_SECONDS)
                        .build())
                .setRestoredState(logAdapter.createRestoredState(RaftInternals.MODELS))
                .setStore(logAdapter)
                .setStateMachine(new EmptyStateMachine(log, this::createRangeId))
                .setTransport(new Outbox())
                .setExecutor(executor)
                .setClock(clock)
                .setRandom(new Random(context.random().nextLong()))
                .build();
        internals = new RaftInternals(node);
        appendSender = new AppendSender(
                context.loop(), settings, log, internals, executor, this::sendEnvelope, this::checkLeaderDelay);
        leaderFlusher = new LeaderFlusher(context.loop(), settings, log, logAdapter, internals, executor);
        commitRecorder = new CommitRecorder(context, settings, log, executor, appendSender);
        failureDetector =
                new FailureDetector(context.id(), context.loop(), settings, executor, this::handleLeaderTimeout);
    }

    public void start() {
        node.start().join();
    }

    public void stop() {
        executor.stop();
        node.terminate();
    }

    /** Returns whether this node was elected, although it may not have committed an entry yet. */
    public boolean isElected() {
        return internals.getLeadership() != null;
    }

    public @Nullable NodeId getLeader() {
        RaftEndpoint leader = internals.getLeader();
        return leader == null ? null : Member.toNodeId(leader);
    }

    /** Returns whether the log has committed an entry of this term, and all that the leader last reported. */
    public boolean isCurrent() {
        long commitIndex = log.getCommitIndex();
        return getLeader() != null
                && (isElected() || commitIndex >= leaderCommitIndex)
                && log.getEntryTerm(commitIndex) == log.getTerm();
    }

    /**
     * Returns whether this leader may append another entry. An entry need not wait for the round trip of the previous
     * one, but it does wait for its fsync, so that entries come no faster than a disk takes them.
     */
    public boolean isReadyForEntry() {
        long inFlightCount = log.getLastIndex() - log.getCommitIndex();
        return inFlightCount == 0 || (inFlightCount < settings.maxInFlightEntryCount() && leaderFlusher.pollFlush());
    }

    /** Appends {@code entry} to the leader's log, and sends it. */
    public void appendEntry(Entry entry) throws IOException {
        if (isNewRangeDue) {
            isNewRangeDue = false;
            entry = entry.toBuilder().setRangeId(createRangeId()).build();
        }
        node.replicate(new LogAdapter.Operation(entry)).exceptionally(failure -> {
            if (isElected()) {
                context.loop().halt("MicroRaft refused its leader's entry", failure);
            }
            return null;
        });
        appendSender.sendDueAppends();
        // A broadcast announces what the leader has synced. Otherwise only an acknowledgement needs that fsync.
        leaderFlusher.flushNewEntries(settings.isCommitBroadcast());
    }

    /** Returns the highest index that any member may have applied, once a quorum has confirmed that this node leads. */
    public CompletableFuture<Long> confirmCommitIndex() {
        long commitIndex = appendSender.getAnnouncedCommitIndex();
        CompletableFuture<?> query = internals.confirmLeadership();
        IoTask.runOrHalt(context.loop(), appendSender::sendDueAppends);
        return query.handleAsync(
                (_, failure) -> {
                    if (failure != null) {
                        throw new UnavailableException(context.id() + " cannot confirm that it leads");
                    }
                    return commitIndex;
                },
                context.loop());
    }

    /** Tells {@code follower} the commit index now, instead of with the next append. */
    public void sendCommitIndex(NodeId follower) {
        if (isElected()) {
            executor.runTask(() -> appendSender.sendCommitIndex(follower));
        }
    }

    /** Asks a follower that holds the leader's whole log to start an election. Returns false if there is none. */
    public boolean triggerElection(Predicate<NodeId> isEligible) {
        return appendSender.triggerElection(isEligible);
    }

    public boolean isHealthySuccessor(NodeId member) {
        return appendSender.isHealthy(
                member, Math.max(SLOW_SYNC_TIME_MS, logAdapter.getSyncTimes().getUpperBoundMs()) * SLOW_SYNC_FACTOR);
    }

    /** Returns whether this leader's disk is persistently much slower than that of a possible successor. */
    public boolean isDiskSlow() {
        long runningMs = leaderFlusher.getRunningTimeMs();
        if (runningMs >= HUNG_SYNC_TIME_MS) {
            return appendSender.hasSuccessor(runningMs / SLOW_SYNC_FACTOR, Integer.MAX_VALUE);
        }
        SyncTimes times = logAdapter.getSyncTimes();
        // Among equal disks, one reaches the count of repeated stalls first.
        return times.getLowerBoundMs() >= SLOW_SYNC_TIME_MS
                && appendSender.hasSuccessor(
                        times.getLowerBoundMs() / SLOW_SYNC_FACTOR,
                        times.isStallingRepeatedly() ? times.getStallCount() / SLOW_SYNC_FACTOR : Integer.MAX_VALUE);
    }

    /** Returns the index after which a follower that is catching up needs the entries. */
    public long getRetainedIndex() {
        return isElected() ? appendSender.getRetainedIndex() : Long.MAX_VALUE;
    }

    public void handleBusyNotice(NodeId sender) {
        failureDetector.handleBusyNotice(sender);
    }

    public void handleDisconnect(NodeId peer) {
        failureDetector.handleDisconnect(peer);
        // A leader that resumes from a snapshot of its memory keeps its term, but not its connections.
        isNewRangeDue |= appendSender.handleDisconnect(peer);
    }

    public void handleEnvelope(NodeId sender, RaftEnvelope envelope) throws InvalidProtocolBufferException {
        if (envelope.getVersion() != MessageCodec.VERSION) {
            throw new InvalidProtocolBufferException("unsupported Raft message version " + envelope.getVersion());
        }
        RaftMessage message = MessageCodec.decodeMessage(sender, envelope);
        if (isElected()
                && envelope.getTerm() == log.getTerm()
                && envelope.getAppendAccepted().getMatchIndex() > log.getLastIndex()) {
            // The follower holds another branch of a fork, and runs a release that does not detect that.
            return;
        }
        if (isReplicationMessage(envelope) || (isVoteRequest(envelope) ? owner.mayVote() : owner.mayCampaign())) {
            executor.runTask(() -> handleMessage(sender, envelope, message));
        }
    }

    private void handleMessage(NodeId sender, RaftEnvelope envelope, RaftMessage message) {
        boolean isLeaderSuspected = isVoteRequest(envelope) && !isElected() && failureDetector.isLeaderSuspected();
        if (isLeaderSuspected) {
            clock.skipLeaderTimeout();
        }
        if (envelope.hasAppend() && envelope.getTerm() >= log.getTerm()) {
            if (!failureDetector.admitAppend(sender, envelope)) {
                return;
            }
            commitRecorder.handleAppend(envelope.getAppend());
        }
        node.handle(message);
        if (envelope.hasPreVoteGranted() && envelope.getTerm() > log.getTerm() + 1 && getLeader() == null) {
            // MicroRaft ignores this term. The node with the longer log could then never reach the other's term.
            internals.restartPreVote(envelope.getTerm());
        } else if (isLeaderSuspected
                && envelope.hasPreVoteRequest()
                && envelope.getPreVoteRequest().getLastIndex() < log.getLastIndex()) {
            // The other follower suspects the leader, but cannot win.
            startCampaign();
        } else if (envelope.getTerm() == log.getTerm()) {
            handleMessageOfCurrentTerm(sender, envelope);
        }
    }

    private void handleMessageOfCurrentTerm(NodeId sender, RaftEnvelope envelope) {
        if (envelope.hasAppend()) {
            Append append = envelope.getAppend();
            leaderCommitIndex = append.getCommitIndex();
            if (append.getIsLogStart()
                    && append.getPreviousIndex() > log.getCommitIndex()
                    && !log.containsEntry(append.getPreviousIndex(), append.getPreviousTerm())) {
                owner.handleMissingEntries(sender, append.getPreviousIndex());
            }
        } else if (isReplicationMessage(envelope) && isElected()) {
            appendSender.handleResponse(sender, envelope);
        } else if (envelope.hasVoteRequest() && log.getVotedFor() == sender.replica()) {
            failureDetector.restartTimeout();
        }
    }

    private void handleLeaderTimeout(long silenceMs) {
        if (internals.canStartPreVote() && getLeader() != null) {
            LOGGER.info(
                    "{} suspects its leader {}, which it last heard {} ms ago", context.id(), getLeader(), silenceMs);
        }
        startCampaign();
    }

    private void startCampaign() {
        if (internals.canStartPreVote()) {
            clock.skipLeaderTimeout();
            internals.startPreVote();
        }
    }

    private void finishTask() throws IOException {
        if (node.getStatus() == RaftNodeStatus.TERMINATED) {
            throw new IllegalStateException("MicroRaft has terminated after a fatal failure");
        }
        if (internals.getLeader() != null) {
            executor.resetElectionBackoff();
        }
        appendSender.sendDueAppends();
        leaderFlusher.flushNewEntries(true);
        log.runMaintenance(context.loop(), settings.segmentSizeBytes());
        long startTimeMs = context.loop().getMonotonicTimeMs();
        owner.handleProgress();
        failureDetector.recordApplyTime(context.loop().getMonotonicTimeMs() - startTimeMs);
        commitRecorder.updateTimer();
    }

    private void checkLeaderDelay(long delayMs) {
        if (delayMs >= settings.slowResponseMs()) {
            owner.handleLeaderDelay(delayMs);
        }
    }

    private void sendMessage(NodeId recipient, RaftMessage message) throws IOException {
        switch (message) {
            // MicroRaft sends each follower one append and waits for its flow control number, which MessageCodec never
            // returns.
            case AppendEntriesRequest _, InstallSnapshotRequest _ -> {}
            case AppendEntriesSuccessResponse response when isRedundant(response) -> {}
            default -> {
                logAdapter.flush();
                sendEnvelope(recipient, MessageCodec.encodeMessage(message, log));
                if (message instanceof AppendEntriesSuccessResponse) {
                    failureDetector.recordResponse(log.getRecordNumber());
                }
            }
        }
    }

    /** A leader needs an answer to its heartbeats only often enough to know that it has a quorum. */
    private boolean isRedundant(AppendEntriesSuccessResponse response) {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (response.getFlowControlSequenceNumber() == AppendWindow.NO_SEQUENCE && nowMs < nextResponseTimeMs) {
            return true;
        }
        nextResponseTimeMs = nowMs + 2 * settings.leaderTimeoutMs();
        return false;
    }

    private void sendEnvelope(NodeId recipient, RaftEnvelope.Builder builder) {
        RaftEnvelope envelope = builder.setVersion(MessageCodec.VERSION)
                .setRecordNumber(log.getRecordNumber())
                .setWitnessedNumber(log.getWitnessedNumber(recipient))
                .setSyncTimeMs((int) logAdapter.getSyncTimes().getUpperBoundMs())
                .setSyncStallCount(logAdapter.getSyncTimes().getStallCount())
                .setIsRejoining(!owner.mayCampaign())
                .setIsDemoted(owner.isDemoted())
                .setMaxFormatVersion(owner.getMaxFormatVersion())
                .build();
        if (isReplicationMessage(envelope) || (isVoteRequest(envelope) ? owner.mayCampaign() : owner.mayVote())) {
            context.network().send(recipient, Channel.RAFT, envelope.toByteString());
        }
    }

    private long createRangeId() {
        long id = Lineage.createRangeId(context.loop().getWallTimeMs(), context.random());
        log.getLineage().markOwnRange(id);
        return id;
    }

    private static boolean isVoteRequest(RaftEnvelope envelope) {
        return envelope.hasPreVoteRequest() || envelope.hasVoteRequest();
    }

    private static boolean isReplicationMessage(RaftEnvelope envelope) {
        return envelope.hasAppend() || envelope.hasAppendAccepted() || envelope.hasAppendRejected();
    }

    private final class Outbox implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            IoTask.runOrHalt(context.loop(), () -> sendMessage(Member.toNodeId(target), message));
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
