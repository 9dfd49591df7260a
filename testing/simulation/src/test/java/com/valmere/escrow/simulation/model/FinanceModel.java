package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Derives statements, day totals and liabilities from the tills' record. Every operation must have its outcome, and be archived. */
public record FinanceModel(History history) {
    /** The amounts that lower a balance. */
    private static final Set<String> DEBIT_NAMES = Set.of(
            "points_redeemed",
            "points_reversed",
            "points_expired",
            "points_forfeited",
            "points_transferred_out",
            "gift_card_spent",
            "gift_card_transferred_out");

    /** @param pages all pages of the statement of {@code key} */
    public void checkStatement(Key key, long expectedBalance, List<JsonNode> pages) {
        Map<String, Long> expectedChanges = new TreeMap<>();
        history.findOperations(TillOperation::isAccepted)
                .forEach(operation -> addValue(
                        expectedChanges, operation.store + "/" + operation.getPosition(), operation.getNetChange(key)));
        Map<String, Long> changes = new TreeMap<>();
        long balance = pages.getLast().required("imported").asLong();
        for (JsonNode entry : pages.stream()
                .flatMap(page -> page.required("operations").valueStream())
                .toList()) {
            long change = entry.required("change").asLong();
            P1.check(change == sumAmounts(entry, ""), "the amounts of %s differ from its change", entry);
            addValue(changes, entry.required("store") + "/" + getModelPosition(entry), change);
            balance += change;
        }
        P1.check(
                changes.equals(expectedChanges),
                "the statement of %s has %s, expected %s",
                key,
                changes,
                expectedChanges);
        P1.check(
                balance == expectedBalance
                        && pages.getLast().required("balance").asLong()
                                        - pages.getLast().required("debt").asLong()
                                == balance,
                "the statement of %s should sum to %d: %s",
                key,
                expectedBalance,
                pages);
    }

    public static Set<String> listDates(List<JsonNode> archived) {
        return new TreeSet<>(archived.stream().map(FinanceModel::getDate).toList());
    }

    /** @param archived the store's operations, which {@link History#checkArchive} has compared with the tills' record */
    public void checkTotals(int store, List<JsonNode> archived, JsonNode totals) {
        Map<String, Long> expected = new TreeMap<>();
        for (JsonNode row : archived) {
            String till = row.required("till").asString();
            if (getDate(row).equals(totals.required("business_date").asString())
                    && !till.equals(TillOperation.PENDING_DELIVERY_TILL)) {
                for (String prefix : List.of("till " + till + " ", "total ")) {
                    addValue(expected, prefix + getCounterName(row), 1);
                    for (TillOperation.Change change : listChanges(store, row)) {
                        addValue(
                                expected,
                                prefix + change.key().kind(),
                                change.key().kind() == Key.Kind.ITEM ? 0 : change.quantity());
                    }
                }
            }
        }
        Map<String, Long> actual = new TreeMap<>();
        addTotals(actual, "total ", totals.required("total"));
        totals.required("tills")
                .forEach(till ->
                        addTotals(actual, "till " + till.required("till").asString() + " ", till));
        P1.check(actual.equals(expected), "the day totals of store %d are %s, expected %s", store, actual, expected);
    }

    /** @param accounts all that a till may have credited, of which those without an entry in {@code balances} are unknown to the hubs */
    public void checkLiabilities(Map<Key, Long> balances, Collection<String> accounts, JsonNode liabilities) {
        Map<String, Long> expected = new TreeMap<>();
        balances.forEach((key, balance) -> {
            if (key.kind() != Key.Kind.ITEM) {
                String prefix = key.kind() == Key.Kind.ACCOUNT ? "points " : "gift_cards ";
                addValue(expected, prefix + "count", 1);
                addValue(expected, prefix + (balance < 0 ? "debt" : "balance"), Math.abs(balance));
            }
        });
        accounts.stream()
                .distinct()
                .map(Key::ofAccount)
                .filter(key -> !balances.containsKey(key))
                .map(history::getMaxNetChange)
                .forEach(balance ->
                        addValue(expected, balance < 0 ? "points debt" : "points parked", Math.abs(balance)));
        Map<String, Long> actual = new TreeMap<>();
        Stream.of("points", "gift_cards")
                .forEach(part -> liabilities
                        .required(part)
                        .forEachEntry((name, value) -> addValue(actual, part + " " + name, value.asLong())));
        P1.check(actual.equals(expected), "the liabilities are %s, expected %s", actual, expected);
    }

    /** The model has the void of a replaced order as part of the sale at the next position. */
    private static long getModelPosition(JsonNode entry) {
        boolean isReplacementVoid = entry.required("till").asString().equals(TillOperation.REPLACEMENT_TILL);
        return entry.required("position").asLong() + (isReplacementVoid ? 1 : 0);
    }

    private List<TillOperation.Change> listChanges(int store, JsonNode row) {
        TillOperation operation = history.getAccepted(store).get(getModelPosition(row));
        if (operation.replacedOrder == null) {
            return operation.getChanges();
        }
        List<TillOperation.Change> voidChanges = new ArrayList<>(operation.getRequestedChanges());
        voidChanges.subList(0, operation.getOwnChanges().size()).clear();
        return operation.getPosition() == row.required("position").asLong() ? operation.getOwnChanges() : voidChanges;
    }

    private static String getCounterName(JsonNode row) {
        return row.path("order").asBoolean(false)
                ? "order"
                : row.at("/voided_sale/order").asBoolean(false)
                        ? "order_void"
                        : row.required("type").asString();
    }

    /** The simulated tills send no {@code business_date}. */
    private static String getDate(JsonNode row) {
        return row.required("recorded_at").asString().substring(0, "YYYY-MM-DD".length());
    }

    private static void addTotals(Map<String, Long> values, String prefix, JsonNode totals) {
        totals.required("operation_counts")
                .forEachEntry((name, count) -> addValue(values, prefix + name, count.asLong()));
        addValue(values, prefix + Key.Kind.ACCOUNT, sumAmounts(totals, "points_"));
        addValue(values, prefix + Key.Kind.GIFT_CARD, sumAmounts(totals, "gift_card_"));
    }

    private static long sumAmounts(JsonNode parent, String namePrefix) {
        return parent.required("amounts")
                .propertyStream()
                .filter(amount -> amount.getKey().startsWith(namePrefix))
                .mapToLong(amount -> amount.getValue().asLong() * (DEBIT_NAMES.contains(amount.getKey()) ? -1 : 1))
                .sum();
    }

    /** Keeps no value of 0. */
    private static void addValue(Map<String, Long> values, String name, long value) {
        values.merge(name, value, Long::sum);
        values.remove(name, 0L);
    }
}
