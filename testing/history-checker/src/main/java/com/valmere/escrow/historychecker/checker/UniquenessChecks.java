package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** P3: signups and gift-card codes are unique, and a cut-off store accepts neither. */
record UniquenessChecks(History history, Report report) {
    static boolean isBlockedWhileCutOff(Operation operation) {
        return operation.isIn("accounts")
                || operation.isIn("gift-cards")
                || operation.isIn("gift-card-loads")
                || operation.isIn("gift-card-transfers")
                || (operation.isIn("point-adjustments")
                        && !Json.getText(operation.getBody(), "reason").equals("goodwill"))
                || Json.getText(operation.getBody(), "reason").equals("found");
    }

    void checkAll() {
        history.listOperations().stream()
                .filter(UniquenessChecks::isBlockedWhileCutOff)
                .forEach(this::checkBlocked);
        List<Set<String>> accountsOfHubs = history.listEvents(Kind.FINAL_HUB_STATE).stream()
                .map(UniquenessChecks::listAccounts)
                .toList();
        history.listOperations().stream()
                .filter(operation -> operation.isIn("accounts"))
                .collect(groupingBy(signup -> Json.getText(signup.getBody(), "account")))
                .forEach((account, signups) -> checkSignups(account, signups, accountsOfHubs));
        Set<String> codes = new HashSet<>();
        for (Operation issue : history.listAccepted("gift-cards")) {
            report.checkFact(
                    Rule.GIFT_CARD_CODE_IS_UNIQUE,
                    !issue.getCode().isEmpty() && codes.add(issue.getCode()),
                    issue::toString);
        }
    }

    /** Found goods, and an expiry of borrowed points, need no answer from a hub, so a store may accept them until its lease lapses. */
    private void checkBlocked(Operation operation) {
        boolean isAnsweredInCut = history.findCut(operation)
                .filter(cut -> cut.contains(operation.getAnsweredUs()))
                .isPresent();
        if (operation.getMode().equals("partitioned")
                || (isAnsweredInCut
                        && !operation.isIn("deliveries")
                        && !Json.getText(operation.getBody(), "reason").equals("expiry"))) {
            report.checkFact(Rule.BLOCKED_WHILE_CUT_OFF, !operation.isAccepted(), operation::toString);
        }
    }

    private void checkSignups(String account, List<Operation> signups, List<Set<String>> accountsOfHubs) {
        long acceptedCount = signups.stream().filter(Operation::isAccepted).count();
        boolean isReportedAsExisting =
                signups.stream().anyMatch(signup -> signup.getCode().equals("already_exists"));
        report.checkFact(
                Rule.SIGNUP_IS_UNIQUE,
                (acceptedCount == 1 || (acceptedCount == 0 && !isReportedAsExisting))
                        && accountsOfHubs.stream()
                                .allMatch(accounts -> accounts.contains(account) == (acceptedCount == 1)),
                () -> "account %s exists at %d hubs after %s"
                        .formatted(
                                account,
                                accountsOfHubs.stream()
                                        .filter(accounts -> accounts.contains(account))
                                        .count(),
                                signups));
    }

    private static Set<String> listAccounts(Event state) {
        return Json.getList(state.response(), "balances").stream()
                .map(balance -> Json.getText(balance, "account"))
                .collect(toSet());
    }
}
