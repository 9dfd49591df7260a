package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.valmere.escrow.historychecker.checker.Ledger.Effect;
import com.valmere.escrow.historychecker.checker.Ledger.EffectType;
import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** P5 and the balance equations: each hub's final balances and compensations follow from the accepted operations. */
record BalanceChecks(History history, Ledger ledger, Report report) {
    /** Returns an item's {@code on_hand - debt - shortfall}, or an account's {@code balance - debt}. */
    static long getNetBalance(JsonNode entry) {
        return getGrossBalance(entry) - Json.getLong(entry, "debt") - Json.getLong(entry, "shortfall");
    }

    private static long getGrossBalance(JsonNode entry) {
        return Json.getLong(entry, entry.has("sku") ? "on_hand" : "balance");
    }

    void checkAll() {
        List<Event> states = history.listEvents(Kind.FINAL_HUB_STATE);
        for (Event state : states) {
            checkKeys(state);
            checkGiftCards(state);
            for (String field : List.of("compensations", "operations")) {
                report.checkFact(
                        Rule.HUBS_AGREE,
                        state.response()
                                .path(field)
                                .equals(states.getFirst().response().path(field)),
                        () -> state.subject() + " and " + states.getFirst().subject() + " differ in " + field);
            }
        }
        states.stream()
                .limit(1)
                .flatMap(state -> Json.getList(state.response(), "compensations").stream())
                .forEach(compensation -> report.countOccurrence("compensation: " + Json.getText(compensation, "kind")));
    }

    private void checkKeys(Event state) {
        Map<Key, JsonNode> entries = new HashMap<>();
        Stream.of("items", "balances")
                .flatMap(field -> Json.getList(state.response(), field).stream())
                .forEach(entry -> entries.put(Key.parse(entry), entry));
        List<JsonNode> compensations = Json.getList(state.response(), "compensations");
        report.checkFact(
                Rule.OVERRUN_IS_COMPENSATED_ONCE,
                compensations.stream()
                                .map(compensation -> compensation.path("id"))
                                .distinct()
                                .count()
                        == compensations.size(),
                () -> state.subject() + " repeats a compensation id");
        Map<Key, List<JsonNode>> compensationsByKey = compensations.stream().collect(groupingBy(Key::parse));
        Stream.concat(ledger.listKeys().stream(), entries.keySet().stream())
                .filter(key -> key.type() != Key.Type.GIFT_CARD)
                .distinct()
                .forEach(key -> {
                    JsonNode entry = entries.getOrDefault(key, Json.createObject());
                    checkBalance(state.subject(), key, entry);
                    checkCompensations(state.subject(), key, entry, compensationsByKey.getOrDefault(key, List.of()));
                });
    }

    private void checkBalance(String hub, Key key, JsonNode entry) {
        long balance = ledger.getBalance(key);
        long sold =
                ledger.listEffects(key).stream().mapToLong(Effect::soldDelta).sum();
        report.checkFact(
                Rule.BALANCE_MATCHES_HISTORY,
                getGrossBalance(entry) == Math.max(0, balance)
                        && getNetBalance(entry) == balance
                        && Json.getLong(entry, "shortfall")
                                <= ledger.sumDerivedDecreases(key)
                                        + ledger.sumExposedWriteOffs(key)
                                        + ledger.sumExposedSalesInHand(key)
                        && Json.getLong(entry, "sold") == sold,
                () -> "%s has %s, expected balance %d and sold %d for %s".formatted(hub, entry, balance, sold, key));
    }

    private void checkCompensations(String hub, Key key, JsonNode entry, List<JsonNode> compensations) {
        if (ledger.listEffects(key).isEmpty() && compensations.isEmpty()) {
            return;
        }
        long total = compensations.stream()
                .mapToLong(compensation -> Json.getLong(compensation, "quantity"))
                .sum();
        // A store can overdraw an account several times in one epoch, by reversing points. A correction can reveal
        // more.
        long overrunCount = compensations.stream()
                .map(compensation -> List.of(compensation.path("store"), compensation.path("epoch")))
                .distinct()
                .count();
        report.checkFact(
                Rule.OVERRUN_IS_COMPENSATED_ONCE,
                total >= -ledger.getBalance(key) - Json.getLong(entry, "shortfall")
                        && (key.type() != Key.Type.ITEM
                                || (total == Json.getLong(entry, "compensated")
                                        && (overrunCount == compensations.size()
                                                || ledger.sumDerivedDecreases(key) > 0))),
                () -> "%s has %s with %s, for balance %d".formatted(hub, entry, compensations, ledger.getBalance(key)));
        // The feed's effects of counts and finds must not justify a compensation, so the requests' bound replaces them.
        long atRisk = -ledger.sumDeltas(key, EffectType.EXPOSED_SPEND, EffectType.UNBOUNDED_DEBIT)
                - ledger.sumDerivedDecreases(key)
                + ledger.getCountEffects(key).getMaxDecrease();
        long lowestBalance = ledger.sumDeltas(key, EffectType.IMPORT, EffectType.CONNECTED_SPEND) - atRisk;
        report.checkFact(
                Rule.COMPENSATION_HAS_CAUSE,
                total <= Math.min(atRisk, Math.max(0, -lowestBalance)),
                () -> "%s has %s, but %d were at risk and the balance was at least %d"
                        .formatted(hub, compensations, atRisk, lowestBalance));
    }

    /** Hubs show only a serial number of each card, so the balances are compared as multisets. */
    private void checkGiftCards(Event state) {
        Set<JsonNode> earlierIds = Json.getList(history.getSetup(), "earlier_balances").stream()
                .map(entry -> entry.path("gift_card_id"))
                .collect(toSet());
        List<Long> actual = Json.getList(state.response(), "balances").stream()
                .filter(entry -> entry.has("gift_card_id") && !earlierIds.contains(entry.path("gift_card_id")))
                .map(BalanceChecks::getNetBalance)
                .toList();
        List<Long> expected = ledger.listKeys().stream()
                .filter(key -> key.type() == Key.Type.GIFT_CARD)
                .map(ledger::getBalance)
                .toList();
        List<Long> missing = subtractElements(expected, actual);
        List<Long> unexpected = subtractElements(actual, expected);
        report.checkFact(
                Rule.GIFT_CARD_BALANCE_MATCHES_HISTORY,
                missing.isEmpty() && unexpected.isEmpty(),
                () -> "%s lacks the balances %s, and has the unexpected ones %s"
                        .formatted(state.subject(), missing, unexpected));
    }

    private static List<Long> subtractElements(List<Long> values, List<Long> removedValues) {
        List<Long> remaining = new ArrayList<>(values);
        removedValues.forEach(remaining::remove);
        return remaining;
    }
}
