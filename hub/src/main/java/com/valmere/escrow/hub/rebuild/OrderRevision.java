package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Corrects the ordered units that a store recorded with a count or a find. The store did not know an order, or its void, that a
 * salvage has appended to the history later and that belongs before the count.
 */
final class OrderRevision {
    private final long key;
    /** The change of the ordered units by each operation so far. */
    private final NavigableMap<Long, Long> changeByPosition = new TreeMap<>();

    private final Map<Identity, Long> changeByCount = new HashMap<>();

    private OrderRevision(long key) {
        this.key = key;
    }

    /** {@code operations} are in the order of their replay, and their counts and effects concern only the item {@code key}. */
    static List<RecordedOperation> reviseOrdered(long key, List<RecordedOperation> operations) {
        return operations.stream().map(new OrderRevision(key)::reviseOperation).toList();
    }

    private RecordedOperation reviseOperation(RecordedOperation recorded) {
        OpenOrders.forEachChange(recorded, (itemKey, change) -> {
            if (itemKey == key) {
                changeByPosition.merge(recorded.position(), change, Long::sum);
            }
        });
        StockOutcome stock = recorded.stock();
        if (!stock.countedLines().isEmpty()) {
            CountedLine line = stock.countedLines().getFirst();
            long change = line.corrects() == null
                    ? sumUnknownChanges(recorded)
                    : changeByCount.getOrDefault(line.corrects(), 0L);
            changeByCount.put(recorded.request().identity(), change);
            CountedLine revised = line.withOrdered(Math.max(0, line.ordered() + change));
            return recorded.withStock(new StockOutcome(List.of(revised), null, stock.effects()));
        }
        if (recorded.foundLines().isEmpty() || stock.isEmpty()) {
            return recorded;
        }
        List<StockEffect> effects = new ArrayList<>(stock.effects());
        effects.add(new StockEffect(key, StockEffect.Kind.ORDERED, sumUnknownChanges(recorded)));
        return recorded.withStock(StockOutcome.ofEffects(effects));
    }

    private long sumUnknownChanges(RecordedOperation recorded) {
        return changeByPosition.tailMap(recorded.position(), false).values().stream()
                .reduce(0L, Long::sum);
    }
}
