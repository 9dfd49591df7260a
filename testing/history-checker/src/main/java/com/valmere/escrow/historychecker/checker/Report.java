package com.valmere.escrow.historychecker.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The counts of checked facts, faults and observations, and the violations. Not thread-safe. */
public final class Report {
    private static final int PRINTED_VIOLATIONS_PER_RULE = 5;

    private final Map<Rule, Long> factCounts = new EnumMap<>(Rule.class);
    private final Map<Rule, List<String>> violations = new EnumMap<>(Rule.class);
    private final Map<String, Long> statistics = new TreeMap<>();

    void checkFact(Rule rule, boolean holds, Supplier<String> evidence) {
        factCounts.merge(rule, 1L, Long::sum);
        if (!holds) {
            addViolation(rule, evidence.get());
        }
    }

    void countOccurrence(String name) {
        statistics.merge(name, 1L, Long::sum);
    }

    public void addReport(String source, Report other) {
        other.factCounts.forEach((rule, count) -> factCounts.merge(rule, count, Long::sum));
        other.statistics.forEach((name, count) -> statistics.merge(name, count, Long::sum));
        other.violations.forEach(
                (rule, entries) -> entries.forEach(entry -> addViolation(rule, source + ": " + entry)));
    }

    private void addViolation(Rule rule, String evidence) {
        violations.computeIfAbsent(rule, _ -> new ArrayList<>()).add(evidence);
    }

    public boolean isPassed() {
        return violations.isEmpty();
    }

    public Set<Rule> getViolatedRules() {
        return Set.copyOf(violations.keySet());
    }

    public long getFactCount(Rule rule) {
        return factCounts.getOrDefault(rule, 0L);
    }

    public String formatVerdict() {
        return isPassed() ? "PASSED" : "FAILED " + violations.keySet();
    }

    /** The violated rules come first, because a test runner may truncate the text. */
    public String formatReport() {
        var text = new StringBuilder(isPassed() ? "" : formatVerdict() + System.lineSeparator());
        violations.forEach((rule, entries) -> entries.stream()
                .limit(PRINTED_VIOLATIONS_PER_RULE)
                .forEach(entry -> text.append("VIOLATION %s %s: %s%n".formatted(rule.getPromise(), rule, entry))));
        statistics.forEach((name, count) -> text.append("%9d  %s%n".formatted(count, name)));
        text.append("%n%-11s %-36s %9s %10s%n".formatted("promise", "rule", "facts", "violations"));
        Map<String, Long> promiseCounts = new LinkedHashMap<>();
        for (Rule rule : Rule.values()) {
            promiseCounts.merge(rule.getPromise(), getFactCount(rule), Long::sum);
            text.append("%-11s %-36s %9d %10d%n"
                    .formatted(
                            rule.getPromise(),
                            rule,
                            getFactCount(rule),
                            violations.getOrDefault(rule, List.of()).size()));
        }
        return text.append("%nfacts: %s%n%s".formatted(promiseCounts, formatVerdict()))
                .toString();
    }
}
