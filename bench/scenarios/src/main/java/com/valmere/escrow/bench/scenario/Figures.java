package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.check.Errors;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The result of a scenario. Scripts read {@link #toString()}, so a key keeps its name and meaning. */
public final class Figures {
    private final Map<String, String> values = new LinkedHashMap<>();
    private final Errors errors = new Errors();

    public Figures(String scenario, long seed, int storeCount) {
        values.put("scenario", scenario);
        putCount("seed", seed);
        putCount("stores", storeCount);
    }

    public void putCount(String key, long count) {
        values.put(key, Long.toString(count));
    }

    public void putDecimal(String key, double value) {
        values.put(key, String.format(Locale.ROOT, "%.3f", value));
    }

    /** The value is 0 if {@code total} is 0. */
    public void putPercentage(String key, long count, long total) {
        values.put(key, String.format(Locale.ROOT, "%.4f", total == 0 ? 0 : 100.0 * count / total));
    }

    public double getValue(String key) {
        return Double.parseDouble(Objects.requireNonNull(values.get(key), key));
    }

    public Errors getErrors() {
        return errors;
    }

    /** Returns one line of {@code key=value} pairs, the last of which is the number of errors. */
    @Override
    public String toString() {
        return values.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining(" ", "", " errors=" + errors.getCount()));
    }
}
