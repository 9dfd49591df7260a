package com.valmere.escrow.node.backup;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.backup.BackupUnavailableException;
import com.valmere.escrow.hub.backup.RepositoryConnector;
import com.valmere.escrow.runtime.EventLoop;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Opens production repositories, and runs their requests on threads of its own. */
public final class Repositories implements RepositoryConnector {
    /** Bounds the threads that a hung mount can hold. */
    private static final int MAX_THREAD_COUNT = 32;

    private static final long IDLE_TIMEOUT_SECONDS = 60;

    private final Map<BackupLocation, BackupRepository> repositories = new ConcurrentHashMap<>();
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("node-backup-", 1).daemon().factory());

    @Override
    public BackupRepository openRepository(BackupLocation location) {
        return repositories.computeIfAbsent(location, Repositories::createRepository);
    }

    @Override
    public <T> CompletableFuture<T> runTask(EventLoop loop, Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            executor.execute(() -> {
                try {
                    T value = task.call();
                    loop.execute(() -> result.complete(value));
                } catch (Exception e) {
                    loop.execute(() -> result.completeExceptionally(e));
                }
            });
        } catch (RejectedExecutionException _) {
            result.completeExceptionally(
                    new BackupUnavailableException(MAX_THREAD_COUNT + " requests to the repository are unanswered"));
        }
        return result;
    }

    private static BackupRepository createRepository(BackupLocation location) {
        return location.isDirectory()
                ? new DirectoryRepository(location.getDirectory())
                : new S3Repository(location.getS3Address(), Path.of(Objects.requireNonNull(location.credentialFile())));
    }
}
