package com.valmere.escrow.traffic;

import java.util.stream.IntStream;

/** Divides the chain's sales among its stores. The largest store of a large chain is 3.4 times the median. */
public final class StoreSizes {
    private static final double LARGEST_TO_MEDIAN = 3.4;
    private static final double GOLDEN_RATIO_FRACTION = 0.6180339887498949;

    private final int storeCount;
    private final double salesPerSecond;
    private final double totalWeight;

    public StoreSizes(int storeCount, double salesPerSecond) {
        this.storeCount = storeCount;
        this.salesPerSecond = salesPerSecond;
        this.totalWeight = IntStream.rangeClosed(1, storeCount)
                .mapToDouble(StoreSizes::getWeight)
                .sum();
    }

    public int getStoreCount() {
        return storeCount;
    }

    public double getSalesPerSecond() {
        return salesPerSecond;
    }

    public double getSalesPerSecond(int store) {
        return salesPerSecond * getWeight(store) / totalWeight;
    }

    /** Returns the store's size rank from 0 to 1. Consecutive stores cover that range evenly; store 1 is the median. */
    static double getQuantile(int store) {
        return (0.5 + (store - 1) * GOLDEN_RATIO_FRACTION) % 1;
    }

    /** The cubic term keeps most stores near the median, as in a log-normal distribution. */
    private static double getWeight(int store) {
        double deviation = 2 * getQuantile(store) - 1;
        return StrictMath.pow(LARGEST_TO_MEDIAN, 0.4 * deviation + 0.6 * deviation * deviation * deviation);
    }
}
