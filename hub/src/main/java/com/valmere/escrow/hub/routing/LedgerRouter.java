package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.BackupProgress;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerRequest;
import com.valmere.escrow.hub.wire.LedgerResponse;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Sends ledger requests to the node that can serve them. A read is retried after any failure. A command is retried only
 * when it is known not to have run, because a late first attempt could undo a later command. An adjustment is the exception:
 * its idempotency key lets it run once. Confined to the node's event loop.
 */
public final class LedgerRouter implements LedgerClient {
    /** Outlasts an election, and bounds how long an isolated hub takes to answer 503. */
    private static final long RETRY_PERIOD_MS = 3_000;

    private static final long RETRY_DELAY_MS = 50;
    private static final long READ_TIMEOUT_MS = 1_500;
    private static final long COMMAND_TIMEOUT_MS = 5_000;
    private static final long BULK_COMMAND_TIMEOUT_MS = 20_000;

    private final NodeContext context;
    private final ShardLeaders leaders;
    private final LedgerServer localServer;
    private final LongSupplier backupExtensionMs;
    private final Rpc<LedgerRequest, LedgerResponse> rpc;

    /** @param backupExtensionMs supplies how much longer than usual a wait for the backup may take. A command has up to two. */
    public LedgerRouter(
            NodeContext context, ShardLeaders leaders, LedgerServer localServer, LongSupplier backupExtensionMs) {
        this.backupExtensionMs = backupExtensionMs;
        this.context = context;
        this.leaders = leaders;
        this.localServer = localServer;
        this.rpc = new Rpc<>(context, Channel.LEDGER, LedgerRequest.parser(), LedgerResponse.parser());
        rpc.serve((_, request) -> localServer.handleRequest(request));
    }

    @Override
    public CompletableFuture<CommandResult> submit(int shard, LedgerCommand command) {
        LedgerRequest request = LedgerRequest.newBuilder().setCommand(command).build();
        if (command.hasAdjustItem()) {
            return callIdempotently(shard, request, extendTimeout(COMMAND_TIMEOUT_MS))
                    .thenApply(LedgerResponse::getCommandResult);
        }
        long timeoutMs =
                CommandCosts.isBulk(CommandCosts.getCost(command)) ? BULK_COMMAND_TIMEOUT_MS : COMMAND_TIMEOUT_MS;
        return callLeader(shard, leader -> call(leader, request, extendTimeout(timeoutMs)), getRetryDeadlineMs())
                .thenApply(LedgerResponse::getCommandResult);
    }

    @Override
    public CompletableFuture<QueryResult> query(int shard, LedgerQuery query, boolean allowStale) {
        LedgerRequest current =
                LedgerRequest.newBuilder().setCurrentQuery(query).build();
        if (!allowStale) {
            return readFromLeader(shard, current).thenApply(LedgerResponse::getQueryResult);
        }
        return readFromThisHub(
                        shard, LedgerRequest.newBuilder().setStaleQuery(query).build(), current)
                .thenApply(LedgerResponse::getQueryResult);
    }

