package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.Metrics;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** Keeps the gauges that have no labels, and discards every other measurement. */
final class SimulatedMetrics implements Metrics {
    private final Map<String, DoubleSupplier> gauges = new HashMap<>();

    double readGauge(String name) {
        return Objects.requireNonNull(gauges.get(name), () -> "no gauge without labels is named " + name)
                .getAsDouble();
    }

    @Override
    public LongConsumer createCounter(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public void registerCounter(String name, String help, DoubleSupplier total) {}

    @Override
    public DoubleConsumer createDurationHistogram(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        if (labels.length == 0) {
            gauges.put(name, value);
        }
    }
}
