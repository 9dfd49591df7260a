package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The events of a run, indexed for the checks. Immutable. */
final class History {
    private final Map<Kind, List<Event>> eventsByKind;
    private final Map<Identity, List<Event>> attemptsByIdentity;
    private final Map<Identity, Operation> operations = new LinkedHashMap<>();
    private final Map<Integer, NavigableMap<Long, Long>> mergeTimesUs = new HashMap<>();

    History(List<Event> events) {
        eventsByKind =
                events.stream().sorted(Comparator.comparingLong(Event::endUs)).collect(groupingBy(Event::kind));
        attemptsByIdentity = listEvents(Kind.WRITE).stream()
                .collect(groupingBy(
                        write -> Identity.parse(write.store(), write.request()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        attemptsByIdentity.forEach((identity, attempts) -> attempts.stream()
                .filter(Event::hasOutcome)
                .findFirst()
                .ifPresent(outcome -> operations.put(
                        identity, new Operation(identity, attempts, outcome, findSentUs(attempts, outcome)))));
        for (Event read : listSuccesses(Kind.HUB_PROGRESS_READ)) {
            for (JsonNode progress : Json.getList(read.response(), "stores")) {
                var times = mergeTimesUs.computeIfAbsent((int) Json.getLong(progress, "store"), _ -> new TreeMap<>());
                long position = Json.getLong(progress, "merged_position");
                if (times.ceilingKey(position) == null) {
                    times.put(position, read.endUs());
                }
            }
        }
    }

    /** Returns when the body of the outcome was first sent. */
    static long findSentUs(List<Event> attempts, Event outcome) {
        return attempts.stream()
                .filter(attempt -> attempt.request().equals(outcome.request()))
                .mapToLong(Event::startUs)
                .min()
                .orElseThrow();
    }

    JsonNode getSetup() {
        return listEvents(Kind.SETUP).getFirst().response();
    }

    /** A history of version 1 has no stock records, standby parts or shortage causes. */
    boolean hasStockRecords() {
        return Json.getLong(getSetup(), "version") >= 2;
    }

    /** Whether the final states have statements, day totals and liabilities. */
    boolean hasFinanceReads() {
        return Json.getLong(getSetup(), "version") >= 3;
    }

    /** Whether a record that covers a find falls at once. Earlier releases, and a salvage, decide that later. */
    boolean deductsCoveredFinds() {
        return Json.getLong(getSetup(), "version") >= 3
                && !getSetup().path("has_disasters").asBoolean();
    }

    /** Returns a list of the last hub's final state, which is empty if the run did not finish. */
    List<JsonNode> listFinalEntries(String field) {
        return listEvents(Kind.FINAL_HUB_STATE).reversed().stream()
                .limit(1)
                .flatMap(state -> Json.getList(state.response(), field).stream())
                .toList();
    }

    /** Returns the events in the order of their ends. */
    List<Event> listEvents(Kind kind) {
        return eventsByKind.getOrDefault(kind, List.of());
    }

    List<Event> listSuccesses(Kind kind) {
        return listEvents(kind).stream().filter(Event::isSuccess).toList();
    }

    Map<Identity, List<Event>> getAttemptsByIdentity() {
        return attemptsByIdentity;
    }

    /** Returns the attempts of each adjustment. */
    Collection<List<Event>> listAdjustments() {
        return listEvents(Kind.ADJUSTMENT).stream()
                .collect(groupingBy(Event::request))
                .values();
    }

    Collection<Operation> listOperations() {
        return operations.values();
    }

    List<Operation> listAccepted() {
        return operations.values().stream().filter(Operation::isAccepted).toList();
    }

    List<Operation> listAccepted(String collection) {
        return listAccepted().stream()
                .filter(operation -> operation.isIn(collection))
                .toList();
    }

    Optional<Operation> findOperation(Identity identity) {
        return Optional.ofNullable(operations.get(identity));
    }

    Optional<Operation> findAccepted(Identity identity) {
        return findOperation(identity).filter(Operation::isAccepted);
    }

    Optional<Operation> findAcceptedSale(Identity identity) {
        return findAccepted(identity).filter(operation -> operation.isIn("sales"));
    }

    /** Returns the items of the operation's lines, and those of the order that it replaces. */
    List<Key> listMovedItems(Operation operation) {
        return Stream.concat(Stream.of(operation), findReplacedOrder(operation).stream())
                .flatMap(source -> source.listItems().stream())
                .distinct()
                .toList();
    }

    long sumReplacedLines(Operation sale, Key key) {
        return findReplacedOrder(sale).map(order -> order.sumLines(key)).orElse(0L);
    }

    private Optional<Operation> findReplacedOrder(Operation sale) {
        return sale.isReplacement() ? findAcceptedSale(sale.getOriginal()) : Optional.empty();
    }

    /** Returns the cut during which the operation was first sent. */
    Optional<Event> findCut(Operation operation) {
        return listEvents(Kind.CUT).stream()
                .filter(cut -> cut.store() == operation.identity().store() && cut.contains(operation.sentUs()))
                .findFirst();
    }

    /** Returns when a hub first showed the position as merged, or Long.MAX_VALUE. */
    long getMergedUs(int store, long position) {
        Map.Entry<Long, Long> entry = mergeTimesUs
                .getOrDefault(store, Collections.emptyNavigableMap())
                .ceilingEntry(position);
        return entry == null ? Long.MAX_VALUE : entry.getValue();
    }
}
