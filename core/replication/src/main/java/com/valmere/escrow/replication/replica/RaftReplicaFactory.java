package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.replication.wire.TrustRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Starts a node's one replica. Call it on the node's event loop. */
public final class RaftReplicaFactory implements Replica.Factory {
    private final NodeContext context;
    private final NodeContext networkContext;
    private final RaftSettings settings;

    public RaftReplicaFactory(NodeContext context, RaftSettings settings) {
        this(context, context, settings);
    }

    /** @param networkContext that of the event loop which carries the node's peer connections */
    public RaftReplicaFactory(NodeContext context, NodeContext networkContext, RaftSettings settings) {
        this.context = context;
        this.networkContext = networkContext;
        this.settings = settings;
    }

    /** Makes an empty data directory a founding member of a new group. A node never does this by itself. */
    public static void formatDisk(Disk disk, NodeId id) throws IOException {
        if (DiskTrust.isFormatted(disk)) {
            throw new IOException("the data directory of " + id + " is already formatted");
        }
        trustDisk(disk, id);
    }

    /**
     * Like {@link #formatDisk}, for a caller that does not format the whole group, and so cannot know that it is new. The node
     * votes only once both peers have confirmed that, or once it has caught up from them.
     */
    public static void formatUnverifiedDisk(Disk disk, NodeId id) throws IOException {
        formatDisk(disk, id);
        new DiskTrust(disk, id).revokeTrust();
    }

    /**
     * Lets a stopped node vote with the data directory that it has, even a copy. This is for an operator who moves or
     * restores a whole group. Commands that were acknowledged after the copy was made may be lost.
     */
    public static void trustDisk(Disk disk, NodeId id) throws IOException {
        markTrusted(disk, id, TrustRecord.Role.ROLE_MEMBER);
    }

    /**
     * Like {@link #trustDisk}, and makes the stopped node the source of its group: a peer that has lost its disk refills
     * from it without waiting for the third node. The role ends once a peer has caught up. This is for an operator whose
     * group has one disk left. Commands that only the other two disks held are lost.
     */
    public static void promoteDisk(Disk disk, NodeId id) throws IOException {
        verifySurvivingDisk(disk, id);
        try (StoppedReplica replica = new StoppedReplica(disk)) {
            RaftLog log = replica.getLog();
            // A shard's node whose log was quarantined has only its snapshot's term.
            log.setTermAndVote(Math.max(log.getTerm(), log.getEntryTerm(log.getLastIndex())), id.replica());
            log.flush();
        }
        markTrusted(disk, id, TrustRecord.Role.ROLE_SOURCE);
    }

    /** Returns whether the stopped node would vote at once, and has no role in a refill. */
    public static boolean isTrustedMember(Disk disk) throws IOException {
        NodeId owner = DiskTrust.findOwner(disk);
        if (owner == null) {
            return false;
        }
        try (RaftLog log = RaftLog.open(disk, 0)) {
            TrustRecord trust =
                    log.isOriginal() ? new DiskTrust(disk, owner).findTrustRecord(log.getRecordNumber()) : null;
            return trust != null && trust.getRole() == TrustRecord.Role.ROLE_MEMBER;
        } catch (CorruptLogException _) {
            return false;
        }
    }

    /** Like {@link #trustDisk}, for the complete copy of an {@link #isTrustedMember} that never runs again. It keeps what that has witnessed. */
    public static void trustExactCopy(Disk disk, NodeId id) throws IOException {
        try (RaftLog log = RaftLog.open(disk, 0)) {
            // The new record names the copied file as its own.
            log.flush();
            new DiskTrust(disk, id).markTrusted(TrustRecord.Role.ROLE_MEMBER, log.getRecordNumber());
        }
    }

    /** Throws unless the stopped node can rebuild its state from {@code disk} without a peer. Reads the whole snapshot. */
    public static void verifySurvivingDisk(Disk disk, NodeId id) throws IOException {
        String prefix = "cannot make " + id + " the source of its group: ";
        SnapshotStore snapshots = new SnapshotStore(disk);
        // The damage that caused a quarantine may follow the snapshot, in which case the replay repairs it.
        snapshots.restoreQuarantinedFiles();
        if (!snapshots.verifySnapshot()) {
            throw new IOException(prefix + "its snapshot or a state file is damaged. " + getRecoveryAdvice(id));
        }
        try (StoppedReplica replica = new StoppedReplica(disk)) {
            if (replica.getLog().getLastIndex() == 0) {
                throw new IOException(prefix + "its data directory has no entry");
            }
        } catch (CorruptStateException e) {
            throw new IOException(prefix + e.getMessage() + ". " + getRecoveryAdvice(id), e);
        }
    }

    private static String getRecoveryAdvice(NodeId id) {
        return id.role() == NodeId.Role.HUB
                ? "Restore the hubs from a backup."
                : "Copy its data directory, and run 'escrow store rebuild --discard-data' with --from and that copy.";
    }

    private static void markTrusted(Disk disk, NodeId id, TrustRecord.Role role) throws IOException {
        DiskTrust diskTrust = new DiskTrust(disk, id);
        try (RaftLog log = RaftLog.open(disk, 0)) {
            // A copied marker file may not be durable, so it is replaced.
            diskTrust.revokeTrust();
            log.forgetWitnessedNumbers();
            log.flush();
            diskTrust.markTrusted(role, log.getRecordNumber());
        }
    }

    @Override
    public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
        try {
            RaftReplica<R> replica = new RaftReplica<>(context, networkContext, settings, stateMachine);
            replica.start();
            return replica;
        } catch (IOException e) {
            throw new UncheckedIOException(context.id() + " cannot load its data directory", e);
        }
    }
}
