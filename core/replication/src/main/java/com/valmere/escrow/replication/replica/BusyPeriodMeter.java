package com.valmere.escrow.replication.replica;

import com.valmere.escrow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the longest period in which a node's own work occupied its event loops for at least half of the time. A message
 * may wait that long without any fault. Confined to the main loop.
 *
 * <p>That work is either loop's CPU time, or a stall while the process uses CPU time: its collector or its compiler
 * then occupies the cores. A process that is paused, or starved by other processes, uses none.
 */
final class BusyPeriodMeter {
    private static final long SAMPLE_INTERVAL_MS = 10;

    private record Clocks(long timeMs, long mainCpuMs, long networkCpuMs, long processCpuMs) {
        long computeBusyMsSince(Clocks start) {
            long stallMs = timeMs - start.timeMs - SAMPLE_INTERVAL_MS;
            long loopCpuMs = Math.max(mainCpuMs - start.mainCpuMs, networkCpuMs - start.networkCpuMs);
            return Math.max(loopCpuMs, Math.min(stallMs, processCpuMs - start.processCpuMs));
        }
    }

    private record Sample(Clocks clocks, long totalBusyMs) {}

    private final EventLoop mainLoop;
    private final EventLoop networkLoop;
    private final List<Sample> samples = new ArrayList<>();
    private long longestPeriodMs;
    private boolean isFinished;

    BusyPeriodMeter(EventLoop mainLoop, EventLoop networkLoop) {
        this.mainLoop = mainLoop;
        this.networkLoop = networkLoop;
        samples.add(new Sample(readClocks(), 0));
        scheduleSample();
    }

    /** Ends the measurement, and returns the longest period in ms. */
    long finishMeasurement() {
        isFinished = true;
        addSample();
        return longestPeriodMs;
    }

    /** The task passes through both loops, as a response does, so a stall of either delays it. */
    private void scheduleSample() {
        mainLoop.schedule(
                SAMPLE_INTERVAL_MS,
                () -> networkLoop.execute(() -> mainLoop.execute(() -> {
                    if (!isFinished) {
                        addSample();
                        scheduleSample();
                    }
                })));
    }

    private void addSample() {
        Clocks clocks = readClocks();
        long totalBusyMs = samples.getLast().totalBusyMs()
                + clocks.computeBusyMsSince(samples.getLast().clocks());
        for (Sample start : samples) {
            long periodMs = clocks.timeMs() - start.clocks().timeMs();
            if (2 * (totalBusyMs - start.totalBusyMs()) >= periodMs) {
                longestPeriodMs = Math.max(longestPeriodMs, periodMs);
            }
        }
        samples.add(new Sample(clocks, totalBusyMs));
    }

    private Clocks readClocks() {
        return new Clocks(
                mainLoop.getMonotonicTimeMs(),
                mainLoop.getCpuTimeMs(),
                networkLoop.getCpuTimeMs(),
                mainLoop.getProcessCpuTimeMs());
    }
}
