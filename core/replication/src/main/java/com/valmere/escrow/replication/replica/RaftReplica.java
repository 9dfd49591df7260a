package com.valmere.escrow.replication.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.replication.AbandonedBranch;
import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.gate.ForkDetector;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.gate.RejoinGate;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.raft.Consensus;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Metrics;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the parts of a replica. {@link Consensus} runs while the {@link RejoinGate} trusts the log enough and the
 * {@link StateMachineDriver} has a usable state. Confined to the event loop.
 */
final class RaftReplica<R> implements Replica<R>, Consensus.Owner, RejoinGate.Owner, StateMachineDriver.Owner {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
    private static final long IDLE_POLL_INTERVAL_MS = 5;

    private record Leadership(@Nullable NodeId leader, int term) {}

    private final NodeContext context;
    private final NodeContext networkContext;
    private final RaftSettings settings;
    private final RejoinGate gate;
    private final RaftLog log;
    private final ForkDetector forkDetector;
    private final AbandonedBranchReader branchReader;
    private final CommandQueue<R> commands;
    private final StateMachineDriver<R> state;
    private final RaftCommittedLog committedLog;
    private final ReadBarriers readBarriers;
    private final LeadershipTransfer transfer;
    private final SlowLeaderDetector slowLeaderDetector;
    private final ProgressMonitor progressMonitor;
    private final DoubleConsumer syncDurations;
    private final List<Runnable> leadershipListeners = new ArrayList<>();
    /** The highest command format version of each member, in replica order; 0 if it has reported none. */
    private final int[] maxFormatVersions = new int[NodeId.REPLICA_COUNT];

    private @Nullable Consensus consensus;
    private volatile @Nullable NodeId leader;
    private volatile Leadership leadership = new Leadership(null, 0);
    private volatile boolean isElected;
    private volatile boolean isLeader;
    private volatile boolean isReady;
    private boolean isProposalScheduled;

    RaftReplica(NodeContext context, NodeContext networkContext, RaftSettings settings, StateMachine<R> stateMachine)
            throws IOException {
        this.context = context;
        this.networkContext = networkContext;
        this.settings = settings;
        maxFormatVersions[context.id().replica() - 1] = stateMachine.getMaxFormatVersion();
        gate = new RejoinGate(context, settings, this);
        log = gate.getLog();
        forkDetector = new ForkDetector(log);
        branchReader = new AbandonedBranchReader(context, gate);
        commands = new CommandQueue<>(settings);
        state = new StateMachineDriver<>(context, settings, stateMachine, log, commands, this);
        committedLog = new RaftCommittedLog(log, state);
        readBarriers =
                new ReadBarriers(context, settings, () -> mayCampaign() ? consensus : null, state::getAppliedIndex);
        transfer = new LeadershipTransfer(context, settings, this::scheduleProposal);
        slowLeaderDetector = new SlowLeaderDetector(context, networkContext.loop(), settings, this, gate);
        progressMonitor = new ProgressMonitor(context.loop(), settings);
        syncDurations = context.metrics()
                .createDurationHistogram("escrow_raft_sync_seconds", "Duration of a write and fsync of the Raft log.");
    }

    void start() throws IOException {
        state.restoreState();
        registerGauges(context.metrics());
        context.network().subscribe(Channel.RAFT, this::handleMessage);
        context.network().addDisconnectListener(peer -> {
            if (consensus != null) {
                consensus.handleDisconnect(peer);
            }
        });
        context.network().subscribe(Channel.LEADER_BUSY, (sender, _) -> {
            if (consensus != null) {
                consensus.handleBusyNotice(sender);
            }
        });
        if (!networkContext.equals(context)) {
            BusyLeaderNotifier.start(networkContext, settings, context.loop(), () -> isElected);
        }
        updateConsensus();
    }

    @Override
    public CompletableFuture<R> submit(ByteString command) {
        return addCommand(command, false);
    }

    @Override
    public CompletableFuture<R> submitDeferrable(ByteString command) {
        return addCommand(command, true);
    }

    private CompletableFuture<R> addCommand(ByteString command, boolean isDeferrable) {
        if (!isLeader) {
            return CompletableFuture.failedFuture(new UnavailableException(context.id() + " is not the leader"));
        }
        scheduleProposal();
        slowLeaderDetector.recordCommand(command.size());
        return commands.addCommand(command, isDeferrable);
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return readBarriers.awaitBarrier();
    }

    @Override
    public boolean isLeader() {
        return isLeader;
    }

    @Override
    public @Nullable NodeId getLeader() {
        return leader;
    }

    @Override
    public int getTermOfLeader(NodeId node) {
        Leadership known = leadership;
        // A vote can leave before updateLeadership runs, but not before the log has its term.
        return node.equals(known.leader()) && known.term() == log.getTerm() ? known.term() : 0;
    }

