package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.StatementCursor;
import com.valmere.escrow.hub.wire.StatementEntry;
import com.valmere.escrow.hub.wire.StatementPart;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.protocol.totals.DayTotals;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;

/** Merges the nodes' {@code parts}, each of up to {@code limit + 1} entries, with the result of the ledger's {@code get_merged_balance}. */
record StatementPage(long key, int limit, QueryResult ledger, List<StatementPart> parts) {
    private static final Pattern CURSOR_SYNTAX = Pattern.compile("(-?\\d{1,18})_(\\d{1,9})_(\\d{1,18})");
    private static final Comparator<StatementCursor> ORDER = Comparator.comparingLong(StatementCursor::getRecordedAtMs)
            .thenComparingInt(StatementCursor::getStore)
            .thenComparingLong(StatementCursor::getPosition);

    static StatementCursor parseCursor(String text) {
        Matcher matcher = CURSOR_SYNTAX.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > Limits.MAX_STORE_COUNT) {
            throw Problem.ofInvalidField("after", "must be the next of an earlier page");
        }
        return StatementCursor.newBuilder()
                .setRecordedAtMs(Long.parseLong(matcher.group(1)))
                .setStore(Integer.parseInt(matcher.group(2)))
                .setPosition(Long.parseLong(matcher.group(3)))
                .build();
    }

    private static String formatCursor(StatementCursor cursor) {
        return cursor.getRecordedAtMs() + "_" + cursor.getStore() + "_" + cursor.getPosition();
    }

    HttpResponse createResponse() {
        if (ledger.getBalancesCount() == 0) {
            Problem problem = Keys.isAccount(key)
                    ? new Problem(
                            404,
                            "unknown_account",
                            "the ledger has no account " + Keys.formatAccount(key) + "; its leading zeros count")
                    : new Problem(404, "unknown_gift_card", "the ledger has no gift card with this gift_card_key");
            return problem.toResponse();
        }
        return new HttpResponse(200, HttpResponse.JSON, OperationWriter.encodeObject(this::writeFields), Map.of());
    }

    private void writeFields(JsonGenerator json) {
        BalanceView balance = ledger.getBalances(0);
        json.writeNumberProperty("balance", Math.max(0, balance.getBalance()));
        json.writeNumberProperty("debt", Math.max(0, -balance.getBalance()));
        json.writeNumberProperty("imported", balance.getImported());

        List<StatementEntry> entries = parts.stream()
                .flatMap(part -> part.getEntriesList().stream())
                .sorted(Comparator.comparing(StatementEntry::getCursor, ORDER))
                .toList();
        Int2LongMap mergedByStore = indexPositions(List.of(ledger.getMergedPositions()));
        // An entry that the key's shard has not merged yet is not in the balance either.
        Predicate<StatementEntry> isMerged = entry -> entry.getCursor().getPosition()
                <= mergedByStore.get(entry.getCursor().getStore());
        List<StatementEntry> page = entries.stream().limit(limit).toList();
        List<StatementEntry> merged = page.stream().filter(isMerged).toList();
        json.writeArrayPropertyStart("operations");
        merged.forEach(entry -> writeEntry(json, entry));
        json.writeEndArray();

        // The next page reads the unmerged entries at this one's end again. A later balance may include those that it
        // passes.
        Set<Integer> laggingStores = new TreeSet<>();
        if (entries.size() > limit) {
            StatementEntry last = (merged.isEmpty() ? page : merged).getLast();
            json.writeStringProperty("next", formatCursor(last.getCursor()));
            page.subList(0, page.lastIndexOf(last) + 1).stream()
                    .filter(isMerged.negate())
                    .forEach(entry -> laggingStores.add(entry.getCursor().getStore()));
        } else {
            json.writeNullProperty("next");
        }

        Int2LongMap indexedByStore = indexPositions(
                parts.stream().map(StatementPart::getIndexedPositions).toList());
        for (int store : ledger.getMergedPositions().getStoresList()) {
            if (indexedByStore.get(store) < mergedByStore.get(store)
                    || ledger.getStoresAwaitingOutcomeList().contains(store)) {
                laggingStores.add(store);
            }
        }
        json.writeArrayPropertyStart("lagging_stores");
        laggingStores.forEach(store -> json.writeNumber(store.intValue()));
        json.writeEndArray();
        DayTotals.writeRetainedSince(
                json,
                parts.stream()
                        .filter(StatementPart::hasRetainedSinceMs)
                        .mapToLong(StatementPart::getRetainedSinceMs)
                        .max());
    }

    private static void writeEntry(JsonGenerator json, StatementEntry entry) {
        json.writeStartObject();
        json.writeNumberProperty("store", entry.getCursor().getStore());
        json.writeStringProperty("till", entry.getTill());
        json.writeNumberProperty("sequence", entry.getSequence());
        json.writeStringProperty("type", entry.getType());
        json.writeNumberProperty("position", entry.getCursor().getPosition());
        json.writeStringProperty(
                "recorded_at",
                Instant.ofEpochMilli(entry.getCursor().getRecordedAtMs()).toString());
        if (entry.hasReference()) {
            json.writeStringProperty("reference", entry.getReference());
        }
        if (entry.hasBusinessDate()) {
            json.writeStringProperty("business_date", entry.getBusinessDate());
        }
        json.writeNumberProperty("change", entry.getChange());
        json.writeObjectPropertyStart("amounts");
        for (int i = 0; i < entry.getKindsCount(); i++) {
            json.writeNumberProperty(entry.getKinds(i), entry.getAmounts(i));
        }
        json.writeEndObject();
        json.writeEndObject();
    }

    private static Int2LongMap indexPositions(List<StorePositions> lists) {
        Int2LongMap positionByStore = new Int2LongOpenHashMap();
        for (StorePositions list : lists) {
            for (int i = 0; i < list.getStoresCount(); i++) {
                positionByStore.put(list.getStores(i), list.getPositions(i));
            }
        }
        return positionByStore;
    }
}
