package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** S3: after the faults, no unit is in two exclusive parts, and none is stranded in a slice. */
record SliceChecks(History history, Ledger ledger, Report report) {
    void checkAll() {
        List<Event> states = history.listEvents(Kind.FINAL_STORE_STATE);
        states.forEach(this::checkStore);
        String exclusiveField = history.hasStockRecords() ? "exclusive" : "slices";
        for (JsonNode item : Json.getList(history.getSetup(), "items")) {
            Key key = Key.parse(item);
            long total = states.stream()
                    .mapToLong(state -> Json.getLong(state.response().path(exclusiveField), key.name()))
                    .sum();
            report.checkFact(
                    Rule.SLICES_MATCH_HUB,
                    total <= getStock(key),
                    () -> "stores hold %d of %s, whose stock is %d".formatted(total, key, getStock(key)));
        }
        history.listEvents(Kind.DRAIN).stream()
                .collect(groupingBy(sale -> Key.parse(getLine(sale))))
                .forEach(this::checkDrain);
    }

    private void checkStore(Event state) {
        JsonNode slices = state.response().path("slices");
        JsonNode held = state.response().path("held");
        report.checkFact(
                Rule.SLICES_MATCH_HUB,
                slices.equals(held),
                () -> "store %d has %s, and the hubs record %s".formatted(state.store(), slices, held));
        state.response().path("gift_cards").forEachEntry((code, card) -> {
            long expected = getStock(new Key(Key.Type.GIFT_CARD, code));
            report.checkFact(
                    Rule.GIFT_CARD_BALANCE_MATCHES_HISTORY,
                    Json.getLong(card, "balance") == expected && Json.getLong(card, "slice") <= expected,
                    () -> "store %d shows %s for %s, expected balance %d"
                            .formatted(state.store(), card, code, expected));
        });
    }

    private void checkDrain(Key key, List<Event> sales) {
        long sold = sales.stream()
                .filter(Event::isSuccess)
                .mapToLong(sale -> Json.getLong(getLine(sale), "quantity"))
                .sum();
        report.checkFact(
                Rule.WHOLE_STOCK_IS_SELLABLE_ONCE,
                sold == getStock(key),
                () -> "the drain sold %d of %s, expected %d; last attempt: %s"
                        .formatted(sold, key, getStock(key), sales.getLast()));
    }

    private long getStock(Key key) {
        return Math.max(0, ledger.getBalance(key));
    }

    private static JsonNode getLine(Event sale) {
        return sale.request().path("lines").path(0);
    }
}
