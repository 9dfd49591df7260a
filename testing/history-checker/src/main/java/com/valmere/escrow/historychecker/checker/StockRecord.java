package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** The reference model of one store's record of one item, without cancelled finds. Immutable. */
record StockRecord(int store, Key key, long importedStock, List<Change> changes) {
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
        long stock = importedStock;
        long found = 0;
        long covered = 0;
        long ordered = 0;
        List<Change> changes = new ArrayList<>();
        for (Operation operation : operations) {
            if (operation.identity().store() == store) {
                long quantity = resolveVoid(history, operation).sumLines(key);
                long replaced = history.sumReplacedLines(operation, key);
                boolean changesOrder = resolveVoid(history, operation).isOrder();
                ordered += (changesOrder ? (operation.isOrder() ? quantity : -quantity) : 0) - replaced;
                stock = switch (operation.outcome().subject()) {
                    case "/v1/counts" -> quantity - ordered;
                    case "/v1/sales", "/v1/write-offs" -> stock + replaced - quantity + operation.sumFoundLines(key);
                    default -> Json.getText(operation.getBody(), "restock").equals("false") ? stock : stock + quantity;
                };
                found = operation.isIn("counts") ? 0 : found + operation.sumFoundLines(key);
                covered = operation.isIn("counts")
                        ? 0
                        : covered + Math.clamp(stock + ordered - covered, 0, operation.sumFoundLines(key));
                changes.add(new Change(operation, new State(stock, found, covered)));
            }
        }
        return new StockRecord(store, key, importedStock, changes);
    }

    /** Returns the operation that has the lines: for a void, its sale. */
    private static Operation resolveVoid(History history, Operation operation) {
        return operation.isIn("voids")
                ? history.findAcceptedSale(operation.getOriginal()).orElse(operation)
                : operation;
    }

    State getFinalState() {
        return changes.isEmpty()
                ? new State(importedStock, 0, 0)
                : changes.getLast().state();
    }

    /** Whether the record can have been {@code stock} during the read. Finds can have lowered it by their units. */
    boolean canEqual(long stock, Event read) {
        return hasState(
                read.startUs(),
                read.endUs(),
                state -> stock <= state.stock() && stock >= state.stock() - state.found());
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
