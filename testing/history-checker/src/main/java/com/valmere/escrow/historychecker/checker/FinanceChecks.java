package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Statements, day totals and liabilities follow from each hub's final operations and balances. Other checks compare those with the
 * clients' requests, so these also hold after disasters.
 */
record FinanceChecks(History history, Report report) {
    private static final Comparator<JsonNode> STATEMENT_ORDER = Comparator.<JsonNode, Instant>comparing(
                    row -> Instant.parse(Json.getText(row, "recorded_at")))
            .thenComparingLong(row -> Json.getLong(row, "store"))
            .thenComparingLong(row -> Json.getLong(row, "position"));

    private record StatementEntry(
            Identity identity, String type, long position, long change, Map<String, Long> amounts) {
        StatementEntry(JsonNode row, long change, Map<String, Long> amounts) {
            this(Identity.parse(row), Json.getText(row, "type"), Json.getLong(row, "position"), change, amounts);
        }
    }

    private record TillDay(long store, String date, String till) {}

    void checkAll() {
        for (Event state : history.listEvents(Kind.FINAL_HUB_STATE)) {
            checkStatements(state);
            checkTotals(state, Json.getList(state.response(), "operations"));
            checkLiabilities(state);
        }
        for (Event state : history.listEvents(Kind.FINAL_STORE_STATE)) {
            // A rebuilt or salvaged store has only a part of its day.
            if (Json.getList(state.response(), "totals").stream()
                    .noneMatch(totals -> totals.hasNonNull("retained_since"))) {
                checkTotals(
                        state,
                        history.listFinalEntries("operations").stream()
                                .filter(row -> Json.getLong(row, "store") == state.store())
                                .toList());
            }
        }
    }

    private void checkStatements(Event state) {
        Map<String, List<StatementEntry>> entriesByKey = deriveStatements(Json.getList(state.response(), "operations"));
        Map<String, Long> balanceByKey = new HashMap<>();
        Json.getList(state.response(), "balances")
                .forEach(entry -> balanceByKey.put(
                        Json.getText(entry, entry.hasNonNull("account") ? "account" : "gift_card_key"),
                        BalanceChecks.getNetBalance(entry)));
        state.response().path("statements").forEachEntry((key, statement) -> {
            List<StatementEntry> expected = entriesByKey.getOrDefault(key, List.of());
            List<StatementEntry> actual = Json.getList(statement, "operations").stream()
                    .map(entry ->
                            new StatementEntry(entry, Json.getLong(entry, "change"), parseValues(entry, "amounts")))
                    .toList();
            long balance = Json.getLong(statement, "imported")
                    + actual.stream().mapToLong(StatementEntry::change).sum();
            report.checkFact(
                    Rule.STATEMENT_MATCHES_HISTORY,
                    actual.equals(expected)
                            && balance == BalanceChecks.getNetBalance(statement)
                            && balance == balanceByKey.getOrDefault(key, 0L),
                    () -> "%s has the statement %s for %s, expected %s and the balance %s"
                            .formatted(state.subject(), statement, key, expected, balanceByKey.get(key)));
        });
    }

    private static Map<String, List<StatementEntry>> deriveStatements(List<JsonNode> rows) {
        Map<String, List<StatementEntry>> entriesByKey = new HashMap<>();
        for (JsonNode row : rows.stream().sorted(STATEMENT_ORDER).toList()) {
            BalanceChange.listChanges(row).stream()
                    .collect(Collectors.groupingBy(BalanceChange::key))
                    .forEach((key, changes) -> entriesByKey
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(new StatementEntry(
                                    row,
                                    changes.stream()
                                            .mapToLong(change -> change.sign() * change.amount())
                                            .sum(),
                                    changes.stream()
                                            .collect(Collectors.toMap(
                                                    BalanceChange::name, BalanceChange::amount, Long::sum)))));
        }
        return entriesByKey;
    }

