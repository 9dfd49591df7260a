package com.valmere.escrow.systemtests.harness;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;

/**
 * Bounds the chains that run at once: one of each kind for every four cores, or {@code -Dchains=N}. A test in a shared
 * chain mostly waits for the protocol's timers, and starting a chain needs the CPU, so even two cores run one of each.
 */
enum ChainLimit {
    SHARED,
    DEDICATED;

    private static final int CORES_PER_CHAIN = 4;
    private static final int MAX_CHAIN_COUNT = 4;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Semaphore permits = new Semaphore(getChainCount(), true);

    /** Waits for a permit, which JUnit releases when the test of {@code context} and its callbacks have ended. */
    void acquirePermit(ExtensionContext context) {
        permits.acquireUninterruptibly();
        context.getStore(Namespace.create(ChainLimit.class)).put(this, (AutoCloseable) permits::release);
    }

    private static int getChainCount() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return Integer.getInteger("chains", Math.clamp(coreCount / CORES_PER_CHAIN, 1, MAX_CHAIN_COUNT));
    }
}
