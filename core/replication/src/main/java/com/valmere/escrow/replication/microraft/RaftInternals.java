package com.valmere.escrow.replication.microraft;

import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The only access to MicroRaft's {@code impl} packages, which may change in any of its releases. {@code
 * MicroRaftContractTest} pins each behaviour that the callers rely on. Confined to the node's event loop.
 */
public final class RaftInternals {
    public static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    /** The state of a leader in one term. The same instance is returned throughout that term. */
    public final class Leadership {
        private final LeaderState state;

        private Leadership(LeaderState state) {
            this.state = state;
        }

        public List<FollowerProgress> getFollowers() {
            return node.state().remoteMembers().stream()
                    .map(member -> new FollowerProgress(member, state.getFollowerState(member)))
                    .toList();
        }

        /** Returns the number that a follower must echo to confirm the leadership for the pending queries. */
        public long getQuerySequence() {
            return state.querySequenceNumber(true);
        }

        /** Returns the index up to which the leader counts toward a quorum. */
        public long getFlushedIndex() {
            return state.flushedLogIndex();
        }

        /** Commits the entries up to {@code index} that a follower holds too. Does nothing once the term has ended. */
        public void advanceFlushedIndex(long index) {
            if (equals(getLeadership())) {
                state.flushedLogIndex(index);
                node.tryAdvanceCommitIndex();
            }
        }
    }

    /** Raft's {@code matchIndex} and {@code nextIndex} of one follower. MicroRaft raises both with each acceptance. */
    public static final class FollowerProgress {
        private final RaftEndpoint endpoint;
        private final FollowerState state;

        private FollowerProgress(RaftEndpoint endpoint, FollowerState state) {
            this.endpoint = endpoint;
            this.state = state;
        }

        public RaftEndpoint getEndpoint() {
            return endpoint;
        }

        public long getMatchIndex() {
            return state.matchIndex();
        }

        public long getNextIndex() {
            return state.nextIndex();
        }

        /** Forgets that the follower has acknowledged entries after {@code matchIndex}. */
        public void rewindTo(long matchIndex) {
            state.matchIndex(Math.min(state.matchIndex(), matchIndex));
            state.nextIndex(Math.min(state.nextIndex(), matchIndex + 1));
        }
    }

    private final RaftNodeImpl node;
    private @Nullable Leadership leadership;

    public RaftInternals(RaftNode node) {
        this.node = (RaftNodeImpl) node;
    }

    /** Returns whether {@code task} would let MicroRaft send another append to a follower that has not responded. */
    public static boolean isAppendRetry(Runnable task) {
        return task instanceof LeaderBackoffResetTask;
    }

    /** Returns whether {@code task} starts another election if the current one has no result. */
    public static boolean isElectionTimeout(Runnable task) {
        return task instanceof LeaderElectionTimeoutTask;
    }

    public int getTerm() {
        return node.state().term();
    }

    public @Nullable RaftEndpoint getLeader() {
        return node.state().leader();
    }

    /** Returns null unless this node is the leader. */
    public @Nullable Leadership getLeadership() {
        LeaderState state = node.state().leaderState();
        if (state == null) {
            leadership = null;
        } else if (leadership == null || !leadership.state.equals(state)) {
            leadership = new Leadership(state);
        }
        return leadership;
    }

    /** Completes once a quorum has confirmed that this node leads, and fails if it does not lead. */
    public CompletableFuture<?> confirmLeadership() {
        return node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty());
    }

    /** Returns whether this node is a follower with no pre-vote in progress. */
    public boolean canStartPreVote() {
        return node.state().role() == RaftRole.FOLLOWER && node.state().preCandidateState() == null;
    }

    /** Forgets the leader and requests pre-votes, without waiting for MicroRaft's leader timeout. */
    public void startPreVote() {
        node.leader(null);
        node.runPreVote();
    }

    /** Becomes a follower in {@code term}, and requests pre-votes for the next term. */
    public void restartPreVote(int term) {
        node.toFollower(term);
        node.runPreVote();
    }
}
