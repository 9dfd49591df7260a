package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Json;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** The {@code cause} of an {@code insufficient_*} refusal agrees with the store's mode and the chain's balance. */
record ShortageChecks(History history, Ledger ledger, Report report) {
    private static final Set<String> CONNECTED_CAUSES = Set.of("exhausted", "borrow_timeout", "held_elsewhere");

    /** The session timeout, which bounds the age of a connected store's sold-out mark. */
    private static final long SESSION_TIMEOUT_US = 5_000_000;

    void checkAll() {
        for (Operation refusal : history.listOperations()) {
            JsonNode response = refusal.outcome().response();
            switch (refusal.getCode()) {
                case "insufficient_points" -> checkCause(refusal, Key.parse(refusal.getBody()), response);
                case "insufficient_funds" ->
                    checkCause(
                            refusal,
                            Key.parse(
                                    refusal.isIn("sales")
                                            ? refusal.listGiftCards()
                                                    .get((int) Json.getLong(response, "gift_card_index"))
                                            : refusal.getBody()),
                            response);
                case "insufficient_stock" -> {
                    Json.getList(response, "short_lines").forEach(line -> checkCause(refusal, Key.parse(line), line));
                    report.checkFact(
                            Rule.SHORTAGE_CAUSE_IS_CORRECT,
                            response.path("cause").equals(response.at("/short_lines/0/cause")),
                            refusal::toString);
                }
                default -> {}
            }
        }
    }

    private void checkCause(Operation refusal, Key key, JsonNode shortage) {
        String cause = Json.getText(shortage, "cause");
        report.countOccurrence("shortage: " + cause);
        report.checkFact(
                Rule.SHORTAGE_CAUSE_IS_CORRECT,
                cause.equals("not_in_store")
                        ? refusal.isLocalOnly()
                        : refusal.getMode().equals("partitioned")
                                ? cause.equals("partitioned")
                                : CONNECTED_CAUSES.contains(cause),
                refusal::toString);
        if (cause.equals("exhausted")) {
            long balance = ledger.getMinimumBalance(
                    key, Math.max(0, refusal.sentUs() - SESSION_TIMEOUT_US), refusal.getAnsweredUs());
            report.checkFact(
                    Rule.SHORTAGE_CAUSE_IS_CORRECT,
                    balance < Json.getLong(shortage, "requested"),
                    () -> "the chain had at least %d of %s during %s".formatted(balance, key, refusal));
        }
    }
}
