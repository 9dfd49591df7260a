package com.valmere.escrow.cluster.node;

import java.util.function.LongSupplier;

/**
 * Keeps a store node's heap near its live size. The serial collector grows the old generation to its limit before it
 * ever collects it, which would cost each of thousands of processes several times the memory that it needs.
 */
final class HeapCompactor implements Runnable {
    static final long CHECK_INTERVAL_MS = 5_000;

    /** At a store's usual rate, this much garbage takes minutes to build up. */
    private static final long MIN_GROWTH_BYTES = 6 << 20;

    /** A heap that grows by more than this between two checks is under a load that the pause would hurt. */
    private static final long MAX_RECENT_GROWTH_BYTES = 2 << 20;

    /** Bounds the memory of a node whose load never lets up. */
    private static final long MAX_GROWTH_BYTES = 256 << 20;

    private final LongSupplier heapSizeBytes;
    private final Runnable fullCollection;
    private long compactedSizeBytes;
    private long previousSizeBytes;

    HeapCompactor(LongSupplier heapSizeBytes, Runnable fullCollection) {
        this.heapSizeBytes = heapSizeBytes;
        this.fullCollection = fullCollection;
    }

    @Override
    public void run() {
        long sizeBytes = heapSizeBytes.getAsLong();
        long growthBytes = sizeBytes - compactedSizeBytes;
        boolean isQuiet = sizeBytes - previousSizeBytes < MAX_RECENT_GROWTH_BYTES;
        if (growthBytes > (isQuiet ? Math.max(MIN_GROWTH_BYTES, compactedSizeBytes / 8) : MAX_GROWTH_BYTES)) {
            fullCollection.run();
            sizeBytes = heapSizeBytes.getAsLong();
            compactedSizeBytes = sizeBytes;
        }
        compactedSizeBytes = Math.min(compactedSizeBytes, sizeBytes);
        previousSizeBytes = sizeBytes;
    }
}
