package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An identity has one outcome, which every later request and read at its store returns. */
record OutcomeChecks(History history, Report report) {
    void checkAll() {
        history.getAttemptsByIdentity()
                .forEach((identity, attempts) -> report.checkFact(
                        Rule.HISTORY_IS_COMPLETE,
                        history.findOperation(identity).isPresent(),
                        () -> "no outcome: " + attempts.getLast()));
        history.listOperations().forEach(this::checkAttempts);
        history.listAdjustments().forEach(this::checkAdjustment);
        history.listAccepted().stream()
                .collect(groupingBy(operation -> operation.identity().store()))
                .values()
                .forEach(this::checkPositions);
        history.listEvents(Kind.OUTCOME_READ).stream()
                .filter(read -> !read.needsRetry())
                .forEach(this::checkOutcomeRead);
        checkTillReads();
        history.listEvents(Kind.NO_QUORUM).forEach(this::checkNoQuorum);
        checkStatuses(Kind.WRITE, 201, 202, 409, 422);
        checkStatuses(Kind.ADJUSTMENT, 201, 409);
        Stream.of(Kind.OUTCOME_READ, Kind.HUB_OPERATION_READ).forEach(kind -> checkStatuses(kind, 200, 404));
        Stream.of(
                        Kind.TILL_READ,
                        Kind.SLICE_READ,
                        Kind.HUB_BALANCE_READ,
                        Kind.HUB_PROGRESS_READ,
                        Kind.FEED_READ,
                        Kind.ITEM_EDIT)
                .forEach(kind -> checkStatuses(kind, 200));
    }

    private void checkStatuses(Kind kind, Integer... expectedStatuses) {
        for (Event event : history.listEvents(kind)) {
            report.checkFact(
                    Rule.STATUS_IS_DOCUMENTED,
                    event.needsRetry() || List.of(expectedStatuses).contains(event.status()),
                    event::toString);
        }
    }

    private void checkAttempts(Operation operation) {
        Event outcome = operation.outcome();
        for (Event attempt : operation.attempts()) {
            if (attempt.needsRetry() || attempt.equals(outcome)) {
                continue;
            }
            if (!attempt.request().equals(outcome.request())) {
                report.checkFact(
                        Rule.CONFLICT_IS_DETECTED,
                        attempt.status() == 422 && operation.sentUs() < attempt.endUs(),
                        () -> attempt + " conflicts with " + outcome);
            } else {
                report.checkFact(
                        operation.isAccepted() ? Rule.REPLAY_EQUALS_FIRST_OUTCOME : Rule.REFUSAL_IS_FINAL,
                        attempt.status() == outcome.status()
                                && attempt.response().equals(outcome.response())
                                && (attempt.replayed() || attempt.startUs() < outcome.endUs()),
                        () -> attempt + " repeats " + outcome);
            }
        }
        if (!operation.isAccepted()) {
            report.checkFact(Rule.REFUSAL_HAS_CAUSE, isRefusalPlausible(operation), operation::toString);
        }
    }

    /** The other checks cover the causes that depend on other operations. */
    private boolean isRefusalPlausible(Operation refusal) {
        var response = refusal.outcome().response();
        return switch (refusal.getCode()) {
            case "insufficient_stock" ->
                (refusal.isIn("sales") || refusal.isIn("write-offs"))
                        && !Json.getList(response, "short_lines").isEmpty()
                        && Json.getList(response, "short_lines").stream()
                                .allMatch(line -> Json.getLong(line, "available") < Json.getLong(line, "requested"));
            case "insufficient_points" -> refusal.getBody().has("redeem_points") || refusal.isIn("point-adjustments");
            case "insufficient_funds" -> !refusal.listGiftCards().isEmpty() || refusal.isIn("gift-card-transfers");
            case "account_blocked", "gift_card_blocked" -> new BlockChecks(history, report).hasCause(refusal);
            case "blocked_while_partitioned" -> UniquenessChecks.isBlockedWhileCutOff(refusal);
            case "unknown_item" ->
                refusal.getMode().equals("connected")
                        && refusal.listItems().stream()
                                .anyMatch(key -> key.name().contains("-NEW-"));
            case "already_exists" ->
                refusal.isIn("accounts")
                        || history.listAccepted("gift-cards").stream()
                                .anyMatch(issue -> issue.getCode().equals(Json.getText(refusal.getBody(), "code")));
            case "ambiguous_rebooking" ->
                history.listAccepted("voids").stream()
                        .filter(voiding -> voiding.sentUs() < refusal.getAnsweredUs())
                        .flatMap(voiding -> history.findAccepted(voiding.getOriginal()).stream())
                        .anyMatch(voided -> mayBeRebookedBy(voided, refusal));
            case "voided", "item_blocked" -> refusal.isIn("sales");
            case "already_voided" -> refusal.getBody().has("original") || refusal.isReplacement();
            case "exceeds_original" -> refusal.getBody().has("original");
            case "original_not_found" ->
                refusal.isReplacement()
                        ? history.findAcceptedSale(refusal.getOriginal())
                                .filter(order -> order.getAnsweredUs() < refusal.sentUs())
                                .isEmpty()
                        : refusal.isIn("returns")
                                && (Json.getLong(refusal.getBody(), "restore_points") > 0
                                        || !refusal.listGiftCards().isEmpty())
                                && !isOriginalRecordedBefore(refusal);
            default -> false;
        };
    }

