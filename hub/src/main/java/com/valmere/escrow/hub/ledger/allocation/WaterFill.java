package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.table.Quantities;
import java.util.Arrays;

/** Shares a budget so that the smallest values rise first. */
final class WaterFill {
    private WaterFill() {}

    /**
     * Raises {@code values} towards {@code caps} by at most {@code budget} in all, and returns the rest of the budget.
     * A remainder that cannot raise all values goes first to the indexes whose {@code current} value already includes
     * it, so that no unit is moved needlessly.
     */
    static long raise(long[] values, long[] caps, long[] current, long budget) {
        if (budget <= 0) {
            return budget;
        }
        long level = findLevel(values, caps, budget);
        long remaining = budget - getCost(values, caps, level);
        for (int i = 0; i < values.length; i++) {
            values[i] = Math.max(values[i], Math.min(level, caps[i]));
        }
        for (long minCurrent : new long[] {level + 1, 0}) {
            for (int i = 0; i < values.length && remaining > 0; i++) {
                if (values[i] == level && caps[i] > level && current[i] >= minCurrent) {
                    values[i]++;
                    remaining--;
                }
            }
        }
        return remaining;
    }

    private static long findLevel(long[] values, long[] caps, long budget) {
        long low = 0;
        long high = Arrays.stream(caps).max().orElse(0);
        if (getCost(values, caps, high) <= budget) {
            return high;
        }
        while (high - low > 1) {
            long middle = (low + high) >>> 1;
            if (getCost(values, caps, middle) <= budget) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static long getCost(long[] values, long[] caps, long level) {
        long cost = 0;
        for (int i = 0; i < values.length; i++) {
            cost = Quantities.add(cost, Math.max(0, Math.min(level, caps[i]) - values[i]));
        }
        return cost;
    }
}
