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
import java.io.IOException;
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

    /** Some S3 servers break create-if-absent only in a race. */
    private static final int RACING_REQUEST_COUNT = 4;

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
                    return raceCreations(repository, check.getProbeKey())
                            .thenCompose(_ -> callAllNodes(check))
                            .whenComplete((_, _) -> runTask(() -> deleteObject(repository, check.getProbeKey())))
                            .thenAccept(RepositoryChecker::requireNoError)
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
        return runTask(() -> checkAccess(check))
                .thenCompose(this::requireOwnBranch)
                .thenApply(_ -> BackupResponse.getDefaultInstance())
                .exceptionally(failure -> createErrorResponse(context.id(), failure));
    }

    /** Blocking. */
    private VerifiedRepository checkAccess(RepositoryCheck check) throws IOException {
        VerifiedRepository repository = settings.openRepository(check.getConfiguration(), context.shardCount(), 0);
        if (repository.repository().read(check.getProbeKey()) == null) {
            throw new IOException(
                    "an object that another hub has just created is missing, so they see different copies");
        }
        String ownKey = check.getProbeKey() + "-" + context.id();
        repository.createObject(ownKey, new byte[1]);
        return deleteObject(repository, ownKey);
    }

    private CompletableFuture<Void> raceCreations(VerifiedRepository repository, String key) {
        return Futures.awaitAll(IntStream.range(0, RACING_REQUEST_COUNT)
                        .mapToObj(_ -> runTask(() -> repository.createObject(key, new byte[1]))))
                .thenAccept(results -> {
                    int createdCount = Collections.frequency(results, true);
                    if (createdCount != 1) {
                        throw new BackupUnavailableException(
                                createdCount
                                        + " requests created the same object, expected 1: the storage has no atomic create-if-absent");
                    }
                });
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

    private static VerifiedRepository deleteObject(VerifiedRepository repository, String key) throws IOException {
        repository.repository().delete(key);
        return repository;
    }

    private static void requireNoError(List<BackupResponse> responses) {
        for (BackupResponse response : responses) {
            if (!response.getError().isEmpty()) {
                throw new BackupUnavailableException(response.getError());
            }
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
