package com.valmere.escrow.bench.baskets;

import java.util.EnumMap;
import java.util.Map;

/** Counts baskets by what happened to them. Not thread-safe. */
final class BasketCounts {
    enum Event {
        /** The shelf had at least one unit of the basket. */
        OFFERED,
        REFUSED,
        /** The chain's records had the units of at least one short line. */
        FALSELY_REFUSED,
        BORROWED,
        /** The basket waited for a borrow, and the chain's records had the units of all its lines. */
        BORROWED_IN_STOCK
    }

    private final Map<Event, Long> counts = new EnumMap<>(Event.class);

    void addEvent(Event event) {
        counts.merge(event, 1L, Long::sum);
    }

    long getCount(Event event) {
        return counts.getOrDefault(event, 0L);
    }
}
