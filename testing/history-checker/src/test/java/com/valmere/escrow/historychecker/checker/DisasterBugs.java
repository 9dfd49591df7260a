package com.valmere.escrow.historychecker.checker;

import static com.valmere.escrow.historychecker.checker.HistoryEditor.addToField;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Planted bugs in the recovery from a disaster. */
final class DisasterBugs {
    static final String GOLDEN_NAME = "disasters-v2";

    private DisasterBugs() {}

    static List<Bug> listBugs() {
        return List.of(
                createBug(
                        "a salvaged sale is lost",
                        Rule.SURVIVING_OPERATION_IS_MERGED_ONCE,
                        editor -> editor.getHubList("operations").removeIf(findSalvagedSale(editor)::equals)),
                createBug(
                        "a sale is salvaged twice",
                        Rule.SURVIVING_OPERATION_IS_MERGED_ONCE,
                        editor -> editor.getHubList("operations")
                                .add(findSalvagedSale(editor).deepCopy().put("position", 1L))),
                createBug(
                        "a salvage merges a sale that no branch accepted",
                        Rule.LEDGER_HAS_ONLY_ACCEPTED_OPERATIONS,
                        editor -> editor.getHubList("operations")
                                .add(findSalvagedSale(editor).deepCopy().put("sequence", 1_000_000L))),
                createBug("a salvaged sale is in the balance twice", Rule.BALANCE_MATCHES_HISTORY, editor -> {
                    JsonNode line = findSalvagedSale(editor).at("/lines/0");
                    addToField(
                            editor.findHubEntry("items", item -> Key.parse(item).equals(Key.parse(line))),
                            "on_hand",
                            -Json.getLong(line, "quantity"));
                }),
                createBug("the feed skips a salvaged sale", Rule.FEED_HAS_ENTRY_ONCE, editor -> {
                    Identity identity = Identity.parse(findSalvagedSale(editor));
                    Predicate<JsonNode> isSale =
                            entry -> Identity.parse(entry.path("data")).equals(identity);
                    editor.findFeedPage(isSale).removeIf(isSale);
                }),
                createBug(
                        "the feed repeats a salvaged sale under a new id",
                        Rule.FEED_HAS_ENTRY_ONCE,
                        editor -> editor.findLastEvent(Kind.FEED_READ)
                                .response()
                                .withArrayProperty("entries")
                                .addObject()
                                .put("id", "another")
                                .put("type", "operation")
                                .set("data", findSalvagedSale(editor))),
                createBug(
                        "the feed repeats an entry at its position after a restore",
                        Rule.FEED_HAS_ENTRY_ONCE,
                        editor -> editor.findLastEvent(Kind.FEED_READ)
                                .response()
                                .withArrayProperty("entries")
                                .add(editor.listFeedEntries("operation").getLast())),
                createBug(
                        "the audit passes before the repair",
                        Rule.AUDIT_FAILS_UNTIL_REPAIR,
                        editor -> editor.replaceStatus(editor.findLastEvent(Kind.AUDIT_BEFORE_REPAIR), 200)),
                createBug(
                        "the audit fails without a finding",
                        Rule.AUDIT_FAILS_UNTIL_REPAIR,
                        editor -> ((ObjectNode) editor.findLastEvent(Kind.AUDIT_BEFORE_REPAIR)
                                        .response())
                                .put("output", "Not verified")),
                createBug(
                        "a repair keeps failing",
                        Rule.RUNBOOK_SUCCEEDS,
                        editor -> editor.replaceStatus(editor.findLastEvent(Kind.REPAIR), 0)),
                createBug(
                        "a restore lifts a block",
                        Rule.BLOCK_SURVIVES_RESTORE,
                        editor -> editor.findHubEntry(
                                        "items", item -> item.get("blocked").asBoolean())
                                .put("blocked", false)),
                createBug("a restore loses a signup", Rule.SIGNUP_IS_UNIQUE, editor -> {
                    Key account = Key.parse(editor.findAccepted("accounts").getBody());
                    editor.getHubList("balances")
                            .removeIf(balance -> Key.parse(balance).equals(account));
                }));
    }

    private static Bug createBug(String name, Rule rule, Consumer<HistoryEditor> edit) {
        return new Bug(GOLDEN_NAME, name, rule, edit);
    }

    /** Returns the row of an acknowledged sale whose position differs from its receipt's. */
    private static ObjectNode findSalvagedSale(HistoryEditor editor) {
        return editor.findHubEntry(
                "operations",
                row -> editor.original
                        .findAcceptedSale(Identity.parse(row))
                        .filter(sale -> sale.getPosition() != Json.getLong(row, "position"))
                        .isPresent());
    }
}
