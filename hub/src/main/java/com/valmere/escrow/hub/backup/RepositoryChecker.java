package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupRequest;
import com.valmere.escrow.hub.wire.BackupResponse;
import com.valmere.escrow.hub.wire.RepositoryCheck;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.http.Problem;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Both ends of the check that precedes {@code escrow backup enable}. Confined to the event loop. */
final class RepositoryChecker {
    private static final long TIMEOUT_MS = 10_000;

    /** Each node creates the probe this many times at once. Some S3 servers are wrong only in a race. */
    private static final int ATTEMPT_COUNT = 3;

    private final NodeContext context;
    private final BackupSettings settings;
    private final Replica<?> replica;
    private final Rpc<BackupRequest, BackupResponse> rpc;

    RepositoryChecker(
            NodeContext context, BackupSettings settings, Replica<?> replica, Rpc<BackupRequest, BackupResponse> rpc) {
        this.context = context;
        this.settings = settings;
        this.replica = replica;
        this.rpc = rpc;
    }

    /** See {@link BackupControl#checkRepository}. */
    CompletableFuture<BackupConfiguration> checkAllNodes(BackupLocation location) {
        if (location.hasRelativePath()) {
            return CompletableFuture.failedFuture(Problem.ofInvalidField(
                    location.isDirectory() ? "url" : "credential_file", "must have an absolute path"));
        }
        BackupConfiguration.Builder configuration = BackupConfiguration.newBuilder()
                .setMode(BackupConfiguration.Mode.MODE_ENABLED)
                .setUrl(location.url())
                .setChainId(Objects.requireNonNullElse(location.chainId(), ""))
                .setCredentialFile(Objects.requireNonNullElse(location.credentialFile(), ""));
        BackupConfiguration unbound = configuration.build();
        long randomId = context.random().nextLong() | 1;
        CompletableFuture<BackupConfiguration> result = runTask(
                        () -> settings.openRepository(unbound, context.shardCount(), randomId))
                .thenCompose(repository -> {
                    RepositoryCheck check = RepositoryCheck.newBuilder()
                            .setConfiguration(configuration.setRepositoryId(repository.repositoryId()))
                            .setProbeKey("probes/" + Long.toHexString(randomId))
                            .build();
                    return callAllNodes(check)
                            .thenCompose(
                                    responses -> deleteProbe(repository, check).thenApply(_ -> responses))
                            .thenAccept(RepositoryChecker::requireOneCreation)
                            .thenApply(_ -> check.getConfiguration());
                });
        EventLoop.Timer timeout = context.loop()
                .schedule(
                        2 * TIMEOUT_MS,
                        () -> result.completeExceptionally(new BackupUnavailableException(
                                "the repository did not answer within " + 2 * TIMEOUT_MS + " ms")));
        return result.whenComplete((_, _) -> timeout.cancel()).exceptionally(failure -> {
            throw new Problem(
                    409, "backup_unusable", "cannot use " + location.url() + ": " + Futures.describeFailure(failure));
        });
    }

    /** Never fails: the response has the error. */
    CompletableFuture<BackupResponse> checkOwnNode(RepositoryCheck check) {
        return runTask(() -> settings.openRepository(check.getConfiguration(), context.shardCount(), 0))
                .thenCompose(repository -> requireOwnBranch(repository)
                        .thenCompose(_ -> Futures.awaitAll(IntStream.range(0, ATTEMPT_COUNT)
                                .mapToObj(_ ->
                                        runTask(() -> repository.createObject(check.getProbeKey(), new byte[1]))))))
                .thenApply(results -> BackupResponse.newBuilder()
                        .setCreatedProbeCount(Collections.frequency(results, true))
                        .build())
                .exceptionally(failure -> createErrorResponse(context.id(), failure));
    }

    private CompletableFuture<Void> requireOwnBranch(VerifiedRepository repository) {
        ShardObjects shard = new ShardObjects(repository, context.id().group());
        return runTask(() -> Optional.ofNullable(shard.findLastSegment(shard.listSnapshots())))
                .thenCompose(last -> replica.awaitReadBarrier().thenRun(() -> {
                    if (last.isPresent() && !last.get().isPrefixOf(replica.getCommittedLog())) {
                        throw new BackupUnavailableException("the repository has entries that shard " + shard.shard()
                                + " lacks. Restore the hubs from it, or choose an empty location");
                    }
                }));
    }

    private CompletableFuture<List<BackupResponse>> callAllNodes(RepositoryCheck check) {
        BackupRequest request =
                BackupRequest.newBuilder().setCheckRepository(check).build();
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                .boxed()
                .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
                .map(node -> node.equals(context.id())
                        ? checkOwnNode(check)
                        : rpc.call(node, request, TIMEOUT_MS)
                                .exceptionally(failure -> createErrorResponse(node, failure))));
    }

    private CompletableFuture<?> deleteProbe(VerifiedRepository repository, RepositoryCheck check) {
        return runTask(() -> {
            repository.repository().delete(check.getProbeKey());
            return check;
        });
    }

    private static void requireOneCreation(List<BackupResponse> responses) {
        for (BackupResponse response : responses) {
            if (!response.getError().isEmpty()) {
                throw new BackupUnavailableException(response.getError());
            }
        }
        int createdCount = responses.stream()
                .mapToInt(BackupResponse::getCreatedProbeCount)
                .sum();
        if (createdCount != 1) {
            throw new BackupUnavailableException(createdCount + " requests created the same object, expected 1."
                    + " The hubs see different copies, or the storage has no atomic create-if-absent");
        }
    }

    private static BackupResponse createErrorResponse(NodeId node, Throwable failure) {
        return BackupResponse.newBuilder()
                .setError("at " + node + ", " + Futures.describeFailure(failure))
                .build();
    }

    private <T> CompletableFuture<T> runTask(Callable<T> task) {
        return settings.connector().runTask(context.loop(), task);
    }
}
