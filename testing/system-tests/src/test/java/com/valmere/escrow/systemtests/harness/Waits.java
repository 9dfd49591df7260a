package com.valmere.escrow.systemtests.harness;

import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** Waits for a state of the chain. The timeout only ends a hung test, and measures nothing. */
public final class Waits {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private Waits() {}

    /** Repeats {@code assertion} until it passes. After the timeout, the test fails with the assertion's last error. */
    public static void waitUntilAsserted(ThrowingRunnable assertion) {
        Awaitility.await()
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .pollDelay(Duration.ZERO)
                .pollInterval(POLL_INTERVAL)
                .atMost(TIMEOUT)
                .untilAsserted(assertion);
    }
}
