package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The reference model of one store's record of one item, without cancelled finds. Immutable. */
record StockRecord(int store, Key key, long importedStock, List<Change> changes, CountEffects effects) {
    /**
     * @param found the units found since the last count
     * @param covered the part of {@code found} that the record or open orders covered, which {@code stock} still includes
     */
    record State(long stock, long found, long covered) {}

    /** An operation, and the record after it. */
    record Change(Operation operation, State state) {}

    /** Returns the records of every store and imported item. */
    static List<StockRecord> replayHistory(History history) {
        Map<Key, List<Operation>> operationsByItem = new HashMap<>();
        history.listAccepted().stream()
                .sorted(Comparator.comparingLong(Operation::getPosition))
                .forEach(operation -> history.listMovedItems(resolveVoid(history, operation))
                        .forEach(key -> operationsByItem
                                .computeIfAbsent(key, _ -> new ArrayList<>())
                                .add(operation)));
        return Json.getList(history.getSetup(), "items").stream()
                .flatMap(item -> Json.getList(history.getSetup(), "stores").stream()
                        .map(store -> replayOperations(
                                history,
                                store.asInt(),
                                item,
                                operationsByItem.getOrDefault(Key.parse(item), List.of()))))
                .toList();
    }

    private static StockRecord replayOperations(History history, int store, JsonNode item, List<Operation> operations) {
        Key key = Key.parse(item);
        long importedStock = Json.getLong(item, "stock_per_store");
        List<Operation> replayed = new ArrayList<>();
        Map<Identity, Long> revisedQuantities = new HashMap<>();
        var replay = new RecordReplay(history, key, importedStock);
        List<Change> changes = new ArrayList<>();
        for (Operation operation : operations) {
            if (operation.identity().store() != store) {
                continue;
            }
            Operation source = resolveVoid(history, operation);
            boolean isRebooking = operation.findRebooked().isPresent();
            if (isRebooking || operation.isCorrection() || (operation.isIn("voids") && !source.isIn("sales"))) {
                // After an undo, the record is that of a history without the mistake.
                if (isRebooking) {
                    replayed.add(findRebookingIndex(history, replayed, operation), operation);
                } else {
                    revisedQuantities.put(operation.getOriginal(), operation.sumLines(key));
                }
                replay = new RecordReplay(history, key, importedStock);
                for (Operation earlier : replayed) {
                    replay.applyOperation(earlier, resolveVoid(history, earlier), revisedQuantities);
                }
            } else {
                replayed.add(operation);
                replay.applyOperation(operation, source, revisedQuantities);
            }
            changes.add(new Change(operation, replay.getState()));
        }
        return new StockRecord(store, key, importedStock, changes, replay.getEffects());
    }

    /** A rebooking follows the voided line or, without one, the last count, delivery or write-off before the voided operation. */
    private static int findRebookingIndex(History history, List<Operation> replayed, Operation rebooking) {
        long position = getStockPosition(history, rebooking);
        int index = replayed.size();
        while (index > 0 && getStockPosition(history, replayed.get(index - 1)) > position) {
            index--;
        }
        return index;
    }

    /** Returns the position at which a count, a delivery or a write-off applies, and {@link Long#MAX_VALUE} for any other operation. */
    private static long getStockPosition(History history, Operation operation) {
        if (Stream.of("counts", "deliveries", "write-offs").noneMatch(operation::isIn)) {
            return Long.MAX_VALUE;
        }
        return operation
                .findRebooked()
                .flatMap(history::findAccepted)
                .filter(voided -> voided.getPosition() < operation.getPosition())
                .map(voided -> getStockPosition(history, voided))
                .orElse(operation.getPosition());
    }

    /** Returns the operation that has the lines: for a void, its original. */
    private static Operation resolveVoid(History history, Operation operation) {
        return operation.isIn("voids")
                ? history.findAccepted(operation.getOriginal()).orElse(operation)
                : operation;
    }

    State getFinalState() {
        return changes.isEmpty()
                ? new State(importedStock, 0, 0)
                : changes.getLast().state();
    }

    /** Whether the record can have been {@code stock} during the read. Finds can have lowered it by their units. */
    boolean canEqual(long stock, Event read, boolean areCoveredFindsDeducted) {
        return hasState(
                read.startUs(),
                read.endUs(),
                state -> stock <= state.stock() - (areCoveredFindsDeducted ? state.covered() : 0)
                        && stock >= state.stock() - state.found());
    }

    /** Whether the record after some operation that can have been the last between the two instants fulfills {@code condition}. */
    boolean hasState(long startUs, long endUs, Predicate<State> condition) {
        for (Change change : changes.reversed()) {
            if (change.operation().sentUs() < endUs && condition.test(change.state())) {
                return true;
            }
            if (change.operation().getAnsweredUs() < startUs) {
                return false;
            }
        }
        return condition.test(new State(importedStock, 0, 0));
    }
}
