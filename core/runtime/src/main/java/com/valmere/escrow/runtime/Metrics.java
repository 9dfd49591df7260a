package com.valmere.escrow.runtime;

import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** Registers a node's Prometheus metrics. {@code labels} alternates label names and values. */
public interface Metrics {
    /** Returns a function that adds to the counter. */
    LongConsumer createCounter(String name, String help, String... labels);

    /** Registers a counter without labels whose {@code total} is kept elsewhere, and read on the node's event loop. */
    void registerCounter(String name, String help, DoubleSupplier total);

    /** Returns a function that records a duration in seconds. */
    DoubleConsumer createDurationHistogram(String name, String help, String... labels);

    /** Registers {@code value}, which is read on the node's event loop. */
    void registerGauge(String name, String help, DoubleSupplier value, String... labels);
}
