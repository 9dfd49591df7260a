package com.valmere.escrow.simulation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A group of one that always leads, and applies each command after a fixed commit time. It keeps no log, so its node
 * cannot restart. Without heartbeats and followers, one thread can simulate thousands of stores.
 */
public final class SingleReplica<R> implements Replica<R> {
    private static final long COMMIT_TIME_MS = 2;

    private final NodeContext context;
    private final StateMachine<R> stateMachine;
    private long appliedIndex;

    private SingleReplica(NodeContext context, StateMachine<R> stateMachine) {
        this.context = context;
        this.stateMachine = stateMachine;
    }

    public static Factory createFactory(NodeContext context) {
        return new Factory() {
            @Override
            public <T> Replica<T> startReplica(StateMachine<T> stateMachine) {
                try {
                    stateMachine.reset();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return new SingleReplica<>(context, stateMachine);
            }
        };
    }

    @Override
    public CompletableFuture<R> submit(ByteString command) {
        CompletableFuture<R> result = new CompletableFuture<>();
        context.loop().schedule(COMMIT_TIME_MS, () -> result.complete(stateMachine.apply(++appliedIndex, command)));
        return result;
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public NodeId getLeader() {
        return context.id();
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public boolean hasQuorum() {
        return true;
    }

    @Override
    public int getGroupFormatVersion() {
        return stateMachine.getMaxFormatVersion();
    }

    @Override
    public void addLeadershipListener(Runnable listener) {
        context.loop().execute(listener);
    }

    @Override
    public CommittedLog getCommittedLog() {
        throw new UnsupportedOperationException("a single replica keeps no log");
    }

    @Override
    public boolean isHealthySuccessor(NodeId member) {
        return false;
    }

    @Override
    public CompletableFuture<Void> transferLeadership(Predicate<NodeId> isEligible) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void reportCorruption(CorruptStateException cause) {
        context.loop().halt("a single replica has no peer to restore its state from", cause);
    }
}
