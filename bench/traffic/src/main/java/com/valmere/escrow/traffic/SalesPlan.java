package com.valmere.escrow.traffic;

import java.time.Duration;

/**
 * What a run will sell at one store, on average.
 *
 * @param duration the store's time over which the sales are spread, during which popularity drifts
 */
public record SalesPlan(double saleCount, Duration duration) {
    public static SalesPlan ofRate(double salesPerSecond, Duration duration) {
        return new SalesPlan(salesPerSecond * (double) duration.toMillis() / 1_000, duration);
    }

    public SalesPlan plus(SalesPlan other) {
        return new SalesPlan(saleCount + other.saleCount, duration.plus(other.duration));
    }
}
