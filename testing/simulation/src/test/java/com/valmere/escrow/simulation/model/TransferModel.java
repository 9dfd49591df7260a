package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P5;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import tools.jackson.databind.JsonNode;

/** Derives from the tills' record which transfers differ. Every outcome must be known. */
public record TransferModel(History history) {
    private record Route(int fromStore, int toStore, String reference) {}

    public void checkDiscrepancies(List<JsonNode> discrepancies, long hubTimeMs) {
        Map<Route, Instant> lastTimeByRoute = new HashMap<>();
        Map<Route, Map<String, Long>> sentByRoute = new HashMap<>();
        Map<Route, Map<String, Long>> receivedByRoute = new HashMap<>();
        List<TillOperation> accepted = history.findOperations(TillOperation::isAccepted);
        for (TillOperation operation : accepted) {
            TillOperation movement = Objects.requireNonNullElse(operation.original, operation);
            String reference = String.valueOf(movement.body.get("reference"));
            if (movement.body.get("to_store") instanceof Integer toStore) {
                addChanges(sentByRoute, lastTimeByRoute, new Route(movement.store, toStore, reference), operation, -1);
            } else if (movement.body.get("from_store") instanceof Integer fromStore) {
                addChanges(
                        receivedByRoute,
                        lastTimeByRoute,
                        new Route(fromStore, movement.store, reference),
                        operation,
                        1);
            }
        }
        Set<String> expected = new TreeSet<>();
        lastTimeByRoute.forEach((route, lastTime) -> {
            Map<String, Long> received = receivedByRoute.getOrDefault(route, Map.of());
            boolean isInTransit = received.isEmpty()
                    && hubTimeMs < lastTime.plus(Duration.ofDays(3)).toEpochMilli();
            if (!isInTransit && !received.equals(sentByRoute.getOrDefault(route, Map.of()))) {
                expected.add(route.toString());
            }
        });
        List<String> listed = discrepancies.stream()
                .filter(element -> element.required("kind").asString().startsWith("transfer_"))
                .map(element -> new Route(
                                element.required("from_store").asInt(),
                                element.required("to_store").asInt(),
                                element.required("reference").asString())
                        .toString())
                .sorted()
                .toList();
        P5.check(
                listed.equals(List.copyOf(expected)),
                "the transfers %s differ, and the hub lists %s",
                expected,
                listed);
    }

    private static void addChanges(
            Map<Route, Map<String, Long>> sumsByRoute,
            Map<Route, Instant> lastTimeByRoute,
            Route route,
            TillOperation operation,
            int sign) {
        lastTimeByRoute.merge(
                route,
                Instant.parse(operation.getText("recorded_at")),
                BinaryOperator.maxBy(Comparator.naturalOrder()));
        Map<String, Long> sums = sumsByRoute.computeIfAbsent(route, _ -> new HashMap<>());
        operation.getChanges().forEach(change -> sums.merge(change.key().name(), sign * change.quantity(), Long::sum));
        sums.values().removeIf(quantity -> quantity == 0);
    }
}
