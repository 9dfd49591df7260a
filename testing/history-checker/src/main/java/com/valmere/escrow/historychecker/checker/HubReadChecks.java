package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.checker.Ledger.Effect;
import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;

/** P5: a hub read contains all that any hub had shown as merged before it began, and nothing that was never sent. */
record HubReadChecks(History history, Ledger ledger, Report report) {
    private record Observation(Event read, long value) {}

    void checkAll() {
        history.listSuccesses(Kind.HUB_BALANCE_READ).stream()
                .collect(groupingBy(read -> Key.parse(read.request())))
                .forEach(this::checkKey);
        record Progress(Event read, JsonNode entry) {}
        history.listSuccesses(Kind.HUB_PROGRESS_READ).stream()
                .flatMap(read ->
                        Json.getList(read.response(), "stores").stream().map(entry -> new Progress(read, entry)))
                .collect(groupingBy(progress -> Json.getLong(progress.entry(), "store")))
                .forEach((store, entries) -> checkMonotonic(
                        "merged_position of store " + store,
                        entries.stream()
                                .map(progress -> new Observation(
                                        progress.read(), Json.getLong(progress.entry(), "merged_position")))
                                .toList()));
    }

    private void checkKey(Key key, List<Event> reads) {
        checkBounds("balance", key, observeValues(reads, BalanceChecks::getNetBalance), Effect::delta);
        if (key.type() == Key.Type.ITEM) {
            List<Observation> sold = observeValues(reads, item -> Json.getLong(item, "sold"));
            checkBounds("sold", key, sold, Effect::soldDelta);
            checkMonotonic("compensated", observeValues(reads, item -> Json.getLong(item, "compensated")));
            if (Json.getList(history.getSetup(), "items").stream()
                    .anyMatch(item -> Key.parse(item).equals(key)
                            && item.path("is_monotonic").asBoolean())) {
                checkMonotonic("sold", sold);
            }
        }
    }

    private static List<Observation> observeValues(List<Event> reads, ToLongFunction<JsonNode> value) {
        return reads.stream()
                .map(read -> new Observation(read, value.applyAsLong(read.response())))
                .toList();
    }

    private void checkBounds(String name, Key key, List<Observation> observations, ToLongFunction<Effect> delta) {
        List<Effect> increases = ledger.listEffects(key).stream()
                .filter(effect -> delta.applyAsLong(effect) > 0)
                .toList();
        List<Effect> decreases = ledger.listEffects(key).stream()
                .filter(effect -> delta.applyAsLong(effect) < 0)
                .toList();
        Timeline mergedIncreases = Timeline.createSum(increases, Effect::mergedUs, delta);
        Timeline sentIncreases = Timeline.createSum(increases, Effect::sentUs, delta);
        Timeline mergedDecreases = Timeline.createSum(decreases, Effect::mergedUs, delta);
        Timeline sentDecreases = Timeline.createSum(decreases, Effect::sentUs, delta);
        for (Observation observation : observations) {
            Event read = observation.read();
            long minimum = mergedIncreases.getValueBefore(read.startUs()) + sentDecreases.getValueBefore(read.endUs());
            long maximum = sentIncreases.getValueBefore(read.endUs()) + mergedDecreases.getValueBefore(read.startUs());
            report.checkFact(
                    Rule.HUB_READ_IS_CURRENT,
                    minimum <= observation.value() && observation.value() <= maximum,
                    () -> "%s is %d, expected %d to %d: %s"
                            .formatted(name, observation.value(), minimum, maximum, read));
        }
    }

    private void checkMonotonic(String name, List<Observation> observations) {
        Timeline seen = Timeline.createMaximum(
                observations, observation -> observation.read().endUs(), Observation::value);
        for (Observation observation : observations) {
            long earlier = seen.getValueBefore(observation.read().startUs());
            report.checkFact(
                    Rule.HUB_READ_IS_CURRENT,
                    observation.value() >= earlier,
                    () -> "%s was %d before %s".formatted(name, earlier, observation.read()));
        }
    }
}
