package com.valmere.escrow.node;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Metrics;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how late an event loop runs a timer, and logs each long stall. Its CPU times tell a long task, which uses the loop's, from a
 * collection, which uses only the process's, and from a wait for a disk or a core. Confined to that loop.
 */
final class LoopStallMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopStallMonitor.class);
    private static final long INTERVAL_MS = 100;
    private static final long MIN_LOGGED_STALL_MS = 250;

    private final String loopName;
    private final EventLoop loop;
    private final DoubleConsumer delays;

    private LoopStallMonitor(String loopName, EventLoop loop, Metrics metrics) {
        this.loopName = loopName;
        this.loop = loop;
        this.delays = metrics.createDurationHistogram(
                "escrow_event_loop_delay_seconds", "How late an event loop runs a timer.", "loop", loopName);
    }

    static void start(String loopName, EventLoop loop, Metrics metrics) {
        loop.execute(new LoopStallMonitor(loopName, loop, metrics)::scheduleCheck);
    }

    private void scheduleCheck() {
        long dueTimeMs = loop.getMonotonicTimeMs() + INTERVAL_MS;
        long loopCpuTimeMs = loop.getCpuTimeMs();
        long processCpuTimeMs = loop.getProcessCpuTimeMs();
        loop.schedule(INTERVAL_MS, () -> {
            long delayMs = Math.max(0, loop.getMonotonicTimeMs() - dueTimeMs);
            delays.accept(delayMs / 1_000.0);
            if (delayMs >= MIN_LOGGED_STALL_MS) {
                LOGGER.info(
                        "the {} loop stalled for {} ms, and used {} ms of the process's {} ms of CPU time",
                        loopName,
                        delayMs,
                        loop.getCpuTimeMs() - loopCpuTimeMs,
                        loop.getProcessCpuTimeMs() - processCpuTimeMs);
            }
            scheduleCheck();
        });
    }
}
