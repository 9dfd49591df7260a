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
    /** The time that a running store has to commit a grant that arrived just before a cut. */
    private static final long GRANT_DELAY_US = 500_000;

    /** The default {@code oversell_limit} is the week's peak balance divided by this. */
    private static final long DEFAULT_LIMIT_DIVISOR = 3;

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
            checkOversell(item);
        }
        for (Event cut : history.listEvents(Kind.CUT)) {
            // A paused or leaderless store commits such a grant late, so the delay starts at its next commit.
            long grantsCommittedUs = findFirstCommitUs(cut) + GRANT_DELAY_US;
            history.listSuccesses(Kind.SLICE_READ).stream()
                    .filter(read -> read.store() == cut.store() && cut.contains(read))
                    .forEach(read -> {
                        if (Json.getText(read.response(), "mode").equals("partitioned")) {
                            checkSlice(cut, read);
                        } else if (read.response().has("slice_if_cut") && read.startUs() > grantsCommittedUs) {
                            checkExclusivePart(cut, read);
                        }
                    });
        }
    }

    /** Returns when the cut-off store first answered an operation that was sent in the cut, or else its end. */
    private long findFirstCommitUs(Event cut) {
        return history.listOperations().stream()
                .filter(operation -> operation.identity().store() == cut.store() && operation.sentUs() > cut.startUs())
                .mapToLong(Operation::getAnsweredUs)
                .reduce(cut.endUs(), Math::min);
    }

    private void checkOversell(JsonNode item) {
        Key key = Key.parse(item);
        boolean hasDefaultLimit = !item.has("oversell_limit");
        long maxLimit = hasDefaultLimit
                ? Math.ceilDiv(ledger.computeMaxBalance(key), DEFAULT_LIMIT_DIVISOR)
                : Json.getLong(item, "oversell_limit");
        checkBound(Rule.OVERSELL_IS_WITHIN_LIMIT, key, maxLimit, _ -> true);
        List<Operation> writeOffs = hasDefaultLimit ? history.listAccepted("write-offs") : List.of();
        for (Event read : history.listSuccesses(Kind.HUB_BALANCE_READ)) {
            JsonNode entry = read.response();
            if (Key.parse(entry).equals(key)) {
                long removed = -ledger.sumDeltas(
                        key, effect -> effect.type() == EffectType.UNBOUNDED_DEBIT && effect.sentUs() < read.endUs());
                // A write-off lowers the default limit at once, and the recall follows.
                long limitDecrease = writeOffs.stream()
                        .filter(writeOff -> writeOff.sentUs() < read.endUs())
                        .mapToLong(writeOff -> Math.ceilDiv(writeOff.sumLines(key), DEFAULT_LIMIT_DIVISOR))
                        .sum();
                long limit = Math.min(maxLimit, Json.getLong(entry, "oversell_limit") + limitDecrease);
                report.checkFact(
                        Rule.SLICES_ARE_WITHIN_LIMIT,
                        Json.getLong(entry, "oversell_limit") <= maxLimit
                                && Json.getLong(entry, "held") - BalanceChecks.getNetBalance(entry) <= limit + removed,
                        () -> "%s, with a limit of at most %d, after adjustments and counts removed %d"
                                .formatted(read, limit, removed));
            }
        }
    }

    /** Until a cut-off store is partitioned, it gets no grant, and its credits join only the standby part. */
    private void checkExclusivePart(Event cut, Event read) {
        Key key = Key.parse(read.request());
        long spent = history.listOperations().stream()
                .filter(operation -> operation.sentUs() > read.endUs() && operation.getAnsweredUs() < cut.endUs())
                .filter(operation -> operation.identity().store() == cut.store()
                        && operation.isAccepted()
                        && !operation.getMode().equals("partitioned"))
                .filter(operation -> operation.isIn("sales")
                        || (operation.isIn("write-offs")
                                && operation.findRebooked().isEmpty()))
                .mapToLong(operation -> Math.max(0, operation.sumLines(key) - history.sumReplacedLines(operation, key))
                        - operation.sumFoundLines(key)
                        - operation.sumUncoveredLines(key))
                .sum();
        report.checkFact(
                Rule.STANDBY_IS_SPENT_ONLY_IN_CUT,
                spent <= Json.getLong(read.response(), "slice"),
                () -> "%d were spent before the store was partitioned, after %s during %s".formatted(spent, read, cut));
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
        long available = Json.getLong(read.response(), read.response().has("slice_if_cut") ? "slice_if_cut" : "slice");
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
