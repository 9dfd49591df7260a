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
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the check that precedes {@code escrow backup enable}. A check outlasts the requests that wait for it, so a slow
 * repository is distinguished from a node that is down. Confined to the event loop.
 */
final class RepositoryChecker {
    /** Bounds the wait for a hung mount. A check makes about 15 consecutive requests. */
    private static final long CHECK_TIMEOUT_MS = 180_000;

    /** How long an HTTP request waits for the check. It is below the server's request timeout. */
    private static final long REQUEST_WAIT_MS = 20_000;

    /** How long a node may fail to answer, such as during its start or an election. */
    private static final long NODE_TIMEOUT_MS = 20_000;

    private static final long POLL_INTERVAL_MS = 1_000;
    private static final long CALL_TIMEOUT_MS = 5_000;
    private static final BackupResponse RUNNING_RESPONSE =
            BackupResponse.newBuilder().setIsCheckRunning(true).build();

    /** Some S3 servers break create-if-absent only in a race. */
    private static final int RACING_REQUEST_COUNT = 4;

    private static final class NonAtomicStorageException extends RuntimeException {
        private static final long serialVersionUID = 1;

        NonAtomicStorageException(int createdCount) {
            super(createdCount
                    + " requests created the same object, expected 1: the storage has no atomic create-if-absent");
        }
    }

    private final NodeContext context;
    private final BackupSettings settings;
    private final Replica<?> replica;
    private final ShardLineage lineage;
    private final Rpc<BackupRequest, BackupResponse> rpc;
    private final ResumableTasks<BackupLocation, BackupConfiguration> chainChecks;
    private final ResumableTasks<RepositoryCheck, BackupResponse> nodeChecks;
    private boolean hasCheckedDefaultRepository;
    private @Nullable String defaultRepositoryError;

    RepositoryChecker(
            NodeContext context,
            BackupSettings settings,
            Replica<?> replica,
            ShardLineage lineage,
            Rpc<BackupRequest, BackupResponse> rpc) {
        this.context = context;
        this.settings = settings;
        this.replica = replica;
        this.lineage = lineage;
        this.rpc = rpc;
        this.chainChecks = new ResumableTasks<>(context.loop(), REQUEST_WAIT_MS);
        this.nodeChecks = new ResumableTasks<>(context.loop(), POLL_INTERVAL_MS);
    }

    /** See {@link BackupControl#checkRepository}. */
    CompletableFuture<BackupConfiguration> checkAllNodes(BackupLocation location) {
        if (location.hasRelativePath()) {
            return CompletableFuture.failedFuture(Problem.ofInvalidField(
                    location.isDirectory() ? "url" : "credential_file", "must have an absolute path"));
        }
        return chainChecks
                .awaitTask(location, () -> runChainCheck(location))
                .thenApply(result -> result.orElseThrow(() -> new Problem(
                        409,
                        "backup_check_running",
                        "the check of " + location.url() + " continues; repeat the request at " + context.id())));
    }

    private CompletableFuture<BackupConfiguration> runChainCheck(BackupLocation location) {
        BackupConfiguration.Builder configuration = BackupConfiguration.newBuilder()
                .setMode(BackupConfiguration.Mode.MODE_ENABLED)
                .setUrl(location.url())
                .setChainId(Objects.requireNonNullElse(location.chainId(), ""))
                .setCredentialFile(Objects.requireNonNullElse(location.credentialFile(), ""));
        BackupConfiguration unbound = configuration.build();
        long randomId = context.random().nextLong() | 1;
        long deadlineMs = context.loop().getMonotonicTimeMs() + CHECK_TIMEOUT_MS;
        CompletableFuture<BackupConfiguration> result = runTask(
                        () -> settings.openRepository(unbound, context.shardCount(), randomId))
                .thenCompose(repository -> {
                    RepositoryCheck check = RepositoryCheck.newBuilder()
                            .setConfiguration(configuration.setRepositoryId(repository.repositoryId()))
                            .setProbeKey("probes/" + Long.toHexString(randomId))
                            .build();
                    return raceCreations(repository, check.getProbeKey())
                            .thenCompose(_ -> callAllNodes(check, deadlineMs))
                            .whenComplete((_, _) -> runTask(() -> deleteObject(repository, check.getProbeKey())))
                            .thenAccept(RepositoryChecker::requireNoError)
                            .thenApply(_ -> check.getConfiguration());
                });
        EventLoop.Timer timeout = context.loop()
                .schedule(
                        CHECK_TIMEOUT_MS,
                        () -> result.completeExceptionally(new BackupUnavailableException(
                                "the repository did not answer within " + CHECK_TIMEOUT_MS + " ms")));
        return result.whenComplete((_, _) -> timeout.cancel()).exceptionally(failure -> {
            throw new Problem(
                    409, "backup_unusable", "cannot use " + location.url() + ": " + Futures.describeFailure(failure));
        });
    }

