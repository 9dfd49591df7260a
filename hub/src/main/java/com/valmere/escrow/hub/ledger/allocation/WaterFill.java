package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.table.Quantities;

/**
 * A budget, shared so that the smallest values rose first.
 *
 * @param level no value was raised above this; {@link Quantities#LIMIT} if the budget sufficed for every cap
 * @param remainingBudget what is left of the budget
 */
record WaterFill(long level, long remainingBudget) {
    /**
     * Raises {@code values} towards {@code caps} by at most {@code budget} in all. A remainder that cannot raise all
     * values goes first to the indexes whose {@code current} value already includes it, so that no unit is moved
     * needlessly.
     */
    static WaterFill raiseValues(long[] values, long[] caps, long[] current, long budget) {
        if (budget <= 0) {
            return new WaterFill(0, budget);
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
        return new WaterFill(Quantities.add(level, 1), remaining);
    }

    /** Returns the highest level to which the budget can raise every value. */
    private static long findLevel(long[] values, long[] caps, long budget) {
        if (getCost(values, caps, Quantities.LIMIT) <= budget) {
            return Quantities.LIMIT;
        }
        long low = 0;
        long high = 0;
        for (long cap : caps) {
            high = Math.max(high, cap);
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
            cost = Math.min(Quantities.LIMIT, cost + Math.max(0, Math.min(level, caps[i]) - values[i]));
        }
        return cost;
    }
}
