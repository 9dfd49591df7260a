package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.checker.Ledger.EffectType;
import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Stock records follow from the import and the operations, and finds stay within their limits. */
record StockChecks(History history, Ledger ledger, Report report) {
    void checkAll() {
        checkFinalState();
        if (!history.listEvents(Kind.FINAL_HUB_STATE).isEmpty()) {
            Json.getList(history.getSetup(), "items").forEach(this::checkCountEffects);
        }
        Map<Key, List<Event>> readsByKey =
                history.listSuccesses(Kind.SLICE_READ).stream().collect(groupingBy(read -> Key.parse(read.request())));
        List<Operation> localRefusals = history.listOperations().stream()
                .filter(operation ->
                        operation.isLocalOnly() && operation.getCode().equals("insufficient_stock"))
                .toList();
        for (StockRecord record : StockRecord.replayHistory(history)) {
            readsByKey
                    .getOrDefault(record.key(), List.of())
                    .forEach(read -> checkRecord(record, read, Json.getLong(read.response(), "stock")));
            checkFinalRecord(record);
            checkFoundLimit(record);
            checkRecount(record);
            checkLocalShortages(record, localRefusals);
        }
    }

    /** Runs the checks that need no order of operations. */
    void checkFinalState() {
        List<Event> storeStates = history.listEvents(Kind.FINAL_STORE_STATE);
        for (Event state : storeStates) {
            JsonNode stock = state.response().path("stock");
            JsonNode hubStock = state.response().path("hub_stock");
            report.checkFact(
                    Rule.STOCK_RECORD_MATCHES_HISTORY,
                    stock.equals(hubStock),
                    () -> "store %d has %s, and the hubs record %s".formatted(state.store(), stock, hubStock));
        }
        for (JsonNode item : history.listFinalEntries("items")) {
            Key key = Key.parse(item);
            long located = storeStates.stream()
                            .mapToLong(state -> Json.getLong(state.response().path("hub_stock"), key.name()))
                            .sum()
                    + history.listFinalEntries("retired_stock").stream()
                            .filter(entry -> Key.parse(entry).equals(key))
                            .mapToLong(entry -> Json.getLong(entry, "stock"))
                            .sum();
            findImportRow(key)
                    .ifPresent(row -> report.checkFact(
                            Rule.STOCK_RECORDS_SUM_TO_BALANCE,
                            BalanceChecks.getNetBalance(item)
                                    == located
                                            + (row.path("is_fully_located").asBoolean()
                                                    ? 0
                                                    : Json.getLong(item, "unlocated")),
                            () -> "the stock records sum to %d for %s".formatted(located, item)));
        }
        if (!storeStates.isEmpty()) {
            checkPendingLines();
        }
    }

    private void checkCountEffects(JsonNode item) {
        Key key = Key.parse(item);
        long located = Json.getLong(item, "stock_per_store")
                * history.getSetup().path("stores").size();
        long added = Math.max(0, Json.getLong(item, "stock") - located);
        long removed = 0;
        for (List<Event> attempts : history.listAdjustments()) {
            if (Key.parseItemPath(attempts.getFirst().subject()).equals(key)
                    && attempts.stream().anyMatch(Event::isSuccess)) {
                long quantity = Json.getLong(attempts.getFirst().request(), "quantity");
                added += Math.max(0, quantity);
                removed += Math.max(0, -quantity);
            }
        }
        CountEffects effects = ledger.getCountEffects(key);
        long minTotal = effects.getMinTotal(added);
        long maxTotal = effects.getMaxTotal(removed);
        long total = ledger.getDerivedTotal(key);
        report.checkFact(
                Rule.COUNT_EFFECT_MATCHES_HISTORY,
                minTotal <= total && total <= maxTotal,
                () -> "counts and finds changed %s by %d, expected %d to %d after %s"
                        .formatted(key, total, minTotal, maxTotal, effects));
    }

    void checkFinalRecord(StockRecord record) {
        history.listEvents(Kind.FINAL_STORE_STATE)
                .forEach(state -> checkRecord(
                        record,
                        state,
                        Json.getLong(
                                state.response().path("stock"), record.key().name())));
    }

    private void checkRecord(StockRecord record, Event read, long stock) {
        if (read.store() == record.store()) {
            report.checkFact(
                    Rule.STOCK_RECORD_MATCHES_HISTORY,
                    record.canEqual(stock, read, history.deductsCoveredFinds()),
                    () -> "store %d has stock %d of %s at %d us, after %s"
                            .formatted(
                                    record.store(),
                                    stock,
                                    record.key(),
                                    read.startUs(),
                                    record.changes().reversed().stream()
                                            .filter(change -> change.operation().getAnsweredUs() < read.startUs())
                                            .findFirst()));
        }
    }