    @Override
    public CompletableFuture<Void> awaitBackup(int shard) {
        LedgerRequest request = LedgerRequest.newBuilder()
                .setAwaitBackup(Tick.getDefaultInstance())
                .build();
        return callLeader(
                        shard, leader -> call(leader, request, extendTimeout(COMMAND_TIMEOUT_MS)), getRetryDeadlineMs())
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Long> getBackedUpIndex(int shard, long index, boolean allowStale) {
        LedgerRequest request =
                LedgerRequest.newBuilder().setGetBackedUpIndex(index).build();
        return (allowStale ? readFromThisHub(shard, request, request) : readFromLeader(shard, request))
                .thenApply(LedgerResponse::getBackedUpIndex);
    }

    public CompletableFuture<BackupProgress> getBackupProgress(int shard) {
        LedgerRequest request = LedgerRequest.newBuilder()
                .setGetBackupProgress(Tick.getDefaultInstance())
                .build();
        return readFromLeader(shard, request).thenApply(LedgerResponse::getBackupProgress);
    }

    @Override
    public CompletableFuture<Optional<String>> findDivergence(int shard) {
        return new ReplicaComparison(shard, (node, request) -> call(node, request, READ_TIMEOUT_MS)).findDivergence();
    }

    /** Returns what the leader of {@code shard} has heard from each store. */
    public CompletableFuture<LinkList> listLinks(int shard) {
        LedgerRequest request = LedgerRequest.newBuilder()
                .setListLinks(Tick.getDefaultInstance())
                .build();
        return readFromLeader(shard, request).thenApply(LedgerResponse::getLinks);
    }

    private CompletableFuture<LedgerResponse> readFromThisHub(
            int shard, LedgerRequest request, LedgerRequest leaderRequest) {
        return call(NodeId.ofHub(context.id().replica(), shard), request, READ_TIMEOUT_MS)
                .exceptionallyCompose(_ -> readFromLeader(shard, leaderRequest))
                .thenApply(response -> checkResponse(shard, response));
    }

    private static LedgerResponse checkResponse(int shard, LedgerResponse response) {
        if (response.hasSuperseded()) {
            throw BackupProblems.createSupersededProblem(shard);
        }
        if (response.hasBackupError()) {
            throw BackupProblems.createUnavailableProblem(response.getBackupError());
        }
        return response;
    }

    private CompletableFuture<LedgerResponse> readFromLeader(int shard, LedgerRequest request) {
        return callIdempotently(shard, request, READ_TIMEOUT_MS);
    }

    /** Repeats {@code request} after a failure, and at once at a new leader. */
    private CompletableFuture<LedgerResponse> callIdempotently(int shard, LedgerRequest request, long timeoutMs) {
        return callLeader(
                shard,
                leader -> {
                    CompletableFuture<LedgerResponse> response =
                            call(leader, request, timeoutMs).exceptionally(_ -> LedgerServer.NOT_LEADER);
                    abandonOnLeaderChange(shard, leader, response);
                    return response;
                },
                getRetryDeadlineMs());
    }

    /** An election takes a fraction of the timeout for which a request would wait for the failed leader. */
    private void abandonOnLeaderChange(int shard, NodeId leader, CompletableFuture<LedgerResponse> response) {
        EventLoop.Timer timer = context.loop().scheduleRepeatedly(RETRY_DELAY_MS, () -> {
            NodeId currentLeader = leaders.getLeader(shard);
            if (currentLeader != null && !currentLeader.equals(leader)) {
                response.complete(LedgerServer.NOT_LEADER);
            }
        });
        response.thenRun(timer::cancel);
    }

    private CompletableFuture<LedgerResponse> callLeader(
            int shard, Function<NodeId, CompletableFuture<LedgerResponse>> attempt, long deadlineMs) {
        NodeId leader = leaders.getLeader(shard);
        CompletableFuture<LedgerResponse> response =
                leader == null ? CompletableFuture.completedFuture(LedgerServer.NOT_LEADER) : attempt.apply(leader);
        return response.thenCompose(answer -> {
            if (!answer.hasNotLeader()) {
                return CompletableFuture.completedFuture(checkResponse(shard, answer));
            }
            if (context.loop().getMonotonicTimeMs() >= deadlineMs) {
                throw new UnavailableException(context.id() + " cannot reach a leader of shard " + shard);
            }
            return Futures.createTimer(context.loop(), RETRY_DELAY_MS)
                    .thenCompose(_ -> callLeader(shard, attempt, deadlineMs));
        });
    }

    private CompletableFuture<LedgerResponse> call(NodeId server, LedgerRequest request, long timeoutMs) {
        return server.equals(context.id()) ? localServer.handleRequest(request) : rpc.call(server, request, timeoutMs);
    }

    private long extendTimeout(long timeoutMs) {
        return timeoutMs + 2 * backupExtensionMs.getAsLong();
    }

    private long getRetryDeadlineMs() {
        return context.loop().getMonotonicTimeMs() + RETRY_PERIOD_MS;
    }
}
