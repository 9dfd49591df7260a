package com.valmere.escrow.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Returns the heap that a start or a burst of sales has added. G1 shrinks a heap only in a marking cycle, and its periodic
 * cycle never comes while a store sells, because each young collection postpones it.
 */
final class HeapTrimmer {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private HeapTrimmer() {}

    /** Needs {@link JvmOptions#STORE_OPTIONS}, with which a requested collection is concurrent. */
    static void start(Duration checkInterval) {
        long initialBytes = Runtime.getRuntime().totalMemory();
        Thread.ofPlatform().name("heap-trimmer").daemon().start(() -> {
            try {
                trimRepeatedly(checkInterval, initialBytes);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Stops collecting once that returns no memory, until the heap grows again. */
    private static void trimRepeatedly(Duration checkInterval, long initialBytes) throws InterruptedException {
        Runtime runtime = Runtime.getRuntime();
        long settledBytes = initialBytes;
        while (true) {
            long collectionCount = countCollections();
            Thread.sleep(checkInterval);
            long committedBytes = runtime.totalMemory();
            if (committedBytes > settledBytes && countCollections() - collectionCount <= 1) {
                System.gc();
                settledBytes = runtime.totalMemory() < committedBytes ? initialBytes : runtime.totalMemory();
            }
        }
    }

    private static long countCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }
}
