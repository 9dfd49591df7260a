package com.valmere.escrow.transport;

import com.valmere.escrow.runtime.Metrics;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A node's metrics. Register gauges and scrape on the event loop; everything else is thread-safe. */
public final class PrometheusMetrics implements Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final double[] BUCKET_BOUNDS_SECONDS = {
        0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 60
    };

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, Counter> counters = new HashMap<>();
    private final Map<String, Histogram> histograms = new HashMap<>();
    private final Map<String, Map<List<String>, DoubleSupplier>> gauges = new HashMap<>();

    @Override
    public synchronized LongConsumer createCounter(String name, String help, String... labels) {
        CounterDataPoint counter = counters.computeIfAbsent(
                        name,
                        _ -> Counter.builder()
                                .name(name)
                                .help(help)
                                .labelNames(selectAlternate(labels, 0))
                                .withoutExemplars()
                                .register(registry))
                .labelValues(selectAlternate(labels, 1));
        return counter::inc;
    }

    @Override
    public void registerCounter(String name, String help, DoubleSupplier total) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call(total.getAsDouble()))
                .register(registry);
    }

    @Override
    public synchronized DoubleConsumer createDurationHistogram(String name, String help, String... labels) {
        return histograms
                .computeIfAbsent(
                        name,
                        _ -> Histogram.builder()
                                .name(name)
                                .help(help)
                                .labelNames(selectAlternate(labels, 0))
                                .classicOnly()
                                .classicUpperBounds(BUCKET_BOUNDS_SECONDS)
                                .withoutExemplars()
                                .register(registry))
                .labelValues(selectAlternate(labels, 1))::observe;
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gauges.computeIfAbsent(name, _ -> registerGaugeFamily(name, help, selectAlternate(labels, 0)))
                .put(List.of(selectAlternate(labels, 1)), value);
    }

    /** Returns every metric in the Prometheus text format. */
    public byte[] scrape() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private Map<List<String>, DoubleSupplier> registerGaugeFamily(String name, String help, String[] labelNames) {
        Map<List<String>, DoubleSupplier> series = new LinkedHashMap<>();
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(labelNames)
                .callback(callback -> series.forEach(
                        (labelValues, value) -> callback.call(value.getAsDouble(), labelValues.toArray(String[]::new))))
                .register(registry);
        return series;
    }

    private static String[] selectAlternate(String[] labels, int firstIndex) {
        return IntStream.range(0, labels.length / 2)
                .mapToObj(pair -> labels[2 * pair + firstIndex])
                .toArray(String[]::new);
    }
}
