package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Matches the requests of a disaster run with the hubs' final operations. A forked store can give one identity
 * several outcomes, so the unit is a request: an identity with one body.
 */
final class MergedHistory {
    /** The attempts of one request, in the order of their ends. */
    record Request(List<Event> attempts) {
        Identity getIdentity() {
            return Identity.parse(
                    attempts.getFirst().store(), attempts.getFirst().request());
        }

        boolean matchesRow(JsonNode row) {
            return ArchiveChecks.containsFields(row, attempts.getFirst().request());
        }

        boolean isAcknowledged() {
            return attempts.stream().anyMatch(Event::isSuccess);
        }

        boolean hasUnknownOutcome() {
            return attempts.stream().anyMatch(Event::needsRetry);
        }
    }

    private final History history;
    private final List<Request> requests;
    private final Map<Identity, List<JsonNode>> rowsByIdentity;

    MergedHistory(History history) {
        this.history = history;
        requests = history.getAttemptsByIdentity().values().stream()
                .flatMap(attempts -> attempts.stream().collect(groupingBy(Event::request)).values().stream())
                .map(Request::new)
                .toList();
        rowsByIdentity = history.listFinalEntries("operations").stream().collect(groupingBy(Identity::parse));
    }

    List<Request> listRequests() {
        return requests;
    }

    List<JsonNode> listRows(Request request) {
        return rowsByIdentity.getOrDefault(request.getIdentity(), List.of()).stream()
                .filter(request::matchesRow)
                .toList();
    }

    /**
     * Returns a history without forks that must have the same final state. It accepts each merged request once, voids a
     * sale at most once, and has the last outcome of each adjustment and the final ledger's feed.
     */
    History createLinearHistory() {
        List<Event> events = new ArrayList<>();
        Stream.of(Kind.SETUP, Kind.SUPPLIER_REQUEST, Kind.FINAL_HUB_STATE, Kind.FINAL_STORE_STATE, Kind.DRAIN)
                .forEach(kind -> events.addAll(history.listEvents(kind)));
        history.listAdjustments().forEach(attempts -> events.add(attempts.getLast()));
        history.listEvents(Kind.FINAL_HUB_STATE).stream()
                .limit(1)
                .forEach(state -> events.add(deriveSuccess(state, Kind.FEED_READ, state.request(), state.response())));
        Set<Identity> identities = new HashSet<>();
        Set<Identity> voidedSales = new HashSet<>();
        for (Request request : requests) {
            Event attempt = request.attempts().stream()
                    .filter(Event::isSuccess)
                    .findFirst()
                    .orElse(request.attempts().getFirst());
            List<JsonNode> rows = listRows(request);
            if (rows.isEmpty()
                    || (attempt.subject().equals("/v1/voids")
                            && !voidedSales.add(Identity.parse(
                                    attempt.store(), attempt.request().path("original"))))) {
                continue;
            }
            var body = (ObjectNode) attempt.request().deepCopy();
            if (body.has("replaces") && !voidedSales.add(Identity.parse(attempt.store(), body.path("replaces")))) {
                body.remove("replaces");
            }
            if (!identities.add(request.getIdentity())) {
                body.put("till", request.getIdentity().till() + "-reused");
            }
            var receipt = (ObjectNode) rows.getFirst().deepCopy();
            if (receipt.has("code")) {
                receipt.put(
                        "code",
                        attempt.isSuccess()
                                ? Json.getText(attempt.response(), "code")
                                : body.path("code")
                                        .asString(request.getIdentity().toString()));
            }
            events.add(deriveSuccess(attempt, Kind.WRITE, body, receipt));
        }
        return new History(events);
    }

    private static Event deriveSuccess(Event source, Kind kind, JsonNode request, JsonNode response) {
        return new Event(
                kind,
                source.startUs(),
                source.endUs(),
                source.node(),
                source.store(),
                source.subject(),
                request,
                200,
                false,
                response);
    }
}
