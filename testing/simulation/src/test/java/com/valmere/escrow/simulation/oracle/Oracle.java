package com.valmere.escrow.simulation.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Judges scenarios by all outcomes, and shrinks those that fail. */
final class Oracle {
    /** {@code variant} is null if the scenario fails by itself. */
    record Failure(Scenario scenario, Outcome outcome, Variant variant, Result result, String description) {
        @Override
        public String toString() {
            return "outcome %d, %s: %s\n%s".formatted(outcome.getNumber(), outcome, scenario, description);
        }
    }

    private Oracle() {}

    /** Returns at most one failure for each scenario and outcome, in the order of {@code scenarios}. */
    static List<Failure> findFailures(List<Scenario> scenarios, Collection<Variant> variants) {
        Map<Scenario, Result> results = BatchRun.runScenarios(scenarios.stream()
                .flatMap(scenario -> Stream.concat(
                        Stream.of(scenario), variants.stream().map(variant -> variant.transformScenario(scenario))))
                .filter(scenario -> !scenario.steps().isEmpty())
                .toList());
        List<Failure> failures = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            Result result = results.get(scenario);
            Map<Outcome, Failure> failuresByOutcome = new EnumMap<>(Outcome.class);
            for (Outcome outcome : result.failures().keySet()) {
                failuresByOutcome.put(outcome, new Failure(scenario, outcome, null, result, result.formatTrace()));
            }
            for (Variant variant : variants) {
                Result other = results.getOrDefault(variant.transformScenario(scenario), result);
                variant.compareResults(result, other)
                        .map(message -> result.formatTrace() + "  " + message + ":\n" + other.formatTrace())
                        .ifPresent(description -> failuresByOutcome.putIfAbsent(
                                variant.outcome, new Failure(scenario, variant.outcome, variant, result, description)));
            }
            failures.addAll(failuresByOutcome.values());
        }
        return failures;
    }

    /** Removes steps for as long as the scenario fails the same outcome. */
    static Failure shrinkFailure(Failure failure) {
        List<Variant> variants = failure.variant == null ? List.of() : List.of(failure.variant);
        Failure smallest = failure;
        int removedCount = failure.scenario.steps().size() / 2;
        while (removedCount > 0) {
            List<Failure> candidates = findFailures(listSmallerScenarios(smallest.scenario, removedCount), variants);
            Failure next = candidates.reversed().stream()
                    .filter(candidate -> candidate.outcome == failure.outcome)
                    .findFirst()
                    .orElse(null);
            if (next == null) {
                removedCount /= 2;
            } else {
                smallest = next;
            }
        }
        return smallest;
    }

    private static List<Scenario> listSmallerScenarios(Scenario scenario, int removedCount) {
        List<Scenario> scenarios = new ArrayList<>();
        int stepCount = scenario.steps().size();
        for (int start = 0; start < stepCount; start += removedCount) {
            List<Step> steps = new ArrayList<>(scenario.steps());
            steps.subList(start, Math.min(stepCount, start + removedCount)).clear();
            steps = pairLinkSteps(steps);
            if (!steps.isEmpty() && steps.size() < stepCount) {
                scenarios.add(new Scenario(scenario.storeCount(), steps));
            }
        }
        return scenarios;
    }

    /** Drops each cut of a cut-off store and each heal of a connected one, and heals all stores at the end. */
    private static List<Step> pairLinkSteps(List<Step> steps) {
        List<Step> pairedSteps = new ArrayList<>();
        Set<Integer> cutStores = new HashSet<>();
        for (Step step : steps) {
            boolean isValid = switch (step.kind()) {
                case CUT -> cutStores.add(step.store());
                case HEAL -> cutStores.remove(step.store());
                default -> true;
            };
            if (isValid) {
                pairedSteps.add(step);
            }
        }
        cutStores.forEach(store -> pairedSteps.add(new Step(Step.Kind.HEAL, store, 0)));
        return pairedSteps;
    }
}
