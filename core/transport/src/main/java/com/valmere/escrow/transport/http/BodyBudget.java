package com.valmere.escrow.transport.http;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Admits requests by the size of their body, to which their cost is proportional. Each size class has its own limit of
 * bytes in handlers, so a flood of one class neither rejects another nor queues much work before it. Small bodies are
 * in no class. Thread-safe.
 */
final class BodyBudget {
    /** A basket of about 35 lines. */
    static final int MAX_SMALL_SIZE_BYTES = 2 << 10;

    private static final long[] CLASS_MAX_SIZES_BYTES = {8 << 10, 32 << 10, Long.MAX_VALUE};

    /** One part in this many of the buffer space is only for small bodies. */
    private static final int SMALL_RESERVE_DIVISOR = 8;

    private final HttpLimits limits;
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final AtomicLongArray runningBytesByClass = new AtomicLongArray(CLASS_MAX_SIZES_BYTES.length);

    BodyBudget(HttpLimits limits) {
        this.limits = limits;
    }

    /** Reserves buffer space for {@code addedBytes} more of a body that will have at least {@code bodySizeBytes}. */
    boolean reserveBuffer(int addedBytes, long bodySizeBytes) {
        long limitBytes = limits.maxPendingBodyBytes();
        if (!isSmall(bodySizeBytes)) {
            limitBytes -= limitBytes / SMALL_RESERVE_DIVISOR;
        }
        if (bufferedBytes.addAndGet(addedBytes) > limitBytes) {
            releaseBuffer(addedBytes);
            return false;
        }
        return true;
    }

    void releaseBuffer(int sizeBytes) {
        bufferedBytes.addAndGet(-sizeBytes);
    }

    boolean isClassFull(long sizeBytes) {
        return !isSmall(sizeBytes) && runningBytesByClass.get(getClassIndex(sizeBytes)) >= limits.maxSizeClassBytes();
    }

    /** Returns false if the class of {@code sizeBytes} is full. The last body may exceed the limit, so any size fits. */
    boolean reserveHandler(int sizeBytes) {
        if (!isSmall(sizeBytes)
                && runningBytesByClass.getAndAdd(getClassIndex(sizeBytes), sizeBytes) >= limits.maxSizeClassBytes()) {
            releaseHandler(sizeBytes);
            return false;
        }
        return true;
    }

    void releaseHandler(int sizeBytes) {
        if (!isSmall(sizeBytes)) {
            runningBytesByClass.addAndGet(getClassIndex(sizeBytes), -sizeBytes);
        }
    }

    private static boolean isSmall(long sizeBytes) {
        return sizeBytes <= MAX_SMALL_SIZE_BYTES;
    }

    private static int getClassIndex(long sizeBytes) {
        int index = 0;
        while (sizeBytes > CLASS_MAX_SIZES_BYTES[index]) {
            index++;
        }
        return index;
    }
}
