package com.valmere.escrow.replication;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One member of a three-node consensus group. Confined to the node's event loop, where its futures complete too.
 *
 * <p>A future fails with {@link com.valmere.escrow.runtime.UnavailableException} when the result is unknown.
 */
public interface Replica<R> {
    /** The subdirectory of the data directory in which a state machine keeps its own files. */
    String STATE_DIRECTORY = "state";

    /** Starts a replica, so that a node does not depend on the consensus implementation. */
    interface Factory {
        /** Restores {@code stateMachine} from the disk before it returns. */
        <R> Replica<R> startReplica(StateMachine<R> stateMachine);
    }

    /**
     * Commits {@code command}, which is then fsynced on two nodes, and applies it. Only the leader accepts commands.
     * They are batched, and applied in submission order. Each future completes before the next command is applied.
     * Fails at once with {@link com.valmere.escrow.runtime.OverloadedException} if too many are waiting.
     */
    CompletableFuture<R> submit(ByteString command);

    /**
     * Like {@link #submit}, but {@code command} starts no entry while another is uncommitted. It waits for that commit or
     * for the next command of {@link #submit}, which saves fsyncs. The order of all commands is kept.
     */
    default CompletableFuture<R> submitDeferrable(ByteString command) {
        return submit(command);
    }

    /** Completes, on any member, once its state machine reflects everything committed before the call. */
    CompletableFuture<Void> awaitReadBarrier();

    /** Returns whether this node leads, and has applied every command of earlier terms. Thread-safe. */
    boolean isLeader();

    /** Returns the node that accepts commands, if this node knows one. Thread-safe. */
    @Nullable
    NodeId getLeader();

    /**
     * Returns this node's Raft term if {@code node} is its {@link #getLeader} in that term, and otherwise 0. The node has voted in no
     * later term. Thread-safe.
     */
    default int getTermOfLeader(NodeId node) {
        return 0;
    }

    /** Returns whether this node has caught up and may vote. Thread-safe. */
    boolean isReady();

    /** Returns whether the state machine is undamaged and holds a committed state, however old. Call it on the event loop. */
    default boolean hasUsableState() {
        return isReady();
    }

    /**
     * Returns false once this node has known no leader for longer than an election takes, or has lagged for some seconds
     * without committing anything. Thread-safe.
     */
    boolean hasQuorum();

    /**
     * Returns the lowest {@link StateMachine#getMaxFormatVersion} of the three members, as last heard from each. A
     * member not heard since this node started counts as 1, and only a leader hears both peers. The value can therefore
     * decrease, so a state machine must itself remember the version that it has reached.
     */
    int getGroupFormatVersion();

    /** Adds a listener for changes of {@link #isLeader} or {@link #getLeader}. */
    void addLeadershipListener(Runnable listener);

    /**
     * Adds a listener for the finding that this node's disk may lack data that the node once held, as an empty disk or an
     * old copy does. It runs at once if the node is already catching up for that reason.
     */
    default void addRejoinListener(Runnable listener) {}

    /** Fails if the replica keeps no log. */
    CommittedLog getCommittedLog();

    /**
     * Reads the commands that {@code isSelected} accepts from each fork that this node has preserved, unless the group's log has
     * them. Fails if there is such a fork, and the node has not caught up. {@code isSelected} runs on a background thread.
     */
    default CompletableFuture<List<AbandonedBranch>> readAbandonedBranches(Predicate<ByteString> isSelected) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Returns whether this node leads, and {@code member} is a follower that keeps up and could take over. */
    boolean isHealthySuccessor(NodeId member);

    /** Hands leadership to a follower. Completes normally after a bounded time, whatever the result. */
    default CompletableFuture<Void> transferLeadership() {
        return transferLeadership(_ -> true);
    }

    /** Like {@link #transferLeadership()}, but only to a follower that {@code isEligible} accepts. */
    CompletableFuture<Void> transferLeadership(Predicate<NodeId> isEligible);

    /**
     * Reports damage that a read outside the state machine's methods has found in one of its files. The node leaves the
     * group, calls {@link StateMachine#reset}, and restores a peer's snapshot.
     */
    void reportCorruption(CorruptStateException cause);
}
