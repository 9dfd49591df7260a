package com.valmere.escrow.historychecker.checker;

import static com.valmere.escrow.historychecker.checker.HistoryEditor.addToField;

import com.valmere.escrow.historychecker.history.Event.Kind;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Planted bugs in statements, day totals and liabilities. Each keeps the answer's own sums consistent where it can. */
final class FinanceBugs {
    static final String GOLDEN_NAME = "history-v3";

    private FinanceBugs() {}

    static List<Bug> listBugs() {
        return List.of(
                createBug("a statement omits an operation", Rule.STATEMENT_MATCHES_HISTORY, editor -> {
                    JsonNode statement = findStatement(editor);
                    addToField(
                            statement,
                            "imported",
                            getEntries(statement).remove(0).get("change").asLong());
                }),
                createBug("a statement is out of order", Rule.STATEMENT_MATCHES_HISTORY, editor -> {
                    ArrayNode entries = getEntries(findStatement(editor));
                    entries.add(entries.remove(0));
                }),
                createBug(
                        "a statement does not sum to its balance",
                        Rule.STATEMENT_MATCHES_HISTORY,
                        editor -> addToField(findStatement(editor), "imported", 1)),
                createBug(
                        "a hub counts a sale twice",
                        Rule.DAY_TOTALS_MATCH_HISTORY,
                        editor -> raiseTotal(getState(editor, Kind.FINAL_HUB_STATE), "operation_counts", "sale")),
                createBug(
                        "a store sums one point too many",
                        Rule.DAY_TOTALS_MATCH_HISTORY,
                        editor -> raiseTotal(getState(editor, Kind.FINAL_STORE_STATE), "amounts", "points_earned")),
                createBug(
                        "the booking of a pending line counts as a delivery", Rule.DAY_TOTALS_MATCH_HISTORY, editor -> {
                            JsonNode day = editor.getHubList("totals").get(0);
                            ObjectNode till = ((ArrayNode) day.get("tills"))
                                    .addObject()
                                    .put("till", Identity.PENDING_DELIVERY_TILL);
                            till.putObject("operation_counts").put("delivery", 1L);
                            addToField(day.at("/total/operation_counts"), "delivery", 1);
                        }),
                createBug(
                        "a hub lacks a store's day",
                        Rule.DAY_TOTALS_MATCH_HISTORY,
                        editor -> editor.getHubList("totals").remove(0)),
                createBug(
                        "the liabilities lack a point",
                        Rule.LIABILITIES_MATCH_BALANCES,
                        editor -> addToField(
                                getState(editor, Kind.FINAL_HUB_STATE).at("/liabilities/points"), "balance", -1)),
                createBug(
                        "the liabilities count a gift card twice",
                        Rule.LIABILITIES_MATCH_BALANCES,
                        editor -> addToField(
                                getState(editor, Kind.FINAL_HUB_STATE).at("/liabilities/gift_cards"), "count", 1)));
    }

    private static Bug createBug(String name, Rule rule, Consumer<HistoryEditor> edit) {
        return new Bug(GOLDEN_NAME, name, rule, edit);
    }

    private static JsonNode getState(HistoryEditor editor, Kind kind) {
        return editor.findLastEvent(kind).response();
    }

    private static JsonNode findStatement(HistoryEditor editor) {
        return getState(editor, Kind.FINAL_HUB_STATE)
                .get("statements")
                .valueStream()
                .filter(statement -> getEntries(statement).size() > 1)
                .findFirst()
                .orElseThrow();
    }

    private static ArrayNode getEntries(JsonNode statement) {
        return (ArrayNode) statement.get("operations");
    }

    /** Adds 1 to a value of the first till of the run, whose name sorts before those of the store's own tills, and to the total. */
    private static void raiseTotal(JsonNode state, String field, String name) {
        addToField(state.at("/totals/0/tills/0/" + field), name, 1);
        addToField(state.at("/totals/0/total/" + field), name, 1);
    }
}
