package com.valmere.escrow.node;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Starts a marking cycle when a hub's heap has grown by half since the last one. G1 would wait until the old generation nears its
 * maximum, and so touch several times the live data, mostly with pages that snapshots have replaced.
 */
final class HeapGrowthLimiter {
    private static final long CHECK_INTERVAL_MS = 1_000;

    /** Four times the young generation. */
    private static final long MIN_GROWTH_BYTES = 512 << 20;

    /** The least used heap since the last cycle. The mixed collections that follow a cycle lower it. */
    private long baselineBytes;

    private HeapGrowthLimiter() {}

    /** Needs a hub's {@link JvmOptions}, with which a requested collection is concurrent. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process exits.
    static void start() {
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("heap-limiter").daemon().factory())
                .scheduleWithFixedDelay(
                        new HeapGrowthLimiter()::checkGrowth, 0, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void checkGrowth() {
        long usedBytes = getUsedBytes();
        baselineBytes = Math.min(baselineBytes, usedBytes);
        if (usedBytes - baselineBytes > Math.max(MIN_GROWTH_BYTES, baselineBytes / 2)) {
            System.gc();
            baselineBytes = getUsedBytes();
        }
    }

    private static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
