package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.checker.Ledger.Effect;
import com.valmere.escrow.historychecker.checker.Ledger.EffectType;
import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * P2, and the same bounds for points and gift cards. A credit counts from when it was sent and a spend from when it was
 * acknowledged, so no order of concurrent requests can explain a violation.
 */
record SpendChecks(History history, Ledger ledger, Report report) {
    void checkAll() {
        for (Key key : ledger.listKeys()) {
            if (key.type() == Key.Type.GIFT_CARD) {
                checkBound(Rule.GIFT_CARD_IS_NOT_OVERSPENT, key, 0, _ -> true);
            } else {
                checkBound(
                        Rule.CONNECTED_SPEND_IS_BACKED,
                        key,
                        0,
                        effect -> effect.type() != EffectType.EXPOSED_SPEND
                                && effect.type() != EffectType.EXPOSED_REFUND);
            }
        }
        for (JsonNode item : Json.getList(history.getSetup(), "items")) {
            if (item.has("oversell_limit")) {
                checkBound(
                        Rule.OVERSELL_IS_WITHIN_LIMIT,
                        Key.parse(item),
                        Json.getLong(item, "oversell_limit"),
                        _ -> true);
            }
        }
        for (Event cut : history.listEvents(Kind.CUT)) {
            history.listSuccesses(Kind.SLICE_READ).stream()
                    .filter(read -> read.store() == cut.store() && cut.contains(read))
                    .filter(read -> Json.getText(read.response(), "mode").equals("partitioned"))
                    .forEach(read -> checkSlice(cut, read));
        }
    }

    private void checkBound(Rule rule, Key key, long limit, Predicate<Effect> isCounted) {
        List<Effect> effects =
                ledger.listEffects(key).stream().filter(isCounted).toList();
        List<Effect> spends = effects.stream().filter(Effect::isSpend).toList();
        Timeline credited = Timeline.createSum(effects, Effect::sentUs, effect -> Math.max(0, effect.delta()));
        Timeline spent = Timeline.createSum(spends, Effect::answeredUs, effect -> -effect.delta());
        for (Effect spend : spends) {
            long excess = spent.getValueBefore(spend.answeredUs() + 1) - credited.getValueBefore(spend.answeredUs());
            report.checkFact(
                    rule,
                    excess <= limit,
                    () -> "%s is overspent by %d (limit %d) after %s".formatted(key, excess, limit, spend));
        }
    }

    /** For the rest of the cut, the store spends at most the slice that it reported, plus its own credits. */
    private void checkSlice(Event cut, Event read) {
        Key key = Key.parse(read.request());
        long available = Json.getLong(read.response(), "slice");
        if (key.type() == Key.Type.ACCOUNT) {
            // A new leader can have a newer allowance than the node that answered.
            available = Math.max(available, Json.getLong(history.getSetup().path("settings"), "roaming_allowance_cap"));
        }
        for (Effect effect : ledger.listEffects(key)) {
            boolean isCertainSpend =
                    effect.isSpend() && effect.sentUs() > read.endUs() && effect.answeredUs() < cut.endUs();
            boolean isPossibleCredit =
                    effect.delta() > 0 && effect.answeredUs() > read.startUs() && effect.sentUs() < cut.endUs();
            if (effect.store() == cut.store() && (isCertainSpend || isPossibleCredit)) {
                available += effect.delta();
            }
        }
        long excess = -available;
        report.checkFact(
                Rule.CUT_OFF_SPEND_IS_WITHIN_SLICE,
                excess <= 0,
                () -> "%d more were spent after %s during %s".formatted(excess, read, cut));
    }
}