    /** Checks once that the storage of a repository from {@code node.json}, which {@link #checkAllNodes} has not seen, can fence. */
    void checkDefaultRepository(VerifiedRepository repository) {
        if (hasCheckedDefaultRepository) {
            return;
        }
        hasCheckedDefaultRepository = true;
        String key = "probes/" + Long.toHexString(context.random().nextLong());
        raceCreations(repository, key).whenComplete((_, failure) -> {
            if (failure != null && Futures.unwrapFailure(failure) instanceof NonAtomicStorageException cause) {
                defaultRepositoryError = cause.getMessage();
            } else {
                hasCheckedDefaultRepository = failure == null;
            }
            var _ = runTask(() -> deleteObject(repository, key));
        });
    }

    /** Returns the defect that {@link #checkDefaultRepository} has found. */
    @Nullable
    String getDefaultRepositoryError() {
        return defaultRepositoryError;
    }

    /** Fails only if this node's shard has no leader. The response has any error of the repository. */
    CompletableFuture<BackupResponse> checkOwnNode(RepositoryCheck check) {
        return nodeChecks
                .awaitTask(
                        check,
                        () -> runTask(() -> findLastSegment(checkAccess(check)))
                                .thenApply(this::checkBranch)
                                .exceptionally(failure ->
                                        CompletableFuture.completedFuture(createErrorResponse(context.id(), failure)))
                                .thenCompose(response -> response))
                .thenApply(response -> response.orElse(RUNNING_RESPONSE));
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
                    // The client reports no winner if it has repeated a request whose response was lost.
                    if (createdCount > 1) {
                        throw new NonAtomicStorageException(createdCount);
                    }
                });
    }

    /** Blocking. */
    private Optional<StoredSegment> findLastSegment(VerifiedRepository repository) throws IOException {
        ShardObjects shard = new ShardObjects(repository, context.id().group());
        return Optional.ofNullable(shard.findLastSegment(shard.listSnapshots()));
    }

    private CompletableFuture<BackupResponse> checkBranch(Optional<StoredSegment> lastSegment) {
        return replica.awaitReadBarrier().thenApply(_ -> {
            try {
                if (lastSegment.isPresent() && !lineage.continuesSegment(lastSegment.get())) {
                    throw new BackupUnavailableException("the repository has entries that shard "
                            + context.id().group() + " lacks. Restore the hubs from it, or choose an empty location");
                }
                return BackupResponse.getDefaultInstance();
            } catch (BackupUnavailableException e) {
                return createErrorResponse(context.id(), e);
            }
        });
    }

    private CompletableFuture<List<BackupResponse>> callAllNodes(RepositoryCheck check, long deadlineMs) {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                .boxed()
                .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
                .map(node -> pollNode(node, check, context.loop().getMonotonicTimeMs(), deadlineMs)));
    }

    /** @param startTimeMs since when {@code node} has not answered */
    private CompletableFuture<BackupResponse> pollNode(
            NodeId node, RepositoryCheck check, long startTimeMs, long deadlineMs) {
        CompletableFuture<BackupResponse> call = node.equals(context.id())
                ? checkOwnNode(check)
                : rpc.call(
                        node,
                        BackupRequest.newBuilder().setCheckRepository(check).build(),
                        CALL_TIMEOUT_MS);
        return call.handle((response, failure) -> {
                    long nowMs = context.loop().getMonotonicTimeMs();
                    if (failure != null) {
                        return nowMs - startTimeMs >= NODE_TIMEOUT_MS
                                ? CompletableFuture.completedFuture(createErrorResponse(node, failure))
                                : Futures.createTimer(context.loop(), POLL_INTERVAL_MS)
                                        .thenCompose(_ -> pollNode(node, check, startTimeMs, deadlineMs));
                    }
                    return response.getIsCheckRunning() && nowMs < deadlineMs
                            ? pollNode(node, check, nowMs, deadlineMs)
                            : CompletableFuture.completedFuture(response);
                })
                .thenCompose(response -> response);
    }

    private static VerifiedRepository deleteObject(VerifiedRepository repository, String key) throws IOException {
        repository.repository().delete(key);
        return repository;
    }

    private static void requireNoError(List<BackupResponse> responses) {
        for (BackupResponse response : responses) {
            if (response.getIsCheckRunning()) {
                throw new BackupUnavailableException("a node's check did not end within " + CHECK_TIMEOUT_MS + " ms");
            }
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
