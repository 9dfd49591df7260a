package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** P4: a supplier that deduplicates by key executes each accepted charge once, and none during its store's cut. */
record ChargeChecks(History history, Report report) {
    void checkAll() {
        String runId = Json.getText(history.getSetup(), "run_id");
        List<Event> requests = history.listEvents(Kind.SUPPLIER_REQUEST).stream()
                .filter(request -> Json.getText(request.request(), "till").startsWith(runId))
                .toList();
        requests.forEach(this::checkRequest);
        Map<Identity, List<Event>> requestsByIdentity =
                requests.stream().collect(groupingBy(request -> Identity.parse(request.request())));
        Set<String> usedKeys = new HashSet<>();
        for (Operation charge : history.listAccepted("supplier-charges")) {
            List<Event> attempts = requestsByIdentity.getOrDefault(charge.identity(), List.of());
            report.checkFact(
                    Rule.CHARGE_RUNS_ONCE,
                    attempts.stream().anyMatch(Event::isSuccess)
                            && attempts.stream().map(Event::subject).distinct().count() == 1
                            && usedKeys.add(attempts.getFirst().subject()),
                    () -> "the supplier received " + attempts + " for " + charge);
            history.findCut(charge)
                    .ifPresent(cut -> report.checkFact(
                            Rule.CHARGE_WAITS_FOR_HEAL,
                            attempts.stream().noneMatch(cut::contains),
                            () -> attempts + " during " + cut));
        }
        history.listEvents(Kind.FINAL_HUB_STATE).forEach(this::checkActions);
    }

    private void checkRequest(Event request) {
        report.checkFact(
                Rule.CHARGE_WAS_ACCEPTED,
                history.findOperation(Identity.parse(request.request()))
                        .filter(Operation::isAccepted)
                        .filter(charge -> charge.getBody()
                                .path("amount")
                                .equals(request.request().path("amount")))
                        .filter(charge -> charge.getBody()
                                .path("supplier")
                                .equals(request.request().path("supplier")))
                        .isPresent(),
                request::toString);
    }

    private void checkActions(Event state) {
        Map<Identity, List<JsonNode>> actionsByIdentity =
                Json.getList(state.response(), "external_actions").stream().collect(groupingBy(Identity::parse));
        for (Operation charge : history.listAccepted("supplier-charges")) {
            List<JsonNode> actions = actionsByIdentity.getOrDefault(charge.identity(), List.of());
            report.checkFact(
                    Rule.CHARGE_RUNS_ONCE,
                    actions.size() == 1
                            && Json.getText(actions.getFirst(), "state").equals("done"),
                    () -> state.subject() + " lists " + actions + " for " + charge);
        }
    }
}
