package com.valmere.escrow.admin;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a state of another process. */
public final class Polling {
    private static final long MIN_INTERVAL_MS = 10;
    private static final long MAX_INTERVAL_MS = 200;

    private Polling() {}

    /** Evaluates {@code condition} at growing intervals. Returns false if it is still false after {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long intervalMs = MIN_INTERVAL_MS;
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            sleep(Duration.ofMillis(intervalMs));
            intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs * 3 / 2);
        }
        return true;
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw CommandException.ofInterruption(e);
        }
    }
}
