package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.Metrics;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** Discards every measurement. */
final class NoOpMetrics implements Metrics {
    @Override
    public LongConsumer createCounter(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public DoubleConsumer createDurationHistogram(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {}
}
