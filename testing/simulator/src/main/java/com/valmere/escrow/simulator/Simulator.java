package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A set of hosts on virtual time. Everything runs on the caller's thread, and the seed decides every random choice.
 *
 * <pre>{@code
 * Simulator simulator = new Simulator(seed, shardCount);
 * SimulatedHost host = simulator.getHost(NodeId.ofStore(1, 1));
 * NodeContext context = host.start();
 * simulator.await(startSomething(context));
 * host.losePower();
 * }</pre>
 */
public final class Simulator {
    /** The wall time at which every simulation starts: 2030-01-01T00:00:00Z. */
    public static final long START_WALL_TIME_MS = 1_893_456_000_000L;

    static final long MICROS_PER_MILLI = 1_000;

    private static final long DEFAULT_TIMEOUT_MS = 60_000;
    private static final int MAX_EVENT_COUNT_PER_INSTANT = 10_000_000;

    private final int shardCount;
    private final Timeouts timeouts;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final Map<NodeId, SimulatedHost> hosts = new HashMap<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private Consumer<NodeHaltedException> haltListener = halt -> {
        throw halt;
    };
    private long timeUs;
    private long nextSequence;
    private int eventCountAtInstant;
    private boolean hasGroupSecrets;

    public Simulator(long seed, int shardCount) {
        this(seed, shardCount, Timeouts.DEFAULT);
    }

    public Simulator(long seed, int shardCount, Timeouts timeouts) {
        this.shardCount = shardCount;
        this.timeouts = timeouts;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this, random.split());
    }

    /** Returns the host of {@code id}. The first call creates it, with an empty disk and no process. */
    public SimulatedHost getHost(NodeId id) {
        return hosts.computeIfAbsent(id, _ -> new SimulatedHost(this, id, random.split()));
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Gives each group a secret. Without it, nodes act as with the credentials of release 0.3.0. */
    public void enableGroupSecrets() {
        hasGroupSecrets = true;
    }

    boolean hasGroupSecrets() {
        return hasGroupSecrets;
    }

    public int getShardCount() {
        return shardCount;
    }

    public Timeouts getTimeouts() {
        return timeouts;
    }

    /** Returns an independent random stream, for a workload or a fault schedule. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    public long getTimeMs() {
        return timeUs / MICROS_PER_MILLI;
    }

    public long getTimeUs() {
        return timeUs;
    }

    /**
     * Replaces the default reaction to a node that halts, which is to throw from the method that runs the simulation.
     */
    public void setHaltListener(Consumer<NodeHaltedException> listener) {
        haltListener = listener;
    }

    /**
     * Schedules a task that belongs to no node. Its exceptions reach the caller of the method that runs the simulation.
     */
    public EventLoop.Timer schedule(long delayMs, Runnable task) {
        return scheduleAt(timeUs + delayMs * MICROS_PER_MILLI, task);
    }

    public void runFor(long durationMs) {
        tryRunUntil(() -> false, durationMs);
    }

    /** Checks {@code condition} after every event, and returns whether it became true within {@code timeoutMs}. */
    public boolean tryRunUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineUs = timeUs + timeoutMs * MICROS_PER_MILLI;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeUs > deadlineUs) {
                timeUs = deadlineUs;
                return false;
            }
            runEvent(events.remove());
        }
        return true;
    }

    /** Like {@link #tryRunUntil}, but throws {@link AssertionError} on a timeout. */
    public void runUntil(BooleanSupplier condition, long timeoutMs) {
        if (!tryRunUntil(condition, timeoutMs)) {
            throw new AssertionError("the condition is still false after " + timeoutMs + " ms of virtual time");
        }
    }

    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, DEFAULT_TIMEOUT_MS);
    }

    /** Runs the simulation until {@code future} completes, then joins it. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    /** Schedules {@code task} at a virtual time in microseconds. Tasks of one instant run in scheduling order. */
    public EventLoop.Timer scheduleAt(long eventTimeUs, Runnable task) {
        Event event = new Event(Math.max(eventTimeUs, timeUs), nextSequence++, task);
        events.add(event);
        return event;
    }

    @Nullable
    SimulatedProcess findProcess(NodeId id) {
        SimulatedHost host = hosts.get(id);
        return host == null ? null : host.findProcess();
    }

    void reportHalt(NodeHaltedException halt) {
        // A separate event, because a CompletableFuture on the node's stack would swallow the listener's exception.
        scheduleAt(timeUs, () -> haltListener.accept(halt));
    }

    private void runEvent(Event event) {
        eventCountAtInstant = event.timeUs == timeUs ? eventCountAtInstant + 1 : 0;
        if (eventCountAtInstant > MAX_EVENT_COUNT_PER_INSTANT) {
            throw new AssertionError("livelock: tasks keep scheduling tasks at " + timeUs + " us");
        }
        timeUs = event.timeUs;
        if (event.task != null) {
            event.task.run();
        }
    }

    private static final class Event implements EventLoop.Timer, Comparable<Event> {
        private final long timeUs;
        private final long sequence;
        private @Nullable Runnable task;

        Event(long timeUs, long sequence, Runnable task) {
            this.timeUs = timeUs;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeUs != other.timeUs ? Long.compare(timeUs, other.timeUs) : Long.compare(sequence, other.sequence);
        }
    }
}
