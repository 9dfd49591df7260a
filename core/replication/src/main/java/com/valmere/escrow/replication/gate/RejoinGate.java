package com.valmere.escrow.replication.gate;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.PeerStatus;
import com.valmere.escrow.replication.wire.PeerStatusRequest;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.replication.wire.TrustRecord;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that may have forgotten a vote or an acknowledged entry from breaking Raft's assumptions. Confined to the
 * event loop. The transitions are:
 *
 * <pre>
 * (start)     -> OPEN         the directory is trusted, and the log is intact and no copy
 * (start)     -> REFILLING    the same, and the node was refilling
 * (start)     -> CLOSED       otherwise
 * (any)       -> CLOSED       a peer has witnessed a log record that this disk lacks
 * OPEN        -> CLOSED       the log is empty, and a candidate has committed entries
 * CLOSED      -> CATCHING_UP  both peers are intact and have told their terms, of which the node adopts the higher
 * CLOSED      -> OPEN         this directory and a peer's are formatted, none is damaged, and no member has ever begun a term
 * CLOSED      -> OPEN         both peers are refilling, so they have chosen this node's history
 * CATCHING_UP -> OPEN         the node has committed every entry that the leader had when it was asked
 * OPEN        -> REFILLING    the node's branch of a fork has lost, and is preserved
 * CLOSED      -> REFILLING    an operator has made a peer the group's source; also from CATCHING_UP
 * REFILLING   -> OPEN         as from CATCHING_UP, or the node has new entries that the source has lost
 * </pre>
 *
 * <p>Both peers must answer because either may lead a term that the other has not heard of, by this node's lost vote.
 */