    @Override
    public boolean isReady() {
        return isReady;
    }

    @Override
    public CommittedLog getCommittedLog() {
        return committedLog;
    }

    @Override
    public CompletableFuture<List<AbandonedBranch>> readAbandonedBranches(Predicate<ByteString> isSelected) {
        return branchReader.readBranches(isSelected);
    }

    @Override
    public boolean hasUsableState() {
        return state.isUsable() && state.getAppliedIndex() > 0;
    }

    @Override
    public boolean hasQuorum() {
        return progressMonitor.hasQuorum();
    }

    @Override
    public int getGroupFormatVersion() {
        int groupVersion = Integer.MAX_VALUE;
        for (int version : maxFormatVersions) {
            groupVersion = Math.min(groupVersion, version);
        }
        return Math.max(groupVersion, 1);
    }

    @Override
    public int getMaxFormatVersion() {
        return maxFormatVersions[context.id().replica() - 1];
    }

    @Override
    public void addLeadershipListener(Runnable listener) {
        leadershipListeners.add(listener);
    }

    @Override
    public void addRejoinListener(Runnable listener) {
        gate.addRejoinListener(listener);
    }

    @Override
    public boolean isHealthySuccessor(NodeId member) {
        return isLeader && consensus != null && consensus.isHealthySuccessor(member);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(Predicate<NodeId> isEligible) {
        return isLeader ? transfer.start(isEligible) : CompletableFuture.completedFuture(null);
    }

    @Override
    public void reportCorruption(CorruptStateException cause) {
        context.loop().execute(() -> state.reportCorruption(cause));
    }

    @Override
    public boolean mayVote() {
        return mayCampaign() || gate.getState() == RejoinGate.State.REFILLING;
    }

    @Override
    public boolean mayCampaign() {
        return gate.getState() == RejoinGate.State.OPEN;
    }

    @Override
    public boolean isDemoted() {
        return slowLeaderDetector.isDemoted();
    }

    @Override
    public void handleLeaderDelay(long delayMs) {
        slowLeaderDetector.handleLeaderDelay(delayMs);
    }

    @Override
    public void handleProgress() throws IOException {
        proposeBatch();
        if (state.getAppliedIndex() < log.getCommitIndex()) {
            // An append or its acknowledgement must not wait while this node applies the previous entry.
            context.network().flush();
        }
        state.applyCommittedEntries();
        progressMonitor.recordCommitIndex(log.getCommitIndex(), consensus != null && consensus.isCurrent());
        gate.checkProgress();
        updateLeadership();
        if (isReady) {
            state.abandonStaleDownload();
        }
        readBarriers.releaseBarriers();
    }

    @Override
    public void handleMissingEntries(NodeId source, long minIndex) {
        isReady = false;
        state.fetchSnapshot(source, minIndex);
    }

    @Override
    public void handleDivergence(NodeId peer, boolean isForkProven) {
        LOGGER.error(
                "{} has committed up to index {}, and {} may lack some of that. It moves its data to {}/ and refills.",
                context.id(),
                log.getCommitIndex(),
                peer,
                PreservedDirectories.DIRECTORY);
        state.suspendWrites();
        updateConsensus();
        preserveHistoryWhenIdle(isForkProven);
    }

    @Override
    public void handleGateChange() {
        updateConsensus();
    }

    @Override
    public void handleStateChange() {
        updateConsensus();
    }

    @Override
    public boolean isOnlySource(NodeId peer) {
        return gate.isRefillingFromSource(peer);
    }

    @Override
    public long getRetainedIndex() {
        return Math.min(
                committedLog.getRetainedIndex(), consensus == null ? Long.MAX_VALUE : consensus.getRetainedIndex());
    }

    private void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        RaftEnvelope envelope = RaftEnvelope.parseFrom(payload);
        maxFormatVersions[sender.replica() - 1] = Math.max(1, envelope.getMaxFormatVersion());
        switch (consensus == null ? ForkDetector.Result.NO_FORK : forkDetector.checkEnvelope(envelope, mayCampaign())) {
            case NO_FORK -> handleEnvelope(sender, envelope);
            case PEER_BRANCH_WINS -> handleDivergence(sender, true);
            case LOCAL_BRANCH_WINS -> LOGGER.debug("{} ignores {}, whose history has forked", context.id(), sender);
        }
    }

    private void handleEnvelope(NodeId sender, RaftEnvelope envelope) throws InvalidProtocolBufferException {
        log.witnessNumber(sender, envelope.getRecordNumber());
        IoTask.runOrHalt(context.loop(), () -> {
            gate.checkWitnessedNumber(sender, envelope.getWitnessedNumber());
            gate.checkCandidacy(sender, envelope);
            if (leader != null && !envelope.getIsRejoining()) {
                gate.handleIntactPeer();
            }
        });
        if (consensus != null) {
            consensus.handleEnvelope(sender, envelope);
        }
    }

