package com.valmere.escrow.simulation.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** A line of {@code oracle/scenarios.txt}: a scenario with its expected end, which may be stricter than the oracle's bounds. */
record NamedScenario(
        String name, boolean isKnownIssue, long deficit, long balance, long compensatedUnits, Scenario scenario) {
    static List<NamedScenario> readScenarios() {
        try (InputStream input = NamedScenario.class.getResourceAsStream("/oracle/scenarios.txt")) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .map(line -> line.split(" *\\| *", -1))
                    .map(columns -> new NamedScenario(
                            columns[0].replaceFirst("^[?]|<.*", ""),
                            columns[0].startsWith("?"),
                            columns[0].contains("<") ? Long.parseLong(columns[0].replaceFirst(".*<", "")) : 0,
                            Long.parseLong(columns[1]),
                            Long.parseLong(columns[2]),
                            Scenario.parseScenario(columns[3])))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<String> findFailure() {
        Result result = BatchRun.runScenarios(List.of(scenario)).get(scenario);
        return (deficit == 0 ? result.failures().isEmpty() : result.errsOnlyLow(deficit))
                        && !result.isUnlisted()
                        && result.balance() == balance
                        && result.compensatedUnits() == compensatedUnits
                ? Optional.empty()
                : Optional.of("expected a balance of %d and %d compensated units:\n%s"
                        .formatted(balance, compensatedUnits, result.formatTrace()));
    }

    @Override
    public String toString() {
        return name;
    }
}
