package com.valmere.escrow.systemtests.harness;

import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Bounds the chains that run at once: one of each kind for every four cores, or {@code -Dchains=N}. A test in a shared
 * chain mostly waits for the protocol's timers, and starting a chain needs the CPU, so even two cores run one of each.
 */
@SuppressWarnings("ImmutableEnumChecker")
enum ChainLimit {
    SHARED(4),
    DEDICATED(8);

    private static final int CORES_PER_CHAIN = 4;

    private final Semaphore permits;

    /**
     * Admits one concurrent test method at a time to the queue for permits. A class that runs its methods in sequence
     * would otherwise wait behind dozens of them for each method, and finish last.
     */
    private final Lock concurrentMethodLock = new ReentrantLock(true);

    ChainLimit(int maxChainCount) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        permits = new Semaphore(
                Integer.getInteger("chains", Math.clamp(coreCount / CORES_PER_CHAIN, 1, maxChainCount)), true);
    }

    /** Waits for a permit, which JUnit releases when the test of {@code context} and its callbacks have ended. */
    void acquirePermit(ExtensionContext context) {
        if (context.getTestMethod().isPresent() && context.getExecutionMode() == ExecutionMode.CONCURRENT) {
            concurrentMethodLock.lock();
            try {
                permits.acquireUninterruptibly();
            } finally {
                concurrentMethodLock.unlock();
            }
        } else {
            permits.acquireUninterruptibly();
        }
        context.getStore(Namespace.create(ChainLimit.class)).put(this, (AutoCloseable) permits::release);
    }
}
