package com.valmere.escrow.bench.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers and violated guarantees, and keeps the first descriptions. Thread-safe. */
public final class Errors {
    private static final int MAX_DESCRIPTION_COUNT = 20;

    @JsonProperty
    private final List<String> descriptions = new ArrayList<>();

    @JsonProperty
    private long count;

    public synchronized void add(String description) {
        count++;
        if (descriptions.size() < MAX_DESCRIPTION_COUNT) {
            descriptions.add(description);
        }
    }

    public synchronized void addAll(Errors other) {
        long totalCount = count + other.getCount();
        other.getDescriptions().forEach(this::add);
        count = totalCount;
    }

    public synchronized long getCount() {
        return count;
    }

    public synchronized List<String> getDescriptions() {
        return List.copyOf(descriptions);
    }
}