    private void checkTotals(Event state, List<JsonNode> rows) {
        Map<TillDay, Map<String, Long>> expected = deriveTotals(rows);
        Map<TillDay, Map<String, Long>> actual = new HashMap<>();
        for (JsonNode day : Json.getList(state.response(), "totals")) {
            Map<String, Long> sums = new TreeMap<>();
            for (JsonNode till : Json.getList(day, "tills")) {
                parseTotals(till).forEach((name, value) -> sums.merge(name, value, Long::sum));
                actual.put(
                        new TillDay(
                                Json.getLong(day, "store"),
                                Json.getText(day, "business_date"),
                                Json.getText(till, "till")),
                        parseTotals(till));
            }
            report.checkFact(
                    Rule.DAY_TOTALS_MATCH_HISTORY,
                    sums.equals(parseTotals(day.path("total"))),
                    () -> "the total is not the sum of its tills: " + day);
        }
        actual.keySet().forEach(tillDay -> expected.putIfAbsent(tillDay, Map.of()));
        expected.keySet().removeIf(tillDay -> !isComparable(tillDay.till()));
        expected.forEach((tillDay, values) -> report.checkFact(
                Rule.DAY_TOTALS_MATCH_HISTORY,
                values.equals(actual.get(tillDay)),
                () -> "%s %s has %s for %s, expected %s"
                        .formatted(state.kind(), state.subject(), actual.get(tillDay), tillDay, values)));
    }

    /** The stores' own tills also have the operations of earlier runs, except for the one that never counts. */
    private boolean isComparable(String till) {
        return till.startsWith(Json.getText(history.getSetup(), "run_id"))
                || till.equals(Identity.PENDING_DELIVERY_TILL);
    }

    /** The tills send no {@code business_date}. */
    private static Map<TillDay, Map<String, Long>> deriveTotals(List<JsonNode> rows) {
        Map<TillDay, Map<String, Long>> totals = new HashMap<>();
        for (JsonNode row : rows) {
            String till = Json.getText(row, "till");
            if (!till.equals(Identity.PENDING_DELIVERY_TILL)) {
                String date = Json.getText(row, "recorded_at").split("T", -1)[0];
                Map<String, Long> values = totals.computeIfAbsent(
                        new TillDay(Json.getLong(row, "store"), date, till), _ -> new TreeMap<>());
                values.merge(
                        row.has("order")
                                ? "order"
                                : row.path("voided_sale").has("order") ? "order_void" : Json.getText(row, "type"),
                        1L,
                        Long::sum);
                BalanceChange.listChanges(row)
                        .forEach(change -> values.merge(change.name(), change.amount(), Long::sum));
            }
        }
        return totals;
    }

    /** The final balances have all gift cards, but only this run's accounts. */
    private void checkLiabilities(Event state) {
        Set<String> parkedAccounts = Json.getList(state.response(), "discrepancies").stream()
                .filter(entry -> Json.getText(entry, "kind").equals("parked_points"))
                .map(entry -> Json.getText(entry, "account"))
                .collect(Collectors.toSet());
        Map<String, Long> points = parseValues(history.getSetup().path("earlier_liabilities"), "points");
        Map<String, Long> giftCards = new TreeMap<>(Map.of("count", 0L, "balance", 0L, "debt", 0L, "parked", 0L));
        for (JsonNode entry : Json.getList(state.response(), "balances")) {
            Map<String, Long> sums = entry.hasNonNull("account") ? points : giftCards;
            boolean isParked = parkedAccounts.contains(Json.getText(entry, "account"));
            sums.merge("count", isParked ? 0L : 1L, Long::sum);
            sums.merge(isParked ? "parked" : "balance", Json.getLong(entry, "balance"), Long::sum);
            sums.merge("debt", Json.getLong(entry, "debt"), Long::sum);
        }
        JsonNode actual = state.response().path("liabilities");
        report.checkFact(
                Rule.LIABILITIES_MATCH_BALANCES,
                parseValues(actual, "points").equals(points)
                        && parseValues(actual, "gift_cards").equals(giftCards),
                () -> "%s has %s, expected points %s and gift cards %s"
                        .formatted(state.subject(), actual, points, giftCards));
    }

    /** Returns the counts and the amounts, whose names all differ. */
    private static Map<String, Long> parseTotals(JsonNode totals) {
        Map<String, Long> values = parseValues(totals, "amounts");
        values.putAll(parseValues(totals, "operation_counts"));
        return values;
    }

    private static Map<String, Long> parseValues(JsonNode parent, String field) {
        Map<String, Long> values = new TreeMap<>();
        parent.path(field).forEachEntry((name, value) -> values.put(name, value.asLong()));
        return values;
    }
}
