package com.valmere.escrow.kafka;

import java.time.Duration;

/** Lowers a reader's {@code limit} after a timeout, because its link may be too slow for a whole page. Confined to one thread. */
final class PageLimit {
    private final int maxValue;
    private final Duration timeout;
    private int value;

    PageLimit(int maxValue, Duration timeout) {
        this.maxValue = maxValue;
        this.timeout = timeout;
        this.value = maxValue;
    }

    int getValue() {
        return value;
    }

    void recordTimeout() {
        value = Math.max(1, value / 4);
    }

    /** Doubles the limit if a page of that size would take under half of the timeout. */
    void recordPage(Duration duration) {
        if (duration.multipliedBy(4).compareTo(timeout) < 0) {
            value = Math.min(maxValue, 2 * value);
        }
    }
}
