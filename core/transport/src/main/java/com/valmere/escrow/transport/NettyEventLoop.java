package com.valmere.escrow.transport;

import com.sun.management.OperatingSystemMXBean;
import com.valmere.escrow.runtime.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The production event loop: one Netty thread that runs the node's logic and, unless it is busy, carries all its sockets.
 *
 * <p>Each iteration reads the sockets, runs tasks for a bounded time, and writes the output that they produced with
 * one system call per connection.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    /** Tasks yield to socket input after this time, so that work which resubmits itself cannot starve the network. */
    private static final long TASK_BUDGET_NS = 1_000_000;

    /** A timer that is later than this found the loop blocked or the process paused. */
    private static final long TIMER_LATENESS_NS = 10_000_000;

    private static final int MAX_IO_THREAD_COUNT = 4;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean PROCESS =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private final EventLoopGroup group;
    private final io.netty.channel.EventLoop nettyLoop;
    private final long threadId;
    private final Sockets sockets;
    private final ForkJoinPool backgroundPool;
    private final ExecutorService logWriter;
    private final int ioThreadCount;
    private final BiConsumer<String, Throwable> haltHandler;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> pendingFlushes = new ArrayDeque<>();
    private final ArrayDeque<ScheduledTask> deferredTimers = new ArrayDeque<>();
    private final Runnable drainTask = this::drainTasks;
    private boolean isDrainScheduled;
    private @Nullable EventLoopGroup ioGroup;

    /** {@code haltHandler} receives the arguments of {@link #halt}, and ends the process. */
    public NettyEventLoop(int maxBackgroundThreadCount, BiConsumer<String, Throwable> haltHandler) {
        this(
                maxBackgroundThreadCount,
                Math.min(MAX_IO_THREAD_COUNT, Runtime.getRuntime().availableProcessors() / 2),
                haltHandler);
    }

    public NettyEventLoop(int maxBackgroundThreadCount, int ioThreadCount, BiConsumer<String, Throwable> haltHandler) {
        this("node-loop", maxBackgroundThreadCount, ioThreadCount, haltHandler);
    }

    public NettyEventLoop(
            String threadName,
            int maxBackgroundThreadCount,
            int ioThreadCount,
            BiConsumer<String, Throwable> haltHandler) {
        this.ioThreadCount = ioThreadCount;
        this.group = Sockets.createGroup(1, threadName);
        this.nettyLoop = group.next();
        this.threadId = nettyLoop
                .submit(() -> Thread.currentThread().threadId())
                .syncUninterruptibly()
                .getNow();
        this.sockets = new Sockets(group);
        // Unlike a ThreadPoolExecutor, this pool starts a thread only when all the others are busy.
        this.backgroundPool =
                new ForkJoinPool(maxBackgroundThreadCount, NettyEventLoop::createBackgroundThread, null, true);
        this.logWriter = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName + "-log").daemon().factory());
        this.haltHandler = haltHandler;
    }

    /** Returns a loop for one part of a node, beside the one that runs its logic. */
    public static NettyEventLoop createSecondaryLoop(
            String threadName, int maxBackgroundThreadCount, BiConsumer<String, Throwable> haltHandler) {
        return new NettyEventLoop(threadName, maxBackgroundThreadCount, 0, haltHandler);
    }

    @Override
    public void execute(Runnable task) {
        if (nettyLoop.inEventLoop()) {
            tasks.add(task);
            scheduleDrain();
        } else {
            try {
                nettyLoop.execute(() -> execute(task));
            } catch (RejectedExecutionException _) {
                // The loop is closed, so the result of background work that outlived it is discarded.
            }
        }
    }

    @Override
    public long getMonotonicTimeMs() {
        return Math.floorDiv(System.nanoTime(), 1_000_000);
    }

    @Override
    public long getWallTimeMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long getCpuTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(THREADS.getThreadCpuTime(threadId));
    }

    @Override
    public long getProcessCpuTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(PROCESS.getProcessCpuTime());
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return new ScheduledTask(task, 0).start(delayMs);
    }

    @Override
    public Timer scheduleRepeatedly(long intervalMs, Runnable task) {
        return new ScheduledTask(task, intervalMs).start(intervalMs);
    }

    @Override
    public <T> CompletableFuture<T> runInBackground(Callable<T> task) {
        return runOnExecutor(backgroundPool, task, this);
    }

    @Override
    public <T> CompletableFuture<T> runLogWrite(Callable<T> write, BooleanSupplier isAwaited) {
        return runOnExecutor(logWriter, write, completion -> executeLazily(completion, isAwaited));
    }

    /** The task is queued first, so a loop that sets {@code shouldWake} too late still finds it before it sleeps. */
    private void executeLazily(Runnable task, BooleanSupplier shouldWake) {
        try {
            ((AbstractEventExecutor) nettyLoop).lazyExecute(() -> execute(task));
            if (shouldWake.getAsBoolean()) {
                nettyLoop.execute(() -> {});
            }
        } catch (RejectedExecutionException _) {
            // The loop is closed.
        }
    }

    private static <T> CompletableFuture<T> runOnExecutor(
            Executor executor, Callable<T> task, Executor completionExecutor) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                T value = task.call();
                completionExecutor.execute(() -> result.complete(value));
            } catch (Throwable e) {
                completionExecutor.execute(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }

    @Override
    public void halt(String reason, Throwable cause) {
        haltHandler.accept(reason, cause);
    }

    /** A node's JVM options map the priority to a nice value. */
    @SuppressWarnings("ThreadPriorityCheck") // The priority affects only latency.
    private static ForkJoinWorkerThread createBackgroundThread(ForkJoinPool pool) {
        ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
        thread.setPriority(Thread.MIN_PRIORITY);
        return thread;
    }

    public Sockets getSockets() {
        return sockets;
    }

    public boolean isLoopThread() {
        return nettyLoop.inEventLoop();
    }

    public io.netty.channel.EventLoop getLoopThread() {
        return nettyLoop;
    }

    public boolean hasIoThreads() {
        return ioThreadCount > 0;
    }

    /** Returns, round-robin, the threads that take sockets off a busy loop. They start at the first call. */
    public synchronized io.netty.channel.EventLoop selectIoThread() {
        if (ioGroup == null) {
            ioGroup = Sockets.createGroup(ioThreadCount, "node-io");
        }
        return ioGroup.next();
    }

    /** Runs {@code flush} once, at the end of this iteration or before the loop blocks. Call it on the loop. */
    public void requestFlush(Runnable flush) {
        pendingFlushes.add(flush);
        scheduleDrain();
    }

    /** Writes pending output to the sockets now. Does nothing on another thread. */
    public void flushOutput() {
        if (nettyLoop.inEventLoop()) {
            for (Runnable flush = pendingFlushes.poll(); flush != null; flush = pendingFlushes.poll()) {
                runOrHalt(flush);
            }
        }
    }

    /** Closes every socket, waits for background work and ends the threads. Call it on another thread than the loop's. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        backgroundPool.close();
        logWriter.close();
        synchronized (this) {
            if (ioGroup != null) {
                ioGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            }
        }
    }

    private void scheduleDrain() {
        if (!isDrainScheduled) {
            isDrainScheduled = true;
            nettyLoop.execute(drainTask);
        }
    }

    private void drainTasks() {
        long startNs = System.nanoTime();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runOrHalt(task);
            if (System.nanoTime() - startNs > TASK_BUDGET_NS) {
                break;
            }
        }
        flushOutput();
        if (tasks.isEmpty()) {
            isDrainScheduled = false;
        } else {
            runAfterInput(drainTask);
        }
    }

    /** The message that would cancel a late timeout may be waiting in a socket, so the sockets are read first. */
    private void deferTimer(ScheduledTask timer) {
        if (deferredTimers.isEmpty()) {
            runAfterInput(this::runDeferredTimers);
        }
        deferredTimers.add(timer);
    }

    /** Runs at least one timer, so that none starves, and reads the sockets again if they block the loop. */
    private void runDeferredTimers() {
        long startNs = System.nanoTime();
        do {
            deferredTimers.remove().runTask();
        } while (!deferredTimers.isEmpty() && System.nanoTime() - startNs <= TIMER_LATENESS_NS);
        if (!deferredTimers.isEmpty()) {
            runAfterInput(this::runDeferredTimers);
        }
    }

    /** Netty collects its due scheduled tasks only after it has polled the sockets. */
    private void runAfterInput(Runnable task) {
        nettyLoop.schedule(task, 0, TimeUnit.NANOSECONDS);
    }

    private void runOrHalt(Runnable task) {
        try {
            task.run();
        } catch (Throwable e) {
            // The last tasks of a closing loop cannot schedule any more.
            if (!nettyLoop.isShuttingDown()) {
                halt("a task on the event loop failed", e);
            }
        }
    }

    /** A timer. Timers run in the order of their deadlines, and a repeating one skips the runs that it missed. */
    private final class ScheduledTask implements Timer, Runnable {
        private final Runnable task;
        private final long intervalMs;
        private long deadlineNs;
        private boolean isCancelled;
        private @Nullable Future<?> future;

        ScheduledTask(Runnable task, long intervalMs) {
            this.task = task;
            this.intervalMs = intervalMs;
        }

        ScheduledTask start(long delayMs) {
            deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
            future = nettyLoop.schedule(this, delayMs, TimeUnit.MILLISECONDS);
            return this;
        }

        @Override
        public void run() {
            future = null;
            if (!deferredTimers.isEmpty() || System.nanoTime() - deadlineNs > TIMER_LATENESS_NS) {
                deferTimer(this);
            } else {
                runTask();
            }
        }

        private void runTask() {
            if (isCancelled) {
                return;
            }
            if (intervalMs > 0) {
                start(intervalMs);
            }
            runOrHalt(task);
        }

        @Override
        public void cancel() {
            isCancelled = true;
            if (future != null) {
                future.cancel(false);
            }
        }
    }
}
