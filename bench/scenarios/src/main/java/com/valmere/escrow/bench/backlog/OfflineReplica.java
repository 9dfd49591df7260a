package com.valmere.escrow.bench.backlog;

import com.google.protobuf.ByteString;
import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.protocol.SliceDigest;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.replica.StoppedReplica;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.replication.snapshot.SnapshotWriter;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.LogHistory;
import com.valmere.escrow.store.history.HistoryBlocks;
import com.valmere.escrow.store.link.BacklogSummarizer;
import com.valmere.escrow.store.link.ReportSettings;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.SliceDigests;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The production state machine on the data directory of a stopped store node. Commands are applied without the Raft
 * log, and take effect with {@link #commitSnapshot}. Confined to the event loop of its context.
 *
 * <p>The three replicas of a store reach the same state without talking to each other, provided that the store was
 * partitioned and idle for a few seconds before the first of them stopped. Their logs then differ only in the empty
 * entries of elections and in progress commands, on which no other node has acted. Each replica applies its log up to
 * the last command of any other kind, committed or not, and drops the rest.
 */
final class OfflineReplica implements Closeable {
    /** The snapshot's index and term exceed those of the base entry by more than any dropped entry's do. */
    private static final int SKIPPED_ENTRY_COUNT = 1_000;

    private final NodeContext context;
    private final StoppedReplica replica;
    private final RaftLog log;
    private final SnapshotStore snapshots;
    private final StoreStateMachine stateMachine;
    private final AllowanceReplica allowances;
    private final long baseIndex;
    private final StoreCommand baseCommand;

    /** Discards messages: the allowance replica subscribes to a channel, but needs no network here. */
    static final class NoNetwork implements Network {
        @Override
        public void send(NodeId recipient, Channel channel, ByteString payload) {
            throw new IllegalStateException("an offline replica cannot send to " + recipient);
        }

        @Override
        public void flush() {}

        @Override
        public void subscribe(Channel channel, MessageHandler handler) {}

        @Override
        public void addDisconnectListener(Consumer<NodeId> listener) {}
    }

    OfflineReplica(NodeContext context) throws IOException {
        this.context = context;
        replica = new StoppedReplica(context.disk());
        log = replica.getLog();
        snapshots = replica.getSnapshots();
        allowances = new AllowanceReplica(context);
        stateMachine = new StoreStateMachine(
                context.id().group(),
                context.shardCount(),
                new LogFiles(context.disk().openDirectory(Replica.STATE_DIRECTORY), LogSettings.DEFAULT, failure -> {
                    throw failure;
                }));
        baseIndex = findBaseIndex();
        baseCommand = StoreCommand.parseFrom(
                log.readEntry(baseIndex).getCommandsList().getLast());

        replica.replayLog(stateMachine, baseIndex);
        for (int shard = 1; shard <= context.shardCount(); shard++) {
            if (getState().getSession(shard).isLive()) {
                throw new CommandException(context.id() + " is not partitioned from shard " + shard);
            }
        }
    }

    StoreState getState() {
        return stateMachine.getState();
    }

    /**
     * Applies {@code attempt} with the roaming allowance that a leader would add.
     *
     * @param ageMs how long before the cut the operation is dated, so that no timestamp is in the future
     */
    Result applyAttempt(Attempt.Builder attempt, long ageMs) {
        if (attempt.getRequest().getRedeemPoints() > 0) {
            long accountKey = attempt.getRequest().getAccountKey();
            attempt.setAllowance(allowances.getAllowance(accountKey))
                    .setAllowanceIndex(allowances.getLedgerIndex(getState().getShard(accountKey)));
        }
        StoreCommand command = StoreCommand.newBuilder()
                .setFormatVersion(getState().getFormatVersion())
                .setWallTimeMs(baseCommand.getWallTimeMs() - ageMs)
                .setRetentionTimeMs(baseCommand.getRetentionTimeMs())
                .setAttempt(attempt)
                .build();
        return stateMachine.apply(baseIndex + SKIPPED_ENTRY_COUNT, command.toByteString());
    }

    /** Makes the state the node's durable snapshot. Completes with a hash of its event log files and its slices. */
    CompletableFuture<Long> commitSnapshot() throws IOException {
        int term = log.getEntryTerm(baseIndex) + SKIPPED_ENTRY_COUNT;
        // At its next start, the node replaces its log, which does not contain the snapshot's entry.
        log.setTermAndVote(term, 0);
        log.flush();
        return new SnapshotWriter(context, snapshots, stateMachine)
                .writeSnapshot(baseIndex + SKIPPED_ENTRY_COUNT, term, List.of())
                .thenApply(_ -> hashState());
    }

    /** Writes the history blocks and the summaries that a running node would have prepared in the course of the cut. */
    CompletableFuture<Void> prepareReconnection() {
        HistoryBlocks blocks = new HistoryBlocks(context, new LogHistory(stateMachine));
        BacklogSummarizer summarizer = new BacklogSummarizer(context, ReportSettings.DEFAULT);
        return CompletableFuture.allOf(
                repeatWhileTrue(() -> blocks.prepareBlock(getState().getPartitionPosition())),
                repeatWhileTrue(() -> summarizer.extendSummaries(getState())));
    }

    private static CompletableFuture<Boolean> repeatWhileTrue(Supplier<CompletableFuture<Boolean>> step) {
        return step.get()
                .thenCompose(result -> result ? repeatWhileTrue(step) : CompletableFuture.completedFuture(false));
    }

    @Override
    public void close() throws IOException {
        getState().getLog().closeLog();
        replica.close();
    }

    private long findBaseIndex() throws IOException {
        for (long index = log.getLastIndex(); index > log.getBaseIndex(); index--) {
            for (ByteString command : log.readEntry(index).getCommandsList()) {
                if (!StoreCommand.parseFrom(command).hasProgress()) {
                    return index;
                }
            }
        }
        throw new CommandException("the Raft log of " + context.id() + " has no command since its last backlog");
    }

    private long hashState() {
        LongStream blockChecksums = snapshots.getManifest().getStateFilesList().stream()
                .flatMap(file -> file.getBlockChecksumsList().stream())
                .mapToLong(Integer::longValue);
        LongStream sliceDigests = SliceDigests.computeDigests(context.id().group(), getState()).stream()
                .mapToLong(SliceDigest::digest);
        return LongStream.concat(blockChecksums, sliceDigests)
                .reduce(0, (hash, value) -> HashCommon.murmurHash3(hash + value));
    }
}
