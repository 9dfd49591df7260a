package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process's tasks. They run in order, wait while the process is paused, and are dropped once it has stopped. */
final class SimulatedEventLoop implements EventLoop {
    private static final long MAX_CLOCK_ORIGIN_MS = 1_000_000_000;

    private final Simulator simulator;
    private final SimulatedHost host;
    private final RandomGenerator random;
    private final long clockOriginMs;
    private final Queue<Runnable> readyTasks = new ArrayDeque<>();
    private boolean isDrainScheduled;
    private boolean isPaused;
    private boolean isStopped;
    private boolean isTaskRunning;

    private long blockedUntilMs;
    private long computingUntilMs;
    private long cpuTimeMs;

    SimulatedEventLoop(Simulator simulator, SimulatedHost host, RandomGenerator random) {
        this(simulator, host, random, random.nextLong(MAX_CLOCK_ORIGIN_MS));
    }

    private SimulatedEventLoop(Simulator simulator, SimulatedHost host, RandomGenerator random, long clockOriginMs) {
        this.simulator = simulator;
        this.host = host;
        this.random = random;
        this.clockOriginMs = clockOriginMs;
    }

    /** Returns another loop of the same process, and so with the same clock. */
    SimulatedEventLoop createSecondaryLoop(RandomGenerator loopRandom) {
        return new SimulatedEventLoop(simulator, host, loopRandom, clockOriginMs);
    }

    @Override
    public void execute(Runnable task) {
        if (!isStopped) {
            readyTasks.add(task);
            scheduleDrain();
        }
    }

    @Override
    public long getMonotonicTimeMs() {
        return clockOriginMs + simulator.getTimeMs() + getBlockedTimeMs();
    }

    @Override
    public long getWallTimeMs() {
        return host.getWallTimeMs();
    }

    @Override
    public long getCpuTimeMs() {
        return cpuTimeMs - Math.max(0, computingUntilMs - simulator.getTimeMs());
    }

    @Override
    public long getProcessCpuTimeMs() {
        return getCpuTimeMs() + host.getCollectorCpuTimeMs();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return new LoopTimer(task, 0).start(delayMs);
    }

    @Override
    public Timer scheduleRepeatedly(long intervalMs, Runnable task) {
        return new LoopTimer(task, intervalMs).start(intervalMs);
    }

    /** Runs {@code task} at a random instant and completes at a later one, so that a crash may fall between them. */
    @Override
    public <T> CompletableFuture<T> runInBackground(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        runAfterBackgroundDelay(() -> {
            try {
                T value = task.call();
                runAfterBackgroundDelay(() -> result.complete(value));
            } catch (Exception e) {
                runAfterBackgroundDelay(() -> result.completeExceptionally(e));
            }
            // The task's fsyncs delay its result, but not the loop.
            blockedUntilMs = 0;
        });
        return result;
    }

    @Override
    public void halt(String reason, Throwable cause) {
        if (!isStopped) {
            host.crash();
            simulator.reportHalt(new NodeHaltedException(host.getId(), reason, cause));
        }
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean isTaskRunning() {
        return isTaskRunning;
    }

    void stop() {
        isStopped = true;
        readyTasks.clear();
    }

    /** Makes the running task last {@code durationMs} longer: its clock jumps, and all that follows it waits. */
    void blockTask(long durationMs) {
        blockedUntilMs = simulator.getTimeMs() + getBlockedTimeMs() + durationMs;
    }

    /** Like {@link #blockTask}, and counts as CPU time. */
    void consumeCpu(long durationMs) {
        blockTask(durationMs);
        computingUntilMs = Math.max(computingUntilMs, simulator.getTimeMs()) + durationMs;
        cpuTimeMs += durationMs;
    }

    /** Returns how far the loop's last task reaches beyond the simulator's time. */
    long getBlockedTimeMs() {
        return Math.max(0, blockedUntilMs - simulator.getTimeMs());
    }

    void pause() {
        isPaused = true;
    }

    void resume() {
        isPaused = false;
        scheduleDrain();
    }

    /** Like {@link #execute}, for a caller that is itself a simulator event: saves one event if the loop is idle. */
    void dispatch(Runnable task) {
        if (isPaused || !readyTasks.isEmpty() || getBlockedTimeMs() > 0) {
            execute(task);
        } else if (!isStopped) {
            runTask(task);
        }
    }

    private void runAfterBackgroundDelay(Runnable task) {
        long delayUs = getBlockedTimeMs() * Simulator.MICROS_PER_MILLI
                + 1
                + random.nextLong(1 + host.getMaxBackgroundDelayUs() / 2);
        simulator.scheduleAt(simulator.getTimeUs() + delayUs, () -> dispatch(task));
    }

    private void scheduleDrain() {
        if (!isDrainScheduled && !isPaused) {
            isDrainScheduled = true;
            simulator.schedule(getBlockedTimeMs(), this::drainReadyTasks);
        }
    }

    private void drainReadyTasks() {
        isDrainScheduled = false;
        for (int count = readyTasks.size(); count > 0 && !isPaused && !isStopped; count--) {
            if (getBlockedTimeMs() > 0) {
                scheduleDrain();
                return;
            }
            runTask(readyTasks.remove());
        }
    }

    private void runTask(Runnable task) {
        isTaskRunning = true;

        try {
            task.run();
        } catch (RuntimeException | AssertionError e) {
            halt("an exception escaped a task", e);
        } finally {
            isTaskRunning = false;
        }
    }

    private final class LoopTimer implements Timer, Runnable {
        private final long intervalMs;
        private @Nullable Runnable task;

        LoopTimer(Runnable task, long intervalMs) {
            this.task = task;
            this.intervalMs = intervalMs;
        }

        Timer start(long delayMs) {
            simulator.schedule(getBlockedTimeMs() + delayMs, () -> dispatch(this));
            return this;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
            if (task != null && intervalMs > 0) {
                start(intervalMs);
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