public final class RejoinGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinGate.class);

    public enum State {
        /** The node exchanges no Raft messages. */
        CLOSED,
        /** The node accepts entries, but neither votes, campaigns nor answers. */
        CATCHING_UP,
        /** Like CATCHING_UP, but the node votes, because the one node with the chosen history needs a quorum. */
        REFILLING,
        OPEN
    }

    /** The replica behind the gate. */
    public interface Owner {
        boolean isLeader();

        void handleGateChange() throws IOException;
    }

    private final NodeContext context;
    private final RaftSettings settings;
    private final Owner owner;
    private final DiskTrust diskTrust;
    private final PreservedDirectories preservedDirectories;
    private final RaftLog log;
    private final ProgressRecorder progressRecorder;
    private final Rpc<PeerStatusRequest, PeerStatus> rpc;
    private final Map<NodeId, PeerStatus> peerStatuses = new LinkedHashMap<>();
    private final List<Runnable> rejoinListeners = new ArrayList<>();
    private final Set<NodeId> sourcePeers = new HashSet<>();
    private State state = State.OPEN;
    private boolean isLogLost;
    private boolean isSource;
    private int pollingGeneration;
    private int refillStartTerm;
    private PeerStatus catchUpTarget = PeerStatus.getDefaultInstance();

    /** Opens the node's log, and decides whether it can be trusted. */
    public RejoinGate(NodeContext context, RaftSettings settings, Owner owner) throws IOException {
        this.context = context;
        this.settings = settings;
        this.owner = owner;
        this.diskTrust = new DiskTrust(context.disk(), context.id());
        this.preservedDirectories = new PreservedDirectories(context.disk());
        preservedDirectories.completePendingMove();
        this.log = openLog();
        this.progressRecorder = new ProgressRecorder(context, log, diskTrust);
        this.rpc = new Rpc<>(context, Channel.REJOIN, PeerStatusRequest.parser(), PeerStatus.parser());
        rpc.serve(this::serveStatus);
        isLogLost = log.getRecordNumber() == 0;
        TrustRecord trust = log.isOriginal() ? diskTrust.findTrustRecord(log.getRecordNumber()) : null;
        isSource = trust != null && trust.getRole() == TrustRecord.Role.ROLE_SOURCE;
        if (trust == null) {
            close(isLogLost ? "it has no log" : "its data directory is new, is a copy, or was catching up");
        } else if (trust.getRole() == TrustRecord.Role.ROLE_REFILLING) {
            refillStartTerm = trust.hasRefillStartTerm() ? trust.getRefillStartTerm() : log.getTerm();
            startCatchUp(State.REFILLING);
        }
    }

    public RaftLog getLog() {
        return log;
    }

    public State getState() {
        return state;
    }

    /** Returns whether this node refills from {@code peer}, whose disk an operator has declared the group's only one. */
    public boolean isRefillingFromSource(NodeId peer) {
        return state == State.REFILLING && sourcePeers.contains(peer);
    }

    public PreservedDirectories getPreservedDirectories() {
        return preservedDirectories;
    }

    /** Runs {@code listener} now unless the gate is open, and whenever it ceases to be. */
    public void addRejoinListener(Runnable listener) {
        rejoinListeners.add(listener);
        if (state != State.OPEN) {
            listener.run();
        }
    }

    /** Sends a request that has no effect, and that a node of any release answers from its event loop. */
    public CompletableFuture<?> pingPeer(NodeId peer) {
        return rpc.call(peer, PeerStatusRequest.getDefaultInstance(), settings.leaderTimeoutMs());
    }

    /** Ends this node's role as the source: a peer has caught up, so this disk is no longer the only one. */
    public void handleIntactPeer() throws IOException {
        if (isSource) {
            isSource = false;
            markTrusted(TrustRecord.Role.ROLE_MEMBER);
        }
    }

    /** Moves the node's history to a preserved directory, and empties the log. No file may have a running write. */
    public void preserveHistory(boolean isForkProven) throws IOException {
        log.flush();
        diskTrust.revokeTrust();
        preservedDirectories.preserveData(context.loop().getWallTimeMs(), isForkProven);
        // The witnessed numbers would close the gate of the peer that was rolled back, although its branch has won.
        log.forgetWitnessedNumbers();
        log.recreateFiles(context.disk());
        if (state == State.OPEN || state == State.REFILLING) {
            startRefill();
        } else {
            startCatchUp(state);
        }
    }

    /** Compares the record number that {@code peer} remembers of this node with the disk. */
    public void checkWitnessedNumber(NodeId peer, long witnessedNumber) throws IOException {
        if (state != State.CLOSED && witnessedNumber > log.getRecordNumber()) {
            close(peer + " has seen log record " + witnessedNumber + ", but the last is " + log.getRecordNumber());
            owner.handleGateChange();
        }
    }

    /**
     * Closes the gate of a formatted node that is asked for its vote in a group with committed entries, before it has
     * received any. It may replace a node that had acknowledged more of them than the candidate holds.
     */
    public void checkCandidacy(NodeId peer, RaftEnvelope envelope) throws IOException {
        long commitIndex = Math.max(
                envelope.getPreVoteRequest().getCommitIndex(),
                envelope.getVoteRequest().getCommitIndex());
        if (state == State.OPEN && log.getLastIndex() == 0 && commitIndex > 0) {
            isLogLost = true;
            close("its log is empty, but " + peer + " has committed up to index " + commitIndex);
            owner.handleGateChange();
        }
    }

    /** Records the log's progress, and opens the gate if the log has caught up. */
    public void checkProgress() throws IOException {
        progressRecorder.recordProgress();
        if (isCatchingUp() && hasTarget() && log.getCommitIndex() >= catchUpTarget.getLastIndex()) {
            open();
        }
    }

    private RaftLog openLog() throws IOException {
        long maxCacheBytes = 2L * settings.maxBatchBytes();
        retainQuarantinedLog();
        try {
            return RaftLog.open(context.disk(), maxCacheBytes);
        } catch (CorruptLogException e) {
            LOGGER.error("{} quarantines its log: {}", context.id(), e.getMessage());
            diskTrust.revokeTrust();
            RaftLog.quarantineFiles(context.disk());
            retainQuarantinedLog();
            return RaftLog.open(context.disk(), maxCacheBytes);
        }
    }

    /**
     * A damaged log may have forked unnoticed. A store's is preserved with the snapshot and the state files, which determine
     * the results of its commands. Nothing replays a shard's, so that node keeps its snapshot.
     */
    private void retainQuarantinedLog() throws IOException {
        if (!RaftLog.hasQuarantinedFiles(context.disk())) {
            return;
        }
        long wallTimeMs = context.loop().getWallTimeMs();
        if (context.id().role() == NodeId.Role.STORE) {
            diskTrust.revokeTrust();
            preservedDirectories.preserveData(wallTimeMs, false);
        } else {
            Disk quarantine = context.disk().openDirectory(RaftLog.QUARANTINE_DIRECTORY);
            Directories.moveFiles(quarantine, quarantine.openDirectory(Long.toString(wallTimeMs)));
        }
    }

    /** Followers exchange no Raft messages, so this is where one learns that the other has a new disk. */
    private CompletableFuture<PeerStatus> serveStatus(NodeId peer, PeerStatusRequest request) {
        if (state == State.OPEN && request.getRecordNumber() > log.getWitnessedNumber(peer)) {
            log.witnessNumber(peer, request.getRecordNumber());
            IoTask.runOrHalt(context.loop(), log::flush);
        }
        return CompletableFuture.completedFuture(createStatus(peer));
    }

    private PeerStatus createStatus(NodeId peer) {
        PeerStatus.Disk untrustedDisk = isLogLost ? PeerStatus.Disk.DISK_LOST : PeerStatus.Disk.DISK_UNVERIFIED;
        return PeerStatus.newBuilder()
                .setDisk(state == State.OPEN ? PeerStatus.Disk.DISK_INTACT : untrustedDisk)
                .setTerm(log.getTerm())
                .setIsLeader(owner.isLeader())
                .setIsSource(isSource)
                .setIsUnformatted(!DiskTrust.isFormatted(context.disk()))
                .setIsRefilling(state == State.REFILLING)
                .setLastIndex(log.getLastIndex())
                .setWitnessedNumber(log.getWitnessedNumber(peer))
                .build();
    }

    private void close(String reason) throws IOException {
        LOGGER.warn("{} neither votes nor answers until it has caught up from both peers: {}", context.id(), reason);
        diskTrust.revokeTrust();
        isSource = false;
        peerStatuses.clear();
        startCatchUp(State.CLOSED);
    }

    private void startRefill() throws IOException {
        refillStartTerm = log.getTerm();
        log.flush();
        diskTrust.markRefilling(refillStartTerm, log.getRecordNumber());
        startCatchUp(State.REFILLING);
    }

    /** Enters {@code newState}, and polls the peers for a new target. */
    private void startCatchUp(State newState) {
        if (state == State.OPEN) {
            rejoinListeners.forEach(Runnable::run);
        }
        state = newState;
        catchUpTarget = PeerStatus.getDefaultInstance();
        pollingGeneration++;
        for (NodeId peer : context.id().getGroupMembers()) {
            if (!peer.equals(context.id())) {
                pollPeer(peer, pollingGeneration);
            }
        }
    }

    /** Polls until the gate opens. Answers to calls of an earlier generation are ignored. */
    private void pollPeer(NodeId peer, int generation) {
        if (state == State.OPEN || generation != pollingGeneration) {
            return;
        }
        context.loop().schedule(settings.leaderTimeoutMs(), () -> pollPeer(peer, generation));
        PeerStatusRequest request = PeerStatusRequest.newBuilder()
                .setRecordNumber(log.getRecordNumber())
                .build();
        rpc.call(peer, request, 2 * settings.maxLeaderTimeoutMs()).thenAccept(status -> {
            if (generation == pollingGeneration) {
                IoTask.runOrHalt(context.loop(), () -> handleStatus(peer, status));
            }
        });
    }

    private void handleStatus(NodeId peer, PeerStatus status) throws IOException {
        if (status.getIsSource()) {
            sourcePeers.add(peer);
        } else {
            sourcePeers.remove(peer);
        }
        if (status.getIsSource() && (state == State.CLOSED || state == State.CATCHING_UP)) {
            LOGGER.warn("{} refills from {}, which an operator has made the source of its group", context.id(), peer);
            if (state == State.CLOSED) {
                adoptTerm(Math.max(log.getTerm(), status.getTerm()), status.getWitnessedNumber());
            }
            startRefill();
            owner.handleGateChange();
        } else if (state == State.REFILLING && status.getIsSource() && isAheadOfSource(status)) {
            open();
        } else if (state == State.CLOSED) {
            peerStatuses.put(peer, status);
            if (peerStatuses.size() == NodeId.REPLICA_COUNT - 1) {
                leaveClosedState();
            }
        }
        if (isCatchingUp() && status.getIsLeader() && status.getTerm() > catchUpTarget.getTerm()) {
            catchUpTarget = status;
            checkProgress();
        }
    }

    /**
     * A source that lost power may lack entries that it had sent. This node then denies it its vote, so it must be able to
     * campaign itself. An entry of a term after the refill's start proves that the log has that leader's whole history.
     */
    private boolean isAheadOfSource(PeerStatus source) {
        return log.getLastIndex() > source.getLastIndex() && log.getEntryTerm(log.getLastIndex()) > refillStartTerm;
    }

    private void leaveClosedState() throws IOException {
        int highestTerm = log.getTerm();
        long witnessedNumber = 0;
        boolean arePeersIntact = true;
        boolean isAnyLogLost = isLogLost;
        boolean isAnyPeerFormatted = false;
        for (PeerStatus status : peerStatuses.values()) {
            highestTerm = Math.max(highestTerm, status.getTerm());
            witnessedNumber = Math.max(witnessedNumber, status.getWitnessedNumber());
            arePeersIntact &= status.getDisk() == PeerStatus.Disk.DISK_INTACT;
            isAnyLogLost |= status.getDisk() == PeerStatus.Disk.DISK_LOST && !status.getIsUnformatted();
            isAnyPeerFormatted |= !status.getIsUnformatted();
        }
        if (highestTerm == 0 && !isAnyLogLost && isAnyPeerFormatted) {
            log.skipRecordNumbers(witnessedNumber);
            open();
        } else if (!isLogLost && peerStatuses.values().stream().allMatch(PeerStatus::getIsRefilling)) {
            adoptTerm(highestTerm, witnessedNumber);
            open();
        } else if (arePeersIntact) {
            adoptTerm(highestTerm, witnessedNumber);
            startCatchUp(State.CATCHING_UP);
            owner.handleGateChange();
        }
    }

    private void adoptTerm(int term, long witnessedNumber) throws IOException {
        // The node may have voted in that term. A vote for itself rules out a second one.
        log.setTermAndVote(term, context.id().replica());
        log.skipRecordNumbers(witnessedNumber);
    }

    private boolean isCatchingUp() {
        return state == State.CATCHING_UP || state == State.REFILLING;
    }

    private void markTrusted(TrustRecord.Role role) throws IOException {
        log.flush();
        diskTrust.markTrusted(role, log.getRecordNumber());
    }

    /** A deposed leader's log says nothing about what its successor commits. */
    private boolean hasTarget() {
        return catchUpTarget.getIsLeader() && catchUpTarget.getTerm() == log.getTerm();
    }

    private void open() throws IOException {
        markTrusted(TrustRecord.Role.ROLE_MEMBER);
        state = State.OPEN;
        isLogLost = false;
        sourcePeers.clear();
        LOGGER.info("{} has caught up to index {} and may vote", context.id(), log.getCommitIndex());
        owner.handleGateChange();
    }
}
