package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** P1: each hub holds exactly the accepted operations, once each, with their fields and in position order. */
record ArchiveChecks(History history, Report report) {
    private static final Set<String> GAP_KINDS = Set.of("history_gap", "unmerged_operations", "unconfirmed_operation");

    void checkAll() {
        history.listEvents(Kind.FINAL_HUB_STATE).forEach(this::checkArchive);
        history.listEvents(Kind.FINAL_HUB_STATE).forEach(this::checkHistoryGaps);
        history.listEvents(Kind.HUB_OPERATION_READ).stream()
                .filter(read -> !read.needsRetry())
                .forEach(this::checkRead);
    }

    private void checkArchive(Event state) {
        List<JsonNode> rows = Json.getList(state.response(), "operations");
        Map<Identity, List<JsonNode>> rowsByIdentity = rows.stream().collect(groupingBy(Identity::parse));
        for (Operation operation : history.listOperations()) {
            List<JsonNode> found = rowsByIdentity.getOrDefault(operation.identity(), List.of());
            report.checkFact(
                    operation.isAccepted() ? Rule.LEDGER_HAS_OPERATION_ONCE : Rule.REFUSAL_IS_FINAL,
                    operation.isAccepted()
                            ? found.size() == 1 && matchesRow(operation, found.getFirst())
                            : found.isEmpty(),
                    () -> state.subject() + " has " + found + " for " + operation);
        }
        Map<Integer, Long> lastPositions = new HashMap<>();
        for (JsonNode row : rows) {
            Identity identity = Identity.parse(row);
            long position = Json.getLong(row, "position");
            Long previousPosition = lastPositions.put(identity.store(), position);
            report.checkFact(
                    Rule.LEDGER_HAS_ONLY_ACCEPTED_OPERATIONS,
                    (history.findOperation(identity)
                                            .filter(Operation::isAccepted)
                                            .isPresent()
                                    || identity.isOfStore())
                            && (previousPosition == null || previousPosition < position),
                    () -> state.subject() + " has an unaccepted or misordered row " + row);
        }
    }

    /** Without a disaster, a listed gap is a loss or a false report. */
    private void checkHistoryGaps(Event state) {
        List<JsonNode> gaps = Json.getList(state.response(), "discrepancies").stream()
                .filter(discrepancy -> GAP_KINDS.contains(Json.getText(discrepancy, "kind")))
                .toList();
        report.checkFact(Rule.NO_HISTORY_GAP_IS_LISTED, gaps.isEmpty(), () -> state.subject() + " lists " + gaps);
    }

    private void checkRead(Event read) {
        Optional<Operation> accepted =
                history.findOperation(Identity.parse(read.request())).filter(Operation::isAccepted);
        long completeThrough = Json.getLong(read.response(), "complete_through");
        boolean isCorrect = read.isSuccess()
                ? accepted.filter(operation -> matchesRow(operation, read.response()))
                        .isPresent()
                : accepted.filter(operation -> operation.getPosition() <= completeThrough)
                        .isEmpty();
        report.checkFact(Rule.HUB_READ_IS_CURRENT, isCorrect, () -> read + " contradicts " + accepted);
    }

    static boolean matchesRow(Operation operation, JsonNode row) {
        return containsFields(row, operation.getBody())
                && containsFields(row, operation.outcome().response());
    }

    /** A gift-card code must be masked, a pending line moved to {@code pending_lines}, and every other field equal. */
    static boolean containsFields(JsonNode actual, JsonNode expected) {
        return expected.properties().stream().allMatch(field -> switch (field.getKey()) {
            case "code", "to_code" -> Json.getText(actual, field.getKey()).startsWith("*");
            case "corrects" ->
                Json.getList(actual, "lines").stream()
                        .allMatch(line -> field.getValue().isNull()
                                ? !line.hasNonNull("corrects")
                                : containsFields(line.path("corrects"), field.getValue()));
            // Only the receipt has them.
            case "uncovered_lines" -> true;
            case "lines" -> containsLines(actual, Json.getList(expected, "lines"));
            case "gift_card" -> containsFields(actual.path("gift_card"), field.getValue());
            case "gift_cards" ->
                actual.path("gift_cards").size() == field.getValue().size()
                        && IntStream.range(0, field.getValue().size())
                                .allMatch(index -> containsFields(
                                        actual.path("gift_cards").get(index),
                                        field.getValue().get(index)));
            default -> field.getValue().equals(actual.get(field.getKey()));
        });
    }

    /** The line of a count has more fields than its request. */
    private static boolean containsLines(JsonNode actual, List<JsonNode> expectedLines) {
        List<JsonNode> lines = Stream.of("lines", "pending_lines")
                .flatMap(name -> Json.getList(actual, name).stream())
                .toList();
        return lines.size() == expectedLines.size()
                && IntStream.range(0, lines.size())
                        .allMatch(index -> containsFields(lines.get(index), expectedLines.get(index)));
    }
}
