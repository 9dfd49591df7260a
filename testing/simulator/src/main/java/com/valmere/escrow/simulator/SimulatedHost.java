package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One node's machine: a disk and a wall clock that outlive its processes, and at most one running process. */
public final class SimulatedHost {
    private final Simulator simulator;
    private final NodeId id;
    private final SplittableRandom random;
    private SimulatedDisk disk;
    private @Nullable SimulatedProcess process;
    private SimulatedMetrics metrics = new SimulatedMetrics();
    private long wallClockOffsetMs;
    private long collectorCpuTimeMs;
    private long maxBackgroundDelayUs = 2_000;

    SimulatedHost(Simulator simulator, NodeId id, SplittableRandom random) {
        this.simulator = simulator;
        this.id = id;
        this.random = random;
        this.disk = new SimulatedDisk(random.nextLong());
    }

    public NodeId getId() {
        return id;
    }

    /** Starts an empty process, and returns the context in which the caller creates the node. */
    public NodeContext start() {
        if (process != null) {
            throw new IllegalStateException(id + " is already running");
        }
        disk.restorePower();
        process = new SimulatedProcess(simulator, this, random.split());
        return createContext(process, process.getLoop());
    }

    /** Adds an event loop that runs while the main one is blocked. It receives the channels to which its tasks subscribe. */
    public NodeContext startSecondaryLoop() {
        SimulatedEventLoop loop = requireProcess().getLoop().createSecondaryLoop(random.split());
        requireProcess().getLoops().add(loop);
        return createContext(requireProcess(), loop);
    }

    /** Returns the value of the running process's gauge {@code name}, which must have no labels. */
    public double readGauge(String name) {
        return metrics.readGauge(name);
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Kills the process, as SIGKILL does: unsynced writes survive, and peers see their connections close. */
    public void crash() {
        if (process != null) {
            process.closeConnections();
            stopProcess();
        }
    }

    /** Kills the process without closing its connections, and drops or tears unsynced writes. */
    public void losePower() {
        stopProcess();
        disk.losePower();
    }

    /** Loses power just before the disk's {@code operationCount}-th change from now, so in the middle of a task. */
    public void losePowerAtDiskOperation(int operationCount) {
        disk.schedulePowerLoss(operationCount, this::stopProcess);
    }

    /** Freezes the process, as SIGSTOP does. Its clocks advance, and its tasks and messages wait. */
    public void pause() {
        if (process != null) {
            process.getLoops().forEach(SimulatedEventLoop::pause);
        }
    }

    public void resume() {
        if (process != null) {
            process.getLoops().forEach(SimulatedEventLoop::resume);
        }
    }

    /** Pauses the process for the first {@code pauseMs} of every {@code periodMs}, until the timer is cancelled. */
    public EventLoop.Timer pauseRepeatedly(long pauseMs, long periodMs) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        runPauseCycle(pauseMs, periodMs, isCancelled);
        return () -> isCancelled.set(true);
    }

    /** Makes the running task of the event loop last {@code durationMs} longer. */
    public void blockTask(long durationMs) {
        if (process != null) {
            process.getLoop().blockTask(durationMs);
        }
    }

    /** Like {@link #blockTask}, for a task that computes instead of waiting. */
    public void consumeCpu(long durationMs) {
        requireProcess().getLoop().consumeCpu(durationMs);
    }

    /** Pauses the event loops for {@code durationMs}, while the process uses CPU time. */
    public void collectGarbage(long durationMs) {
        pause();
        collectorCpuTimeMs += durationMs;
        simulator.schedule(durationMs, this::resume);
    }

    public void shiftWallClock(long offsetMs) {
        wallClockOffsetMs += offsetMs;
    }

    /** Sets the longest duration of a background task, and so of an fsync. The default is 2 ms. */
    public void setMaxBackgroundDelayMs(long delayMs) {
        maxBackgroundDelayUs = delayMs * Simulator.MICROS_PER_MILLI;
    }

    /** Makes each fsync of the current disk block the task that calls it. The default is no time at all. */
    public void setSyncTimeMs(long syncTimeMs) {
        disk.setSyncListener(() -> blockTask(syncTimeMs));
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Installs {@code newDisk}, such as an earlier {@link SimulatedDisk#copy}, while no process runs. */
    public void replaceDisk(SimulatedDisk newDisk) {
        if (process != null) {
            throw new IllegalStateException(id + " is running");
        }
        disk = newDisk;
    }

    public void wipeDisk() {
        replaceDisk(new SimulatedDisk(random.nextLong()));
    }

    /** Returns the running process's endpoints, for {@code Node.registerRoutes}. */
    public Routes getRoutes() {
        return requireProcess().getHttpServer().getRoutes();
    }

    /**
     * Sends an HTTP request to the node. Tokens are not checked. The future fails with {@link
     * java.net.ConnectException} if no process runs or the process ends before it answers. There is no timeout;
     * cancelling the future is like closing the connection.
     */
    public CompletableFuture<HttpResponse> sendRequest(
            String method, String target, Map<String, String> headers, byte[] body) {
        return process == null
                ? CompletableFuture.failedFuture(SimulatedHttpServer.createConnectionFailure(id))
                : process.getHttpServer().handleRequest(method, target, headers, body);
    }

    public CompletableFuture<HttpResponse> sendGet(String target) {
        return sendRequest("GET", target, Map.of(), new byte[0]);
    }

    public CompletableFuture<HttpResponse> sendPost(String target, String body) {
        return sendRequest("POST", target, Map.of(), body.getBytes(StandardCharsets.UTF_8));
    }

    @Nullable
    SimulatedProcess findProcess() {
        return process;
    }

    public long getWallTimeMs() {
        return Simulator.START_WALL_TIME_MS + simulator.getTimeMs() + wallClockOffsetMs;
    }

    long getCollectorCpuTimeMs() {
        return collectorCpuTimeMs;
    }

    long getMaxBackgroundDelayUs() {
        return maxBackgroundDelayUs;
    }

    private SimulatedProcess requireProcess() {
        if (process == null) {
            throw new IllegalStateException(id + " is not running");
        }
        return process;
    }

    private NodeContext createContext(Network network, EventLoop loop) {
        return new NodeContext(
                id, simulator.getShardCount(), simulator.getTimeouts(), loop, network, disk, random.split(), metrics);
    }

    private void runPauseCycle(long pauseMs, long periodMs, AtomicBoolean isCancelled) {
        if (!isCancelled.get()) {
            pause();
            simulator.schedule(pauseMs, this::resume);
            simulator.schedule(periodMs, () -> runPauseCycle(pauseMs, periodMs, isCancelled));
        }
    }

    private void stopProcess() {
        metrics = new SimulatedMetrics();
        if (process != null) {
            process.stop();
            process = null;
        }
    }
}
