package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P5;
import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Derives from the tills' record which sales were reversed in excess. Every outcome must be known. */
public record ExcessReturnModel(History history) {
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
                .map(sale -> sale.store + "/" + sale.till + "/" + sale.sequence)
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
        Map<Key, Long> excessByItem = new HashMap<>();
        Stream.concat(Stream.of(sale).filter(TillOperation::isAccepted), reversals.stream())
                .flatMap(operation -> operation.getChanges().stream())
                .filter(change -> change.key().kind() == Key.Kind.ITEM)
                .forEach(change -> excessByItem.merge(change.key(), change.quantity(), Long::sum));
        long earnedPoints = sale.isAccepted() ? getPoints(sale, "earn_points") : 0;
        long reversedPoints = reversals.stream()
                .mapToLong(reversal ->
                        reversal.type == OperationKind.VOID ? earnedPoints : getPoints(reversal, "reverse_points"))
                .sum();
        return reversedPoints > earnedPoints || excessByItem.values().stream().anyMatch(quantity -> quantity > 0);
    }

    private static long getPoints(TillOperation operation, String field) {
        return (long) operation.body.getOrDefault(field, 0L);
    }
}
