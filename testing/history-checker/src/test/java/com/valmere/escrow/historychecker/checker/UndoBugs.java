package com.valmere.escrow.historychecker.checker;

import static com.valmere.escrow.historychecker.checker.HistoryEditor.addToField;
import static com.valmere.escrow.historychecker.checker.StockBugs.findItem;
import static com.valmere.escrow.historychecker.checker.StockBugs.isOfClass;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Planted bugs in the effects of counts, finds and undos. Each keeps the feed and the hubs' balances consistent. */
final class UndoBugs {
    static final String GOLDEN_NAME = "undo-v3";

    private UndoBugs() {}

    static List<Bug> listBugs() {
        return List.of(
                createBug("an undo leaves one unit too many", editor -> addDerivedUnits(editor, "UNDONE", 1)),
                createBug("a count removes one unit too many", editor -> addDerivedUnits(editor, "COUNTED", -1)),
                createBug("a unit is reserved without a count", editor -> addDerivedUnits(editor, "LOCATED", -1)),
                createBug("one unit more is cancelled than was found", editor -> {
                    var ledger = new Ledger(editor.original);
                    Key key = Key.parse(findItem(editor, "FOUND"));
                    long found = editor.original.listAccepted("sales").stream()
                            .mapToLong(sale -> sale.sumFoundLines(key))
                            .sum();
                    addDerivedUnits(editor, "FOUND", -found - 1 - ledger.getDerivedTotal(key));
                }),
                new Bug(
                        GOLDEN_NAME,
                        "the default oversell limit exceeds a third of every balance",
                        Rule.SLICES_ARE_WITHIN_LIMIT,
                        editor -> {
                            Event read = editor.findLastEvent(
                                    Kind.HUB_BALANCE_READ, event -> isOfClass(event.response(), "MONOTONIC"));
                            addToField(read.response(), "oversell_limit", 2);
                        }));
    }

    private static Bug createBug(String name, Consumer<HistoryEditor> edit) {
        return new Bug(GOLDEN_NAME, name, Rule.COUNT_EFFECT_MATCHES_HISTORY, edit);
    }

    private static void addDerivedUnits(HistoryEditor editor, String itemClass, long quantity) {
        JsonNode item = findItem(editor, itemClass);
        ObjectNode data = editor.findFeedPage(_ -> true)
                .addObject()
                .put("type", "adjustment")
                .putObject("data");
        data.put("sku", Json.getText(item, "sku"))
                .put("store", 1)
                .put("reason", "count")
                .put("quantity", quantity);
        addToField(item, "on_hand", quantity);
    }
}
