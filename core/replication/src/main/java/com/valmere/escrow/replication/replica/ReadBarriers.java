package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.raft.Consensus;
import com.valmere.escrow.replication.wire.ReadIndexRequest;
import com.valmere.escrow.replication.wire.ReadIndexResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Raft's read index protocol: the leader confirms its commit index with a quorum, and the reader waits until it has
 * applied that index. No clock is trusted. The barriers of one loop iteration share a round. Confined to the event loop.
 */
final class ReadBarriers {
    private static final class Round {
        final CompletableFuture<Void> result = new CompletableFuture<>();
        long readIndex = Long.MAX_VALUE;
    }

    private final NodeContext context;
    private final long timeoutMs;
    private final Supplier<@Nullable Consensus> votingConsensus;
    private final LongSupplier appliedIndex;
    private final Rpc<ReadIndexRequest, ReadIndexResponse> rpc;
    private final List<Round> startedRounds = new ArrayList<>();
    private @Nullable Round nextRound;

    /** {@code votingConsensus} returns null while the node may not answer. */
    ReadBarriers(
            NodeContext context,
            RaftSettings settings,
            Supplier<@Nullable Consensus> votingConsensus,
            LongSupplier appliedIndex) {
        this.context = context;
        this.timeoutMs = Math.max(2_000, settings.maxLeaderTimeoutMs());
        this.votingConsensus = votingConsensus;
        this.appliedIndex = appliedIndex;
        this.rpc = new Rpc<>(context, Channel.READ_INDEX, ReadIndexRequest.parser(), ReadIndexResponse.parser());
        rpc.serve((follower, _) -> serveReadIndex(follower));
    }

    CompletableFuture<Void> awaitBarrier() {
        if (nextRound == null) {
            Round round = new Round();
            nextRound = round;
            context.loop().execute(() -> startRound(round));
            return round.result.copy();
        }
        return nextRound.result.copy();
    }

    /** Releases the barriers that the state machine has passed. */
    void releaseBarriers() {
        if (!startedRounds.isEmpty()) {
            long index = appliedIndex.getAsLong();
            startedRounds.stream()
                    .filter(round -> round.readIndex <= index)
                    .toList()
                    .forEach(round -> round.result.complete(null));
        }
    }

    /** Fails the started barriers, whose leader may never answer. */
    void failBarriers(UnavailableException failure) {
        List.copyOf(startedRounds).forEach(round -> round.result.completeExceptionally(failure));
    }

    private void startRound(Round round) {
        nextRound = null;
        startedRounds.add(round);
        EventLoop.Timer timeout = context.loop()
                .schedule(
                        timeoutMs,
                        () -> round.result.completeExceptionally(new UnavailableException(
                                context.id() + " did not reach its leader's commit index in " + timeoutMs + " ms")));
        round.result.whenComplete((_, _) -> {
            startedRounds.remove(round);
            timeout.cancel();
        });
        fetchReadIndex().whenComplete((index, failure) -> {
            if (failure == null) {
                round.readIndex = index;
                releaseBarriers();
            } else {
                round.result.completeExceptionally(failure);
            }
        });
    }

    private CompletableFuture<Long> fetchReadIndex() {
        Consensus consensus = votingConsensus.get();
        NodeId leader = consensus == null ? null : consensus.getLeader();
        if (consensus == null || leader == null) {
            return failWithoutLeader();
        }
        return consensus.isElected()
                ? consensus.confirmCommitIndex()
                : rpc.call(leader, ReadIndexRequest.getDefaultInstance(), timeoutMs)
                        .thenApply(ReadIndexResponse::getCommitIndex);
    }

    private CompletableFuture<ReadIndexResponse> serveReadIndex(NodeId follower) {
        Consensus consensus = votingConsensus.get();
        if (consensus == null) {
            return failWithoutLeader();
        }
        return consensus.confirmCommitIndex().thenApply(index -> {
            consensus.sendCommitIndex(follower);
            return ReadIndexResponse.newBuilder().setCommitIndex(index).build();
        });
    }

    private <T> CompletableFuture<T> failWithoutLeader() {
        return CompletableFuture.failedFuture(new UnavailableException(context.id() + " has no leader"));
    }
}
