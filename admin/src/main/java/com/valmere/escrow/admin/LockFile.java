package com.valmere.escrow.admin;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** Excludes other threads and other processes. It is reentrant, and the kernel releases it if its holder is killed. */
public final class LockFile {
    /** A file lock belongs to the whole process, so threads need a lock of their own. */
    private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private final Path file;
    private final ReentrantLock threadLock;

    public interface Action {
        void run() throws IOException;
    }

    public interface Change<T> {
        T apply() throws IOException;
    }

    public LockFile(Path directory, String name) throws IOException {
        file = directory.toRealPath().resolve(name);
        threadLock = THREAD_LOCKS.computeIfAbsent(file, _ -> new ReentrantLock());
    }

    /** Returns the lock under which the nodes in {@code directory} are configured, started and stopped. */
    public static LockFile ofNodes(Path directory) throws IOException {
        return new LockFile(directory, "nodes.lock");
    }

    public void runLocked(Action action) throws IOException {
        applyLocked(() -> {
            action.run();
            return true;
        });
    }

    public <T> T applyLocked(Change<T> change) throws IOException {
        if (threadLock.isHeldByCurrentThread()) {
            return change.apply();
        }
        threadLock.lock();
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            return change.apply();
        } finally {
            threadLock.unlock();
        }
    }
}
