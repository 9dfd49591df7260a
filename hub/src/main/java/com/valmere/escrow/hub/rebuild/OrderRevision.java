package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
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
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Corrects the ordered units that a store recorded with a count or a find. The store did not know an order, or its void, that a
 * salvage has appended to the history later and that belongs before the count. The positions do not show what
 * a salvaged log knew, so its counts and finds, and moved ones, get the units that the replay has open at their index.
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

    /** For each index of {@code operations}, the ordered units before that operation. */
    private final long[] orderedUnits;

    private final long prunedPosition;

    private OrderRevision(
            long key,
            List<RecordedOperation> operations,
            OperationOrder order,
            long finalOrdered,
            long prunedPosition) {
        this.key = key;
        this.operations = operations;
        this.order = order;
        this.prunedPosition = prunedPosition;
        orderedUnits = new long[operations.size()];
        long ordered = finalOrdered;
        for (int index = operations.size() - 1; index >= 0; index--) {
            ordered -= sumOrderedChange(key, operations.get(index));
            orderedUnits[index] = Math.max(0, ordered);
        }
    }

    /**
     * {@code operations} are in the order of their replay, and their counts and effects concern only the item {@code key}.
     *
     * @param finalOrdered the item's units in the orders that are open after {@code operations}
     * @param prunedPosition the history may lack order events that follow an operation with a lower anchor
     */
    static List<RecordedOperation> reviseOrdered(
            long key,
            List<RecordedOperation> operations,
            OperationOrder order,
            long finalOrdered,
            long prunedPosition) {
        return IntStream.range(0, operations.size())
                .mapToObj(new OrderRevision(key, operations, order, finalOrdered, prunedPosition)::reviseOperation)
                .toList();
    }

    /** Returns how {@code recorded} changes the ordered units of the item {@code key}. */
    static long sumOrderedChange(long key, RecordedOperation recorded) {
        long[] change = {0};
        OpenOrders.forEachChange(recorded, (itemKey, quantity) -> change[0] += itemKey == key ? quantity : 0);
        return change[0];
    }

    private RecordedOperation reviseOperation(int index) {
        RecordedOperation recorded = operations.get(index);
        addEvent(recorded);
        StockOutcome stock = recorded.stock();
        if (!stock.countedLines().isEmpty()) {
            CountedLine line = stock.countedLines().getFirst();
            long change = line.corrects() == null
                    ? computeChange(recorded, findCountIndex(index, line), line.ordered())
                    : changeByCount.getOrDefault(line.corrects(), 0L);
            changeByCount.put(recorded.request().identity(), change);
            CountedLine revised = line.withOrdered(Math.max(0, line.ordered() + change));
            return recorded.withStock(new StockOutcome(List.of(revised), null, stock.effects()));
        }
        if (recorded.foundLines().isEmpty() || stock.isEmpty()) {
            return recorded;
        }
        List<StockEffect> effects = new ArrayList<>(stock.effects());
        long recordedOrdered = effects.stream()
                .filter(effect -> effect.kind() == StockEffect.Kind.ORDERED)
                .mapToLong(StockEffect::quantity)
                .sum();
        effects.add(new StockEffect(key, StockEffect.Kind.ORDERED, computeChange(recorded, index, recordedOrdered)));
        return recorded.withStock(StockOutcome.ofEffects(effects));
    }

    /** Returns the index at which the count at {@code index} applies. It is -1 if the replay lacks the operation that an import row precedes. */
    private int findCountIndex(int index, CountedLine line) {
        return line.precedes() == null
                ? index
                : IntStream.range(0, index)
                        .filter(other ->
                                operations.get(other).request().identity().equals(line.precedes()))
                        .findFirst()
                        .orElse(-1);
    }

    private long computeChange(RecordedOperation recorded, int index, long recordedOrdered) {
        boolean isReordered = order.isMoved(recorded)
                || (Generations.isSalvagePosition(recorded.position())
                        && order.getReplayAnchor(recorded) >= prunedPosition);
        return isReordered && index >= 0 ? orderedUnits[index] - recordedOrdered : sumUnknownChanges(recorded);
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
        LongPredicate isKnown = position -> order.isAncestor(position, recorded.position());
        return eventByPosition.tailMap(order.getForkAnchor(recorded.position()), false).entrySet().stream()
                .filter(entry -> !isKnown.test(entry.getKey()))
                .map(Map.Entry::getValue)
                .filter(event -> event.change() > 0
                        ? !voidedOrders.contains(event.order())
                        : isKnown.test(orderPositions.getOrDefault(event.order(), 0L)))
                .mapToLong(Event::change)
                .sum();
    }
}
