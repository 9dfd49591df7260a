package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P5;
import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Derives from the tills' record which sales were reversed in excess. Every outcome must be known. */
public record ExcessReturnModel(History history) {
    private record Direction(Key key, boolean isCredit) {}

    /** Checks that the {@code excess_return} elements of {@code discrepancies} name exactly those sales. */
    public void checkDiscrepancies(List<JsonNode> discrepancies) {
        List<String> expected = history
                .findOperations(operation -> operation.isAccepted() && operation.original != null)
                .stream()
                .collect(groupingBy(reversal -> reversal.original))
                .entrySet()
                .stream()
                .filter(entry -> isExceeded(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey)
                .map(TillOperation::getId)
                .sorted()
                .toList();
        List<String> listed = discrepancies.stream()
                .filter(element -> element.required("kind").asString().equals("excess_return"))
                .map(element -> element.required("original"))
                .map(sale -> sale.required("store") + "/"
                        + sale.required("till").asString() + "/" + sale.required("sequence"))
                .sorted()
                .toList();
        P5.check(listed.equals(expected), "the excess returns are of %s, and the hub lists %s", expected, listed);
    }

    private static boolean isExceeded(TillOperation sale, List<TillOperation> reversals) {
        // Points are earned and redeemed apart, so each direction of a key has its own limit. Found units are never
        // undone.
        Map<Direction, Long> excesses = new HashMap<>();
        if (sale.isAccepted()) {
            sale.getOwnChanges()
                    .forEach(change -> excesses.merge(
                            new Direction(change.key(), change.quantity() < 0),
                            -Math.abs(change.quantity()),
                            Long::sum));
        }
        reversals.stream()
                .flatMap(reversal -> reversal.getChanges().stream())
                .forEach(change -> excesses.merge(
                        new Direction(change.key(), change.quantity() > 0), Math.abs(change.quantity()), Long::sum));
        return excesses.values().stream().anyMatch(excess -> excess > 0);
    }
}
