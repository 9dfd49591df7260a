package com.valmere.escrow.node.backup;

import com.valmere.escrow.hub.backup.BackupRepository;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Keeps {@link #WINDOW_SIZE} objects of each {@link #readAll} in flight, so that a request's latency does not limit a restore. */
public record ReadAheadRepository(BackupRepository delegate) implements BackupRepository {
    /** An object has about 8 MiB at most. */
    static final int WINDOW_SIZE = 32;

    private static final int MAX_CONCURRENT_SHARD_COUNT = 8;

    private static final ExecutorService EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("backup-read-", 1).daemon().factory());

    /**
     * Runs the tasks of several shards or nodes, each of which may call {@link #readAll}. Throws the first failure in input order, once
     * all have ended.
     */
    public static <T, R> List<R> mapShards(List<T> inputs, ObjectReader<T, R> task) throws IOException {
        List<Future<R>> futures;
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_SHARD_COUNT)) {
            futures = inputs.stream()
                    .map(input -> executor.submit(() -> task.readObject(input)))
                    .toList();
        }
        List<R> results = new ArrayList<>();
        for (Future<R> future : futures) {
            results.add(awaitResult(future));
        }
        return results;
    }

    @Override
    public <N, V> Results<V> readAll(List<N> names, ObjectReader<N, V> reader) {
        Iterator<N> remainingNames = names.iterator();
        Queue<Future<V>> window = new ArrayDeque<>();
        return () -> {
            while (window.size() < WINDOW_SIZE && remainingNames.hasNext()) {
                N name = remainingNames.next();
                window.add(EXECUTOR.submit(() -> reader.readObject(name)));
            }
            return awaitResult(window.remove());
        };
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) throws IOException {
        return delegate.createIfAbsent(key, content);
    }

    @Override
    public byte @Nullable [] read(String key) throws IOException {
        return delegate.read(key);
    }

    @Override
    public List<String> list(String prefix, String startAfter) throws IOException {
        return delegate.list(prefix, startAfter);
    }

    @Override
    public void delete(String key) throws IOException {
        delegate.delete(key);
    }

    private static <V> V awaitResult(Future<V> result) throws IOException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the read of the repository was interrupted");
        }
    }
}
