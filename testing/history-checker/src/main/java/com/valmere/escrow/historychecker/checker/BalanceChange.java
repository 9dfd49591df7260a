package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * One amount of an operation in a hub's history, by docs/rules.md and docs/members.md.
 *
 * @param key an account, or a {@code gift_card_key}
 * @param name that of the amount in statements and day totals
 * @param sign 1 for a credit, and -1 for a debit
 */
record BalanceChange(String key, String name, int sign, long amount) {
    static List<BalanceChange> listChanges(JsonNode row) {
        List<BalanceChange> changes = new ArrayList<>();
        switch (Json.getText(row, "type")) {
            case "sale" -> {
                changes.add(parsePoints(row, "points_earned", 1, "earn_points"));
                changes.add(parsePoints(row, "points_redeemed", -1, "redeem_points"));
                changes.addAll(parseGiftCards(row, "gift_card_spent", -1));
            }
            case "void" -> {
                JsonNode sale = row.path("voided_sale");
                changes.add(parsePoints(sale, "points_reversed", -1, "earn_points"));
                changes.add(parsePoints(sale, "points_restored", 1, "redeem_points"));
                changes.addAll(parseGiftCards(sale, "gift_card_refunded", 1));
            }
            case "return" -> {
                changes.add(parsePoints(row, "points_reversed", -1, "reverse_points"));
                changes.add(parsePoints(row, "points_restored", 1, "restore_points"));
                changes.addAll(parseGiftCards(row, "gift_card_refunded", 1));
            }
            case "point_adjustment" -> changes.addAll(parseAdjustment(row));
            case "gift_card_issue" -> changes.add(parseGiftCard(row, "gift_card_issued", 1));
            case "gift_card_load" -> changes.add(parseGiftCard(row, "gift_card_loaded", 1));
            case "gift_card_transfer" -> {
                changes.add(parseGiftCard(row, "gift_card_transferred_out", -1));
                changes.add(new BalanceChange(
                        Json.getText(row, "to_gift_card_key"),
                        "gift_card_transferred_in",
                        1,
                        Json.getLong(row, "amount")));
            }
            default -> {}
        }
        return changes.stream().filter(change -> change.amount() != 0).toList();
    }

    private static List<BalanceChange> parseAdjustment(JsonNode row) {
        return switch (Json.getText(row, "reason")) {
            case "goodwill" -> List.of(parsePoints(row, "points_goodwill", 1, "points"));
            case "expiry" -> List.of(parsePoints(row, "points_expired", -1, "points"));
            case "closure" -> List.of(parsePoints(row, "points_forfeited", -1, "points"));
            default ->
                List.of(
                        parsePoints(row, "points_transferred_out", -1, "points"),
                        new BalanceChange(
                                Json.getText(row, "to_account"),
                                "points_transferred_in",
                                1,
                                Json.getLong(row, "points")));
        };
    }

    private static BalanceChange parsePoints(JsonNode operation, String name, int sign, String field) {
        return new BalanceChange(Json.getText(operation, "account"), name, sign, Json.getLong(operation, field));
    }

    private static List<BalanceChange> parseGiftCards(JsonNode operation, String name, int sign) {
        List<JsonNode> cards = operation.has("gift_cards")
                ? Json.getList(operation, "gift_cards")
                : List.of(operation.path("gift_card"));
        return cards.stream().map(card -> parseGiftCard(card, name, sign)).toList();
    }

    private static BalanceChange parseGiftCard(JsonNode card, String name, int sign) {
        return new BalanceChange(Json.getText(card, "gift_card_key"), name, sign, Json.getLong(card, "amount"));
    }
}