    private void preserveHistoryWhenIdle(boolean isForkProven) {
        if (!state.isIdle() || log.isMaintenanceRunning()) {
            context.loop().schedule(IDLE_POLL_INTERVAL_MS, () -> preserveHistoryWhenIdle(isForkProven));
            return;
        }
        IoTask.runOrHalt(context.loop(), () -> {
            gate.preserveHistory(isForkProven);
            forkDetector.forgetFork();
            state.resumeWrites();
            updateConsensus();
        });
    }

    private void updateConsensus() {
        boolean shouldRun = state.isUsable() && gate.getState() != RejoinGate.State.CLOSED;
        if (consensus != null && !shouldRun) {
            consensus.stop();
            consensus = null;
        } else if (consensus == null && shouldRun) {
            consensus = new Consensus(context, settings, log, syncDurations, this);
            consensus.start();
        }
        updateLeadership();
    }

    /** Proposes in a later task, so that the commands of one loop iteration share an entry. */
    private void scheduleProposal() {
        if (!isProposalScheduled) {
            isProposalScheduled = true;
            context.loop().execute(() -> {
                isProposalScheduled = false;
                IoTask.runOrHalt(context.loop(), this::proposeBatch);
            });
        }
    }

    private void proposeBatch() throws IOException {
        if (!isLeader || consensus == null || !consensus.isElected() || !consensus.isReadyForEntry()) {
            return;
        }
        if (consensus.isDiskSlow()) {
            slowLeaderDetector.markDemoted();
            transfer.startForSlowDisk();
        }
        if (transfer.isRunning()) {
            transfer.triggerElection(consensus);
        } else if (commands.isEntryDue(log.getLastIndex() > log.getCommitIndex())) {
            consensus.appendEntry(commands.createEntry(log.getLastIndex() + 1, log.getTerm()));
        }
    }

    private void updateLeadership() {
        Consensus voter = mayCampaign() ? consensus : null;
        boolean isCurrent = voter != null && voter.isCurrent();
        isReady = voter != null && (isReady || isCurrent);
        isElected = voter != null && voter.isElected();
        boolean isLeaderNow = isElected && isCurrent;
        // The leader is not exposed to callers until it accepts commands.
        NodeId leaderNow = voter == null || (isElected && !isLeaderNow) ? null : voter.getLeader();
        if (log.getTerm() != leadership.term() || !Objects.equals(leaderNow, leadership.leader())) {
            leadership = new Leadership(leaderNow, log.getTerm());
        }
        if (isLeaderNow == isLeader && Objects.equals(leaderNow, leader)) {
            return;
        }
        if (isLeader && !transfer.isRunning()) {
            slowLeaderDetector.markDemoted();
        } else if (isLeaderNow) {
            slowLeaderDetector.handleTakeover();
        }
        isLeader = isLeaderNow;
        leader = leaderNow;
        progressMonitor.handleLeaderChange(leader != null);
        LOGGER.info("{} is in term {} with leader {}", context.id(), log.getTerm(), leader);
        UnavailableException failure = new UnavailableException("the leader of " + context.id() + " has changed");
        commands.failCommands(failure);
        readBarriers.failBarriers(failure);
        if (leader != null) {
            transfer.finish();
        }
        List.copyOf(leadershipListeners).forEach(Runnable::run);
    }

    private double countPreservedDirectories() {
        try {
            return gate.getPreservedDirectories().listNames().size();
        } catch (IOException _) {
            return Double.NaN;
        }
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge(
                "escrow_raft_preserved_directories",
                "Forked histories that await recovery.",
                this::countPreservedDirectories);
        metrics.registerGauge("escrow_raft_leader", "1 if this node leads its group.", () -> isLeader ? 1 : 0);
        metrics.registerGauge("escrow_raft_ready", "1 if this node has caught up and may vote.", () -> isReady ? 1 : 0);
        metrics.registerGauge(
                "escrow_raft_demoted",
                "1 from a loss of leadership by a fault until this node is healthy.",
                () -> isDemoted() ? 1 : 0);
        metrics.registerGauge("escrow_raft_term", "The Raft term, which rises with each election.", log::getTerm);
        metrics.registerGauge("escrow_raft_applied_index", "The last applied entry.", state::getAppliedIndex);
        metrics.registerGauge("escrow_raft_snapshot_index", "The durable snapshot's entry.", state::getSnapshotIndex);
        metrics.registerGauge(
                "escrow_raft_pending_bytes", "Commands that wait for an entry.", commands::getWaitingBytes);
    }
}
