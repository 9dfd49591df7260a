package com.valmere.escrow.replication.gate;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.PeerStatus;
import com.valmere.escrow.replication.wire.PeerStatusRequest;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that may have forgotten a vote or an acknowledged entry from breaking Raft's assumptions. Confined to the
 * event loop. The transitions are:
 *
 * <pre>
 * (start)     -> OPEN         the directory is sealed, and the log is intact and no copy
 * (start)     -> CLOSED       otherwise
 * OPEN        -> CLOSED       a peer has witnessed a log record that this disk lacks
 * CLOSED      -> CATCHING_UP  both peers are intact and have told their terms, of which the node adopts the higher
 * CLOSED      -> OPEN         the directories are formatted, and no member has ever begun a term
 * CATCHING_UP -> OPEN         the node has committed every entry that the leader had when it was asked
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
    private final DiskSeals seals;
    private final RaftLog log;
    private final Rpc<PeerStatusRequest, PeerStatus> rpc;
    private final Map<NodeId, PeerStatus> peerStatuses = new LinkedHashMap<>();
    private State state = State.OPEN;
    private boolean isLogLost;
    private int pollingGeneration;
    private PeerStatus catchUpTarget = PeerStatus.getDefaultInstance();

    /** Opens the node's log, and decides whether it can be trusted. */
    public RejoinGate(NodeContext context, RaftSettings settings, Owner owner) throws IOException {
        this.context = context;
        this.settings = settings;
        this.owner = owner;
        this.seals = new DiskSeals(context.disk(), context.id());
        this.log = openLog(context, settings, seals);
        this.rpc = new Rpc<>(context, Channel.REJOIN, PeerStatusRequest.parser(), PeerStatus.parser());
        rpc.serve(this::serveStatus);
        isLogLost = log.getRecordNumber() == 0;
        if (!log.isOriginal() || !seals.isSealed()) {
            close(isLogLost ? "it has no log" : "its data directory is a copy, or was catching up");
        }
    }

    public RaftLog getLog() {
        return log;
    }

    public State getState() {
        return state;
    }

    /** Compares the record number that {@code peer} remembers of this node with the disk. */
    public void checkWitnessedNumber(NodeId peer, long witnessedNumber) throws IOException {
        if (state != State.CLOSED && witnessedNumber > log.getRecordNumber()) {
            close(peer + " has seen log record " + witnessedNumber + ", but the last is " + log.getRecordNumber());
            owner.handleGateChange();
        }
    }

    /** Opens the gate if the log has caught up. */
    public void checkProgress() throws IOException {
        if (state == State.CATCHING_UP && hasTarget() && log.getCommitIndex() >= catchUpTarget.getLastIndex()) {
            open();
        }
    }

    private static RaftLog openLog(NodeContext context, RaftSettings settings, DiskSeals seals) throws IOException {
        long maxCacheBytes = 2L * settings.maxBatchBytes();
        try {
            return RaftLog.open(context.disk(), maxCacheBytes);
        } catch (CorruptLogException e) {
            LOGGER.error("{} quarantines its log: {}", context.id(), e.getMessage());
            seals.breakSeal();
            RaftLog.quarantineFiles(context.disk());
            return RaftLog.open(context.disk(), maxCacheBytes);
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
                .setLastIndex(log.getLastIndex())
                .setWitnessedNumber(log.getWitnessedNumber(peer))
                .build();
    }

    private void close(String reason) throws IOException {
        LOGGER.warn("{} neither votes nor answers until it has caught up from both peers: {}", context.id(), reason);
        seals.breakSeal();
        state = State.CLOSED;
        peerStatuses.clear();
        catchUpTarget = PeerStatus.getDefaultInstance();
        restartPolling();
    }

    private void restartPolling() {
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
        rpc.call(peer, request, 2 * settings.getMaxLeaderTimeoutMs()).thenAccept(status -> {
            if (generation == pollingGeneration) {
                IoTask.runOrHalt(context.loop(), () -> handleStatus(peer, status));
            }
        });
    }

    private void handleStatus(NodeId peer, PeerStatus status) throws IOException {
        if (state == State.CLOSED) {
            peerStatuses.put(peer, status);
            if (peerStatuses.size() == NodeId.REPLICA_COUNT - 1) {
                leaveClosedState();
            }
        }
        if (state == State.CATCHING_UP && status.getIsLeader() && status.getTerm() > catchUpTarget.getTerm()) {
            catchUpTarget = status;
            checkProgress();
        }
    }

    private void leaveClosedState() throws IOException {
        int highestTerm = log.getTerm();
        long witnessedNumber = 0;
        boolean arePeersIntact = true;
        boolean isAnyLogLost = isLogLost;
        for (PeerStatus status : peerStatuses.values()) {
            highestTerm = Math.max(highestTerm, status.getTerm());
            witnessedNumber = Math.max(witnessedNumber, status.getWitnessedNumber());
            arePeersIntact &= status.getDisk() == PeerStatus.Disk.DISK_INTACT;
            isAnyLogLost |= status.getDisk() == PeerStatus.Disk.DISK_LOST;
        }
        if (highestTerm == 0 && !isAnyLogLost) {
            log.skipRecordNumbers(witnessedNumber);
            open();
        } else if (arePeersIntact) {
            // The node may have voted in that term. A vote for itself rules out a second one.
            log.setTermAndVote(highestTerm, context.id().replica());
            log.skipRecordNumbers(witnessedNumber);
            state = State.CATCHING_UP;
            restartPolling();
            owner.handleGateChange();
        }
    }

    /** A deposed leader's log says nothing about what its successor commits. */
    private boolean hasTarget() {
        return catchUpTarget.getIsLeader() && catchUpTarget.getTerm() == log.getTerm();
    }

    private void open() throws IOException {
        log.flush();
        seals.createSeal();
        RaftLog.deleteQuarantinedFiles(context.disk());
        state = State.OPEN;
        isLogLost = false;
        LOGGER.info("{} has caught up to index {} and may vote", context.id(), log.getCommitIndex());
        owner.handleGateChange();
    }
}