    /** A line is {@code not_in_store} only if it exceeds the record and the replaced order, which together are {@code available}. */
    private void checkLocalShortages(StockRecord record, List<Operation> refusals) {
        for (Operation refusal : refusals) {
            for (JsonNode line : Json.getList(refusal.outcome().response(), "short_lines")) {
                if (refusal.identity().store() == record.store()
                        && Key.parse(line).equals(record.key())
                        && Json.getText(line, "cause").equals("not_in_store")) {
                    long available = Json.getLong(line, "available");
                    long stock = available - history.sumReplacedLines(refusal, record.key());
                    report.checkFact(
                            Rule.SHORTAGE_CAUSE_IS_CORRECT,
                            refusal.sumLines(record.key()) > available
                                    && record.hasState(
                                            refusal.sentUs(),
                                            refusal.getAnsweredUs(),
                                            state -> Math.max(0, state.stock() - state.covered()) == stock),
                            () -> "the record of %s does not explain %s".formatted(record.key(), refusal));
                }
            }
        }
    }

    /** Only a merged count renews the limit, so it holds for all finds of a cut together, too. An earlier shortfall raises it. */
    private void checkFoundLimit(StockRecord record) {
        Map<Event, Long> foundByCut = new HashMap<>();
        for (StockRecord.Change change : record.changes()) {
            Operation sale = change.operation();
            long found = sale.sumFoundLines(record.key());
            if (found > 0) {
                long limit = ledger.getMaxFoundLimit(record.key(), sale.getAnsweredUs());
                long foundInCut = history.findCut(sale)
                        .filter(cut -> cut.contains(sale.getAnsweredUs()))
                        .map(cut -> foundByCut.merge(cut, found, Long::sum))
                        .orElse(0L);
                report.checkFact(
                        Rule.FIND_IS_WITHIN_LIMIT,
                        sale.getBody().has("goods_in_hand")
                                && found <= sale.sumLines(record.key())
                                && Math.max(change.state().found(), foundInCut) <= limit,
                        () -> "%s, with %d found in its cut and a limit of %d".formatted(change, foundInCut, limit));
            }
        }
    }

    private void checkRecount(StockRecord record) {
        long firstFindUs = record.changes().reversed().stream()
                .takeWhile(change -> change.state().found() > 0)
                .mapToLong(change -> change.operation().sentUs())
                .min()
                .orElse(Long.MAX_VALUE);
        long cancelled = -ledger.sumDeltas(
                record.key(), effect -> effect.type() == EffectType.UNBOUNDED_DEBIT && effect.mergedUs() > firstFindUs);
        // One feed entry nets a covered find against a count of the same merge. The model and the store must both show
        // it.
        StockRecord.State modeled = record.getFinalState();
        long covered = history.listEvents(Kind.FINAL_STORE_STATE).stream()
                .filter(state -> state.store() == record.store())
                .mapToLong(state -> modeled.stock()
                        - Json.getLong(
                                state.response().path("stock"), record.key().name()))
                .reduce(modeled.covered(), Math::min);
        if (modeled.found() > Math.max(covered, cancelled)
                && !history.listEvents(Kind.FINAL_HUB_STATE).isEmpty()) {
            report.checkFact(
                    Rule.FIND_IS_LISTED_FOR_RECOUNT,
                    history.listFinalEntries("recounts").stream()
                            .anyMatch(recount -> Key.parse(recount).equals(record.key())
                                    && Json.getLong(recount, "store") == record.store()),
                    () -> "no recount is listed after %s, with %d covered and %d cancelled"
                            .formatted(record.changes().getLast(), covered, cancelled));
        }
    }

    private void checkPendingLines() {
        Map<Identity, List<JsonNode>> bookedLines = new HashMap<>();
        for (JsonNode row : history.listFinalEntries("operations")) {
            Identity identity = Identity.parse(row);
            if (identity.till().equals(Identity.PENDING_DELIVERY_TILL)) {
                bookedLines
                        .computeIfAbsent(Identity.parse(identity.store(), row.path("original")), _ -> new ArrayList<>())
                        .addAll(Json.getList(row, "lines"));
            }
        }
        for (Operation delivery : history.listAccepted("deliveries")) {
            List<JsonNode> pendingLines = Json.getList(delivery.outcome().response(), "pending_lines");
            if (!pendingLines.isEmpty()) {
                List<JsonNode> booked = bookedLines.remove(delivery.identity());
                report.checkFact(
                        Rule.PENDING_LINE_IS_BOOKED_ONCE,
                        pendingLines.equals(booked),
                        () -> booked + " was booked for " + delivery);
            }
        }
        report.checkFact(
                Rule.PENDING_LINE_IS_BOOKED_ONCE, bookedLines.isEmpty(), () -> "never pending: " + bookedLines);
    }

    private Optional<JsonNode> findImportRow(Key key) {
        return Json.getList(history.getSetup(), "items").stream()
                .filter(row -> Key.parse(row).equals(key))
                .findFirst();
    }
}