    /** Only a count since {@code voided} can make the store doubt whether {@code request} replaces it. */
    private boolean mayBeRebookedBy(Operation voided, Operation request) {
        int store = request.identity().store();
        return !request.isIn("sales")
                && voided.identity().store() == store
                && voided.outcome().subject().equals(request.outcome().subject())
                && !Collections.disjoint(voided.listItems(), request.listItems())
                && history.listAccepted("counts").stream()
                        .anyMatch(count -> count.identity().store() == store
                                && count.sentUs() < request.getAnsweredUs()
                                && !Collections.disjoint(count.listItems(), request.listItems()));
    }

    /**
     * Returns whether the store of {@code refund} had acknowledged its original, or a later position, before {@code refund}
     * was first sent. A run without disasters neither forks a log nor outlasts the retention period.
     */
    private boolean isOriginalRecordedBefore(Operation refund) {
        int store = refund.identity().store();
        return history.findOperation(refund.getOriginal())
                .filter(original -> original.identity().store() == store)
                .filter(original -> original.getAnsweredUs() < refund.sentUs()
                        || (original.isAccepted()
                                && history.listOperations().stream()
                                        .anyMatch(later -> later.identity().store() == store
                                                && later.getAnsweredUs() < refund.sentUs()
                                                && later.isAccepted()
                                                && later.getPosition() > original.getPosition())))
                .isPresent();
    }

    private void checkAdjustment(List<Event> attempts) {
        List<Event> outcomes = attempts.stream().filter(Event::hasOutcome).toList();
        report.checkFact(Rule.HISTORY_IS_COMPLETE, !outcomes.isEmpty(), () -> "no outcome: " + attempts.getLast());
        outcomes.stream()
                .skip(1)
                .forEach(outcome -> report.checkFact(
                        Rule.REPLAY_EQUALS_FIRST_OUTCOME,
                        outcome.status() == outcomes.getFirst().status(),
                        outcomes::toString));
    }

    private void checkPositions(List<Operation> operationsOfStore) {
        Timeline answered = Timeline.createMaximum(operationsOfStore, Operation::getAnsweredUs, Operation::getPosition);
        Set<Long> positions = new HashSet<>();
        for (Operation operation : operationsOfStore) {
            long earlierPosition = answered.getValueBefore(operation.sentUs());
            report.checkFact(
                    Rule.POSITIONS_FOLLOW_REAL_TIME,
                    positions.add(operation.getPosition()) && operation.getPosition() > earlierPosition,
                    () -> operation + " repeats a position, or precedes the acknowledged position " + earlierPosition);
        }
    }

    private void checkOutcomeRead(Event read) {
        Optional<Operation> operation = history.findOperation(Identity.parse(read.request()));
        boolean isCurrent = read.isSuccess()
                ? operation
                        .filter(known -> getExpectedRead(known.outcome().response(), read.response())
                                .equals(read.response()))
                        .isPresent()
                : operation
                        .filter(known -> known.getAnsweredUs() < read.startUs())
                        .isEmpty();
        report.checkFact(Rule.STORE_READ_IS_CURRENT, isCurrent, () -> read + " contradicts " + operation);
    }

    /** Releases from 0.3.0 on omit the code of an issued gift card from a read, with the fields that would allow its replay. */
    private static JsonNode getExpectedRead(JsonNode outcome, JsonNode read) {
        return Json.getText(outcome, "type").equals("gift_card_issue") && !read.has("code")
                ? ((ObjectNode) outcome.deepCopy()).remove(List.of("code", "amount", "reference", "business_date"))
                : outcome;
    }

    private void checkTillReads() {
        Map<List<?>, List<Event>> readsByTill = history.listSuccesses(Kind.TILL_READ).stream()
                .collect(groupingBy(read -> getTill(Identity.parse(read.request()))));
        history.listOperations().stream()
                .collect(groupingBy(operation -> getTill(operation.identity())))
                .forEach((till, operations) -> {
                    Timeline answered = Timeline.createMaximum(
                            operations,
                            Operation::getAnsweredUs,
                            operation -> operation.identity().sequence());
                    for (Event read : readsByTill.getOrDefault(till, List.of())) {
                        long expected = answered.getValueBefore(read.startUs());
                        report.checkFact(
                                Rule.STORE_READ_IS_CURRENT,
                                Json.getLong(read.response(), "last_sequence") >= expected,
                                () -> read + " lacks the answered sequence " + expected);
                    }
                });
    }

    private static List<?> getTill(Identity identity) {
        return List.of(identity.store(), identity.till());
    }

    /** The list of stores needs every shard, so it is the read that a shard without a quorum must fail. */
    private void checkNoQuorum(Event interval) {
        Stream.of(Kind.WRITE, Kind.OUTCOME_READ, Kind.TILL_READ, Kind.SLICE_READ, Kind.HUB_PROGRESS_READ)
                .flatMap(kind -> history.listEvents(kind).stream())
                .filter(event -> event.store() == interval.store() && interval.contains(event))
                .forEach(event -> report.checkFact(
                        Rule.NO_ANSWER_WITHOUT_QUORUM, event.needsRetry(), () -> event + " during " + interval));
    }
}
