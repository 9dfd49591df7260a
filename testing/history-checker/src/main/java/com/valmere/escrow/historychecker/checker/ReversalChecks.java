package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toSet;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A store undoes a sale at most once, and the hubs list the excess that several stores accept. */
record ReversalChecks(History history, Report report) {
    void checkAll() {
        Map<Identity, List<Operation>> reversalsByOriginal = history.listAccepted().stream()
                .filter(operation -> operation.getBody().has("original") || operation.isReplacement())
                .collect(groupingBy(Operation::getOriginal));
        reversalsByOriginal.forEach((original, reversals) ->
                history.findAcceptedSale(original).ifPresent(sale -> checkLocalReversals(sale, reversals)));
        for (Operation refusal : history.listOperations()) {
            if (refusal.getCode().equals("voided") || refusal.getCode().equals("already_voided")) {
                Identity sale = refusal.getCode().equals("voided") ? refusal.identity() : refusal.getOriginal();
                report.checkFact(
                        Rule.REFUSAL_HAS_CAUSE,
                        reversalsByOriginal.getOrDefault(sale, List.of()).stream()
                                .anyMatch(reversal ->
                                        reversal.voidsOriginal() && reversal.sentUs() < refusal.getAnsweredUs()),
                        () -> "no void precedes " + refusal);
            }
        }
        for (Operation operation : history.listAccepted()) {
            operation
                    .findRebooked()
                    .ifPresent(
                            voided -> checkRebooking(operation, reversalsByOriginal.getOrDefault(voided, List.of())));
        }
        history.listEvents(Kind.FINAL_HUB_STATE).forEach(state -> checkDiscrepancies(state, reversalsByOriginal));
    }

    /** The tills send no {@code replaces} in a delivery or a write-off, so a till must have voided the one that the receipt names. */
    private void checkRebooking(Operation rebooking, List<Operation> voids) {
        report.countOccurrence("accepted: rebooking");
        report.checkFact(
                Rule.STOCK_RECORD_MATCHES_HISTORY,
                voids.stream()
                        .filter(voiding -> voiding.getPosition() < rebooking.getPosition())
                        .flatMap(voiding -> history.findAccepted(voiding.getOriginal()).stream())
                        .anyMatch(voided -> voided.outcome()
                                .subject()
                                .equals(rebooking.outcome().subject())),
                () -> rebooking + " replaces no voided operation of its kind");
    }

    /** A return that precedes its sale is exempt, because the store did not hold the original. */
    private void checkLocalReversals(Operation sale, List<Operation> reversals) {
        List<Operation> checked = reversals.stream()
                .filter(reversal ->
                        reversal.identity().store() == sale.identity().store())
                .filter(reversal -> reversal.voidsOriginal() || reversal.getPosition() > sale.getPosition())
                .toList();
        report.checkFact(
                Rule.SALE_IS_REVERSED_ONCE,
                !exceedsSale(sale, checked)
                        && checked.stream().allMatch(reversal -> reversal.getPosition() > sale.getPosition()),
                () -> sale + " has the reversals " + checked);
    }

    private void checkDiscrepancies(Event state, Map<Identity, List<Operation>> reversalsByOriginal) {
        Set<Identity> listed = Json.getList(state.response(), "discrepancies").stream()
                .filter(discrepancy -> discrepancy.has("original"))
                .map(discrepancy -> Identity.parse(discrepancy.path("original")))
                .collect(toSet());
        reversalsByOriginal.forEach((original, reversals) -> history.findAcceptedSale(original)
                .ifPresent(sale -> report.checkFact(
                        Rule.EXCESS_RETURN_IS_LISTED,
                        listed.contains(original) == exceedsSale(sale, reversals),
                        () -> "%s: listed=%b for %s with %s"
                                .formatted(state.subject(), listed.contains(original), sale, reversals))));
    }

    /** Whether the reversals exceed a line of the sale, its earned or redeemed points, or its gift-card payment. */
    private static boolean exceedsSale(Operation sale, List<Operation> reversals) {
        List<Operation> reversed = reversals.stream()
                .map(reversal -> reversal.voidsOriginal() ? sale : reversal)
                .toList();
        Map<Key, Long> sold = sumLines(List.of(sale));
        return Stream.<ToLongFunction<JsonNode>>of(
                                body -> Json.getLong(body, "earn_points") + Json.getLong(body, "reverse_points"),
                                body -> Json.getLong(body, "redeem_points") + Json.getLong(body, "restore_points"),
                                body -> Json.getLong(body.path("gift_card"), "amount"),
                                body -> Json.getLong(body.path("gift_cards").path(0), "amount"),
                                body -> Json.getLong(body.path("gift_cards").path(1), "amount"))
                        .anyMatch(amount -> reversed.stream()
                                        .map(Operation::getBody)
                                        .mapToLong(amount)
                                        .sum()
                                > amount.applyAsLong(sale.getBody()))
                || sumLines(reversed).entrySet().stream()
                        .anyMatch(entry -> entry.getValue() > sold.getOrDefault(entry.getKey(), 0L));
    }

    private static Map<Key, Long> sumLines(List<Operation> operations) {
        return operations.stream()
                .flatMap(operation -> Json.getList(operation.getBody(), "lines").stream())
                .collect(groupingBy(Key::parse, summingLong(line -> Json.getLong(line, "quantity"))));
    }
}
