package com.valmere.escrow.protocol.totals;

import java.time.Instant;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Collects a store's total for one business date, and one page of its tills. Holds no other till. Not thread-safe. */
public final class DayTotals {
    /** Selects the first {@code limit} tills whose names follow {@code afterTill}. {@code businessDate} is normalized. */
    public record Query(String businessDate, String afterTill, int limit) {}

    private final Query query;
    private final TillTotals total = new TillTotals();
    private final NavigableMap<String, TillTotals> totalsByTill = new TreeMap<>();
    private boolean hasMore;

    public DayTotals(Query query) {
        this.query = query;
    }

    /** Applies {@code update} to the store's total and, if it is on the page, to that of {@code till}. */
    public void updateTotals(String till, Consumer<TillTotals> update) {
        update.accept(total);
        if (till.compareTo(query.afterTill()) > 0) {
            update.accept(totalsByTill.computeIfAbsent(till, _ -> new TillTotals()));
            if (totalsByTill.size() > query.limit()) {
                // The last name on a full page only decreases, so a removed till never stays again.
                totalsByTill.pollLastEntry();
                hasMore = true;
            }
        }
    }

    /** @param retainedSinceMs the time before which operations may be missing; empty if the history is whole */
    public void writeFields(JsonGenerator json, int store, long completeThrough, OptionalLong retainedSinceMs) {
        json.writeNumberProperty("store", store);
        json.writeStringProperty("business_date", query.businessDate());
        json.writeObjectPropertyStart("total");
        total.writeFields(json);
        json.writeEndObject();
        json.writeArrayPropertyStart("tills");
        totalsByTill.forEach((till, totals) -> {
            json.writeStartObject();
            json.writeStringProperty("till", till);
            totals.writeFields(json);
            json.writeEndObject();
        });
        json.writeEndArray();
        json.writeStringProperty("next", hasMore ? totalsByTill.lastKey() : null);
        json.writeNumberProperty("complete_through", completeThrough);
        writeRetainedSince(json, retainedSinceMs);
    }

    public static void writeRetainedSince(JsonGenerator json, OptionalLong timeMs) {
        json.writeStringProperty(
                "retained_since",
                timeMs.isPresent() ? Instant.ofEpochMilli(timeMs.getAsLong()).toString() : null);
    }
}
