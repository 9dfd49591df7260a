package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A private copy of a passing history from a real chain, and the edits with which a test plants a bug in it. */
final class HistoryEditor {
    final List<Event> events;

    /** The index of the history before any edit. */
    final History original;

    HistoryEditor(String goldenName) throws IOException {
        events =
                new ArrayList<>(HistoryFile.readEvents(Path.of("src/test/resources/golden", goldenName + ".jsonl.gz")));
        original = new History(events);
    }

    Event findLastEvent(Kind kind, Predicate<Event> condition) {
        return original.listEvents(kind).stream().filter(condition).toList().getLast();
    }

    Event findLastEvent(Kind kind) {
        return original.listEvents(kind).getLast();
    }

    /** Returns an operation that was sent once, so that an edit of its one event contradicts no replay. */
    Operation findOperation(Predicate<Operation> condition) {
        return original.listOperations().stream()
                .filter(operation -> operation.attempts().size() == 1 && condition.test(operation))
                .findFirst()
                .orElseThrow();
    }

    Operation findAccepted(String collection) {
        return findOperation(operation -> operation.isAccepted() && operation.isIn(collection));
    }

    /** Returns a return that is the only reversal of an earlier sale of its own store. */
    Operation findOnlyReturn() {
        return findOperation(candidate -> candidate.isAccepted()
                && candidate.isIn("returns")
                && candidate.getOriginal().store() == candidate.identity().store()
                && original.findAcceptedSale(candidate.getOriginal())
                        .filter(sale -> sale.getPosition() < candidate.getPosition())
                        .isPresent()
                && original.listAccepted().stream()
                                .filter(other -> other.getOriginal().equals(candidate.getOriginal()))
                                .count()
                        == 1);
    }

    /** Returns a list of the last hub's final state. */
    ArrayNode getHubList(String field) {
        return (ArrayNode) findLastEvent(Kind.FINAL_HUB_STATE).response().get(field);
    }

    ObjectNode findHubEntry(String field, Predicate<JsonNode> condition) {
        return (ObjectNode)
                getHubList(field).valueStream().filter(condition).findFirst().orElseThrow();
    }

    /** Returns the entries of the first feed page that has a matching entry. */
    ArrayNode findFeedPage(Predicate<JsonNode> condition) {
        return original.listSuccesses(Kind.FEED_READ).stream()
                .map(page -> (ArrayNode) page.response().get("entries"))
                .filter(entries -> entries.valueStream().anyMatch(condition))
                .findFirst()
                .orElseThrow();
    }

    List<ObjectNode> listFeedEntries(String type) {
        return original.listSuccesses(Kind.FEED_READ).stream()
                .flatMap(page -> Json.getList(page.response(), "entries").stream())
                .filter(entry -> Json.getText(entry, "type").equals(type))
                .map(ObjectNode.class::cast)
                .toList();
    }

    void replaceStatus(Event event, int status) {
        events.set(events.indexOf(event), copyEvent(event, event.startUs(), status, event.replayed()));
    }

    /** Adds a copy of the event that starts at the given time, and returns it. */
    Event addCopy(Event event, long startUs, int status, boolean isReplayed) {
        events.add(copyEvent(event, startUs, status, isReplayed));
        return events.getLast();
    }

    Event addReplay(Operation operation, int status) {
        return addCopy(operation.outcome(), operation.getAnsweredUs() + 1, status, true);
    }

    /** Adds a copy of the operation under another identity, and returns it. */
    Event addUnderNewIdentity(Operation operation, long startUs) {
        Event copy = addCopy(operation.outcome(), startUs, operation.outcome().status(), false);
        addToField(copy.request(), "sequence", 1_000_000);
        return copy;
    }

    /** Adds an interval that contains the given times. */
    void addInterval(Kind kind, int store, long fromUs, long toUs) {
        events.add(new Event(
                kind, fromUs - 1, toUs + 1, "", store, "", Json.createObject(), 200, false, Json.createObject()));
    }

    static void addToField(JsonNode object, String field, long delta) {
        ((ObjectNode) object).put(field, Json.getLong(object, field) + delta);
    }

    private static Event copyEvent(Event event, long startUs, int status, boolean isReplayed) {
        return new Event(
                event.kind(),
                startUs,
                startUs + event.endUs() - event.startUs(),
                event.node(),
                event.store(),
                event.subject(),
                event.request().deepCopy(),
                status,
                isReplayed,
                event.response().deepCopy());
    }
}
