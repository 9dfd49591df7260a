package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Corrects the ordered units that a store recorded with a count or a find. The store did not know an order, or its void, that a
 * salvage has appended to the history later and that belongs before the count.
 */
final class OrderRevision {
    /** @param change of the ordered units of the item */
    private record Event(Identity order, long change) {}

    private final long key;
    private final List<RecordedOperation> operations;
    private final OperationOrder order;
    /** The orders and their voids so far, by their position in the history. */
    private final NavigableMap<Long, Event> eventByPosition = new TreeMap<>();

    private final Map<Identity, Long> orderPositions = new HashMap<>();
    private final Set<Identity> voidedOrders = new HashSet<>();

    private final Map<Identity, Long> changeByCount = new HashMap<>();

    private OrderRevision(long key, List<RecordedOperation> operations, OperationOrder order) {
        this.key = key;
        this.operations = operations;
        this.order = order;
    }

    /** {@code operations} are in the order of their replay, and their counts and effects concern only the item {@code key}. */
    static List<RecordedOperation> reviseOrdered(long key, List<RecordedOperation> operations, OperationOrder order) {
        return operations.stream()
                .map(new OrderRevision(key, operations, order)::reviseOperation)
                .toList();
    }

    /** Returns how {@code recorded} changes the ordered units of the item {@code key}. */
    static long sumOrderedChange(long key, RecordedOperation recorded) {
        long[] change = {0};
        OpenOrders.forEachChange(recorded, (itemKey, quantity) -> change[0] += itemKey == key ? quantity : 0);
        return change[0];
    }

    private RecordedOperation reviseOperation(RecordedOperation recorded) {
        addEvent(recorded);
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

    private void addEvent(RecordedOperation recorded) {
        long change = sumOrderedChange(key, recorded);
        if (change == 0) {
            return;
        }
        if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)) {
            voidedOrders.add(original);
            eventByPosition.put(recorded.position(), new Event(original, change));
        } else {
            orderPositions.put(recorded.request().identity(), recorded.position());
            eventByPosition.put(
                    recorded.position(), new Event(recorded.request().identity(), change));
        }
    }

    /** Adds the unknown orders that are still open, and subtracts the known ones that an unknown void has closed. */
    private long sumUnknownChanges(RecordedOperation recorded) {
        return eventByPosition.tailMap(recorded.position(), false).values().stream()
                        .filter(event -> event.change() > 0
                                ? !voidedOrders.contains(event.order())
                                : orderPositions.getOrDefault(event.order(), 0L) < recorded.position())
                        .mapToLong(Event::change)
                        .sum()
                - sumLaterChanges(recorded);
    }

    /** Returns the changes that the store knew at the retry {@code recorded}, but that follow its first attempt. */
    private long sumLaterChanges(RecordedOperation recorded) {
        if (!order.isMoved(recorded)) {
            return 0;
        }
        return operations.stream()
                .filter(other -> other.position() < recorded.position()
                        && order.getAnchor(other.position()) <= order.getAnchor(recorded.position())
                        && !eventByPosition.containsKey(other.position()))
                .mapToLong(other -> sumOrderedChange(key, other))
                .sum();
    }
}
