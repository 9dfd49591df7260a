package com.valmere.escrow.simulation.oracle;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;

/** The history of one item, in a chain with {@code storeCount} stores. */
record Scenario(int storeCount, List<Step> steps) {
    static final int MIN_STORE_COUNT = 3;

    /** The chain has the stores that {@code steps} name, and at least {@link #MIN_STORE_COUNT}. */
    static Scenario ofSteps(List<Step> steps) {
        return new Scenario(steps.stream().mapToInt(Step::store).reduce(MIN_STORE_COUNT, Math::max), steps);
    }

    static Scenario parseScenario(String text) {
        return ofSteps(Arrays.stream(text.split(";", -1)).map(Step::parseStep).toList());
    }

    List<Step> listChainWideSteps() {
        return steps.stream().filter(Step::isChainWide).toList();
    }

    @Override
    public String toString() {
        return steps.stream().map(Step::toString).collect(joining("; "));
    }
}
